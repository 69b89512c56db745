package registry_test

import (
	"net/http/httptest"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1/tuvalov1connect"
	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/anchor"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/faultfs"
	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

func TestCountersignatureIsSeenOnlyOnceItIsSynced(t *testing.T) {
	t.Parallel()
	c, disk := newFixture(t, 1, 4, hourRounds), faultfs.NewCrashFS(1)
	signer, gateway := c.registries[0], c.gateways[0]
	signer.Environment.FS = disk
	c.startAll()
	c.waitForSecondEpoch()
	received := make(chan network.Round, 4096)
	gateway.runtime.Mesh.Handle(transport.KindCountersignature, func(_ network.Identity, payload []byte) {
		signed, _ := anchor.ParseMessage[anchor.Countersignature](payload)
		received <- signed.Offer.Round
	})
	server := httptest.NewServer(signer.runtime.Public)
	defer server.Close()
	isServed := func(round network.Round) bool {
		response, err := tuvalov1connect.NewAnchorServiceClient(server.Client(), server.URL).GetCountersignature(
			t.Context(), connect.NewRequest(&tuvalov1.GetCountersignatureRequest{Round: uint64(round)}))
		require.NoError(t, err)
		return response.Msg.GetOffer() != nil
	}

	unblock := blockSyncs(t, disk)
	var offered []network.Round
	c.WaitUntil("a countersignature", func() bool {
		round := c.Genesis.GetDueRound(time.Now().Add(anchor.OfferLead))
		offer := proof.SignBidSet(proof.BidSet{Round: round}, gateway.keys.Identity, gateway.runtime.MarketID, 0)
		gateway.runtime.Mesh.Send(signer.Identity, transport.KindBidSet, anchor.EncodeMessage(offer))
		offered = append(offered, round)
		return len(received) > 0 || signer.hasProblem("a write of the countersignatures has not finished")
	})
	require.Empty(t, received)
	for _, round := range offered {
		require.False(t, isServed(round))
	}
	unblock()
	require.True(t, isServed(<-received))
}
