package gateway_test

import (
	"bytes"
	"context"
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1/tuvalov1connect"
	"github.com/tuvalo-exchange/tuvalo/internal/cli/devnet"
	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/anchor"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/roundset"
	"github.com/tuvalo-exchange/tuvalo/internal/registry"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/devnettest"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/wait"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

const (
	statusUndecided  = tuvalov1.RoundAnchorStatus_ROUND_ANCHOR_STATUS_UNDECIDED
	statusAnchored   = tuvalov1.RoundAnchorStatus_ROUND_ANCHOR_STATUS_ANCHORED
	statusUnanchored = tuvalov1.RoundAnchorStatus_ROUND_ANCHOR_STATUS_UNANCHORED
)

func startAnchorNetwork(t *testing.T, options devnet.Options) *fixture {
	options.KeyperCount = 1
	cluster := devnettest.OpenInProcess(t.Context(), t, options)
	cluster.StartNodes()
	n := &fixture{InProcessCluster: cluster, t: t, ctx: devnettest.NewContext(t), gateways: cluster.GetNodes(network.RoleGateway)}
	n.client, n.exchange = devnettest.Connect(t, n.Cluster)
	return n
}

// waitForAnchorStatus fails if gateway gives the other final status meanwhile.
func (n *fixture) waitForAnchorStatus(gateway *devnettest.InProcessNode, round network.Round, expected tuvalov1.RoundAnchorStatus) {
	wait.Until(n.t, wait.NewCheck("a final anchor status", func() bool {
		status := n.fetchAnchorStatus(gateway, round)
		require.Contains(n.t, []tuvalov1.RoundAnchorStatus{statusUndecided, expected}, status, "round %d", round)
		return status == expected
	}))
}

// getUnsignedRound returns a round that no registry node can have countersigned yet.
func (n *fixture) getUnsignedRound() network.Round {
	return n.Genesis.GetDueRound(time.Now().Add(anchor.Window)) + 1
}

func (n *fixture) openAnchoredRound() (served *proof.Anchor) {
	requireValue(n.client.GetLatestRelease(n.ctx))(n.t)
	wait.Until(n.t, wait.NewCheck("an anchored round", func() bool {
		served = requireValue(n.exchange.OpenRound(n.ctx, n.getUnsignedRound()))(n.t).Anchor
		return served != nil
	}))
	return served
}

func (n *fixture) fetchSummary(gateway *devnettest.InProcessNode, round network.Round) *tuvalov1.RoundSummary {
	request := connect.NewRequest(&tuvalov1.OpenRoundRequest{Round: uint64(round)})
	request.Header().Set("Authorization", "Bearer "+requireValue(n.exchange.IssueToken(time.Hour))(n.t))
	stream := requireValue(tuvalov1connect.NewExchangeServiceClient(http.DefaultClient, gateway.URL).OpenRound(n.ctx, request))(n.t)
	defer stream.Close()
	require.True(n.t, stream.Receive(), stream.Err())
	return stream.Msg().GetSummary()
}

func getAnchorPath(member *devnettest.InProcessNode) string {
	return filepath.Join(member.Config.DataDirectory, registry.AnchorSubdirectory)
}

func TestRoundIsUndecidedUntilTwoAbsentRegistryNodesDenyIt(t *testing.T) {
	t.Parallel()
	n := startAnchorNetwork(t, devnet.Options{RegistryCount: 5, GatewayCount: 1, EpochDuration: time.Hour})
	gateway, registries := n.gateways[0], n.GetNodes(network.RoleRegistry)
	n.openAnchoredRound()
	devnettest.StopNodes(registries[:2]...)
	round := n.waitForCountersignedRound(registries[2:])
	require.Equal(t, proof.Undecided, requireValue(n.exchange.OpenRound(n.ctx, round))(t).AnchorStatus)
	require.Equal(t, statusUndecided, n.fetchSummary(gateway, round).GetAnchorStatus())

	// The restarted gateway must find the round in its log.
	gateway.Stop()
	gateway.Start()
	registries[0].Start()
	n.openAnchoredRound()
	require.Equal(t, statusUndecided, n.fetchAnchorStatus(gateway, round))
	require.NoError(t, os.RemoveAll(getAnchorPath(registries[1])))
	registries[1].Start()
	n.waitForAnchorStatus(gateway, round, statusUnanchored)

	// The gateway's log keeps the denials. The later round leaves time for their commit.
	n.openAnchoredRound()
	devnettest.StopNodes(n.GetNodes()...)
	for _, member := range registries {
		require.NoError(t, os.RemoveAll(getAnchorPath(member)))
	}
	n.StartNodes()
	require.Equal(t, statusUnanchored, n.fetchAnchorStatus(gateway, round))
	require.Equal(t, proof.Unanchored, requireValue(n.exchange.OpenRound(n.ctx, round))(t).AnchorStatus)
}

func TestRoundsOfAnOutageAreDecidedAfterwards(t *testing.T) {
	t.Parallel()
	for name, stopped := range map[string]struct{ registryCount, gatewayCount int }{
		"registry": {3, 0}, "gateways": {0, 3}, "registry and a gateway minority": {3, 1}, "registry and a gateway majority": {3, 2}, "both": {3, 3},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := startAnchorNetwork(t, devnet.Options{RegistryCount: 3, GatewayCount: 3, EpochDuration: time.Hour})
			n.openAnchoredRound()
			first := n.openAnchoredRound().Round
			members := slices.Concat(n.gateways[:stopped.gatewayCount], n.GetNodes(network.RoleRegistry)[:stopped.registryCount])
			devnettest.StopNodes(members...)
			// Without triggers, no later round can close before it is due.
			lastClosed := n.Genesis.GetDueRound(time.Now().Add(network.DefaultCutoffMargin)) + 1
			round := n.getUnsignedRound()
			wait.Until(t, wait.NewCheck("the trigger time", func() bool { return n.Genesis.GetDueRound(time.Now()) > round }))
			for _, member := range members {
				member.Start()
			}
			if stopped.registryCount > 0 {
				// The earlier processes may have signed a round that closed just before their end or just after it.
				first = n.Genesis.GetDueRound(time.Now().Add(network.DefaultCutoffMargin)) + 1
			}
			for last := n.openAnchoredRound().Round; first <= last; first++ {
				wait.Until(t, wait.NewCheck("a final anchor status", func() bool { return n.fetchAnchorStatus(n.gateways[0], first) != statusUndecided }))
			}
			expected := statusUnanchored
			if stopped.registryCount > 0 && stopped.gatewayCount > 1 {
				expected = statusUndecided // Both majorities may have been restored, after they had anchored these rounds.
			}
			for _, gateway := range n.gateways {
				for missed := lastClosed + 1; missed <= round; missed++ {
					n.waitForAnchorStatus(gateway, missed, expected)
				}
			}
		})
	}
}

