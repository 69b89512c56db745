package recoverytest

import (
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/pelletier/go-toml/v2"
	"github.com/stretchr/testify/require"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1/tuvalov1connect"
	"github.com/tuvalo-exchange/tuvalo/internal/cli/devnet"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/devnettest"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/wait"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/convert"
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
			pauseAndWait(t, r.GetNodes(network.RoleKeyper)[0])
			backup := r.copyRunningNodes(restored)
			write()
			r.restartNodes(restored, func(node *devnet.Node) { r.restoreDisk(node, backup) })
			r.checkInvariants()
		})
	}
}

// runWithTolerableOutages passes test as many keypers as may fail: two of four by default, and all once the minimum is lifted.
func runWithTolerableOutages(t *testing.T, test func(r *run, failing []*devnet.Node)) {
	t.Parallel()
	t.Run("default", func(t *testing.T) {
		t.Parallel()
		r := newRun(t, devnettest.Start(t, devnet.Options{KeyperCount: 4, GatewayCount: 1, EpochDuration: time.Hour}), "", 1)
		test(r, r.GetNodes(network.RoleKeyper)[:2])
	})
	t.Run("lifted", func(t *testing.T) {
		t.Parallel()
		r := newRun(t, startCluster(t, 1), "", 1)
		devnettest.SetKeyperMinimum(t, r.Cluster, "lift")
		test(r, r.GetNodes(network.RoleKeyper))
	})
}

func TestPausedKeypersDelayOnlyTheFirstReceipts(t *testing.T) {
	runWithTolerableOutages(t, func(r *run, failing []*devnet.Node) {
		r.submitBids()
		for _, keyper := range failing {
			require.NoError(r, keyper.Pause())
		}
		wait.Until(r, wait.NewCheck("a receipt that did not wait for the keypers", func() bool {
			startedAt := time.Now()
			return r.recordBid(r.ctx, 100) == nil && time.Since(startedAt) < time.Second
		}))
	})
}

func TestGatewayStartsWithoutKeypersAfterARollingRestartOfTheRegistry(t *testing.T) {
	runWithTolerableOutages(t, func(r *run, failing []*devnet.Node) {
		r.submitBids()
		registries := r.GetNodes(network.RoleRegistry)
		wait.Until(r, func() error { return r.checkReady(registries) })
		for _, keyper := range failing {
			keyper.Kill()
		}
		for index := range registries {
			r.restartNodes(registries[index:index+1], keepDisk)
			wait.Until(r, func() error { return r.checkReady(registries) })
		}
		if len(failing) == len(r.GetNodes(network.RoleKeyper)) {
			devnettest.SetKeyperMinimum(r.T, r.Cluster, "lift") // The restarts have restored it.
		}
		r.restartNodes(r.gateways, keepDisk)
		r.submitBids()
	})
}

func TestBidIsRefusedWithoutTheKeyperMinimumUnlessThatIsLifted(t *testing.T) {
	t.Parallel()
	r := newRun(t, startCluster(t, 1), "", 1)
	r.submitBids()
	submitBid := func() error {
		sealed, err := r.client.Seal(r.ctx, r.TraderKey, r.Genesis.GetDueRound(time.Now())+100, []byte(payload))
		require.NoError(t, err)
		_, err = tuvalov1connect.NewBidServiceClient(http.DefaultClient, r.gateways[0].URL).SubmitBids(
			r.ctx, connect.NewRequest(&tuvalov1.SubmitBidsRequest{Bids: [][]byte{sealed.Bytes()}}))
		return err
	}
	const cause = "too few keypers are reachable: 0 of 1, expected at least 1"
	requireFailure := func(expectedNothingStored string) {
		var failure *connect.Error
		require.ErrorAs(t, submitBid(), &failure)
		require.Equal(t, connect.CodeUnavailable, failure.Code())
		require.ErrorContains(t, failure, cause)
		require.Equal(t, expectedNothingStored, failure.Meta().Get(convert.NothingStoredHeader))
		require.Contains(t, devnettest.FetchWarnings(t, r.gateways[0]), cause)
	}
	require.NoError(t, submitBid())
	pauseAndWait(t, r.GetNodes(network.RoleKeyper)[0])
	requireFailure("") // The keyper times out only after the append.
	requireFailure("true")
	devnettest.SetKeyperMinimum(t, r.Cluster, "lift")
	require.NoError(t, submitBid())
	r.restartNodes(r.gateways, keepDisk)
	wait.Until(t, submitBid)
	devnettest.SetKeyperMinimum(t, r.Cluster, "restore")
	requireFailure("true")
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
		return strings.Contains(problems, "tuvalo admin keyper-minimum lift") && strings.Contains(problems, "roster_file")
	}))
	r.restartNodes(registries, func(registry *devnet.Node) {
		registry.Config.Registry.StartWithoutKeypers = true
		text, err := toml.Marshal(registry.Config)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(r.Join("nodes", registry.Name, "config.toml"), text, 0o600))
	})
	require.Len(t, r.listStoredBids(r.client), len(r.listReceipts()))
}

