package gateway_test

import (
	"net/http"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1/tuvalov1connect"
	"github.com/tuvalo-exchange/tuvalo/internal/cli/devnet"
	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/anchor"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/devnettest"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/wait"
	"github.com/tuvalo-exchange/tuvalo/network"
)

func TestAnchorThatTheRegistryHasNotCopiedIsServedOnlyOnceItIsCommitted(t *testing.T) {
	t.Parallel()
	const margin = 4 * time.Second
	cluster := devnettest.OpenInProcess(t.Context(), t, devnet.Options{KeyperCount: 1, RegistryCount: 3, GatewayCount: 3})
	cluster.StartNodes()
	n := &fixture{InProcessCluster: cluster, t: t, ctx: devnettest.NewContext(t), gateways: cluster.GetNodes(network.RoleGateway)}
	n.client, n.exchange = devnettest.Connect(t, n.Cluster)
	for _, registry := range cluster.GetNodes(network.RoleRegistry)[1:] {
		registry.Server.Runtime.Mesh.Handle(transport.KindCountersignatureCopy, func(network.Identity, []byte) {})
	}
	require.NoError(t, n.exchange.SetCutoffMargin(n.ctx, margin))
	member, token := n.gateways[0], requireValue(n.exchange.IssueToken(time.Hour))(t)
	isAnchored := func(round network.Round) bool {
		request := connect.NewRequest(&tuvalov1.OpenRoundRequest{Round: uint64(round)})
		request.Header().Set("Authorization", "Bearer "+token)
		var summary *tuvalov1.OpenRoundResponse
		wait.Until(t, func() error {
			stream := requireValue(tuvalov1connect.NewExchangeServiceClient(http.DefaultClient, member.URL).OpenRound(n.ctx, request))(t)
			defer stream.Close()
			if stream.Receive() {
				summary = stream.Msg()
			}
			return stream.Err()
		})
		return summary.GetSummary().GetAnchor() != nil
	}
	wait.Until(t, wait.NewCheck("a committed anchor", func() bool { return isAnchored(n.Genesis.GetDueRound(time.Now().Add(2 * time.Second))) }))

	var round network.Round
	wait.Until(t, wait.NewCheck("a stop between a close and its offer", func() bool {
		round = n.Genesis.GetDueRound(time.Now().Add(margin))
		wait.Until(t, func() error {
			return devnettest.CheckMetricAtLeast(n.ctx, member.Node, "tuvalo_gateway_closed_round", float64(round))
		})
		devnettest.StopNodes(n.gateways[1:]...)
		if time.Until(n.Genesis.GetTriggerTime(round)) > anchor.Window {
			return true
		}
		n.gateways[1].Start()
		n.gateways[2].Start()
		return false
	}))
	require.False(t, isAnchored(round))
}
