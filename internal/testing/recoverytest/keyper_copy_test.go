package recoverytest

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/pelletier/go-toml/v2"
	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/cli/devnet"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/devnettest"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/knownbug"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/wait"
	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

// copyDuration is more than a registry node takes to ask the keypers for its copy, and then to renew that.
const copyDuration = 5 * time.Second

func (r *run) waitForRoundsOf(duration time.Duration) {
	last := r.Genesis.GetDueRound(time.Now().Add(duration))
	wait.Until(r, wait.NewCheck("later rounds", func() bool { return r.Genesis.GetDueRound(time.Now()) > last }))
}

func TestRestoreOfBothGroupsIsDetectedByKeypersThatAnswerLate(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]struct{ begin, end func(*devnet.Node) error }{
		"paused":    {(*devnet.Node).Pause, (*devnet.Node).Resume},
		"restarted": {func(keyper *devnet.Node) error { keyper.Kill(); return nil }, (*devnet.Node).Start},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newRun(t, startCluster(t, 1), "", 1)
			r.backUpDisks()
			r.submitBids()
			r.waitForRoundsOf(copyDuration)
			keyper := r.GetNodes(network.RoleKeyper)[0]
			require.NoError(t, fault.begin(keyper))
			r.restartNodes(r.GetNodes(network.RoleGateway, network.RoleRegistry), func(node *devnet.Node) { r.restoreDisk(node, r.backups[0]) })
			r.waitForRoundsOf(copyDuration)
			require.NoError(t, fault.end(keyper))
			r.checkInvariants()
		})
	}
}

func TestRestoreOfBothGroupsFromJustBeforeAnAcknowledgementIsDetected(t *testing.T) {
	t.Parallel()
	for name, prepare := range map[string]func(*run) (write func()){
		"bid":         func(r *run) func() { return func() { require.NoError(r, r.recordBid(r.ctx, 100)) } },
		"revocations": (*run).grantAccess,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			// With long rounds, probably no close tells the copy from the current disk.
			options := devnet.Options{KeyperCount: 4, RegistryCount: 1, GatewayCount: 1, Period: 5 * time.Second, EpochDuration: time.Hour}
			r := newRun(t, devnettest.Start(t, options), "", 1)
			write, restored := prepare(r), r.GetNodes(network.RoleGateway, network.RoleRegistry)
			require.NoError(t, r.recordBid(r.ctx, 100))
			require.NoError(t, r.GetNodes(network.RoleKeyper)[0].Pause())
			backup := r.copyRunningNodes(restored)
			write()
			r.restartNodes(restored, func(node *devnet.Node) { r.restoreDisk(node, backup) })
			r.checkInvariants()
		})
	}
}

func TestPausedKeypersDelayOnlyTheFirstReceipts(t *testing.T) {
	t.Parallel()
	r := newRun(t, startCluster(t, 1), "", 1)
	r.submitBids()
	require.NoError(t, r.GetNodes(network.RoleKeyper)[0].Pause())
	wait.Until(t, wait.NewCheck("a receipt that did not wait for the keyper", func() bool {
		startedAt := time.Now()
		return r.recordBid(r.ctx, 100) == nil && time.Since(startedAt) < time.Second
	}))
}

func TestGatewayStartsWithoutKeypersAfterARollingRestartOfTheRegistry(t *testing.T) {
	t.Parallel()
	r := newRun(t, startCluster(t, 1), "", 1)
	r.submitBids()
	registries := r.GetNodes(network.RoleRegistry)
	wait.Until(t, func() error { return r.checkReady(registries) })
	r.GetNodes(network.RoleKeyper)[0].Kill()
	for index := range registries {
		r.restartNodes(registries[index:index+1], keepDisk)
		wait.Until(t, func() error { return r.checkReady(registries) })
	}
	r.restartNodes(r.gateways, keepDisk)
	r.submitBids()
}

