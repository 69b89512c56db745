package gateway_test

import (
	"errors"
	"net/http"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1/tuvalov1connect"
	"github.com/tuvalo-exchange/tuvalo/internal/cli/devnet"
	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/devnettest"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/wait"
	"github.com/tuvalo-exchange/tuvalo/network"
)

func TestLiveRoundHasTheAnchorThatOnlyTheLogHolds(t *testing.T) {
	t.Parallel()
	cluster := devnettest.OpenInProcess(t.Context(), t, devnet.Options{
		KeyperCount: 1, RegistryCount: 1, GatewayCount: 1, NonVotingGatewayCount: 1, Period: time.Second,
	})
	cluster.StartNodes()
	n := &fixture{InProcessCluster: cluster, t: t, ctx: devnettest.NewContext(t), gateways: cluster.GetNodes(network.RoleGateway)}
	n.client, n.exchange = devnettest.Connect(t, n.Cluster)
	require.NoError(t, n.exchange.SetCutoffMargin(n.ctx, 500*time.Millisecond))
	member, token := n.gateways[1], requireValue(n.exchange.IssueToken(time.Hour))(t)
	member.Server.Runtime.Mesh.Handle(transport.KindCountersignature, func(network.Identity, []byte) {})
	// Two rounds are checked, because a slow machine may open one only after it has stopped being live.
	for range 2 {
		var round uint64
		wait.Until(t, func() error {
			round = uint64(requireValue(n.client.FindRoundAfter(n.ctx, 1))(t))
			inclusion, err := callUntilAvailable(n, newBidClient(member).GetInclusion, &tuvalov1.GetInclusionRequest{Round: round, BidHash: make([]byte, 32)})
			if err == nil && inclusion.GetAnchor() == nil {
				return errors.New("the round is unanchored")
			}
			return err
		})
		request := connect.NewRequest(&tuvalov1.OpenRoundRequest{Round: round})
		request.Header().Set("Authorization", "Bearer "+token)
		stream := requireValue(tuvalov1connect.NewExchangeServiceClient(http.DefaultClient, member.URL).OpenRound(n.ctx, request))(t)
		require.True(t, stream.Receive(), stream.Err())
		require.NotNil(t, stream.Msg().GetSummary().GetAnchor(), "round %d", round)
		require.NoError(t, stream.Close())
	}
}