// scheduleTakeover returns the running successor of the only keyper.
func (r *run) scheduleTakeover() *devnet.Node {
	t, serving := r.T, r.GetNodes(network.RoleKeyper)[0]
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
	return incoming
}

func TestGatewayStartsWhileTheIncomingCommitteeIsDown(t *testing.T) {
	t.Parallel()
	r := newRun(t, startCluster(t, 1), "", 1)
	r.scheduleTakeover().Kill()
	r.restartNodes(r.GetNodes(network.RoleRegistry, network.RoleGateway), keepDisk)
	r.submitBids()
	// The registry is not current, so a call with a credential needs the rosters of the restarted gateways.
	_, exchange := devnettest.Connect(t, r.Cluster)
	_, err := exchange.ListTraders(r.ctx)
	require.NoError(t, err)
}

// The market is stopped from before the takeover, so only the retired keyper has ever had a call from it.
func TestRestoreOfBothGroupsIsDetectedByALaterCommittee(t *testing.T) {
	t.Parallel()
	options := devnet.Options{KeyperCount: 1, RegistryCount: 1, GatewayCount: 1, EpochDuration: 3 * time.Second, Markets: []string{"stopped"}}
	r := newRun(t, devnettest.Start(t, options), "stopped", 1)
	predecessor, backup := r.GetNodes(network.RoleKeyper)[0], r.copyRunningGateways()
	var lost *proof.Receipt
	wait.Until(t, func() (err error) {
		lost, err = r.submitBid(r.ctx, r.TraderKey, 10)
		return err
	})
	r.gateways[0].Kill()
	r.scheduleTakeover()
	wait.Until(t, wait.NewCheck("the retirement", func() bool {
		problems, _ := devnettest.FetchAdminPage(r.ctx, predecessor, "/readyz")
		return strings.Contains(problems, "the node is retired")
	}))
	predecessor.Kill()
	r.restartNodes(r.GetNodes(network.RoleRegistry), r.deleteRecords)
	r.restartNodes(r.gateways, func(node *devnet.Node) { r.restoreDisk(node, backup) })
	r.waitUntilCurrent(r.gateways)
	marked := r.fetchAnswers(r.gateways[0], r.client).IncompleteRounds
	require.True(t, marked.Contains(lost.Round), "the marks are %v", marked)
}

func TestRestoreOfBothGroupsIsDetectedAfterFaultsOfTheKeypers(t *testing.T) {
	t.Parallel()
	// The lists have indexes of four keypers with threshold 3. All are killed just after the receipt.
	for name, fault := range map[string]struct{ downAtTheBid, wiped, downAfterwards []int }{
		"all crash":              {},
		"only the minimum holds": {downAtTheBid: []int{0, 1}, downAfterwards: []int{2}},
		"one holder is wiped":    {downAtTheBid: []int{0}, wiped: []int{1}, downAfterwards: []int{2}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			options := devnet.Options{KeyperCount: 4, RegistryCount: 1, GatewayCount: 1, Period: 5 * time.Second, EpochDuration: time.Hour}
			r := newRun(t, devnettest.Start(t, options), "", 1)
			keypers, restored := r.GetNodes(network.RoleKeyper), r.GetNodes(network.RoleGateway, network.RoleRegistry)
			require.NoError(t, r.recordBid(r.ctx, 100))
			for _, index := range fault.downAtTheBid {
				keypers[index].Kill()
			}
			backup := r.copyRunningNodes(restored)
			require.NoError(t, r.recordBid(r.ctx, 100))
			for _, keyper := range keypers {
				keyper.Kill()
			}
			r.restartNodes(restored, func(node *devnet.Node) { r.restoreDisk(node, backup) })
			for index, keyper := range keypers {
				if slices.Contains(fault.wiped, index) {
					r.wipeDisk(keyper)
				}
				if !slices.Contains(fault.downAfterwards, index) {
					require.NoError(t, keyper.Start())
				}
			}
			r.checkInvariants()
		})
	}
}
