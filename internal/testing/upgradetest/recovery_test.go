package upgradetest

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/cli/devnet"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/devnettest"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/wait"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// recoverGateways runs `admin recover` once, at the gateway that `status` names for every gateway.
func (n *fixture) recoverGateways(binaryDirectory string) {
	n.t.Helper()
	gateways, binary := n.GetNodes(network.RoleGateway), filepath.Join(binaryDirectory, "tuvalo")
	var target *devnet.Node
	wait.Until(n.t, func() error {
		status, err := n.runClient(binary, "", "status")
		for _, target = range gateways {
			if bytes.Count(status, []byte(`run "tuvalo admin recover" at `+target.Name)) == len(gateways) {
				return nil
			}
		}
		return errors.Join(err, fmt.Errorf("the gateways do not all advise a recovery at one node:\n%s", status))
	})
	_, err := devnettest.RunCommand(exec.CommandContext(n.ctx, binary, "admin", "recover", "--admin", target.AdminURL), "")
	require.NoError(n.t, err)
	n.waitForAdminText("/readyz", "", gateways...)
}

// The registry of the second version has no record of a recovery, and learns it from the upgraded gateways.
func TestGroupThatAnEarlierVersionRecoveredKeepsItsGeneration(t *testing.T) {
	t.Parallel()
	t.Run("previous version", func(t *testing.T) { upgradeRecoveredGroup(t, *previousDirectory) })
	for format, directory := range olderDirectories {
		t.Run(fmt.Sprint("format ", format), func(t *testing.T) { upgradeRecoveredGroup(t, *directory) })
	}
}

func upgradeRecoveredGroup(t *testing.T, oldDirectory string) {
	n := startNetwork(t, oldDirectory, devnet.Options{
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
	n.runCLI(oldDirectory, "bid", "check", n.submitBid(3).receiptPath, "--timeout", "2m")
	swapDisks()
	n.recoverGateways(oldDirectory)
	if oldDirectory == *previousDirectory {
		for _, node := range append(n.GetNodes(network.RoleRegistry), gateways...) {
			n.submitBid(4)
			n.upgradeNodes(node)
		}
	} else {
		n.submitBid(4)
		n.upgradeNodes(n.GetNodes()...)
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

func TestStatusAdvisesTheUpgradeThatARecoveryNeeds(t *testing.T) {
	n := startNetwork(t, *previousDirectory, devnet.Options{
		KeyperCount: 1, RegistryCount: 1, GatewayCount: 3, Period: 250 * time.Millisecond, EpochDuration: 5 * time.Second,
	})
	gateways := n.GetNodes(network.RoleGateway)
	outdated := gateways[2]
	n.upgradeNodes(append(n.GetNodes(network.RoleKeyper, network.RoleRegistry), gateways[:2]...)...)
	n.submitBid(4)
	runConcurrently(gateways[1:], (*devnet.Node).Stop)
	for _, node := range gateways[1:] {
		require.NoError(t, os.RemoveAll(node.Config.DataDirectory))
		require.NoError(t, node.Start())
	}
	for _, upgraded := range gateways[:2] {
		wait.Until(t, wait.NewCheck("the advice of "+upgraded.Name, func() bool {
			problem, _ := devnettest.FetchAdminPage(n.ctx, upgraded, "/readyz")
			return strings.Contains(problem, "lost their data; upgrade "+outdated.Name+" first")
		}))
	}
	outdated.Stop()
	outdated.Command[0] = gateways[0].Command[0]
	require.NoError(t, outdated.Start())
	n.recoverGateways(*currentDirectory)
}
