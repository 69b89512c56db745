package recoverytest

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/cli/devnet"
	"github.com/tuvalo-exchange/tuvalo/internal/node/descriptor"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/devnettest"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/wait"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// A restored registry learns the membership from the keypers. If they missed two changes, restored gateways could elect a second leader.
func TestGatewaysChangeNoMembershipThatTheKeypersLack(t *testing.T) {
	t.Parallel()
	ctx := devnettest.NewContext(t)
	cluster := devnettest.OpenInProcess(ctx, t, devnet.Options{KeyperCount: 1, EpochDuration: time.Hour})
	cluster.StartNodes()
	connection, _ := devnettest.Connect(t, cluster.Cluster)
	replaced := cluster.GetNodes(network.RoleGateway)[0]
	wait.UntilEvery(t, devnettest.ScrapeInterval, func() error {
		return devnettest.CheckMetricAtLeast(ctx, replaced.Node, "tuvalo_gateway_closed_round", 1)
	})
	successor := cluster.AddNode(network.RoleGateway)
	gateways, keypers := cluster.GetNodes(network.RoleGateway), cluster.GetNodes(network.RoleKeyper)
	cluster.Links.Block(func(from, to string) bool { return hasPeerAddress(gateways, from) && hasPeerAddress(keypers, to) })
	successor.Start()
	roster, err := descriptor.DeriveRoster(connection.GetChain(), []string{replaced.Name}, []descriptor.Descriptor{successor.Descriptor}, 0)
	require.NoError(t, err)
	_, err = connection.ApproveRoster(ctx, cluster.ExchangeKey, roster)
	require.NoError(t, err)

	isVoting := func() bool {
		return devnettest.CheckMetricAtLeast(ctx, successor.Node, "tuvalo_replication_voting", 1) == nil
	}
	require.Never(t, isVoting, 5*time.Second, devnettest.ScrapeInterval)
	cluster.Links.Block(func(_, _ string) bool { return false })
	wait.UntilEvery(t, devnettest.ScrapeInterval, wait.NewCheck("the successor's promotion", isVoting))
}