// After an outage of both groups, only the gateway that proposes the first close may have seen its rounds open.
// Here the second gateway is cut off from the registry, which has the same effect on an inquiry.
func TestOneGatewayGetsALateRoundDecidedWhoseCutoffFollowsTheRegistrysStart(t *testing.T) {
	t.Parallel()
	n := startAnchorNetwork(t, devnet.Options{RegistryCount: 1, GatewayCount: 3, EpochDuration: time.Hour})
	signer, observer, silent := n.GetNodes(network.RoleRegistry)[0], n.gateways[0], n.gateways[1]
	n.waitForAnchorStatus(observer, n.openAnchoredRound().Round, statusAnchored)
	blockLinks := func(peerAddresses ...string) {
		n.Links.Block(func(from, to string) bool {
			return from == silent.PeerAddress && slices.Contains(peerAddresses, to) || to == silent.PeerAddress && slices.Contains(peerAddresses, from)
		})
	}
	n.gateways[2].Stop()
	blockLinks(signer.PeerAddress, observer.PeerAddress)
	n.waitForProblem(observer, "has no leader", true)
	signer.Stop()
	signer.Start()
	// An earlier process could have signed this round, had it closed with a margin of anchor.Window.
	round := n.Genesis.GetDueRound(time.Now().Add(anchor.Window))
	requireValue(n.client.GetRelease(n.ctx, round+5))(t)

	blockLinks(signer.PeerAddress)
	requireValue(n.exchange.OpenRound(n.ctx, round))(t)
	n.waitForAnchorStatus(observer, round, statusUnanchored)
}

func TestFirstRoundsOfANetworkAreDecided(t *testing.T) {
	t.Parallel()
	n := startAnchorNetwork(t, devnet.Options{RegistryCount: 1, GatewayCount: 1, Period: 50 * time.Millisecond, EpochDuration: time.Hour})
	latest := requireValue(n.client.GetLatestRelease(n.ctx))(t).Round
	first := requireValue(n.client.GetScheduleEntry(n.ctx, latest))(t).Assignment.FirstRound
	wait.Until(t, wait.NewCheck("a final anchor status", func() bool { return n.fetchAnchorStatus(n.gateways[0], first) != statusUndecided }))
}

