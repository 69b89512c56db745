package client_test

import (
	"net/http"
	"slices"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1/tuvalov1connect"
	"github.com/tuvalo-exchange/tuvalo/client"
	"github.com/tuvalo-exchange/tuvalo/internal/cli/devnet"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/devnettest"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/wait"
	"github.com/tuvalo-exchange/tuvalo/network"
)

func TestDelayedCutoffChangeNeverUndoesALaterOne(t *testing.T) {
	t.Parallel()
	cluster, ctx := devnettest.Start(t, devnet.Options{KeyperCount: 1, RegistryCount: 1, GatewayCount: 1}), devnettest.NewContext(t)
	connection, exchange := devnettest.Connect(t, cluster)
	gateway := tuvalov1connect.NewExchangeServiceClient(http.DefaultClient, cluster.Genesis.Roster.Gateways[0].URL)
	sendRequest := func(revision uint64) *tuvalov1.SetCutoffMarginResponse {
		request := connect.NewRequest(&tuvalov1.SetCutoffMarginRequest{MarginMs: 1, Revision: revision})
		request.Header().Set("Authorization", "Bearer "+check(exchange.IssueToken(time.Hour)))
		return check(gateway.SetCutoffMargin(ctx, request)).Msg
	}
	original := sendRequest(0)
	require.NoError(t, exchange.SetCutoffMargin(ctx, check(connection.GetCutoffMargin(ctx))))
	require.Equal(t, original.GetMarginMs(), sendRequest(original.GetRevision()+1).GetMarginMs())
}

func TestCutoffMarginIsReadInAKeyperOutage(t *testing.T) {
	t.Parallel()
	cluster, ctx := devnettest.Start(t, devnet.Options{KeyperCount: 1, RegistryCount: 1, GatewayCount: 3}), devnettest.NewContext(t)
	connection, exchange := devnettest.Connect(t, cluster)
	require.NoError(t, exchange.SetCutoffMargin(ctx, time.Second))
	cluster.GetNodes(network.RoleKeyper)[0].Kill()
	wait.Until(t, wait.NewCheck("every gateway reports a problem", func() bool {
		return !slices.ContainsFunc(connection.GetStatus(ctx), func(report client.NodeReport) bool {
			return report.Role == network.RoleGateway && len(report.Status.GetProblems()) == 0
		})
	}))
	margin, err := connection.GetCutoffMargin(ctx)
	require.NoError(t, err)
	require.Equal(t, time.Second, margin)
}

func TestCutoffMarginOfAnUnreadyFollowerIsIgnored(t *testing.T) {
	t.Parallel()
	m := startMockNetwork(t, editAnswer(func(_ *mockNetwork, answer *tuvalov1.GetStatusResponse) {
		answer.Status.RaftState, answer.Status.CutoffMarginMs, answer.Status.Problems = "follower", 7, []string{"the replication group has no leader"}
	}), 3)
	require.Zero(t, check(m.client.GetCutoffMargin(devnettest.NewContext(t))))
}
