package anchor_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/protocol/trigger"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/networktest"
	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

func TestEachMarketNameGetsOneCountersignaturePerRound(t *testing.T) {
	r := newRegistry(t, 100*time.Millisecond, 0)
	first, second := r.NewNode(network.RoleGateway, 10), r.NewNode(network.RoleGateway, 11)
	firstID := r.CreateMarket("bonds", first)
	require.NotNil(t, r.collectAnchor(t, r.signOffer(), 0, 1))
	countersigner := r.countersigners[0]
	offerBid := func(gateway networktest.Node, marketID network.Hash, bidHash byte) error {
		set := proof.ComputeBidSet(round, []network.Hash{{bidHash}})
		offer := proof.SignBidSet(set, gateway.Key, marketID, r.Chain.GetLatestRoster().Version)
		now := trigger.Reading{Wall: r.now, Uptime: r.now.Sub(r.startedAt[0])}
		_, err := countersigner.Countersign(r.Chain, &r.Genesis.Roster, offer, now)
		return err
	}
	require.ErrorContains(t, offerBid(first, r.Chain.ID, 1), "invalid signature")
	require.ErrorContains(t, offerBid(second, firstID, 1), "not a voting gateway")
	require.NoError(t, offerBid(first, firstID, 1))
	require.ErrorContains(t, offerBid(first, firstID, 2), "another bid set")
	for selector, expectedCount := range map[string]uint64{"": 0, "bonds": 1} {
		chain := r.Chain.SelectMarket(selector)
		signed, _ := countersigner.FindCountersignature(chain, round)
		require.Equal(t, expectedCount, signed.Offer.BidCount)
		require.True(t, r.nodes[0].Member.Identity.Verify(signed.Offer.ComputeAnchorDigest(chain.MarketID), signed.Signature))
	}

	r.RetireMarket("bonds")
	require.ErrorContains(t, offerBid(second, r.CreateMarket("bonds", second), 2), "another bid set")
	_, isFound := countersigner.FindCountersignature(r.Chain.SelectMarket("bonds"), round)
	require.False(t, isFound)
	_, isFound = countersigner.FindCountersignature(r.Chain.SelectMarketID(firstID), round)
	require.True(t, isFound)
}
