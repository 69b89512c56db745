package bidlog

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tuvalo-exchange/tuvalo/internal/gateway/migrate"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/segment"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/statekv"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/roundset"
	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

// RoundAttestation is a verified attestation with its round. That of a batch is in the stored form, with the first round.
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
// The command is cheapest to apply if they are grouped by round. Within a round, single attestations must be last.
func (l *Log) AddAttestations(ctx context.Context, attestations []RoundAttestation) error {
	isBatch := func(item RoundAttestation) bool { return item.Attestation.Batch != "" }
	if format := l.group.GetActiveFormat(); format < BatchFormat && slices.ContainsFunc(attestations, isBatch) {
		return fmt.Errorf("archive batched attestations: the gateways have format %d, expected %d", format, BatchFormat)
	}
	if err := checkRecordOrder(attestations); err != nil {
		return err
	}
	_, err := l.group.Propose(ctx, encodeAttestCommand(attestations))
	return err
}

// AcceptsPrefixes reports whether AddAttestations may get attestations of only the first rounds of a batch.
func (l *Log) AcceptsPrefixes() bool { return l.group.GetActiveFormat() >= PrefixFormat }

// SelectAttestations returns one command for each of commands that has attestations of rounds, with only those.
func SelectAttestations(commands [][]byte, rounds roundset.Set) (selected [][]byte) {
	for _, command := range commands {
		if len(command) == 0 || command[0] != commandAttest {
			continue
		}
		items := slices.DeleteFunc(decodeAttestCommand(command[1:]), func(item RoundAttestation) bool { return !rounds.Contains(item.Round) })
		if len(items) > 0 {
			selected = append(selected, encodeAttestCommand(items))
		}
	}
	return selected
}

// ListArchiveRecords returns the records of attestations, anchors and denials that commands would append for rounds, in order.
func ListArchiveRecords(commands [][]byte, rounds roundset.Set) (records []segment.LoggedRecord) {
	for _, command := range commands {
		if len(command) > 0 && command[0] == commandAnchor {
			for round, encoded := range iterateAnchors(command[1:]) {
				records = append(records, segment.LoggedRecord{Round: round, Type: segment.RecordAnchor, Data: encoded})
			}
		} else if len(command) > 0 && command[0] == commandDeny {
			records = append(records, listDenialRecords(command[1:])...)
		} else if len(command) > 0 && command[0] == commandAttest {
			items := decodeAttestCommand(command[1:])
			for index, item := range items {
				if index == 0 || item.Round != items[index-1].Round {
					records = append(records, segment.LoggedRecord{Round: item.Round, Type: segment.RecordAttestations})
				}
				last := &records[len(records)-1]
				last.Data = appendAttestation(last.Data, &item.Attestation)
			}
		}
	}
	return slices.DeleteFunc(records, func(record segment.LoggedRecord) bool { return !rounds.Contains(record.Round) })
}

// AdvanceCursors raises the stored cursors of keypers to those that were found at version. It has no effect after a later discard.
func (l *Log) AdvanceCursors(ctx context.Context, version HistoryVersion, cursors []KeyperCursor) error {
	if l.group.GetActiveFormat() < DiscardCountFormat {
		return proposeItems(ctx, l, commandAdvance, cursors...)
	}
	_, err := l.group.Propose(ctx, encodeCounted(commandCountedAdvance, version.discardCount, cursors))
	return err
}

// WatchAttestations returns a channel that is closed when attestations are next archived.
func (l *Log) WatchAttestations() <-chan struct{} { return l.machine.attestationsChanged.GetChannel() }

// AttestationChanges describes the attestations that were applied since the last ForgetAttestationChanges.
type AttestationChanges struct {
	// Version rises before a reader can see a change.
	Version uint64
	// FirstRound is the lowest round that has changed, or 0.
	FirstRound network.Round
}

// maxAdditionCount limits attestationChanges to about 25 MB with 64 keypers.
const maxAdditionCount = 1 << 17

type attestationAddition struct {
	round            network.Round
	attestationCount int
}

