package gateway_test

import (
	"net/http"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1/tuvalov1connect"
	"github.com/tuvalo-exchange/tuvalo/internal/cli/devnet"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/devnettest"
	"github.com/tuvalo-exchange/tuvalo/network"
)

func TestGatewayThatKnowsNoRosterWithItselfDeniesNothing(t *testing.T) {
	t.Parallel()
	ctx := devnettest.NewContext(t)
	member := devnettest.OpenInProcess(ctx, t, devnet.Options{}).AddNode(network.RoleGateway)
	member.Start()
	request := connect.NewRequest(&tuvalov1.GetRoundRequest{Selector: &tuvalov1.GetRoundRequest_Round{Round: 1}})
	_, err := tuvalov1connect.NewRoundServiceClient(http.DefaultClient, member.URL).GetRound(ctx, request)
	require.Equal(t, connect.CodeUnavailable, connect.CodeOf(err))

	response, err := http.Get(member.URL + "/drand/chains")
	require.NoError(t, err)
	defer response.Body.Close()
	require.Equal(t, http.StatusServiceUnavailable, response.StatusCode)
}
