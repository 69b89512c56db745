package gateway_test

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1/tuvalov1connect"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/segment/segmenttest"
	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/devnettest"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/wait"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// The mesh accepts a removed gateway's key until it is retired, which takes about two epochs.
func TestRemovedGatewayCannotSupersedeAWorkingGroup(t *testing.T) {
	t.Parallel()
	n := startSmallNetwork(t, 1, time.Hour)
	removed, successor := n.gateways[0], n.AddNode(network.RoleGateway)
	successor.Start()
	n.replaceGateway(removed, successor)
	n.waitForStatus(successor, "a complete history", (*tuvalov1.NodeStatus).GetHistoryComplete)
	isRefused := func(record *peerpb.GenerationRecord) bool {
		ctx, cancel := context.WithTimeout(n.ctx, 5*time.Second)
		defer cancel()
		claim := transport.NewCall[peerpb.GenerationResponse](removed.Server.Runtime.Mesh, transport.KindGenerationClaim, record)
		_, err := claim(ctx, n.GetNodes(network.RoleRegistry)[0].Identity)
		return err != nil && strings.Contains(err.Error(), "is removed")
	}
	// A claim of nothing changes nothing.
	wait.Until(t, wait.NewCheck("the refusal", func() bool { return isRefused(&peerpb.GenerationRecord{}) }))
	require.True(t, isRefused(&peerpb.GenerationRecord{Number: 1, GroupId: 1}))
	requireValue(n.exchange.OpenRound(n.ctx, n.storeBid(nil).Round))(t)
}

func TestDiscardCopiesALostRoundFromARemovedGateway(t *testing.T) {
	t.Parallel()
	n := startSmallNetwork(t, 1, time.Hour)
	sealed := n.storeBid([]byte("kept"))
	requireValue(n.exchange.OpenRound(n.ctx, sealed.Round))(t)
	removed, successor := n.gateways[0], n.AddNode(network.RoleGateway)
	devnettest.WaitForSettlement(t, removed.Node, sealed.Round)
	successor.Start()
	n.replaceGateway(removed, successor)
	n.waitForStatus(successor, "a complete history", (*tuvalov1.NodeStatus).GetHistoryComplete)
	wait.Until(t, wait.NewCheck("the removal of the vote", func() bool {
		isVoting, _ := devnettest.FetchMetric(n.ctx, successor.Node, "tuvalo_replication_voting")
		voterCount, _ := devnettest.FetchMetric(n.ctx, successor.Node, "tuvalo_replication_voters")
		return isVoting == 1 && voterCount == 1
	}))
	successor.Stop()
	require.NoError(t, segmenttest.DeleteRound(vfs.Default, successor.Config.DataDirectory, sealed.Round))
	require.NoError(t, os.RemoveAll(filepath.Join(successor.Config.DataDirectory, "history/ids")))
	successor.Start()
	n.waitForStatus(successor, "the advice to discard", func(status *tuvalov1.NodeStatus) bool {
		isConnected := successor.Server.Runtime.Mesh.IsConnected(removed.Identity)
		return isConnected && strings.Contains(strings.Join(status.GetWarnings(), ";"), "--discard-lost-rounds")
	})
	service := tuvalov1connect.NewRecoveryServiceClient(devnettest.NewAdminClient(), successor.AdminURL)
	requireValue(service.RecoverGroup(n.ctx, connect.NewRequest(&tuvalov1.RecoverGroupRequest{DiscardLostRounds: true})))(t)
	require.Len(t, requireValue(n.exchange.OpenRound(n.ctx, sealed.Round))(t).Bids, 1)
}
