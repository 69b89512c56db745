package markettest

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/cli/devnet"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/devnettest"
	"github.com/tuvalo-exchange/tuvalo/network"
)

func TestSuccessorJoinsTheMarketOfTheGatewayThatItReplaces(t *testing.T) {
	t.Parallel()
	cluster := devnettest.Start(t, devnet.Options{KeyperCount: 1, RegistryCount: 1, GatewayCount: 3, Markets: []string{"closing", "other"}})
	for _, name := range []string{"successor", "second"} {
		_, err := cluster.AddNode(network.RoleGateway, name, false)
		require.NoError(t, err)
	}
	replacement := "committee propose --key exchange.key --add nodes/successor/descriptor.json --remove " + cluster.GetGateways("closing")[0].Name
	requireFailure(t, cluster, `market "closing" would lose a gateway and market "other" would gain one`, "%s --market other", replacement)
	requireFailure(t, cluster, `market "closing" would lose a gateway and the default market would gain one`,
		"%s --add nodes/second/descriptor.json --remove %s", replacement, cluster.GetGateways("")[0].Name)
	requireFailure(t, cluster, "the default market would gain one", "%s --market default", replacement)
	require.Contains(t, requireSuccess(t, cluster, "%s", replacement), "add market closing's gateway successor")
}
