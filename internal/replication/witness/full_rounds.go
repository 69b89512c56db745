package witness

import (
	"fmt"
	"slices"

	"github.com/tuvalo-exchange/tuvalo/internal/protocol/setkey"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// A refusal for a full round is final. So the record names that round before the refusal is sent, and a recovery keeps it full.

// maxFullRoundCount bounds a record. That many full rounds hold at least 64 million bids or 96 GiB.
const maxFullRoundCount = 64

func isClosed(key, closedRound uint64) bool {
	return uint64(setkey.GetRound(network.Round(key))) <= closedRound
}

// mergeFullRounds returns the first rounds of lists that follow closedRound.
func mergeFullRounds(closedRound uint64, lists ...[]uint64) []uint64 {
	rounds := slices.DeleteFunc(slices.Concat(lists...), func(round uint64) bool { return isClosed(round, closedRound) })
	slices.Sort(rounds)
	rounds = slices.Compact(rounds)
	return rounds[:min(len(rounds), maxFullRoundCount)]
}

// RecordFullRound makes the next confirmation store that round has refused a bid because it is full.
func (c *Client) RecordFullRound(round network.Round) error {
	known := c.getRecord()
	if isClosed(uint64(round), known.GetClosedRound()) || slices.Contains(known.GetFullRounds(), uint64(round)) {
		return nil
	}
	if count := len(known.GetFullRounds()); count >= maxFullRoundCount {
		return fmt.Errorf("%s and %d other open rounds are full, expected at most %d in all", setkey.Describe(round), count, maxFullRoundCount)
	}
	c.learnRecord(&record{FullRounds: []uint64{uint64(round)}})
	return nil
}

// selectSupportedFullRounds returns the full rounds that supporterCount of records have or have closed.
func selectSupportedFullRounds(records []*record, supporterCount int) (supported []uint64) {
	holderCounts := map[uint64]int{}
	for _, copied := range records {
		for _, round := range mergeFullRounds(copied.GetClosedRound(), copied.GetFullRounds()) {
			holderCounts[round]++
		}
	}
	for round, holderCount := range holderCounts {
		for _, copied := range records {
			if isClosed(round, copied.GetClosedRound()) {
				holderCount++
			}
		}
		if holderCount >= supporterCount {
			supported = append(supported, round)
		}
	}
	return supported
}