func TestOperatorCanStartTheGatewaysAfterTheKeypersAreLost(t *testing.T) {
	t.Parallel()
	r := newRun(t, startCluster(t, 1), "", 1)
	r.submitBids()
	r.GetNodes(network.RoleKeyper)[0].Kill()
	registries := r.GetNodes(network.RoleRegistry)
	r.restartNodes(append(registries, r.gateways...), keepDisk)
	wait.Until(t, wait.NewCheck("the advice", func() bool {
		problems, _ := devnettest.FetchAdminPage(r.ctx, registries[0], "/readyz")
		return strings.Contains(problems, "set registry.start_without_keypers")
	}))
	r.restartNodes(registries, func(registry *devnet.Node) {
		registry.Config.Registry.StartWithoutKeypers = true
		text, err := toml.Marshal(registry.Config)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(r.Join("nodes", registry.Name, "config.toml"), text, 0o600))
	})
	require.Len(t, r.listStoredBids(r.client), len(r.listReceipts()))
}

func TestGatewayStartsWhileTheIncomingCommitteeIsDown(t *testing.T) {
	t.Parallel()
	r := newRun(t, startCluster(t, 1), "", 1)
	serving := r.GetNodes(network.RoleKeyper)[0]
	incoming, err := r.AddNode(network.RoleKeyper, "incoming", false)
	require.NoError(t, err)
	require.NoError(t, incoming.Start())
	runCommand := func(arguments ...string) (string, error) {
		output, err := devnettest.RunCommand(devnettest.NewCommand(r.ctx, arguments...), "")
		return string(output), err
	}
	networkFlag := "--network=" + r.Join(devnet.NetworkFileName)
	_, err = runCommand("committee", "propose", networkFlag, "--key", serving.Config.KeyDirectory,
		"--remove", serving.Name, "--add", r.Join("nodes", incoming.Name, "descriptor.json"))
	require.NoError(t, err)
	registries := r.GetNodes(network.RoleRegistry)
	wait.UntilEvery(t, 200*time.Millisecond, wait.NewCheck("a scheduled takeover", func() bool {
		_, _ = runCommand("admin", "request-dkg", "--admin", registries[0].AdminURL) // One may be running.
		output, _ := runCommand("committee", "status", networkFlag)
		return strings.Contains(output, "take over at ")
	}))
	incoming.Kill()
	r.restartNodes(append(registries, r.gateways...), keepDisk)
	r.submitBids()
}

func TestRestoreOfBothGroupsIsDetectedAfterAnOutageOfTheKeypers(t *testing.T) {
	t.Parallel()
	r := newRun(t, startCluster(t, 1), "", 1)
	keyper, backup, restored := r.GetNodes(network.RoleKeyper)[0], r.TempDir(), r.GetNodes(network.RoleGateway, network.RoleRegistry)
	r.submitBids()
	keyper.Kill()
	for _, node := range restored {
		r.restartNodes([]*devnet.Node{node}, func(node *devnet.Node) {
			require.NoError(t, copyDisk(filepath.Join(backup, node.Name), node.Config.DataDirectory))
		})
		wait.Until(t, func() error { return r.checkReady(r.GetNodes(network.RoleRegistry)) })
	}
	var lost *proof.Receipt
	wait.Until(t, func() (err error) {
		lost, err = r.submitBid(r.ctx, r.TraderKey, 1000)
		return err
	})
	r.restartNodes(restored, func(node *devnet.Node) { r.restoreDisk(node, backup) })
	require.NoError(t, keyper.Start())
	r.waitUntilCurrent(r.gateways)
	lookup, err := r.client.LookupBid(r.ctx, r.TraderKey, lost.BidID)
	require.NoError(t, err)
	marked := r.fetchAnswers(r.gateways[0], r.client).IncompleteRounds
	knownbug.ExpectFailure(t, "an acknowledged bid is lost without a mark", func(t require.TestingT) {
		require.True(t, lookup.Receipt != nil || marked.Contains(lost.Round))
	})
}
