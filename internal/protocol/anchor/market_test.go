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
		signed, err := countersigner.Countersign(r.Chain, &r.Genesis.Roster, network.Hash{}, offer, now)
		require.Equal(t, err == nil, r.nodes[0].Member.Identity.Verify(set.ComputeAnchorDigest(marketID), signed.Signature))
		return err
	}
	require.ErrorContains(t, offerBid(first, r.Chain.ID, 1), "invalid signature")
	require.ErrorContains(t, offerBid(second, firstID, 1), "not a voting gateway")
	require.NoError(t, offerBid(first, firstID, 1))
	require.ErrorContains(t, offerBid(first, firstID, 2), "another bid set")

	r.RetireMarket("bonds")
	secondID := r.CreateMarket("bonds", second)
	require.ErrorContains(t, offerBid(second, secondID, 2), "another bid set")
	denied := r.finishRounds(0, round)
	for marketID, expected := range map[network.Hash]bool{r.Chain.ID: false, firstID: false, secondID: true} {
		require.Equal(t, expected, denied[marketID].Contains(round))
	}
}
