package admission

import (
	"context"
	"errors"
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidlog"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidlog/bidlogtest"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/auction"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/setkey"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// laggingAuctions shows the acknowledged statuses only after WaitCurrent.
type laggingAuctions struct {
	acknowledged, visible map[network.Round]auction.Status
	err, keyError         error
	isKeyErased           bool
}

func (a *laggingAuctions) WaitCurrent(context.Context) error {
	if a.err == nil {
		a.visible = a.acknowledged
	}
	return a.err
}

func (a *laggingAuctions) CheckKey(*auction.Auction) error { return a.keyError }

func (a *laggingAuctions) IsKeyErased(*auction.Auction) bool { return a.isKeyErased }

func (a *laggingAuctions) FindByKey(key network.Round) *auction.Auction {
	status, found := a.visible[key]
	if !found {
		return nil
	}
	return &auction.Auction{
		Definition: auction.Definition{Name: "tender"}, Identity: bidlogtest.GetAuctionIdentity(setkey.GetNumber(key)),
		Status: status, IsHalted: status == auction.StatusHalted,
	}
}

func TestBidOfAnAuctionNeedsItsCurrentStateAndNoSchedule(t *testing.T) {
	const distant = 7_000_000
	cluster := bidlogtest.NewCluster(t)
	trader := cluster.EnrollTrader("trader", 0)
	cluster.CloseRounds(4, 3)
	admitter, _, schedule := newAdmitter(t, cluster)
	auctions := &laggingAuctions{acknowledged: map[network.Round]auction.Status{
		setkey.Make(1, distant): auction.StatusScheduled, setkey.Make(1, 4): auction.StatusScheduled, setkey.Make(2, distant): auction.StatusScheduled,
	}}
	admitter.Auctions = auctions
	var reserved []network.Round
	admitter.ReserveRounds = func(_ context.Context, keys []network.Round) error {
		reserved = append(reserved, keys...)
		return nil
	}
	seal := func(number auction.Number, closingRound network.Round) []byte {
		return cluster.Seal(cluster.NewAuctionSealer(number, closingRound).Encapsulate(trader), bid.NewID(), nil).Sealed.Bytes()
	}
	first, second := seal(1, distant), seal(2, distant)
	parsed, err := bid.Parse(seal(1, distant))
	require.NoError(t, err)
	signedForMarket := cluster.Edit(parsed, trader, func([]byte) {}).Bytes()
	forRound := cluster.Seal(cluster.NewSealer(9).Encapsulate(trader), bid.NewID(), nil).Sealed.Bytes()

	outcomes := requireVerdicts(t, admitter,
		[][]byte{first, forRound, second, seal(1, 4), seal(1, distant+1), seal(3, distant), seal(1<<20+1, distant-1), signedForMarket},
		stored, stored, stored, bidlog.VerdictTooLate, bidlog.VerdictUnknownAuction, bidlog.VerdictUnknownAuction, bidlog.VerdictUnknownAuction,
		bidlog.VerdictBadSignature)
	require.Equal(t, `closing round 4 of auction "tender" closed without this bid`, outcomes[3].Explanation)
	require.Equal(t, []network.Round{setkey.Make(1, distant), 9, setkey.Make(2, distant)}, reserved)
	require.False(t, schedule.isSynced.Load())

	auctions.acknowledged = map[network.Round]auction.Status{setkey.Make(1, distant): auction.StatusHalted, setkey.Make(2, distant): auction.StatusCancelled}
	requireVerdicts(t, admitter, [][]byte{seal(1, distant), seal(2, distant), first, second},
		bidlog.VerdictAuctionHalted, bidlog.VerdictAuctionCancelled, stored, stored)

	auctions.err = errors.New("no registry majority")
	_, err = admitter.SubmitBids(t.Context(), netip.Prefix{}, [][]byte{first})
	require.ErrorIs(t, err, ErrNothingStored)
	requireVerdicts(t, admitter, [][]byte{forRound}, stored)
}

func TestBidIsRefusedForGoodOnlyOnceTheLossOfItsKeyIsFinal(t *testing.T) {
	const closingRound = 1000
	cluster := bidlogtest.NewCluster(t)
	trader := cluster.EnrollTrader("trader", 0)
	cluster.CloseRounds(4, 3)
	admitter, _, _ := newAdmitter(t, cluster)
	auctions := &laggingAuctions{acknowledged: map[network.Round]auction.Status{setkey.Make(1, closingRound): auction.StatusScheduled}}
	admitter.Auctions = auctions
	sealBid := func() []byte {
		return cluster.Seal(cluster.NewAuctionSealer(1, closingRound).Encapsulate(trader), bid.NewID(), nil).Sealed.Bytes()
	}
	earlier, later := sealBid(), sealBid()
	requireVerdicts(t, admitter, [][]byte{earlier}, stored)
	auctions.isKeyErased = true
	requireVerdicts(t, admitter, [][]byte{earlier, later}, stored, bidlog.VerdictAuctionHalted)
	auctions.keyError = auction.ErrKeyLost
	requireVerdicts(t, admitter, [][]byte{earlier, later}, stored, bidlog.VerdictAuctionCancelled)
}
