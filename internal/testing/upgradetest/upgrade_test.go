package upgradetest

import (
	"flag"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/tuvalo-exchange/tuvalo/internal/cli/devnet"
	"github.com/tuvalo-exchange/tuvalo/internal/replication"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/network"
)

var (
	isFullSize       = flag.Bool("full-size", false, "upgrade 64 keypers under testdata/peak.toml, which needs 32 cores")
	isPowerLossTotal = flag.Bool("total-power-loss", true, "cut the power of every node; otherwise of a minority, and no round may be late")
)

// With -full-size, the previous version runs this long without a fault, to compare the latencies.
const historyDuration = 50 * time.Second

// The steps are those of "To upgrade" in CHANGELOG.md.
func TestRollingUpgrade(t *testing.T) {
	oldDirectory := *previousDirectory
	options := devnet.Options{
		KeyperCount: 5, Threshold: 3, RegistryCount: 3, GatewayCount: 3, NonVotingGatewayCount: 1,
		Period: 250 * time.Millisecond, EpochDuration: 5 * time.Second,
	}
	absentCount, batchSize := 1, 1
	if *isFullSize {
		options = devnet.Options{
			KeyperCount: devnet.DefaultKeyperCount, RegistryCount: devnet.DefaultRegistryCount,
			GatewayCount: devnet.DefaultGatewayCount, NonVotingGatewayCount: 1, EpochDuration: 20 * time.Second,
		}
		absentCount, batchSize = 8, 6
	}
	n := startNetwork(t, oldDirectory, options)
	registries, keypers, gateways := n.GetNodes(network.RoleRegistry), n.GetNodes(network.RoleKeyper), n.GetNodes(network.RoleGateway)
	voters, laggingGateway := gateways[:len(gateways)-1], gateways[len(gateways)-1]
	absentKeypers, presentKeypers := keypers[:absentCount], keypers[absentCount:]
	applyPowerLoss := func() {
		if minority := len(voters) / 2; *isPowerLossTotal {
			n.applyPowerLoss(n.listRunningNodes()...)
		} else {
			n.applyPowerLoss(slices.Concat(registries[:minority], voters[minority:2*minority], presentKeypers[:batchSize])...)
		}
	}
	// Each mixed state opens a round, and leaves a bid pending for a later state.
	openAndSubmitBids := func() {
		n.submitBid(int(n.Genesis.EpochRounds) - 2)
		n.runCLI(oldDirectory, "bid", "check", n.submitBid(2).receiptPath, "--timeout", "2m")
	}

	var load errgroup.Group
	var loadFlags []string
	if *isPowerLossTotal {
		loadFlags = []string{"--promises-only", "--outages", n.Join(outageFileName)}
		require.NoError(t, os.WriteFile(n.Join(outageFileName), nil, 0o600))
	}
	if *isFullSize {
		load.Go(func() error { return n.runLoad("peak", loadFlags...) })
		wakeup.Sleep(n.ctx, historyDuration)
	} else {
		load.Go(func() error { return n.runLoad("rolling", loadFlags...) })
	}
	stopTrader := n.startTypeScriptTrader()
	n.submitBid(2)
	previousProofPath := n.exportProofs(oldDirectory)
	n.logStep("stop %d keypers and %s", absentCount, laggingGateway.Name)
	runConcurrently(append(slices.Clone(absentKeypers), laggingGateway), (*devnet.Node).Stop)

	for _, node := range registries {
		openAndSubmitBids()
		n.upgradeNodes(node)
	}
	n.waitForActivation(network.RoleRegistry)
	for index, node := range voters {
		openAndSubmitBids()
		n.upgradeNodes(node)
		if index == len(voters)/2 {
			applyPowerLoss()
		}
	}
	openAndSubmitBids()
	n.upgradeNodes(laggingGateway)
	n.waitForActivation(network.RoleGateway)
	n.logStep("the gateways activated format %d", replication.CurrentFormat)
	applyPowerLoss()
	for batch := range slices.Chunk(presentKeypers, batchSize) {
		openAndSubmitBids()
		n.upgradeNodes(batch...)
	}

	// The absent keypers have missed key changes, and return with the previous version.
	n.waitForAdminText("/metrics", "\ntuvalo_dkg_board_version 2\n", registries[0])
	n.logStep("the absent keypers return")
	for _, node := range absentKeypers {
		require.NoError(t, node.Start())
	}
	openAndSubmitBids()
	n.upgradeNodes(absentKeypers...)
	require.NoError(t, load.Wait())
	if !*isFullSize {
		require.NoError(t, n.runLoad("small"), "the previous version's Go SDK")
	}
	n.requirePayloads(stopTrader())
	progress, err := n.client.GetProgress(n.ctx)
	require.NoError(t, err)

	// Only a threshold remains, so every formerly absent keyper needs its share of every scheduled epoch.
	runConcurrently(keypers[n.Genesis.Roster.Threshold:], (*devnet.Node).Stop)
	_, err = n.client.GetRelease(n.ctx, progress.LastScheduledRound+1)
	require.NoError(t, err)
	for _, node := range []*devnet.Node{registries[0], voters[0], laggingGateway} {
		n.requireDowngradeRefusal(node)
	}
	// A keyper's files have one format in both versions. Only a threshold runs, so the next bid needs this keyper's shares.
	n.downgradeNode(keypers[0])
	n.submitBid(4)
	n.requireBids()
	n.requireProofs(previousProofPath)
	n.upgradeNodes(keypers[0])

	// This comes last, because the previous version's clients cannot verify a roster with a named market.
	n.createMarket("closing")
	n.requireAuction("closing")
	n.requireAuction("default")
}
