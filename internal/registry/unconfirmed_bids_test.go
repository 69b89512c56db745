package registry_test

import (
	"context"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1/tuvalov1connect"
	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/client"
	"github.com/tuvalo-exchange/tuvalo/internal/cli/devnet"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/devnettest"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/wait"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// startWholeNodes runs the production setup, with releases and bids, which the fixture omits.
func startWholeNodes(t *testing.T) *devnettest.InProcessCluster {
	c := devnettest.OpenInProcess(t.Context(), t, devnet.Options{
		RegistryCount: 1, KeyperCount: 4, GatewayCount: 1, Period: 4 * testPeriod, EpochDuration: 60 * testPeriod,
	})
	c.StartNodes()
	gateway := c.GetNodes(network.RoleGateway)[0].Server.Runtime
	wait.Until(t, wait.NewCheck("a ready gateway", func() bool { return len(gateway.GetStatus().GetProblems()) == 0 }))
	return c
}

// The registry reaches one keyper, which is too few to confirm an extension. The others get it from their peers.
func TestUnconfirmedAssignmentAdmitsNoBidAndDelaysNoRelease(t *testing.T) {
	t.Parallel()
	ctx, c := devnettest.NewContext(t), startWholeNodes(t)
	registry, keypers, gateway := c.GetNodes(network.RoleRegistry)[0], c.GetNodes(network.RoleKeyper), c.GetNodes(network.RoleGateway)[0]
	connection, exchange := devnettest.Connect(t, c.Cluster)
	require.NoError(t, exchange.EnrollTraders(ctx, client.Trader{Identity: network.GetIdentity(c.TraderKey)}))

	c.Links.Block(func(from, to string) bool {
		return from == registry.PeerAddress && slices.ContainsFunc(keypers[1:], func(n *devnettest.InProcessNode) bool { return n.PeerAddress == to })
	})
	wait.Until(t, wait.NewCheck("an unconfirmed extension", func() bool {
		return devnettest.RequireRuntimeMetric(t, gateway.Server.Runtime, "tuvalo_unconfirmed_assignments") > 2
	}))
	released := network.Round(gateway.Server.Runtime.GetStatus().GetLastScheduledRound())
	for release, err := range connection.WatchReleases(ctx, released) {
		require.NoError(t, err)
		require.Equal(t, released, release.Round)
		break
	}

	entry, err := connection.GetScheduleEntry(ctx, released)
	require.NoError(t, err)
	sealer, err := bid.NewSealer(bid.NewTarget(c.Genesis.ComputeID(), entry.Epoch, network.Round(gateway.Server.Runtime.GetStatus().GetLastScheduledRound())))
	require.NoError(t, err)
	sealed, err := sealer.Encapsulate(c.TraderKey).Seal(bid.NewID(), []byte("bid"))
	require.NoError(t, err)
	_, err = tuvalov1connect.NewBidServiceClient(http.DefaultClient, gateway.URL).SubmitBids(ctx,
		connect.NewRequest(&tuvalov1.SubmitBidsRequest{Bids: [][]byte{sealed.Bytes()}}))
	require.ErrorContains(t, err, "too few keypers are known to have stored it")
	require.Equal(t, connect.CodeUnavailable, connect.CodeOf(err))

	c.Links.Block(func(_, _ string) bool { return false })
	_, err = devnettest.SubmitBid(ctx, connection, c.TraderKey, []byte("bid"))
	require.NoError(t, err)
}

func TestClientNamesTheMissingConfirmationAndNotAStoppedKeyper(t *testing.T) {
	t.Parallel()
	c := startWholeNodes(t)
	gateway := c.GetNodes(network.RoleGateway)[0].Server.Runtime
	connection, _ := devnettest.Connect(t, c.Cluster)
	devnettest.StopNodes(c.GetNodes(network.RoleKeyper)...)
	wait.Until(t, wait.NewCheck("the warning", func() bool {
		return strings.Contains(strings.Join(gateway.GetStatus().GetWarnings(), "\n"), "are not confirmed")
	}))
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
	defer cancel()
	_, err := connection.GetScheduleEntry(ctx, network.Round(gateway.GetStatus().GetLastScheduledRound()))
	require.ErrorContains(t, err, "too few keypers are known to have stored it")
}
