package upgradetest

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/cli/devnet"
	"github.com/tuvalo-exchange/tuvalo/internal/node/descriptor"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/keystore"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/wait"
	"github.com/tuvalo-exchange/tuvalo/network"
)

func TestProofVersion2WaitsForEveryUpgrade(t *testing.T) {
	n := startNetwork(t, *fourthDirectory, devnet.Options{
		KeyperCount: 1, RegistryCount: 1, GatewayCount: 1, Period: 250 * time.Millisecond, EpochDuration: 4 * time.Second,
	})
	keyper, gateway := n.GetNodes(network.RoleKeyper)[0], n.GetNodes(network.RoleGateway)[0]
	n.submitBid(4)
	oldProofs := n.exportProofs(*fourthDirectory)
	gateway.Stop()
	n.upgradeNodes(n.GetNodes(network.RoleRegistry)[0], keyper)
	n.waitForActivation(network.RoleRegistry)
	n.oldDirectory = *previousDirectory

	keys, err := keystore.Load(keyper.Config.KeyDirectory)
	require.NoError(t, err)
	roster, err := descriptor.DeriveProofVersion(n.client.GetChain(), network.BatchedProofVersion)
	require.NoError(t, err)
	_, err = n.client.ApproveRoster(n.ctx, keys.Identity, roster)
	require.ErrorContains(t, err, "needs every gateway upgraded")

	n.upgradeNodes(gateway)
	n.waitForActivation(network.RoleGateway)
	n.submitBid(4) // The confirmation of its receipt reports the new format to the registry.
	_, err = n.client.ApproveRoster(n.ctx, keys.Identity, roster)
	require.NoError(t, err)
	wait.Until(t, wait.NewCheck("the takeover", func() bool {
		return strings.Contains(n.runCLI(*currentDirectory, "committee", "status", "--json"), `"in_effect":true`)
	}))

	n.oldDirectory = *currentDirectory // The previous clients cannot verify the new roster.

	// A timeout names the later round for which a proof waits.
	wait.Until(t, func() error {
		ctx, cancel := context.WithTimeout(n.ctx, 500*time.Millisecond)
		defer cancel()
		_, err := n.client.GetProof(ctx, n.Genesis.GetDueRound(time.Now()))
		if !strings.Contains(fmt.Sprint(err), "the last of its batch") {
			return fmt.Errorf("the error is %q, expected the end of a batch", fmt.Sprint(err))
		}
		return nil
	})

	// The stream saves the bids before their batch has ended, and completes the export afterwards.
	bid, directory := n.submitBid(8), t.TempDir()
	n.runCLI(*currentDirectory, "round", "stream", "--from", fmt.Sprint(bid.Round), "--count", "1", "--export-dir", directory,
		"--key", n.Join(devnet.ExchangeKeyFileName))
	exports, err := filepath.Glob(filepath.Join(directory, "0*", "round-*.jsonl"))
	require.NoError(t, err)
	require.Len(t, exports, 1)
	n.runCLI(*currentDirectory, "verify", exports[0])

	newProofs := n.exportProofs(*currentDirectory)
	data, err := os.ReadFile(newProofs)
	require.NoError(t, err)
	require.Contains(t, string(data), `"batch":`)
	n.runCLI(*currentDirectory, "proof", "verify", newProofs)
	n.runCLI(*currentDirectory, "proof", "verify", oldProofs)
	n.runCLI(*fourthDirectory, "proof", "verify", oldProofs)
}
