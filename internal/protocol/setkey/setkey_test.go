package setkey

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/protocol/auction"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/roundset"
	"github.com/tuvalo-exchange/tuvalo/network"
)

func TestEveryRoundAndAuctionHasAKey(t *testing.T) {
	longest := network.Genesis{Time: time.UnixMilli(1), PeriodMillis: uint64(network.MinPeriod.Milliseconds())}
	require.LessOrEqual(t, longest.GetMaxRound(), MaxRound)
	require.LessOrEqual(t, auction.Number(auction.MaxAuctionCount), MaxNumber)
	require.False(t, IsAuction(MaxRound))
	for _, number := range []auction.Number{1, MaxNumber} {
		for _, round := range []network.Round{1, MaxRound} {
			key := Make(number, round)
			require.True(t, IsAuction(key) && key <= roundset.MaxRound)
			require.Equal(t, number, GetNumber(key))
			require.Equal(t, round, GetRound(key))
		}
	}
}

func TestAddAuctionsCoversExactlyTheClosingRounds(t *testing.T) {
	given := roundset.New(5, 7).Union(roundset.New(Make(3, 90), Make(3, 90)))
	keys := AddAuctions(given)
	for key, expected := range map[network.Round]bool{
		4: false, 5: true, 90: false, Make(MaxNumber, 4): false, Make(1, 5): true, Make(MaxNumber, 7): true, Make(1, 8): false, Make(3, 90): true, Make(4, 90): false,
	} {
		require.Equal(t, expected, keys.Contains(key), Describe(key))
	}
	require.EqualValues(t, 90, GetLastRound(keys))
	require.EqualValues(t, 95, GetLastRound(keys.Union(roundset.New(95, 95))))
	require.Equal(t, roundset.New(5, 7), SelectRounds(keys))
	require.Equal(t, keys, SelectRounds(keys).Union(SelectAuctions(keys)))
}
