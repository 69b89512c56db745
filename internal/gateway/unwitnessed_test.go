package gateway_test

import (
	"errors"
	"net/http"
	"os"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1/tuvalov1connect"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/devnettest"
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
