package migrate

import (
	"errors"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/segment"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/segment/idindex"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/statekv"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/roundset"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const (
	// PurgeBatchSize bounds the bids that one step deletes, and so the time by which it delays acknowledgements.
	PurgeBatchSize = 256
	// One step copies at most PurgeBatchSize bids or migrationBatchBytes, or moves as many bytes of attestations.
	migrationBatchBytes = 256 << 10
	// Each round costs a few seeks, however small it is.
	migrationBatchRounds = 64
)

// CopyBids continues with the oldest of rounds above copiedThrough, where its extent in store ends.
// It calls saveExtent for each segment that it extends, and returns the new copiedThrough.
func CopyBids(state pebble.Reader, store *segment.Store, copiedThrough network.Round, rounds roundset.Range, saveExtent func(segment.ID) error,
) (network.Round, error) {
	remainingBytes := migrationBatchBytes
	for count := 0; count < migrationBatchRounds && remainingBytes > 0 && copiedThrough < rounds.Last; count++ {
		round, bidCount, err := statekv.FindRound(state, PrefixRound, max(copiedThrough+1, rounds.First))
		if err != nil || round == 0 || round > rounds.Last {
			return rounds.Last, err
		}
		id := segment.GetBidsID(round)
		err = copyRound(store, Round{state, round, bidCount}, &remainingBytes)
		if err := errors.Join(err, saveExtent(id)); err != nil || store.GetExtent(id).Count < bidCount {
			return copiedThrough, err
		}
		copiedThrough = round
	}
	return copiedThrough, nil
}

func copyRound(store *segment.Store, legacy Round, remainingBytes *int) error {
	var indexes []uint64
	var points []bid.Point
	err := legacy.ScanHeaders(store.GetExtent(segment.GetBidsID(legacy.round)).Count, legacy.bidCount, func(header *segment.Header) bool {
		indexes, points = append(indexes, header.Index), append(points, header.Point)
		*remainingBytes -= max(int(header.Size), migrationBatchBytes/PurgeBatchSize)
		return *remainingBytes > 0
	})
	if err != nil {
		return err
	}
	return legacy.seekBids(PrefixBody, indexes, func(_, value []byte) error {
		sealed, err := bid.Parse(value)
		if err == nil {
			_, err = store.AppendBid(sealed, points[0][pointSize/2:], time.Time{}, idindex.ComputeKey(sealed.Trader, sealed.ID))
		}
		points = points[1:]
		return err
	})
}

// MoveAttestations passes the attestations of some rounds from first on to archive, and deletes them.
// It returns the round at which to continue. That round and first are 0 if none is left.
func MoveAttestations(batch *pebble.Batch, first network.Round, archive func(network.Round, []byte) error) (next network.Round, err error) {
	if first == 0 {
		return 0, nil
	}
	remainingBytes := migrationBatchBytes
	err = statekv.ScanRange(batch, statekv.MakeRoundKey(PrefixAttestations, first), []byte{PrefixAttestations + 1}, func(key, value []byte) (bool, error) {
		round := statekv.DecodeRound(key[1:])
		if remainingBytes <= 0 {
			next = round
			return false, nil
		}
		remainingBytes -= max(len(value), migrationBatchBytes/migrationBatchRounds)
		return true, errors.Join(archive(round, value), batch.Delete(key, nil))
	})
	return next, err
}

// Position locates the first bid that may still be in the state database.
type Position struct {
	Round network.Round
	Index uint64
}

// PurgeBids deletes up to PurgeBatchSize bids from next on, in rounds below end, and calls visit for each.
// It returns the position at which to resume, so it never scans tombstones.
func PurgeBids(batch *pebble.Batch, next Position, end network.Round, visit func(network.Round, *segment.Header) error) (Position, error) {
	remaining := PurgeBatchSize
	err := statekv.ScanRange(batch, makeBidKey(PrefixHeader, next.Round, next.Index), statekv.MakeRoundKey(PrefixHeader, end), func(key, value []byte) (bool, error) {
		var header segment.Header
		if err := decodeHeader(key, value, &header); err != nil {
			return false, err
		}
		next, remaining = Position{statekv.DecodeRound(key[1:]), header.Index + 1}, remaining-1
		return remaining > 0, errors.Join(
			visit(next.Round, &header),
			batch.Delete(makeIDKey(header.Trader, header.ID), nil),
			batch.Delete(makeBidKey(PrefixBody, next.Round, header.Index), nil),
			batch.Delete(key, nil))
	})
	if remaining > 0 {
		next = Position{Round: end}
	}
	return next, err
}
