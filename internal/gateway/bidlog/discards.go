package bidlog

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"math"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tuvalo-exchange/tuvalo/internal/gateway/segment"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/statekv"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// A discard is the only command that takes records back, so it invalidates whatever was derived from them.
// It deletes the derived keys, and raises the load count for the caches. A command that was derived from the records
// starts with the discard count that its proposer had seen, and has no effect after a later discard.
//
//	'D'  the discard count: the number of applied commands of the kind commandCountedDiscard
const (
	commandCountedDiscard byte = 52 // a discard count (8), and lossItem
	commandCountedAdvance byte = 53 // a discard count (8), and KeyperCursor
	prefixDiscardCount    byte = 'D'
)

// DiscardCountFormat is the first format of the group that has these commands. A rebuild activates it first.
const DiscardCountFormat = 6

// ErrDiscardOutdated reports a discard that had no effect.
var ErrDiscardOutdated = errors.New("another discard or a recovery has changed the history since this gateway searched it for lost rounds")

// HistoryVersion changes whenever records that a reader has seen may be gone: with a replaced state, a discard or a salvage.
type HistoryVersion struct{ loadCount, discardCount, substituteCount uint64 }

// GetHistoryVersion must precede the reads that its result is to cover.
func (l *Log) GetHistoryVersion() HistoryVersion {
	return HistoryVersion{l.GetLoadCount(), l.machine.visibleDiscardCount.Load(), l.machine.store.GetSubstituteCount()}
}

// DiscardRounds is DiscardRoundsAt for the current version.
func (l *Log) DiscardRounds(ctx context.Context, lost segment.Rounds) error {
	return l.DiscardRoundsAt(ctx, l.GetHistoryVersion(), lost)
}

// DiscardRoundsAt makes the segments of lost, which no gateway of a working group held at version, read as empty and incomplete.
// It fails with ErrDiscardOutdated if those may have gained acknowledged bids after another discard.
func (l *Log) DiscardRoundsAt(ctx context.Context, version HistoryVersion, lost segment.Rounds) error {
	if l.GetLoadCount() != version.loadCount {
		return ErrDiscardOutdated
	} else if err := l.markFullSets(ctx, lost.Bids); err != nil {
		return err
	} else if l.group.GetActiveFormat() < DiscardCountFormat {
		return proposeItems(ctx, l, commandDiscard, listLossItems(lost)...)
	}
	result, err := l.group.Propose(ctx, encodeCounted(commandCountedDiscard, version.discardCount, listLossItems(lost)))
	if err == nil && len(result) == 0 {
		return ErrDiscardOutdated
	}
	return err
}

// EncodeDiscard returns the command that follows the start of a generation whose Loss has the segments lost.
func EncodeDiscard(lost segment.Rounds) []byte {
	return encodeCounted(commandCountedDiscard, math.MaxUint64, listLossItems(lost))
}

func encodeCounted[T any](kind byte, discardCount uint64, items []T) []byte {
	command, _ := binary.Append(statekv.AppendUint64([]byte{kind}, discardCount), binary.BigEndian, items) // The type has a fixed size.
	return command
}

// rejectOutdated returns a handler for a body that is a discard count and the body for handler.
func rejectOutdated(handler commandHandler) commandHandler {
	return func(m *Machine, batch *pebble.Batch, body []byte) ([]byte, error) {
		counts, body := cutItems[uint64](body, 1)
		if len(counts) == 0 || counts[0] < m.discardCount {
			return nil, nil
		}
		return handler(m, batch, body)
	}
}

// applyCountedDiscard has a result of one byte if it takes effect.
func (m *Machine) applyCountedDiscard(batch *pebble.Batch, body []byte) ([]byte, error) {
	lost := collectLossItems(decodeItems[lossItem](body))
	if lost.IsEmpty() {
		return nil, nil
	}
	m.discardCount++
	err := errors.Join(m.recordLoss(batch, nil, lost), batch.Set([]byte{prefixDiscardCount}, statekv.AppendUint64(nil, m.discardCount), nil))
	for _, span := range lost.Bids {
		err = errors.Join(err, deleteRoundKeys(batch, prefixSession, span.First, span.Last), deleteReservedCounts(batch, span.First, span.Last))
	}
	return []byte{1}, err
}

// deleteReservedCounts keeps the keys of makeFullKey, because a refusal is final.
func deleteReservedCounts(batch *pebble.Batch, first, last network.Round) error {
	return statekv.ScanRange(batch, statekv.MakeRoundKey(prefixReserved, first), statekv.MakeRoundKey(prefixReserved, last+1), func(key, _ []byte) (bool, error) {
		if bytes.Equal(key, makeFullKey(statekv.DecodeRound(key[1:]))) {
			return true, nil
		}
		return true, batch.Delete(key, nil)
	})
}
