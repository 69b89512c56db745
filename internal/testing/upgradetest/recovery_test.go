package upgradetest

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/cli/devnet"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/devnettest"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/wait"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// recoverGateways runs `admin recover` at each gateway in turn until one accepts it.
func (n *fixture) recoverGateways(binaryDirectory string) {
	n.t.Helper()
	gateways, attemptCount := n.GetNodes(network.RoleGateway), 0
	wait.Until(n.t, func() error {
		attemptCount++
		url := gateways[attemptCount%len(gateways)].AdminURL
		command := exec.CommandContext(n.ctx, filepath.Join(binaryDirectory, "tuvalo"), "admin", "recover", "--admin", url)
		_, err := devnettest.RunCommand(command, "")
		return err
	})
	n.waitForAdminText("/readyz", "", gateways...)
}

// The registry of the previous version has no record of its recovery, and learns it from the upgraded gateways.
func TestGroupThatThePreviousVersionRecoveredKeepsItsGeneration(t *testing.T) {
	n := startNetwork(t, *previousDirectory, devnet.Options{
		KeyperCount: 1, RegistryCount: 1, GatewayCount: 3, Period: 250 * time.Millisecond, EpochDuration: 5 * time.Second,
	})
	gateways := n.GetNodes(network.RoleGateway)
	swapDisks := func() {
		runConcurrently(gateways[1:], (*devnet.Node).Stop)
		for _, node := range gateways[1:] {
			data := node.Config.DataDirectory
			require.NoError(t, os.MkdirAll(data+".other", 0o700))
			for _, move := range [][2]string{{"", ".moving"}, {".other", ""}, {".moving", ".other"}} {
				require.NoError(t, os.Rename(data+move[0], data+move[1]))
			}
			require.NoError(t, node.Start())
		}
	}
	n.runCLI(*previousDirectory, "bid", "check", n.submitBid(3).receiptPath, "--timeout", "2m")
	swapDisks()
	n.recoverGateways(*previousDirectory)
	for _, node := range append(n.GetNodes(network.RoleRegistry), gateways...) {
		n.submitBid(4)
		n.upgradeNodes(node)
	}
	n.waitForActivation(network.RoleGateway)

	swapDisks()
	n.recoverGateways(*currentDirectory)
	n.submitBid(4)
	for _, bid := range n.bids {
		opened := n.runCLI(*currentDirectory, "round", "open", fmt.Sprint(bid.Round), "--accept-incomplete",
			"--key", n.Join(devnet.ExchangeKeyFileName), "--json", "--timeout", "2m")
		require.Contains(t, opened, fmt.Sprintf(`"payload":"%x"`, bid.payload))
	}
}
