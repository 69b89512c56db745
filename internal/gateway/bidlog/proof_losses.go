package bidlog

import (
	"context"
	"encoding/binary"
	"errors"
	"math"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tuvalo-exchange/tuvalo/internal/gateway/segment"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/statekv"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// A recovery or a discard can lose attestations whose proof was served. The keypers supply them again, but perhaps in another order.
// So the state records where each archive segment ended then. A salvage needs no record, because its substitutes show the gaps.
//
//	'P'                 the last proofLoss
//	'P' segment offset  the last round whose attestations may have been lost at that offset of the archive segment
//
// The second key is written at the segment's first append after the loss, so that a recovery does not write one for each old segment.
const (
	commandRecordProofLoss byte = 51 // ProofLimits
	prefixProofLoss        byte = 'P'
)

// ProofLossFormat is the first format of the group that has commandRecordProofLoss. A rebuild activates it first.
const ProofLossFormat = 6

// ProofLimits holds the last round and the number of the last lock whose proofs can have been served.
type ProofLimits struct{ LastRound, LastLock network.Round }

type proofLoss struct {
	ProofLimits
	// Sequence is that of the store at the loss.
	Sequence uint64
}

// EncodeProofLoss returns the command which records that the proofs within limits may lack attestations that they had.
func EncodeProofLoss(limits ProofLimits) []byte {
	command, _ := binary.Append([]byte{commandRecordProofLoss}, binary.BigEndian, limits) // The type has a fixed size.
	return command
}

// RecordProofLoss commits the command of EncodeProofLoss. It needs ProofLossFormat.
func (l *Log) RecordProofLoss(ctx context.Context, limits ProofLimits) error {
	return proposeItems(ctx, l, commandRecordProofLoss, limits)
}

func readProofLoss(state pebble.Reader) (loss proofLoss, err error) {
	err = statekv.ReadValue(state, []byte{prefixProofLoss}, binary.Size(loss), func(value []byte) {
		_, _ = binary.Decode(value, binary.BigEndian, &loss) // statekv.ReadValue has checked the size.
	})
	return loss, err
}

func (m *Machine) applyRecordProofLoss(batch *pebble.Batch, limits ProofLimits) error {
	// A segment without an append since the previous loss has no key for that one yet.
	limits = ProofLimits{max(limits.LastRound, m.proofLoss.LastRound), max(limits.LastLock, m.proofLoss.LastLock)}
	m.proofLoss = proofLoss{limits, m.store.GetSequence()}
	value, err := binary.Append(nil, binary.BigEndian, m.proofLoss)
	return errors.Join(err, batch.Set([]byte{prefixProofLoss}, value, nil))
}

// saveLossOffset precedes each append to the archive segment of round.
func (m *Machine) saveLossOffset(batch *pebble.Batch, round network.Round) error {
	id, last := segment.GetArchiveID(round), m.proofLoss.LastRound
	if isLockKey(round) {
		last = LockKeyOffset + m.proofLoss.LastLock
	}
	if id.Round > last {
		return nil
	}
	extent := m.store.GetExtent(id)
	if extent.Sequence > m.proofLoss.Sequence {
		return nil
	}
	return batch.Set(statekv.AppendUint64(statekv.MakeRoundKey(prefixProofLoss, id.Round), extent.Size), statekv.AppendUint64(nil, last), nil)
}

// MayHaveLostProof reports whether a loss of attestations may precede the threshold-th one that ReadAttestations has returned for round.
// An earlier proof of the round may then have had other signers.
func (l *Log) MayHaveLostProof(round network.Round, threshold int) (mayBeLost bool, err error) {
	id, lossOffset := segment.GetArchiveID(round), uint64(math.MaxUint64)
	err = l.readHistory(func(state pebble.Reader, _ *Progress) (bool, error) {
		lower, upper := statekv.MakeRoundKey(prefixProofLoss, id.Round), statekv.MakeRoundKey(prefixProofLoss, id.Round+1)
		return false, statekv.ScanRange(state, lower, upper, func(key, value []byte) (bool, error) {
			if round <= statekv.DecodeRound(value) {
				lossOffset = min(lossOffset, binary.BigEndian.Uint64(key[len(lower):]))
			}
			return true, nil
		})
	}, func(store *segment.Store, _ uint64) error {
		if lossOffset == math.MaxUint64 && !store.GetSalvagedRounds().Contains(round) {
			return nil
		}
		records, err := store.ReadRecordsBeforeGap(context.Background(), round, segment.RecordAttestations, lossOffset)
		mayBeLost = len(decodeAttestations(joinAttestationRecords(records))) < threshold
		return err
	})
	return mayBeLost, err
}
