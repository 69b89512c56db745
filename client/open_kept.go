package client

import (
	"cmp"
	"slices"

	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/internal/compute/offheap"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/convert"
)

const (
	// maxKeptBytes bounds the memory of the sealed bids of suspended rounds. With all else and its garbage, that fits in 4 GiB.
	maxKeptBytes = 11 << 28
	// keptBytesPerBid is a bid's size and receipt time, with as much garbage.
	keptBytesPerBid = 24
)

// keptBids is the sealed bids of a suspended round.
type keptBids struct {
	data offheap.Buffer
	// ranges have only their sizes and times.
	ranges    []bidRange
	byteCount uint64
}

func newKeptBids(ranges []bidRange) *keptBids {
	k := &keptBids{data: offheap.Concat(convert.Map(ranges, func(fetched bidRange) []byte { return fetched.data }))}
	k.byteCount = uint64(k.data.EstimateMemory())
	for _, fetched := range ranges {
		k.ranges = append(k.ranges, bidRange{sizes: fetched.sizes, times: fetched.times})
		k.byteCount += uint64(len(fetched.sizes)) * keptBytesPerBid
	}
	return k
}

// readRanges parses and hashes the bids again. It stops at a range that is not for target.
func (k *keptBids) readRanges(target *bid.Target, add func(bidRange)) {
	offset := 0
	for _, kept := range k.ranges {
		size := 0
		for _, bidSize := range kept.sizes {
			size += int(bidSize)
		}
		parsed, err := parseRange(target, k.data.CopyRange(offset, size), kept.sizes)
		if err != nil {
			return
		}
		parsed.times, offset = kept.times, offset+size
		add(parsed)
	}
}

// keptRounds divides the memory for sealed bids between the suspended rounds. Its zero value is empty.
type keptRounds struct {
	// rounds ascend by getEvictionRank.
	rounds    []*preparedRound
	byteCount uint64
}

// getEvictionRank multiplies by 2⁶⁴ over the golden ratio. The rounds below any rank are then spread evenly over an outage
// of any length, so that the others are fetched again at an even rate, beside the opening of the kept ones.
func getEvictionRank(round *preparedRound) uint64 {
	return uint64(round.set.Round) * 0x9e3779b97f4a7c15
}

func (k *keptRounds) findRound(round *preparedRound) (index int, found bool) {
	return slices.BinarySearchFunc(k.rounds, round, func(a, b *preparedRound) int { return cmp.Compare(getEvictionRank(a), getEvictionRank(b)) })
}

func (k *keptRounds) addRound(added *preparedRound) {
	index, _ := k.findRound(added)
	k.rounds, k.byteCount = slices.Insert(k.rounds, index, added), k.byteCount+added.bids.byteCount
}

// removeRound does nothing if the round has been evicted.
func (k *keptRounds) removeRound(removed *preparedRound) {
	if index, found := k.findRound(removed); found {
		k.rounds, k.byteCount = slices.Delete(k.rounds, index, index+1), k.byteCount-removed.bids.byteCount
	}
}

func (k *keptRounds) evictRounds(maxBytes uint64) {
	for k.byteCount > maxBytes {
		evicted := k.rounds[len(k.rounds)-1]
		k.removeRound(evicted)
		evicted.freeBids()
	}
}
