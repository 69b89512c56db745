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

// startSigner starts c. received has the rounds that the first registry node has sent to the gateway, and isServed asks it as a client.
func startSigner(t *testing.T, c *fixture) (received chan network.Round, isServed func(network.Round) bool, sendOffer func() network.Round) {
	signer, gateway := c.registries[0], c.gateways[0]
	c.startAll()
	c.waitForSecondEpoch()
	received = make(chan network.Round, 4096)
	gateway.runtime.Mesh.Handle(transport.KindCountersignature, func(_ network.Identity, payload []byte) {
		signed, _ := anchor.ParseMessage[anchor.Countersignature](payload)
		received <- signed.Offer.Round
	})
	server := httptest.NewServer(signer.runtime.Public)
	t.Cleanup(server.Close)
	isServed = func(round network.Round) bool {
		response, err := tuvalov1connect.NewAnchorServiceClient(server.Client(), server.URL).GetCountersignature(
			t.Context(), connect.NewRequest(&tuvalov1.GetCountersignatureRequest{Round: uint64(round)}))
		if connect.CodeOf(err) == connect.CodeUnavailable {
			return false
		}
		require.NoError(t, err)
		return response.Msg.GetOffer() != nil
	}
	return received, isServed, func() network.Round {
		round := c.Genesis.GetDueRound(time.Now().Add(anchor.OfferLead))
		offer := proof.SignBidSet(proof.BidSet{Round: round}, gateway.keys.Identity, gateway.runtime.MarketID, 0)
		gateway.runtime.Mesh.Send(signer.Identity, transport.KindBidSet, anchor.EncodeMessage(offer))
		return round
	}
}

func TestCountersignatureIsSeenOnlyOnceItIsSynced(t *testing.T) {
	t.Parallel()
	c, disk := newFixture(t, 1, 4, hourRounds), faultfs.NewCrashFS(1)
	signer := c.registries[0]
	signer.Environment.FS = disk
	received, isServed, sendOffer := startSigner(t, c)

	unblock := blockSyncs(t, disk)
	var offered []network.Round
	c.WaitUntil("a countersignature", func() bool {
		offered = append(offered, sendOffer())
		return len(received) > 0 || signer.hasProblem("a write of the countersignatures has not finished")
	})
	require.Empty(t, received)
	for _, round := range offered {
		require.False(t, isServed(round))
	}
	unblock()
	round := <-received
	c.WaitUntil("the synced copy", func() bool { return isServed(round) })
}

func TestClientSeesACountersignatureOnlyOnceAMajorityHasSyncedIt(t *testing.T) {
	t.Parallel()
	c, disks := newFixture(t, 3, 4, hourRounds), []*faultfs.CrashFS{faultfs.NewCrashFS(1), faultfs.NewCrashFS(2)}
	c.registries[1].Environment.FS, c.registries[2].Environment.FS = disks[0], disks[1]
	received, isServed, sendOffer := startSigner(t, c)

	unblock := blockSyncs(t, disks[0])
	defer blockSyncs(t, disks[1])()
	c.WaitUntil("a countersignature", func() bool {
		sendOffer()
		return len(received) > 0
	})
	round := <-received
	require.False(t, isServed(round))
	unblock()
	c.WaitUntil("a majority's copies", func() bool { return isServed(round) })
}
