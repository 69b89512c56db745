package client_test

import (
	"net/http"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1/tuvalov1connect"
	"github.com/tuvalo-exchange/tuvalo/internal/cli/devnet"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/devnettest"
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
