package upgradetest

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/cli/devnet"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/wait"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// The registry cannot see the version of a gateway that is down, but its market keeps format 4.
func TestConsumersAndAuctionsWaitForEveryGateway(t *testing.T) {
	n := startNetwork(t, *fourthDirectory, devnet.Options{KeyperCount: 1, RegistryCount: 1, GatewayCount: 3, Period: 250 * time.Millisecond})
	gateways := n.GetNodes(network.RoleGateway)
	runExchange := func(arguments ...string) error {
		_, err := n.runClient(filepath.Join(*currentDirectory, "tuvalo"), "", append(arguments, "--key", n.Join(devnet.ExchangeKeyFileName))...)
		return err
	}
	gateways[2].Stop()
	n.upgradeNodes(n.listRunningNodes()...)
	// Each call starts at a random gateway.
	for range 8 {
		err := runExchange("consumer", "add", "matching")
		require.ErrorContains(t, err, "exit status 1")
		require.ErrorContains(t, err, "once every gateway of the market is upgraded")
	}

	n.waitForActivation(network.RoleRegistry)
	create := []string{"auction", "create", "bridge", "--close", "+1000"}
	err := runExchange(append(create, "--timeout", "10s")...)
	require.ErrorContains(t, err, "exit status 1")
	require.ErrorContains(t, err, "once every gateway of the market is upgraded")

	n.upgradeNodes(gateways[2])
	n.waitForActivation(network.RoleGateway)
	require.NoError(t, runExchange("consumer", "add", "matching"))
	wait.Until(t, func() error { return runExchange(create...) })
}
