package client_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/client"
	"github.com/tuvalo-exchange/tuvalo/internal/cli/devnet"
	"github.com/tuvalo-exchange/tuvalo/internal/node/descriptor"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/keystore"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/devnettest"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/wait"
	"github.com/tuvalo-exchange/tuvalo/network"
)

func TestKeyperAddressIsProposedToARestartedRegistryWithoutKeypers(t *testing.T) {
	t.Parallel()
	ctx := devnettest.NewContext(t)
	cluster := devnettest.OpenInProcess(ctx, t, devnet.Options{KeyperCount: 4, RegistryCount: 1, GatewayCount: 1, EpochDuration: time.Hour})
	cluster.StartNodes()
	connection, _ := devnettest.Connect(t, cluster.Cluster)
	wait.UntilEvery(t, devnettest.ScrapeInterval, func() error {
		return devnettest.CheckMetricAtLeast(ctx, cluster.GetNodes(network.RoleGateway)[0].Node, "tuvalo_gateway_closed_round", 1)
	})
	keypers := cluster.GetNodes(network.RoleKeyper)
	moved := keypers[0].Descriptor
	moved.PeerAddress = cluster.AddNode(network.RoleKeyper).PeerAddress
	roster, err := descriptor.DeriveRoster(connection.GetChain(), []string{moved.Name}, []descriptor.Descriptor{moved}, 0)
	require.NoError(t, err)
	devnettest.StopNodes(cluster.GetNodes(network.RoleRegistry, network.RoleGateway)...)
	devnettest.StopNodes(keypers...)
	cluster.GetNodes(network.RoleRegistry)[0].Start()

	for index, keyper := range keypers[:2] {
		keys, err := keystore.Load(keyper.Config.KeyDirectory)
		require.NoError(t, err)
		proposal, err := connection.ApproveRoster(ctx, keys.Identity, roster)
		require.NoError(t, err)
		require.Len(t, proposal.Approvals, index+1)
	}

	proposals, err := connection.ListRosterProposals(ctx)
	require.ErrorIs(t, err, client.ErrProposalsIncomplete)
	require.Len(t, proposals, 1)
	for _, keyper := range keypers {
		keyper.Start()
	}
	wait.UntilEvery(t, devnettest.ScrapeInterval, func() error {
		proposals, err = connection.ListRosterProposals(ctx)
		return err
	})
	require.Len(t, proposals, 1)
}
