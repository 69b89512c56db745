package bidlog

import (
	"context"
	"errors"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/segment"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/statekv"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/roundset"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/setkey"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// The largest round. The limits decide verdicts, so they are the same on every replica and not configurable.
const (
	MaxRoundBids  = 1_100_000
	MaxRoundBytes = 2 << 30
)

// roundQuota bounds a round. Its first part is open to anyone. The rest takes at most maxReservedBids
// bids of each trader, so that a few traders cannot shut the others out of an auction.
type roundQuota struct{ openBids, maxBids, openBytes, maxBytes uint64 }

const maxReservedBids = 4

var (
	segmentQuota = roundQuota{openBids: 1_000_000, maxBids: MaxRoundBids, openBytes: 3 << 29, maxBytes: MaxRoundBytes}
	// legacyQuota gives the verdicts of format 1, which does not count a round's bytes.
	legacyQuota = roundQuota{openBids: 400_000, maxBids: 500_000, openBytes: MaxRoundBytes, maxBytes: MaxRoundBytes}
)

func makeReservedKey(round network.Round, trader network.Identity) []byte {
	return append(statekv.MakeRoundKey(prefixReserved, round), trader[:]...)
}

// commandMarkFull has network.Round items. It needs markFullFormat, which a rebuild activates first.
const commandMarkFull byte = 49

const markFullFormat = 4

// makeFullKey is the key of a round that takes no more bids. No trader has the zero identity.
func makeFullKey(round network.Round) []byte { return makeReservedKey(round, network.Identity{}) }

// EncodeFullRounds returns the command that makes rounds refuse every new bid, because a lost log has refused some for good.
func EncodeFullRounds(rounds []network.Round) []byte {
	command := []byte{commandMarkFull}
	for _, round := range rounds {
		command = statekv.AppendUint64(command, round)
	}
	return command
}

// markFullSets precedes the discard of lost, which empties the extents that make its sets refuse bids.
// It marks each set that has used up the open part of its quota, because only such a set can have refused one.
func (l *Log) markFullSets(ctx context.Context, lost roundset.Set) error {
	var keys []network.Round
	err := l.group.View(func(state pebble.Reader) error {
		view, err := ReadView(state)
		for id, extent := range view.Extents {
			if id.Kind == segment.KindBids && lost.Contains(id.Round) && !segmentQuota.isOpen(extent.Count, extent.Size) {
				keys = append(keys, id.Round)
			}
		}
		return err
	})
	if err != nil || len(keys) == 0 || l.group.GetActiveFormat() < markFullFormat {
		return err
	}
	return proposeItems(ctx, l, commandMarkFull, keys...)
}

func (m *Machine) applyMarkFull(batch *pebble.Batch, round network.Round) error {
	if m.progress.IsClosed(round) {
		return nil
	}
	delete(m.openRounds, round)
	return batch.Set(makeFullKey(round), statekv.AppendUint64(nil, uint64(math.MaxUint64)), nil)
}

// reserveBid charges sealed to its round, unless the round has no room for it.
// A refusal does not depend on the bid's own size, so it is final.
func (m *Machine) reserveBid(batch *pebble.Batch, sealed *bid.Sealed, open *openRound) (hasRoom bool, err error) {
	quota, byteCount, setKey := legacyQuota, uint64(0), setkey.GetBidKey(sealed)
	if !open.isLegacy {
		quota, byteCount = segmentQuota, m.store.GetExtent(segment.GetBidsID(setKey)).Size
	}
	hasRoom, reservedNumber, err := quota.findRoom(batch, sealed, open, byteCount)
	if err != nil || reservedNumber == 0 {
		return hasRoom, err
	}
	return true, batch.Set(makeReservedKey(setKey, sealed.Trader), statekv.AppendUint64(nil, reservedNumber), nil)
}

// isOpen reports whether a round with bidCount bids of byteCount bytes takes a bid of any trader.
func (q roundQuota) isOpen(bidCount, byteCount uint64) bool {
	return bidCount < q.openBids && byteCount < q.openBytes
}

// findRoom reports whether sealed fits into open, which has byteCount bytes. Unless reservedNumber is 0, it does so as that reserved bid of its trader.
func (q roundQuota) findRoom(state pebble.Reader, sealed *bid.Sealed, open *openRound, byteCount uint64) (hasRoom bool, reservedNumber uint64, err error) {
	switch {
	case open.isFull:
		return false, 0, nil
	case q.isOpen(open.bidCount, byteCount):
		return true, 0, nil
	case open.bidCount >= q.maxBids || byteCount+uint64(bid.MaxSealedSize) > q.maxBytes:
		return false, 0, nil
	}
	count, err := statekv.ReadUint64(state, makeReservedKey(setkey.GetBidKey(sealed), sealed.Trader))
	if err != nil || count >= maxReservedBids {
		return false, 0, err
	}
	return true, count + 1, nil
}

// FindWithoutRoom reports for each of submissions whether its round takes no more bids of its trader, in this replica's state.
// It reports false for a round of format 1.
func (l *Log) FindWithoutRoom(submissions []*Submission) ([]bool, error) {
	lacksRoom, extents, isMarked := make([]bool, len(submissions)), map[network.Round]segment.Extent{}, map[network.Round]bool{}
	return lacksRoom, l.group.View(func(state pebble.Reader) error {
		for i, submission := range submissions {
			key := submission.GetSetKey()
			extent, isRead := extents[key]
			if !isRead {
				fullCount, fullErr := statekv.ReadUint64(state, makeFullKey(key))
				err := statekv.ReadValue(state, statekv.MakeRoundKey(prefixBidsExtent, key), extentSize, func(value []byte) { extent = decodeExtent(value) })
				if err := errors.Join(fullErr, err); err != nil {
					return err
				}
				extents[key], isMarked[key] = extent, fullCount == math.MaxUint64
			}
			hasRoom, _, err := segmentQuota.findRoom(state, submission.Sealed, &openRound{bidCount: extent.Count, isFull: isMarked[key]}, extent.Size)
			if err != nil {
				return err
			}
			lacksRoom[i] = !hasRoom
		}
		return nil
	})
}

// maxPointDeletions bounds the work of a close, which delays its anchor. Fewer keys are deleted one by one,
// because each range deletion slows down the reads of its memtable.
const maxPointDeletions = 1024

// deleteRoundKeys deletes the keys under prefix of the rounds first to last, which are closing.
func deleteRoundKeys(batch *pebble.Batch, prefix byte, first, last network.Round) error {
	var keys [][]byte
	lower, upper := statekv.MakeRoundKey(prefix, first), statekv.MakeRoundKey(prefix, last+1)
	err := statekv.ScanRange(batch, lower, upper, func(key, _ []byte) (bool, error) {
		keys = append(keys, slices.Clone(key))
		return len(keys) <= maxPointDeletions, nil
	})
	if err == nil && len(keys) > maxPointDeletions {
		return batch.DeleteRange(lower, upper, nil)
	}
	for index := 0; index < len(keys) && err == nil; index++ {
		err = batch.Delete(keys[index], nil)
	}
	return err
}