type attestationChanges struct {
	mutex sync.Mutex
	AttestationChanges
	forgottenVersion uint64
	// additions has one element for each of the newest versions, and addedKeypers their signers by round, in the same order.
	additions    []attestationAddition
	addedKeypers map[network.Round][]network.KeyperIndex
}

// getUnlistedVersion returns the highest version that additions lacks.
func (c *attestationChanges) getUnlistedVersion() uint64 { return c.Version - uint64(len(c.additions)) }

func (c *attestationChanges) dropOldestAddition() {
	oldest := c.additions[0]
	c.additions = c.additions[1:]
	if c.addedKeypers[oldest.round] = c.addedKeypers[oldest.round][oldest.attestationCount:]; len(c.addedKeypers[oldest.round]) == 0 {
		delete(c.addedKeypers, oldest.round)
	}
}

func (c *attestationChanges) markAllChanged() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.Version, c.FirstRound, c.additions, c.addedKeypers = c.Version+1, 1, nil, nil
}

func (c *attestationChanges) add(round network.Round, keypers ...network.KeyperIndex) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.addLocked(round, keypers...)
}

func (c *attestationChanges) addLocked(round network.Round, keypers ...network.KeyperIndex) {
	if c.addedKeypers == nil {
		c.addedKeypers = map[network.Round][]network.KeyperIndex{}
	}
	c.addedKeypers[round] = append(c.addedKeypers[round], keypers...)
	if c.additions = append(c.additions, attestationAddition{round, len(keypers)}); len(c.additions) > maxAdditionCount {
		c.dropOldestAddition()
	}
	if c.Version++; c.FirstRound == 0 || round < c.FirstRound {
		c.FirstRound = max(round, 1)
	}
}

// GetAttestationChanges returns the current changes.
func (l *Log) GetAttestationChanges() AttestationChanges {
	changes := &l.machine.attestationChanges
	changes.mutex.Lock()
	defer changes.mutex.Unlock()
	return changes.AttestationChanges
}

// MayHaveChangedProof reports whether the changes may include one of read.Attestations. read must precede the call.
func (l *Log) MayHaveChangedProof(read proof.Proof) bool {
	changes := &l.machine.attestationChanges
	changes.mutex.Lock()
	defer changes.mutex.Unlock()
	if changes.forgottenVersion < changes.getUnlistedVersion() {
		return true
	}
	// An addition that follows the read, or repeats a later attestation, raises only the count.
	// One that repeats an attestation of the proof matches only the keyper.
	round := read.Release.Round
	if len(read.Attestations) > 0 {
		round -= network.Round(read.Attestations[0].Batch.GetIndex())
	}
	added := changes.addedKeypers[round]
	return len(added) > len(read.LaterAttestations) && slices.ContainsFunc(read.Attestations, func(attestation network.Attestation) bool {
		return slices.Contains(added, attestation.Keyper)
	})
}

// ForgetAttestationChanges drops the changes through version. It resets FirstRound, unless a change has followed version.
func (l *Log) ForgetAttestationChanges(version uint64) {
	changes := &l.machine.attestationChanges
	changes.mutex.Lock()
	defer changes.mutex.Unlock()
	changes.forgottenVersion = max(changes.forgottenVersion, version)
	for changes.getUnlistedVersion() < version {
		changes.dropOldestAddition()
	}
	if changes.Version == version {
		changes.FirstRound = 0
	}
}

// RelistAttestationChanges replaces the changes of a load, which are unknown, with those of the commands that scan visits.
// It does nothing if all changes are known, if the current version is not version, or if a command is an insertion.
func (l *Log) RelistAttestationChanges(version uint64, scan func(visit func(command []byte)) error) error {
	changes := &l.machine.attestationChanges
	changes.mutex.Lock()
	isApplicable := changes.Version == version && changes.forgottenVersion < changes.getUnlistedVersion()
	changes.mutex.Unlock()
	if !isApplicable {
		return nil
	}
	var items []RoundAttestation
	err := scan(func(command []byte) {
		if isApplicable = isApplicable && command[0] != commandInsertAttestations; command[0] == commandAttest {
			items = append(items, decodeAttestCommand(command[1:])...)
		}
	})
	changes.mutex.Lock()
	defer changes.mutex.Unlock()
	if err != nil || !isApplicable || changes.Version != version || len(items) > maxAdditionCount {
		return err
	}
	changes.forgottenVersion, changes.FirstRound, changes.additions, changes.addedKeypers = version, 0, nil, nil
	for _, item := range items {
		changes.addLocked(item.Round, item.Attestation.Keyper)
	}
	return nil
}

