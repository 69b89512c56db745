package bidlog

import (
	"context"
	"encoding/binary"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tuvalo-exchange/tuvalo/network"
)

// RoundAttestation is a verified attestation with its round.
type RoundAttestation struct {
	Round       network.Round
	Attestation network.Attestation
}

// KeyperCursor states that the archive lacks no attestation of Keyper up to the round Through.
type KeyperCursor struct {
	Keyper  network.Identity
	Through network.Round
}

// AddAttestations archives attestations. A keyper's first one for a round counts.
// The command is cheapest to apply if they are grouped by round.
func (l *Log) AddAttestations(ctx context.Context, attestations []RoundAttestation) error {
	return proposeItems(ctx, l, commandAttest, attestations...)
}

// AdvanceCursors raises the stored cursors of keypers.
func (l *Log) AdvanceCursors(ctx context.Context, cursors []KeyperCursor) error {
	return proposeItems(ctx, l, commandAdvance, cursors...)
}

// WatchAttestations returns a channel that is closed when attestations are next archived.
func (l *Log) WatchAttestations() <-chan struct{} { return l.machine.attestationsChanged.GetChannel() }

// ReadAttestations returns the attestations of count rounds from first on, each round's in commit order.
func (l *Log) ReadAttestations(first network.Round, count int) ([][]network.Attestation, error) {
	rounds := make([][]network.Attestation, count)
	return rounds, l.group.View(func(state pebble.Reader) error {
		return scanRange(state, makeRoundKey(prefixAttestations, first), makeRoundKey(prefixAttestations, first+network.Round(count)), func(key, value []byte) (bool, error) {
			rounds[decodeRound(key[1:])-first] = decodeAttestations(value)
			return true, nil
		})
	})
}

// ReadCursor returns the round through which the archive lacks no attestation of keyper.
func (l *Log) ReadCursor(keyper network.Identity) (through network.Round, err error) {
	err = l.group.View(func(state pebble.Reader) error {
		number, err := readUint64(state, makeIdentityKey(prefixKeyper, keyper))
		through = network.Round(number)
		return err
	})
	return through, err
}

func (m *Machine) applyAttest(batch *pebble.Batch, body []byte) ([]byte, error) {
	items := decodeItems[RoundAttestation](body)
	m.attested = true
	for len(items) > 0 {
		round := items[0].Round
		key := makeRoundKey(prefixAttestations, round)
		var value []byte
		if err := readValue(batch, key, 0, func(stored []byte) { value = slices.Clone(stored) }); err != nil {
			return nil, err
		}
		archived := map[network.KeyperIndex]bool{}
		for _, attestation := range decodeAttestations(value) {
			archived[attestation.Keyper] = true
		}
		for ; len(items) > 0 && items[0].Round == round; items = items[1:] {
			if attestation := &items[0].Attestation; !archived[attestation.Keyper] {
				archived[attestation.Keyper] = true
				value = appendAttestation(value, attestation)
			}
		}
		if err := batch.Set(key, value, nil); err != nil {
			return nil, err
		}
	}
	return nil, nil
}

func (*Machine) applyAdvance(batch *pebble.Batch, cursor KeyperCursor) error {
	key := makeIdentityKey(prefixKeyper, cursor.Keyper)
	through, err := readUint64(batch, key)
	if err != nil || uint64(cursor.Through) <= through {
		return err
	}
	return batch.Set(key, appendUint64(nil, cursor.Through), nil)
}

func appendAttestation(buffer []byte, attestation *network.Attestation) []byte {
	buffer = binary.BigEndian.AppendUint16(buffer, uint16(attestation.Keyper))
	return append(appendUint64(buffer, attestation.HeldAtMillis), attestation.Signature[:]...)
}

func decodeAttestations(value []byte) []network.Attestation {
	attestations := make([]network.Attestation, 0, len(value)/attestationSize)
	for ; len(value) >= attestationSize; value = value[attestationSize:] {
		attestations = append(attestations, network.Attestation{
			Keyper:       network.KeyperIndex(binary.BigEndian.Uint16(value)),
			HeldAtMillis: binary.BigEndian.Uint64(value[2:]),
			Signature:    network.Signature(value[10:]),
		})
	}
	return attestations
}
