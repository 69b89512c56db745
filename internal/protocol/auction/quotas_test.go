package auction

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/testing/networktest"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/credential"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// createUntilRefused creates auctions at round 1, of which countPerRound close and open at each round from firstRound on. They cannot be postponed.
func (f *fixture) createUntilRefused(marketID network.Hash, firstRound network.Round, countPerRound int) (count int, refusal error) {
	for refusal == nil && count <= MaxPendingCount {
		draft := f.newDraft(1)
		for refusal == nil && !draft.isFull() {
			round := firstRound + network.Round(count/countPerRound)
			command := f.newCreate(fmt.Sprint("lot-", count), round, round)
			command.MarketID, command.Terms.LatestRound = marketID, round
			if refusal = draft.AddCommand(f.signCommand(command, credential.Credential{Key: f.ExchangeKey})); refusal == nil {
				count++
			}
		}
		f.commitDraft(draft)
	}
	return count, refusal
}

// The log locks about 500 auctions a second, so thousands at one round would delay every other auction.
func TestHaltsDoNotExceedTheLimitOfOneRound(t *testing.T) {
	f := newFixture(t)
	for round := network.Round(100); round < 100+MaxCountPerRound; round++ {
		require.NoError(t, f.commitCommand(1, f.newCreate(fmt.Sprint("lot-", round), round, round)))
	}
	extra := f.newCreate("extra", 300, 300)
	require.ErrorContains(t, f.commitCommand(1, extra), "100 auctions already open at round 1000, or do so if they are halted")

	// An auction that cannot be halted reserves nothing, and cannot take a reserved round.
	unhaltable := f.newCreate("unhaltable", 300, 300)
	unhaltable.Terms.BeforeClose, unhaltable.Terms.AfterClose = MayPostpone, MayPostpone
	require.NoError(t, f.commitCommand(1, unhaltable))
	require.ErrorIs(t, f.commitCommand(1, f.newChange("unhaltable", ActionPostpone, 300, 1000)), ErrLimit)

	for round := network.Round(100); round < 100+MaxCountPerRound; round++ {
		require.NoError(t, f.commitCommand(1, f.newChange(fmt.Sprint("lot-", round), ActionHalt, 0, 0)))
	}
	require.ErrorIs(t, f.commitCommand(1, extra), ErrLimit)
	require.NoError(t, f.commitCommand(1, f.newChange("lot-100", ActionResume, 100, 100)))
	require.ErrorIs(t, f.commitCommand(1, extra), ErrLimit, "a resumed auction can be halted again")
	f.commitLocks(90)
	require.NoError(t, f.commitCommand(90, extra))
}

func TestShortRoundsDoNotExceedTheOpeningsOfOneSecond(t *testing.T) {
	f := &fixture{TB: t, Network: networktest.New(t, networktest.Options{Period: 100 * time.Millisecond}), committees: map[uint64][]networktest.Node{}}
	require.NoError(t, f.commitSharing(f.newSharing(FirstEpoch, 1)))
	count, err := f.createUntilRefused(f.Chain.ID, 500, MaxCountPerRound)
	require.ErrorContains(t, err, "300 auctions already open in the second from round 500")
	require.Equal(t, MaxOpeningsPerSecond, count)
	require.NoError(t, f.commitCommand(1, f.newCreate("next", 510, 510)))
}

func TestOneMarketCannotUseUpThePendingAuctionsOfAnother(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	marketID := f.CreateMarket("bonds", f.NewNode(network.RoleGateway, 10))
	count, err := f.createUntilRefused(f.Chain.ID, 200, MaxCountPerRound)
	require.ErrorIs(t, err, ErrLimit)
	require.Equal(t, 8000, count)
	require.NoError(t, f.commitCommand(1, f.newChange("lot-0", ActionCancel, 0, 0)))
	require.NoError(t, f.commitCommand(1, f.newCreate("replacement", 400, 400)))

	count, err = f.createUntilRefused(marketID, 500, MaxCountPerRound)
	require.ErrorContains(t, err, "the network's remaining 400 are kept for other markets")
	require.Equal(t, 1600, count)
}

// The test raises the counters directly, because 800,000 signed commands take minutes.
func TestOneMarketCannotUseUpTheAuctionsOfADayOrOfTheNetwork(t *testing.T) {
	f := newFixture(t)
	const nextDay = 24 * 60 * 60
	otherID := f.CreateMarket("bonds", f.NewNode(network.RoleGateway, 10))
	create := func(round network.Round, marketID network.Hash, name string) error {
		command := f.newCreate(name, round+100, round+100)
		command.MarketID, command.Terms.LatestRound, command.LastRound = marketID, round+100, round
		return f.commitCommand(round, command)
	}
	require.NoError(t, create(1, f.Chain.ID, "first"))
	f.state.quotaCounts[quota{kind: quotaCreationDay, marketID: f.Chain.ID}] += MaxCreationsPerDay - 2
	require.NoError(t, create(1, f.Chain.ID, "last-of-the-day"))
	require.NoError(t, f.commitCommand(1, f.newChange("first", ActionCancel, 0, 0)))
	require.ErrorContains(t, create(nextDay-1, f.Chain.ID, "refused"), "has created 20000 auctions in the 24 hours")
	require.NoError(t, create(nextDay-1, otherID, "first"))
	require.NoError(t, create(nextDay, f.Chain.ID, "first-of-the-day"))

	const addedCount = 800_000 - 4
	f.state.auctions = append(f.state.auctions, make([]*Auction, addedCount)...)
	f.state.quotaCounts[quota{kind: quotaTotal, marketID: f.Chain.ID}] += addedCount
	require.NoError(t, create(nextDay, f.Chain.ID, "last"))
	require.ErrorContains(t, create(nextDay, f.Chain.ID, "refused"), "the market has had 800000 auctions")
	require.NoError(t, create(nextDay, otherID, "second"))
}