// A lying gateway asks the restored node to deny both a round that it has missed and one that it has signed.
func TestRestoredRegistryNodeDoesNotDenyARoundThatItHasSigned(t *testing.T) {
	t.Parallel()
	n := startAnchorNetwork(t, devnet.Options{RegistryCount: 3, GatewayCount: 1, EpochDuration: time.Hour})
	restored, backupPath := n.GetNodes(network.RoleRegistry)[0], t.TempDir()
	n.openAnchoredRound()
	restored.Stop()
	require.NoError(t, os.CopyFS(backupPath, os.DirFS(getAnchorPath(restored))))
	missedRound := requireValue(n.client.GetRelease(n.ctx, n.getUnsignedRound()))(t).Round
	restored.Start()
	signedRound := n.openAnchoredRound().Round
	restored.Stop()
	require.NoError(t, errors.Join(os.RemoveAll(getAnchorPath(restored)), os.CopyFS(getAnchorPath(restored), os.DirFS(backupPath))))
	restored.Start()

	rounds := []uint64{uint64(missedRound), uint64(signedRound)}
	request := &peerpb.CountersignatureRequest{Rounds: rounds, CloseLeadsMs: map[uint64]uint32{rounds[0]: 0, rounds[1]: 0}}
	fetch := transport.NewCall[peerpb.Countersignatures](n.gateways[0].Server.Runtime.Mesh, transport.KindFetchCountersignatures, request)
	var denials [][]byte
	wait.Until(t, wait.NewCheck("a denial", func() bool {
		response, _ := fetch(n.ctx, restored.Identity)
		denials = response.GetDenials()
		return denials != nil
	}))
	require.Len(t, denials, 1)
	require.Equal(t, missedRound, requireValue(anchor.ParseMessage[anchor.Denial](denials[0]))(t).Round)
}

func TestGatewayThatLacksAnAnchorCallsItsRoundUndecidedUntilAClientSubmitsIt(t *testing.T) {
	t.Parallel()
	n := startAnchorNetwork(t, devnet.Options{RegistryCount: 1, GatewayCount: 1})
	gateway, signer := n.gateways[0], n.GetNodes(network.RoleRegistry)[0].Server.Runtime
	n.withholdCountersignatures()
	kept := n.openAnchoredRound()
	require.Equal(t, statusUndecided, n.fetchSummary(gateway, kept.Round).GetAnchorStatus())
	request := &tuvalov1.GetInclusionRequest{Round: uint64(kept.Round), BidHash: make([]byte, 32), IncludeAnchorStatus: true}
	require.Equal(t, statusUndecided, requireValue(callUntilAvailable(n, newBidClient(gateway).GetInclusion, request))(t).GetAnchorStatus())

	require.ErrorContains(t, n.client.SubmitAnchor(n.ctx, nil), "anchor is missing")
	other := &proof.Anchor{BidSet: proof.ComputeBidSet(kept.Round, []network.Hash{{1}}), Signatures: kept.Signatures}
	require.ErrorContains(t, n.client.SubmitAnchor(n.ctx, other), "invalid signature")
	other.Signatures = []network.Vote{{Signature: network.Sign(signer.Keys.Identity, other.ComputeAnchorDigest(signer.Chain.ID))}}
	require.ErrorContains(t, n.client.SubmitAnchor(n.ctx, other), "other bids")
	require.Equal(t, statusUndecided, n.fetchAnchorStatus(gateway, kept.Round))
	for range 2 {
		require.NoError(t, n.client.SubmitAnchor(n.ctx, kept))
		require.Equal(t, statusAnchored, n.fetchAnchorStatus(gateway, kept.Round))
	}
}

func TestLeaderAsksTheRegistryToKeepOnlyUndecidedAndFutureRounds(t *testing.T) {
	t.Parallel()
	n := startAnchorNetwork(t, devnet.Options{RegistryCount: 3, GatewayCount: 1, EpochDuration: time.Hour})
	registries, anchoredRound := n.GetNodes(network.RoleRegistry), n.openAnchoredRound().Round
	registries[0].Stop()
	undecidedRound := n.waitForCountersignedRound(registries[1:])
	requireValue(n.client.GetProof(n.ctx, undecidedRound+5))(t)
	var report atomic.Pointer[roundset.Set]
	registries[1].Server.Runtime.Mesh.Handle(transport.KindNeededRounds, func(_ network.Identity, payload []byte) {
		rounds, _ := anchor.ParseRounds(payload)
		report.Store(&rounds)
	})
	wait.Until(t, wait.NewCheck("a report", func() bool { return report.Load() != nil }))
	asked := roundset.CollectRounds([]network.Round{anchoredRound, undecidedRound, roundset.MaxRound})
	require.Equal(t, asked[1:], report.Load().Intersect(asked))
}

