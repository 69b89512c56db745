package upgradetest

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/cli/devnet"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/segment"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/segment/segmenttest"
	"github.com/tuvalo-exchange/tuvalo/internal/node/descriptor"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/devnettest"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/wait"
	"github.com/tuvalo-exchange/tuvalo/network"
)

func (n *fixture) waitForLogText(node *devnet.Node, text string) {
	n.t.Helper()
	wait.Until(n.t, wait.NewCheck(fmt.Sprintf("%q in the log of %s", text, node.Name), func() bool {
		return strings.Contains(node.ReadLogTail(1000), text)
	}))
}

// replaceGateway returns a successor of the current version, once that has applied the removal of removed.
func (n *fixture) replaceGateway(removed *devnet.Node) *devnet.Node {
	n.t.Helper()
	successor, err := n.AddNode(network.RoleGateway, "successor", false)
	require.NoError(n.t, err)
	successor.Command[0] = filepath.Join(*currentDirectory, "tuvalo")
	require.NoError(n.t, successor.Start())
	roster, err := descriptor.DeriveRoster(n.client.GetChain(), []string{removed.Name}, []descriptor.Descriptor{successor.Descriptor}, 0)
	require.NoError(n.t, err)
	wait.Until(n.t, func() error {
		_, err := n.client.ApproveRoster(n.ctx, n.ExchangeKey, roster)
		return err
	})
	n.waitForLogText(successor, "ConfChangeRemoveNode")
	return successor
}

func TestRecoveryCopiesHistoryFromARemovedGatewayOfThePreviousVersion(t *testing.T) {
	n := startNetwork(t, *previousDirectory, devnet.Options{
		KeyperCount: 1, RegistryCount: 1, GatewayCount: 3, Period: 250 * time.Millisecond, EpochDuration: time.Hour,
	})
	gateways := n.GetNodes(network.RoleGateway)
	removed, wiped := gateways[0], gateways[1:]
	openRound := func(round network.Round) string {
		return n.runCLI(*currentDirectory, "round", "open", fmt.Sprint(round), "--accept-incomplete",
			"--key", n.Join(devnet.ExchangeKeyFileName), "--json", "--timeout", "2m")
	}
	bid := n.submitBid(4)
	openRound(bid.Round)
	for _, node := range slices.Concat(n.GetNodes(network.RoleRegistry), wiped) {
		n.upgradeNodes(node)
	}
	devnettest.WaitForSettlement(t, removed, bid.Round)
	successor := n.replaceGateway(removed)
	openRound(n.submitBid(4).Round)
	runConcurrently(wiped, (*devnet.Node).Stop)
	successor.Stop()

	// The successor loses only data that the removed gateway has: the bid, and the start of the archive segment.
	archiveName := segment.GetArchiveID(bid.Round).String()
	removedArchive, err := os.Stat(filepath.Join(removed.Config.DataDirectory, archiveName))
	require.NoError(t, err)
	archivePath := filepath.Join(successor.Config.DataDirectory, archiveName)
	archive, err := os.ReadFile(archivePath)
	require.NoError(t, err)
	require.Less(t, removedArchive.Size(), int64(len(archive)))
	clear(archive[:removedArchive.Size()])
	require.NoError(t, os.WriteFile(archivePath, archive, 0o600))
	require.NoError(t, segmenttest.DeleteRound(vfs.Default, successor.Config.DataDirectory, bid.Round))
	require.NoError(t, successor.Start())
	for _, node := range wiped {
		require.NoError(t, os.RemoveAll(node.Config.DataDirectory))
		require.NoError(t, node.Start())
	}
	n.waitForLogText(successor, "no gateway has a copy of some archive records")
	wait.Until(t, wait.NewCheck("the advice to recover at the successor", func() bool {
		status, _ := n.runClient(filepath.Join(*currentDirectory, "tuvalo"), "", "status") // It fails while a node reports a problem.
		return strings.Count(string(status), `run "tuvalo admin recover" at `+successor.Name) >= len(gateways)
	}))
	_, err = devnettest.RunCommand(exec.CommandContext(n.ctx, successor.Command[0], "admin", "recover", "--admin", successor.AdminURL), "")
	require.NoError(t, err)
	require.Contains(t, openRound(bid.Round), fmt.Sprintf(`"payload":"%x"`, bid.payload))
}
