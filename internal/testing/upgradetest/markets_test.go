package upgradetest

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/cli/devnet"
	"github.com/tuvalo-exchange/tuvalo/internal/node/descriptor"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/wait"
	"github.com/tuvalo-exchange/tuvalo/network"
)

func TestMarketsAndLongMarginsWaitForUpgradedNodes(t *testing.T) {
	n := startNetwork(t, *previousDirectory, devnet.Options{KeyperCount: 4, RegistryCount: 1, GatewayCount: 2})
	keypers, gateways := n.GetNodes(network.RoleKeyper), n.GetNodes(network.RoleGateway)
	n.upgradeNodes(n.GetNodes(network.RoleRegistry)[0], gateways[0], keypers[0], keypers[1], keypers[2])
	n.waitForActivation(network.RoleRegistry)
	exchange, err := n.client.NewExchange(n.ExchangeKey)
	require.NoError(t, err)
	require.ErrorContains(t, exchange.SetCutoffMargin(n.ctx, 2*time.Second), "1s")
	n.upgradeNodes(gateways[1])
	n.waitForActivation(network.RoleGateway)
	require.NoError(t, exchange.SetCutoffMargin(n.ctx, 2*time.Second))

	added, err := n.AddGateway("closing", "closing-0")
	require.NoError(t, err)
	roster, err := descriptor.DeriveRoster(n.client.GetChain(), nil, []descriptor.Descriptor{added.Descriptor}, 0)
	require.NoError(t, err)
	proposeMarket := func() error {
		_, err := n.client.ApproveRoster(n.ctx, n.ExchangeKey, roster)
		return err
	}
	n.waitForAdminText("/metrics", "\ntuvalo_mesh_connected_peers 6\n", n.GetNodes(network.RoleRegistry)...)
	require.ErrorContains(t, proposeMarket(), `["keyper-3"] run an older version`)
	n.upgradeNodes(keypers[3])
	wait.Until(t, proposeMarket)
}
