package witness

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/protocol/roundset"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/setkey"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// newSpacedRounds returns rangeCount ranges of 30 rounds, whose first rounds are spacing apart.
func newSpacedRounds(first, spacing network.Round, rangeCount int) (rounds roundset.Set) {
	for index := range network.Round(rangeCount) {
		rounds = append(rounds, roundset.Range{First: first + index*spacing, Last: first + index*spacing + 29})
	}
	return rounds
}

func TestADayOfDistantBidsAndManyAuctionsReserveNoOtherRound(t *testing.T) {
	expected := newSpacedRounds(1, 45, 24*3600/45)
	for index := range network.Round(1000) {
		key := setkey.Make(1, 100+2*index)
		expected = append(expected, roundset.Range{First: key, Last: key})
	}
	require.True(t, expected.Count() == decodeRounds(encodeRounds(expected)).Count())
}

func TestTooManyRangesAreJoinedAcrossTheSmallestGaps(t *testing.T) {
	dense, key := newSpacedRounds(1_000_000, 45, 2*maxRangeCount), setkey.Make(1, 100)
	sparse := newSpacedRounds(1, 10_000, 50).Union(roundset.New(5_000_000, 5_000_029)).Union(roundset.New(key, key))
	united := uniteRounds(dense, sparse)
	require.Len(t, setkey.SelectRounds(united), maxRangeCount)
	require.Empty(t, dense.Union(sparse).Subtract(united))
	require.Empty(t, united.Subtract(sparse).Subtract(roundset.New(dense[0].First, dense.GetHighest())))
}