// The gateway keeps running, but hears nothing of the round that a client has the anchor of.
func TestRestoredRegistryDoesNotDenyARoundThatARunningGatewayHasMissed(t *testing.T) {
	t.Parallel()
	n := startAnchorNetwork(t, devnet.Options{RegistryCount: 1, GatewayCount: 1, EpochDuration: time.Hour})
	gateway, restored, backupPath := n.gateways[0], n.GetNodes(network.RoleRegistry)[0], t.TempDir()
	n.openAnchoredRound()
	n.openAnchoredRound()
	restored.Stop()
	require.NoError(t, os.CopyFS(backupPath, os.DirFS(getAnchorPath(restored))))
	restored.Start()
	n.withholdCountersignatures()
	signedRound := n.openAnchoredRound().Round
	restored.Stop()
	require.NoError(t, errors.Join(os.RemoveAll(getAnchorPath(restored)), os.CopyFS(getAnchorPath(restored), os.DirFS(backupPath))))
	missedRound := n.getUnsignedRound()
	wait.Until(t, wait.NewCheck("the trigger time", func() bool { return n.Genesis.GetDueRound(time.Now()) >= missedRound }))
	restored.Start()
	n.waitForAnchorStatus(gateway, missedRound, statusUnanchored)
	n.openAnchoredRound()
	require.Equal(t, statusUndecided, n.fetchAnchorStatus(gateway, signedRound))
}

// The follower cannot commit the denials, as during an upgrade, and their signer is gone.
func TestRestartedGatewayKeepsDenialsThatItCannotCommit(t *testing.T) {
	t.Parallel()
	n := startAnchorNetwork(t, devnet.Options{RegistryCount: 1, GatewayCount: 1, NonVotingGatewayCount: 1})
	follower := n.gateways[1]
	require.NoError(t, n.exchange.SetCutoffMargin(n.ctx, 0))
	n.withholdCountersignatures()
	leaderMesh := n.gateways[0].Server.Runtime.Mesh
	leaderMesh.Handle(transport.KindDenial, func(network.Identity, []byte) {})
	leaderMesh.HandleCall(transport.KindPropose, func(context.Context, network.Identity, []byte) ([]byte, error) { return nil, errors.New("refused") })
	var summary *tuvalov1.RoundSummary
	wait.Until(t, wait.NewCheck("an unanchored round", func() bool {
		round := requireValue(n.client.GetLatestRelease(n.ctx))(t).Round + 2
		isUnanchored := n.fetchAnchorStatus(follower, round) == statusUnanchored
		summary = n.fetchSummary(follower, round)
		return isUnanchored
	}))
	wait.Until(t, wait.NewCheck("the saved denials", func() bool {
		saved, _ := follower.Server.Runtime.Data.ReadFile("anchors/unstored")
		return bytes.Contains(saved, summary.GetDenials()[0].GetSignature())
	}))
	follower.Stop()
	follower.Start()
	require.Equal(t, statusUnanchored, n.fetchAnchorStatus(follower, network.Round(summary.GetRoot().GetRound())))
}

// The keyper is restored too, which leaves the same disks as its partition from the other nodes. Nothing detects this restore.
func TestRestoreOfBothGroupsDeniesNoRoundWhoseAnchorAClientHas(t *testing.T) {
	t.Parallel()
	n := startAnchorNetwork(t, devnet.Options{RegistryCount: 1, GatewayCount: 1, EpochDuration: time.Hour})
	n.openAnchoredRound()
	devnettest.StopNodes(n.GetNodes()...)
	backupPaths := map[string]string{}
	for _, member := range n.GetNodes() {
		backupPaths[member.Config.DataDirectory] = t.TempDir()
		require.NoError(t, os.CopyFS(backupPaths[member.Config.DataDirectory], os.DirFS(member.Config.DataDirectory)))
	}
	n.StartNodes()
	kept := n.openAnchoredRound()
	devnettest.StopNodes(n.GetNodes()...)
	for dataPath, backupPath := range backupPaths {
		require.NoError(t, errors.Join(os.RemoveAll(dataPath), os.CopyFS(dataPath, os.DirFS(backupPath))))
	}
	n.StartNodes()
	// A call starts an inquiry, and only a later one can return its denial.
	for range 3 {
		n.openAnchoredRound()
		require.Equal(t, statusUndecided, n.fetchAnchorStatus(n.gateways[0], kept.Round))
	}
	require.NoError(t, n.client.SubmitAnchor(n.ctx, kept))
	n.waitForAnchorStatus(n.gateways[0], kept.Round, statusAnchored)
}
