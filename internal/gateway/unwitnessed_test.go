package gateway_test

import (
	"errors"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1/tuvalov1connect"
	"github.com/tuvalo-exchange/tuvalo/internal/quorum"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/devnettest"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/faultfs"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/wait"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// waitForLaterRoot returns once the first gateway has served the root of a round that was open at the call.
func (n *fixture) waitForLaterRoot() *tuvalov1.BidRoot {
	request := &tuvalov1.GetBidRootRequest{Round: uint64(n.Genesis.GetDueRound(time.Now().Add(time.Second)))}
	return requireValue(callUntilAvailable(n, newBidClient(n.gateways[0]).GetBidRoot, request))(n.t).GetRoot()
}

func TestRestoreOfBothGroupsIsDetectedAfterARoundWasServedWithoutLinksToTheKeypers(t *testing.T) {
	t.Parallel()
	n := startSmallNetwork(t, 1, time.Hour)
	restored := n.GetNodes(network.RoleGateway, network.RoleRegistry)
	reconnect := n.blockLinks(n.gateways[0], network.RoleKeyper)
	n.waitForLaterRoot()
	devnettest.StopNodes(restored...)
	backupPaths := map[string]string{}
	for _, member := range restored {
		backupPaths[member.Config.DataDirectory] = t.TempDir()
		require.NoError(t, os.CopyFS(backupPaths[member.Config.DataDirectory], os.DirFS(member.Config.DataDirectory)))
		member.Start()
	}
	require.False(t, n.waitForLaterRoot().GetIsUnwitnessed())

	devnettest.StopNodes(restored...)
	reconnect()
	for _, member := range restored {
		dataPath := member.Config.DataDirectory
		require.NoError(t, errors.Join(os.RemoveAll(dataPath), os.CopyFS(dataPath, os.DirFS(backupPaths[dataPath]))))
		member.Start()
	}
	n.waitUntilReady(n.gateways[0])
	require.NotEmpty(t, n.fetchStatus(n.gateways[0]).GetIncompleteRounds())
}

func TestOutageOfTheKeypersHoldsBackOnlyWhatTheyHaveNotConfirmed(t *testing.T) {
	t.Parallel()
	n := startSmallNetwork(t, 1, time.Hour)
	gateway, keyper := n.gateways[0], n.GetNodes(network.RoleKeyper)[0]
	bids, proofs := newBidClient(gateway), tuvalov1connect.NewProofServiceClient(http.DefaultClient, gateway.URL)
	earlier := &tuvalov1.GetBidRootRequest{Round: n.waitForLaterRoot().GetRound()}
	earlierProof := &tuvalov1.GetProofsRequest{FirstRound: earlier.GetRound(), OmitBidSets: true}
	requireValue(callUntilAvailable(n, proofs.GetProofs, earlierProof))(t)
	n.waitForLaterRoot()
	keyper.Stop()
	requireValue(proofs.GetProofs(n.ctx, connect.NewRequest(earlierProof)))(t)

	gateway.Stop()
	gateway.Start()
	require.False(t, requireValue(callUntilAvailable(n, bids.GetBidRoot, earlier))(t).GetRoot().GetIsUnwitnessed())
	later := &tuvalov1.GetBidRootRequest{Round: uint64(n.Genesis.GetDueRound(time.Now().Add(time.Second)))}
	_, err := bids.GetBidRoot(n.ctx, connect.NewRequest(later))
	require.Equal(t, connect.CodeUnavailable, connect.CodeOf(err))
	require.ErrorContains(t, err, "is unwitnessed")
	accepting := connect.NewRequest(later)
	accepting.Header().Set(tuvalov1.AcceptUnwitnessedHeader, "true")
	require.True(t, requireValue(bids.GetBidRoot(n.ctx, accepting))(t).Msg.GetRoot().GetIsUnwitnessed())

	keyper.Start()
	require.False(t, requireValue(callUntilAvailable(n, bids.GetBidRoot, later))(t).GetRoot().GetIsUnwitnessed())
}

func TestGatewayThatRestartsInAnOutageOfTheKeypersServesTheConfirmedProofs(t *testing.T) {
	t.Parallel()
	n := startSmallNetwork(t, 1, time.Hour)
	gateway := n.gateways[0]
	proofs := tuvalov1connect.NewProofServiceClient(http.DefaultClient, gateway.URL)
	request := &tuvalov1.GetProofsRequest{FirstRound: n.waitForLaterRoot().GetRound()}
	expected := requireValue(callUntilAvailable(n, proofs.GetProofs, request))(t).GetProofs()[0]
	// The announcement of the second close gives the registry the position that the keypers have confirmed for the first.
	n.waitForLaterRoot()
	n.waitForLaterRoot()
	n.GetNodes(network.RoleKeyper)[0].Stop()
	gateway.Stop()
	gateway.Start()
	require.True(t, proto.Equal(expected, requireValue(callUntilAvailable(n, proofs.GetProofs, request))(t).GetProofs()[0]))
}

func TestRoundIsWitnessedWhileTheKeypersFsyncsExceedTheCallTimeout(t *testing.T) {
	t.Parallel()
	n := startSmallNetwork(t, 1, time.Hour)
	keyper := n.GetNodes(network.RoleKeyper)[0]
	keyper.Stop()
	disk := requireValue(faultfs.NewFS(keyper.Config.DataDirectory))(t)
	keyper.Environment.FS = disk
	keyper.Start()
	n.waitForLaterRoot()

	disk.SetSyncDelay(quorum.CallTimeout + quorum.CallTimeout/4)
	defer disk.SetSyncDelay(0)
	waitForWarning := func(member *devnettest.InProcessNode, text string) {
		wait.Until(t, wait.NewCheck(text, func() bool { return strings.Contains(strings.Join(n.fetchStatus(member).GetWarnings(), "\n"), text) }))
	}
	require.False(t, n.waitForLaterRoot().GetIsUnwitnessed())
	waitForWarning(keyper, "an fsync of the registers has taken")
	waitForWarning(n.gateways[0], "slow fsyncs")
}