// ReadAttestations returns the attestations of count rounds from first on, each round's in commit order.
func (l *Log) ReadAttestations(first network.Round, count int) ([][]network.Attestation, error) {
	rounds := make([][]network.Attestation, count)
	return rounds, l.readHistory(func(state pebble.Reader, progress *Progress) (bool, error) {
		if !progress.hasLegacyAttestations() {
			return false, nil
		}
		lower, upper := statekv.MakeRoundKey(migrate.PrefixAttestations, first), statekv.MakeRoundKey(migrate.PrefixAttestations, first+network.Round(count))
		return progress.Format == LegacyFormat, statekv.ScanRange(state, lower, upper, func(key, value []byte) (bool, error) {
			rounds[statekv.DecodeRound(key[1:])-first] = decodeAttestations(value)
			return true, nil
		})
	}, func(store *segment.Store, _ uint64) error {
		archived, err := store.ReadArchive(context.Background(), first, count, segment.RecordAttestations)
		for i, records := range archived {
			if len(rounds[i]) == 0 && len(records) > 0 {
				rounds[i] = decodeAttestations(joinAttestationRecords(records))
			}
		}
		return err
	})
}

// GetSalvagedRounds returns rounds that may have lost attestations although the cursors have passed them.
func (l *Log) GetSalvagedRounds() roundset.Set { return l.machine.store.GetSalvagedRounds() }

// ReadCursor returns the round through which the archive lacks no attestation of keyper.
func (l *Log) ReadCursor(keyper network.Identity) (through network.Round, err error) {
	err = l.group.View(func(state pebble.Reader) error {
		number, err := statekv.ReadUint64(state, statekv.MakeIdentityKey(prefixKeyper, keyper))
		through = network.Round(number)
		return err
	})
	return through, err
}

func (m *Machine) applyAttest(batch *pebble.Batch, body []byte) (_ []byte, err error) {
	m.attested = true
	for items := decodeAttestCommand(body); len(items) > 0 && err == nil; {
		round, key := items[0].Round, statekv.MakeRoundKey(migrate.PrefixAttestations, items[0].Round)
		var legacy, added []byte
		var keypers []network.KeyperIndex
		for ; len(items) > 0 && items[0].Round == round; items = items[1:] {
			added, keypers = appendAttestation(added, &items[0].Attestation), append(keypers, items[0].Attestation.Keyper)
		}
		m.attestationChanges.add(round, keypers...)
		if m.progress.hasLegacyAttestations() {
			if err := statekv.ReadValue(batch, key, 0, func(stored []byte) { legacy = slices.Clone(stored) }); err != nil {
				return nil, err
			}
		}
		// A round's attestations stay together until the migration moves them, which keeps their order.
		if m.progress.Format == LegacyFormat || len(legacy) > 0 {
			err = batch.Set(key, dropRepeatedKeypers(append(legacy, added...)), nil)
		} else {
			err = m.archiveAttestations(batch, round, added)
		}
	}
	return nil, err
}

func (m *Machine) archiveAttestations(batch *pebble.Batch, round network.Round, encoded []byte) error {
	for len(encoded) > 0 {
		data := truncateAttestations(encoded, segment.MaxArchiveDataSize)
		if len(data) == 0 {
			return nil // Only a part of an attestation is left.
		}
		encoded = encoded[len(data):]
		if err := m.appendArchive(batch, round, segment.RecordAttestations, data); err != nil {
			return err
		}
	}
	return nil
}

func (*Machine) applyAdvance(batch *pebble.Batch, cursor KeyperCursor) error {
	key := statekv.MakeIdentityKey(prefixKeyper, cursor.Keyper)
	through, err := statekv.ReadUint64(batch, key)
	if err != nil || uint64(cursor.Through) <= through {
		return err
	}
	return batch.Set(key, statekv.AppendUint64(nil, cursor.Through), nil)
}
