package cli_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/cli/devnet"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/devnettest"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// The name of a founding market can be reused too, and the network file then has the former market's ID.
func TestVerifierDoesNotResolveAMarketsNameByTheNetworkFile(t *testing.T) {
	t.Parallel()
	cluster := devnettest.Start(t, devnet.Options{
		Command: []string{"tuvalo"}, KeyperCount: 1, RegistryCount: 1, GatewayCount: 1, Markets: []string{"power"},
	})
	requireStatus := func(expected int, line string) string {
		t.Helper()
		status, message := runForStatus(t, newClusterCommand(t, cluster, line), "", nil)
		require.Equal(t, expected, status, "%s: %s", line, message)
		return message
	}
	requireStatus(0, "round export +1 --market power -o round.jsonl --key exchange.key --timeout 1m")
	requireStatus(0, "verify round.jsonl --market power")

	for _, node := range cluster.GetNodes() {
		node.Stop() // Unlike cluster.Stop, this keeps the ports reserved.
	}
	requireStatus(0, "verify round.jsonl --market "+network.NewChain(cluster.Genesis).SelectMarket("power").MarketID.String())
	require.Contains(t, requireStatus(1, "verify round.jsonl --market power"), `look up market "power"`)
}
