package auction

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/testing/knownbug"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// The log locks about 500 auctions a second, before any command, so thousands at one round delay every other auction.
func TestHaltsDoNotExceedTheLimitOfOneRound(t *testing.T) {
	f := newFixture(t)
	countsByRound := map[network.Round]int{}
	for round := network.Round(100); round <= 100+MaxCountPerRound; round++ {
		name := fmt.Sprint("lot-", round)
		require.NoError(t, f.commitCommand(1, f.newCreate(name, round, round)))
		require.NoError(t, f.commitCommand(1, f.newChange(name, ActionHalt, 0, 0)))
		countsByRound[f.findAuction(name).GetOpeningRound()]++
	}
	knownbug.ExpectFailure(t, "any number of halted auctions can open at one round", func(t require.TestingT) {
		for round, count := range countsByRound {
			require.LessOrEqual(t, count, MaxCountPerRound, "round %d", round)
		}
	})
}

func TestOneMarketCannotUseUpTheAuctionsOfAnother(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	marketID := f.CreateMarket("bonds", f.NewNode(network.RoleGateway, 10))
	createInOtherMarket := func(name string) error {
		command := f.newCreate(name, 500, 500)
		command.MarketID = marketID
		return f.commitCommand(1, command)
	}
	require.NoError(t, createInOtherMarket("first"))
	cancellation := Command{f.state.FindAuction(marketID, "first").Definition, 2, ActionCancel, 0, 0, 2000}
	require.NoError(t, f.commitCommand(1, cancellation))
	f.createAuctions()
	err := createInOtherMarket("second")
	knownbug.ExpectFailure(t, "all markets share the limits on auctions", func(t require.TestingT) { require.NoError(t, err) })
	require.ErrorIs(t, err, ErrLimit)
}
