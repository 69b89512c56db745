package markettest

import (
	"net/http"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1/tuvalov1connect"
	"github.com/tuvalo-exchange/tuvalo/internal/cli/devnet"
	"github.com/tuvalo-exchange/tuvalo/internal/node/descriptor"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/devnettest"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/wait"
	"github.com/tuvalo-exchange/tuvalo/network"
)

func TestNodeWithoutARegistryDeniesNoRoundOrRoster(t *testing.T) {
	t.Parallel()
	cluster, ctx := devnettest.Start(t, devnet.Options{KeyperCount: 1, RegistryCount: 1, GatewayCount: 1}), devnettest.NewContext(t)
	gateway := tuvalov1connect.NewScheduleServiceClient(http.DefaultClient, cluster.Genesis.Roster.Gateways[0].URL)
	getAssignmentCode := func() connect.Code {
		_, err := gateway.GetAssignment(ctx, connect.NewRequest(&tuvalov1.GetAssignmentRequest{Round: 1 << 30}))
		return connect.CodeOf(err)
	}
	getRosterChanges := func(requireCurrent bool) error {
		_, err := gateway.GetRosterChanges(ctx, connect.NewRequest(&tuvalov1.GetRosterChangesRequest{RequireCurrent: requireCurrent}))
		return err
	}
	wait.Until(t, wait.NewCheck("the round is refused", func() bool { return getAssignmentCode() == connect.CodeOutOfRange }))
	wait.Until(t, func() error { return getRosterChanges(true) })

	cluster.GetNodes(network.RoleRegistry)[0].Kill()
	require.Equal(t, connect.CodeUnavailable, getAssignmentCode())
	require.Equal(t, connect.CodeUnavailable, connect.CodeOf(getRosterChanges(true)))
	require.NoError(t, getRosterChanges(false))
}

func TestFounderOfAnotherMarketIsEnoughToFindTheRoster(t *testing.T) {
	t.Parallel()
	cluster := devnettest.Start(t, devnet.Options{KeyperCount: 1, RegistryCount: 1, GatewayCount: 1, Markets: []string{"power"}})
	for _, node := range cluster.GetNodes() {
		if node.Market != "power" {
			node.Kill()
		}
	}
	requireSuccess(t, cluster, "market list")
}

// The mesh does not connect two markets, so the node has to ask that founder's public listener.
func TestFounderOfAnotherMarketIsEnoughForANodeToFindTheRoster(t *testing.T) {
	t.Parallel()
	cluster := devnettest.Start(t, devnet.Options{KeyperCount: 1, RegistryCount: 1, GatewayCount: 1, Markets: []string{"power"}})
	ctx, founders := devnettest.NewContext(t), cluster.GetNodes()
	connection, _ := devnettest.Connect(t, cluster)
	added, err := cluster.AddNode(network.RoleGateway, "added", true)
	require.NoError(t, err)
	roster, err := descriptor.DeriveRoster(connection.GetChain(), nil, []descriptor.Descriptor{added.Descriptor}, 0)
	require.NoError(t, err)
	_, err = connection.ApproveRoster(ctx, cluster.ExchangeKey, roster)
	require.NoError(t, err)
	waitForRoster := func(node *devnet.Node) {
		wait.Until(t, func() error {
			return devnettest.CheckMetricAtLeast(ctx, node, "tuvalo_roster_version", float64(roster.Version))
		})
	}
	waitForRoster(cluster.GetGateways("power")[0])
	for _, node := range founders {
		if node.Market != "power" {
			node.Kill()
		}
	}
	require.NoError(t, added.Start())
	waitForRoster(added)
}
