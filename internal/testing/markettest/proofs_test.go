package markettest

import (
	"context"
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

// A gateway without its peers cannot know whether they have anchored a round.
func TestGatewayServesNoProofOfARoundThatItHasNotClosed(t *testing.T) {
	t.Parallel()
	ctx := devnettest.NewContext(t)
	cluster := devnettest.Start(t, devnet.Options{KeyperCount: 1, RegistryCount: 1, Markets: []string{"closing"}})
	connection, _ := devnettest.Connect(t, cluster)
	gateways := cluster.GetGateways("closing")
	gateways[1].Kill()
	gateways[2].Kill()
	round, err := connection.FindRoundAfter(ctx, 5)
	require.NoError(t, err)
	_, err = connection.GetProof(ctx, round)
	require.NoError(t, err)

	service := tuvalov1connect.NewProofServiceClient(http.DefaultClient, gateways[0].URL)
	request := connect.NewRequest(&tuvalov1.GetProofsRequest{FirstRound: uint64(round)})
	briefContext, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	_, err = service.GetProofs(briefContext, request)
	require.Error(t, err)
}
