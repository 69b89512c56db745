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
	"github.com/tuvalo-exchange/tuvalo/internal/replication/witness/witnesstest"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/faultfs"
	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

// offerFetcher returns the offer that a registry node serves with its countersignature of a round, or nil.
type offerFetcher func(network.Round) (*tuvalov1.SignedBidSet, error)

// requireCountersignature retries only after UNAVAILABLE, because a client takes an empty response for a non-signer.
func requireCountersignature(t *testing.T, c *fixture, fetchOffer offerFetcher, round network.Round) {
	c.WaitUntil("a majority's copies", func() bool {
		offer, err := fetchOffer(round)
		if connect.CodeOf(err) == connect.CodeUnavailable {
			return false
		}
		require.NoError(t, err)
		require.NotNil(t, offer)
		return true
	})
}

// A rolling restart goes on once a node is ready. Two of five nodes that do not countersign leave rounds unanchored.
func TestRestartedNodeIsNotReadyWhileItAbstainsFromAnchors(t *testing.T) {
	t.Parallel()
	c := newFixture(t, 3, 4, hourRounds)
	c.startAll()
	c.waitForSecondEpoch()
	for _, n := range c.registries {
		stopNodes(n)
		stoppedAt := time.Now()
		startNodes(n)
		c.WaitUntil("readiness", func() bool { return len(n.runtime.GetStatus().GetProblems()) == 0 })
		require.Greater(t, time.Since(stoppedAt), anchor.Abstention, n.Name)
	}
}

// startSigner starts c. received has the rounds that the first registry node has sent to the gateway, and fetchOffer asks it as a client.
func startSigner(t *testing.T, c *fixture) (received chan network.Round, fetchOffer offerFetcher, sendOffer func() network.Round) {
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
	fetchOffer = func(round network.Round) (*tuvalov1.SignedBidSet, error) {
		response, err := tuvalov1connect.NewAnchorServiceClient(server.Client(), server.URL).GetCountersignature(
			t.Context(), connect.NewRequest(&tuvalov1.GetCountersignatureRequest{Round: uint64(round)}))
		if err != nil {
			return nil, err
		}
		return response.Msg.GetOffer(), nil
	}
	return received, fetchOffer, func() network.Round {
		round := c.Genesis.GetDueRound(time.Now().Add(anchor.OfferLead))
		offer := proof.SignBidSet(proof.BidSet{Round: round}, gateway.keys.Identity, gateway.runtime.MarketID, 0)
		gateway.runtime.Mesh.Send(signer.Identity, transport.KindPositionedBidSet, witnesstest.PrependFirstPosition(0, anchor.EncodeMessage(offer)))
		return round
	}
}

func TestCountersignatureIsSeenOnlyOnceItIsSynced(t *testing.T) {
	t.Parallel()
	c, disk := newFixture(t, 1, 4, hourRounds), faultfs.NewCrashFS(1)
	signer := c.registries[0]
	signer.Environment.FS = disk
	received, fetchOffer, sendOffer := startSigner(t, c)

	unblock := blockSyncs(t, disk)
	var offered []network.Round
	c.WaitUntil("a countersignature", func() bool {
		offered = append(offered, sendOffer())
		return len(received) > 0 || signer.hasProblem("a write of the countersignatures has not finished")
	})
	require.Empty(t, received)
	for _, round := range offered {
		offer, err := fetchOffer(round)
		require.NoError(t, err)
		require.Nil(t, offer)
	}
	unblock()
	requireCountersignature(t, c, fetchOffer, <-received)
}

func TestClientSeesACountersignatureOnlyOnceAMajorityHasSyncedIt(t *testing.T) {
	t.Parallel()
	c, disks := newFixture(t, 3, 4, hourRounds), []*faultfs.CrashFS{faultfs.NewCrashFS(1), faultfs.NewCrashFS(2)}
	c.registries[1].Environment.FS, c.registries[2].Environment.FS = disks[0], disks[1]
	received, fetchOffer, sendOffer := startSigner(t, c)

	unblock := blockSyncs(t, disks[0])
	defer blockSyncs(t, disks[1])()
	c.WaitUntil("a countersignature", func() bool {
		sendOffer()
		return len(received) > 0
	})
	round := <-received
	_, err := fetchOffer(round)
	require.Equal(t, connect.CodeUnavailable, connect.CodeOf(err))
	unblock()
	requireCountersignature(t, c, fetchOffer, round)
}

// A countersignature that waited for its signer's disk would anchor a round that has already opened as unanchored.
func TestHungDisksOfAMinorityDelayNoCountersignature(t *testing.T) {
	t.Parallel()
	c, disks := newFixture(t, 5, 4, hourRounds), []*faultfs.CrashFS{faultfs.NewCrashFS(1), faultfs.NewCrashFS(2)}
	c.registries[0].Environment.FS, c.registries[1].Environment.FS = disks[0], disks[1]
	received, fetchOffer, sendOffer := startSigner(t, c)

	defer blockSyncs(t, disks[0])()
	defer blockSyncs(t, disks[1])()
	c.WaitUntil("a countersignature", func() bool {
		sendOffer()
		return len(received) > 0
	})
	requireCountersignature(t, c, fetchOffer, <-received)
}

func TestCopiesOfAMinorityReleaseNoUnsavedCountersignature(t *testing.T) {
	t.Parallel()
	c, disks := newFixture(t, 3, 4, hourRounds), []*faultfs.CrashFS{faultfs.NewCrashFS(1), faultfs.NewCrashFS(2)}
	c.registries[0].Environment.FS, c.registries[1].Environment.FS = disks[0], disks[1]
	received, fetchOffer, sendOffer := startSigner(t, c)

	defer blockSyncs(t, disks[0])()
	unblock := blockSyncs(t, disks[1])
	offered := map[network.Round]bool{}
	c.WaitUntil("a stalled write", func() bool {
		offered[sendOffer()] = true
		return c.registries[0].hasProblem("a write of the countersignatures has not finished")
	})
	require.Empty(t, received)
	for round := range offered {
		offer, err := fetchOffer(round)
		require.NoError(t, err)
		require.Nil(t, offer)
	}
	unblock()
	c.WaitUntil("a countersignature", func() bool { return len(received) > 0 })
	requireCountersignature(t, c, fetchOffer, <-received)
}
