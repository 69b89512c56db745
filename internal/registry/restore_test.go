package registry_test

import (
	"context"
	"errors"
	"fmt"
	"math"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1/tuvalov1connect"
	"github.com/tuvalo-exchange/tuvalo/internal/node"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/datadir"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/knownbug"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/wait"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/convert"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// backUpNodes stops nodes and copies their disks. The result stops them again and puts the copies back.
func (c *fixture) backUpNodes(nodes ...*testNode) (restoreBackups func()) {
	stopNodes(nodes...)
	backups := convert.Map(nodes, func(n *testNode) vfs.FS {
		backup := vfs.NewMem()
		_, err := vfs.Clone(n.Environment.FS, backup, "/data", "/data")
		require.NoError(c.t, err)
		return backup
	})
	return func() {
		stopNodes(nodes...)
		for index, n := range nodes {
			n.Environment.FS = backups[index]
		}
	}
}

func (n *testNode) hasProblem(text string) bool {
	return strings.Contains(strings.Join(n.runtime.GetStatus().GetProblems(), "\n"), text)
}

// waitForLeaderRounds waits until the registry has had a leader for roundCount rounds.
func (c *fixture) waitForLeaderRounds(roundCount uint64) {
	c.t.Helper()
	c.WaitUntil("a leader", func() bool {
		return slices.ContainsFunc(c.registries, func(n *testNode) bool { return n.runtime.GetStatus().GetRaftState() == "leader" })
	})
	round := uint64(c.Genesis.GetDueRound(time.Now())) + roundCount
	c.WaitUntil("further triggers", func() bool { return c.registries[0].runtime.GetStatus().GetTriggeredRound() >= round })
}

func (c *fixture) proposeRoster(keys *testNode, roster network.Roster) error {
	ctx, cancel := context.WithTimeout(c.t.Context(), waitTimeout)
	defer cancel()
	_, err := c.registries[0].newRosterClient().ProposeRoster(ctx, connect.NewRequest(
		&tuvalov1.ProposeRosterRequest{Roster: convert.EncodeRoster(roster), Approval: c.signRoster(keys.keys, &roster)}))
	return err
}

func TestRegistryThatStartsAloneFromABackupSignsNothing(t *testing.T) {
	t.Parallel()
	c := newFixture(t, 3, 4, 10)
	c.startAll()
	c.waitForEpochAfter(0)
	restoreBackups := c.backUpNodes(c.registries...)
	startNodes(c.registries...)
	published := c.waitForEpochAfter(c.waitForEpochAfter(0).Assignment.Epoch + 2)
	c.waitForShares(published, c.keypers...)
	roster := c.buildRoster(c.keypers, c.registries)
	roster.Threshold++

	stopNodes(c.nodes...)
	restoreBackups()
	startNodes(c.registries...)
	c.waitForLeaderRounds(60)
	for _, n := range c.registries {
		require.Less(t, n.runtime.GetStatus().GetLastScheduledRound(), uint64(published.Assignment.FirstRound), n.Name)
		require.True(t, n.hasProblem("0 keypers supplied their copy of the schedule, expected at least 3"), n.Name)
	}
	require.Equal(t, connect.CodeUnavailable, connect.CodeOf(c.proposeRoster(c.keypers[0], roster)))

	startNodes(slices.Concat(c.keypers, c.gateways)...)
	c.waitForShares(c.waitForEpochAfter(published.Assignment.Epoch+1000), c.keypers...)
	require.NoError(t, c.proposeRoster(c.keypers[0], roster))
}

// Without this exception, a registry that has restarted could never learn where its keypers have moved.
func TestRestartedRegistryAcceptsNewAddressesWithoutKeypers(t *testing.T) {
	t.Parallel()
	c := newFixture(t, 1, 4, hourRounds)
	c.startAll()
	c.waitForEpochAfter(0)
	roster := c.buildRoster(c.keypers, c.registries)
	roster.Keypers[0].PeerAddress = c.addNodes(network.RoleKeyper, 1)[0].PeerAddress
	stopNodes(c.nodes...)
	startNodes(c.registries...)
	c.waitForLeaderRounds(1)
	for _, n := range c.keypers {
		require.NoError(t, c.proposeRoster(n, roster))
	}
	require.EqualValues(t, 1, c.registries[0].runtime.GetStatus().GetRosterVersion())
}

func TestRegistryExtendsTheScheduleAfterARollingRestartWithoutKeypers(t *testing.T) {
	t.Parallel()
	c := newFixture(t, 3, 4, 10)
	c.startAll()
	c.waitForSecondEpoch()
	waitUntilReady := func(n *testNode) {
		c.WaitUntil(n.Name+" is ready", func() bool { return len(n.runtime.GetStatus().GetProblems()) == 0 })
	}
	for _, n := range c.registries {
		waitUntilReady(n)
	}
	stopNodes(c.keypers...)
	for _, n := range c.registries {
		stopNodes(n)
		startNodes(n)
		waitUntilReady(n)
	}
	lastRound := c.gateways[0].getLastEntry().Assignment.LastRound + 10
	c.WaitUntil("the schedule is extended", func() bool { return c.gateways[0].getLastEntry().Assignment.LastRound > lastRound })
}

// forkRosters commits a roster that only the gateway keeps. All other nodes return from backups and commit another.
func (c *fixture) forkRosters() {
	gateway, others := c.gateways[0], slices.Concat(c.registries, c.keypers)
	c.startAll()
	c.waitForSecondEpoch()
	second := c.buildRoster(c.keypers, c.registries)
	second.Threshold++
	restoreBackups := c.backUpNodes(others...)
	startNodes(others...)
	c.changeRoster(c.registries[0], c.keypers, c.registries)
	c.WaitUntil("the gateway has saved the roster", func() bool {
		data, _ := gateway.runtime.Data.ReadFile("schedule/state")
		return strings.Contains(string(data), c.keypers[0].PeerAddress)
	})
	stopNodes(gateway)
	restoreBackups()
	startNodes(others...)
	for _, n := range c.keypers {
		c.WaitUntil("the approval is accepted", func() bool { return c.proposeRoster(n, second) == nil })
	}
	startNodes(gateway)
}

func TestGatewayWhoseCopyContradictsTheRegistryReportsItAndGetsNoProbeAnswer(t *testing.T) {
	t.Parallel()
	c := newFixture(t, 1, 4, hourRounds)
	c.forkRosters()
	gateway := c.gateways[0]
	c.WaitUntil("a report of the conflict", func() bool { return gateway.hasProblem("contradicts that of " + c.registries[0].Name) })
	ctx, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
	defer cancel()
	_, err := gateway.follower.Probe(ctx)
	require.ErrorIs(t, err, context.DeadlineExceeded)

	stopNodes(gateway)
	require.NoError(t, gateway.Environment.FS.RemoveAll("/data/schedule"))
	startNodes(gateway)
	c.checkTriggersAndProbes(gateway)
}

// signAfterRestore returns an extension that only the stopped gateway holds, and the restored registry's assignment of its
// first round. The keypers are down from before duringOutage until the restore.
func (c *fixture) signAfterRestore(duringOutage func()) (published, signed network.Assignment) {
	registry, gateway := c.registries[0], c.gateways[0]
	c.startAll()
	c.waitForSecondEpoch()
	waitForExtensions := func(n *testNode) {
		entryCount := n.follower.GetEntryCount() + 10
		c.WaitUntil("extensions of the schedule", func() bool { return n.getStoredEntryCount() >= entryCount })
	}
	// Two passive keypers end the DKGs before the backup, so that the outage interrupts none.
	stopNodes(c.keypers[2:]...)
	c.keypers[2].isPassive, c.keypers[3].isPassive = true, true
	startNodes(c.keypers[2:]...)
	waitForExtensions(gateway)
	restoreBackup := c.backUpNodes(registry)
	startNodes(registry)
	c.WaitUntil("the registry is ready", func() bool { return len(registry.runtime.GetStatus().GetProblems()) == 0 })
	stopNodes(c.keypers...)
	duringOutage()
	waitForExtensions(gateway)
	published = gateway.getLastEntry().Assignment.Assignment
	stopNodes(c.nodes...)
	restoreBackup()
	c.keypers[2].isPassive, c.keypers[3].isPassive = false, false
	startNodes(append(c.keypers, registry)...)
	var actual *network.ScheduleEntry
	c.WaitUntil("an assignment of the same round", func() bool {
		actual, _ = c.keypers[0].follower.GetEntry(published.FirstRound)
		return actual != nil
	})
	return published, actual.Assignment.Assignment
}

// restartGateway starts the gateway once the others have the longer schedule. It reports whether the gateway follows that schedule.
func (c *fixture) restartGateway() (isFollowing bool) {
	gateway, keyper := c.gateways[0], c.keypers[0]
	entryCount := gateway.follower.GetEntryCount()
	c.WaitUntil("a longer schedule", func() bool { return keyper.getStoredEntryCount() > entryCount })
	epoch := keyper.getLastEntry().Assignment.Epoch
	startNodes(gateway)
	c.WaitUntil("a new epoch or a conflict", func() bool {
		isFollowing = gateway.getStoredEntryCount() > entryCount && gateway.getLastEntry().Assignment.Epoch > epoch
		return isFollowing || gateway.hasProblem("contradicts")
	})
	return isFollowing
}

func TestGatewayWithTheOnlyCopyOfARosterFollowsTheRestoredRegistry(t *testing.T) {
	t.Parallel()
	c := newFixture(t, 1, 4, 10)
	published, signed := c.signAfterRestore(func() { c.changeRoster(c.registries[0], c.keypers, c.registries) })
	knownbug.ExpectFailure(t, "the assignment is signed again under the older roster version", func(t require.TestingT) {
		require.Equal(t, published, signed)
	})
	// No other field may differ.
	require.Equal(t, []uint64{1, 0}, []uint64{published.RosterVersion, signed.RosterVersion})
	signed.RosterVersion = published.RosterVersion
	require.Equal(t, published, signed)

	require.True(t, c.restartGateway())
	c.WaitUntil("an epoch of the lost roster", func() bool { return c.gateways[0].getLastEntry().Epoch.Roster.Version == 1 })
	c.checkTriggersAndProbes(c.gateways[0])
}

func TestGatewayWithTheOnlyCopyOfARegistryChangeFollowsTheRestoredRegistry(t *testing.T) {
	t.Parallel()
	c := newFixture(t, 1, 4, 10)
	published, signed := c.signAfterRestore(func() {
		added := c.addNodes(network.RoleRegistry, 1)
		startNodes(added...)
		c.changeRoster(c.registries[0], c.keypers, slices.Concat(c.registries, added))
	})
	require.Equal(t, published.EpochHash, signed.EpochHash)
	isFollowing := c.restartGateway()
	knownbug.ExpectFailure(t, "other registry nodes sign the same rounds", func(t require.TestingT) { require.True(t, isFollowing) })
}

func TestRestoredRegistryKeepsAnAssignmentThatOnlyAStoppedGatewayHolds(t *testing.T) {
	t.Parallel()
	c := newFixture(t, 1, 4, 10)
	gateway := c.gateways[0]
	published, signed := c.signAfterRestore(func() {})
	require.Equal(t, published, signed)

	// The stopped gateway holds up no key change, and follows the schedule once it returns.
	c.WaitUntil("a new epoch", func() bool { return c.keypers[0].getLastEntry().Assignment.Epoch > published.Epoch })
	startNodes(gateway)
	c.waitForEpochAfter(published.Epoch)
	c.checkTriggersAndProbes(gateway)
}

func (c *fixture) requestEpochAfter(before *network.ScheduleEntry) *network.ScheduleEntry {
	c.requestDKG()
	return c.waitForEpochAfter(before.Assignment.Epoch)
}

func (c *fixture) requestDKG() {
	server := httptest.NewServer(c.registries[0].runtime.Admin)
	defer server.Close()
	wait.Until(c.t, func() error {
		client := tuvalov1connect.NewRegistryAdminServiceClient(server.Client(), server.URL)
		_, err := client.RequestDkg(c.t.Context(), connect.NewRequest(&tuvalov1.RequestDkgRequest{}))
		return err
	})
}

// restoreWithoutAssignment leaves published only at the stopped gateway, and returns after the restored registry's survey.
func (c *fixture) restoreWithoutAssignment(published *network.ScheduleEntry, restoreBackup func()) {
	registry, gateway := c.registries[0], c.gateways[0]
	c.waitForShares(published, c.keypers...)
	c.WaitUntil("the gateway's copy", func() bool { return gateway.getStoredEntryCount() > published.Assignment.Index })
	stopNodes(c.nodes...)
	restoreBackup()
	for _, n := range c.keypers {
		require.NoError(c.t, n.Environment.FS.RemoveAll("/data/schedule"))
	}

	startNodes(append(c.keypers, registry)...)
	c.WaitUntil("the end of the survey", func() bool {
		return registry.hasProblem("no answer from "+gateway.Name) && !registry.hasProblem("keypers supplied") || !registry.hasProblem("confirmed")
	})
}

// The keypers fail after they have endorsed an epoch, and before they have stored its assignment.
func TestRestoredRegistryWaitsForTheGatewaysIfKeypersHoldAnEpochThatItLacks(t *testing.T) {
	t.Parallel()
	c := newFixture(t, 1, 4, hourRounds)
	registry, gateway := c.registries[0], c.gateways[0]
	c.startAll()
	before := c.waitForSecondEpoch()
	restoreBackup := c.backUpNodes(registry)
	startNodes(registry)
	published := c.requestEpochAfter(before)
	c.restoreWithoutAssignment(published, restoreBackup)
	require.True(t, registry.hasProblem(fmt.Sprintf("hold shares of epoch %d", published.Assignment.Epoch)))
	startNodes(gateway)
	c.WaitUntil("the registry is ready", func() bool { return len(registry.runtime.GetStatus().GetProblems()) == 0 })
	c.waitForShares(published, c.keypers...)
}

func (c *fixture) restartKeypers(isPassive bool) {
	stopNodes(c.keypers...)
	for _, n := range c.keypers {
		n.isPassive = isPassive
	}
	startNodes(c.keypers...)
}

// backUpDuringDKG backs up the registry in phase of the DKG of published. holdDKG must keep a DKG from leaving that phase.
func (c *fixture) backUpDuringDKG(phase string, holdDKG func(isHeld bool)) (published *network.ScheduleEntry, restoreBackup func()) {
	registry := c.registries[0]
	c.startAll()
	published = c.waitForSecondEpoch()
	c.waitForShares(published, c.keypers...)
	// If that DKG is aborted, the backup is taken again.
	for runningEpoch := network.Epoch(0); runningEpoch != published.Assignment.Epoch; {
		holdDKG(true)
		c.requestDKG()
		c.WaitUntil("a DKG in phase "+phase, func() bool {
			status := registry.runtime.GetStatus().GetDkg()
			runningEpoch = network.Epoch(status.GetEpoch())
			return runningEpoch > published.Assignment.Epoch && status.GetPhase() == phase
		})
		restoreBackup = c.backUpNodes(registry)
		holdDKG(false)
		startNodes(registry)
		published = c.waitForEpochAfter(published.Assignment.Epoch)
	}
	return published, restoreBackup
}

func TestRegistryThatIsRestoredToTheDealingsOfAPublishedEpochWaitsForTheGateways(t *testing.T) {
	t.Parallel()
	c := newFixture(t, 1, 4, hourRounds)
	published, restoreBackup := c.backUpDuringDKG("dealing", c.restartKeypers)
	c.restoreWithoutAssignment(published, restoreBackup)
	require.True(t, c.registries[0].hasProblem(fmt.Sprintf("hold shares of epoch %d", published.Assignment.Epoch)))
	startNodes(c.gateways[0])
	c.WaitUntil("the registry is ready", func() bool { return len(c.registries[0].runtime.GetStatus().GetProblems()) == 0 })
	c.waitForShares(published, c.keypers...)
}

// interceptShareWrites returns a function that blocks or unblocks the keypers' writes of secret shares.
func (c *fixture) interceptShareWrites() (holdWrites func(isHeld bool)) {
	var isHeld atomic.Bool
	for _, n := range c.keypers {
		n.Environment.FS = errorfs.Wrap(n.Environment.FS, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpCreate && strings.Contains(operation.Path, "secret-shares/") {
				for isHeld.Load() && wakeup.Sleep(c.t.Context(), time.Millisecond) {
				}
			}
			return nil
		}))
	}
	return isHeld.Store
}

func TestRegistryThatRestartsDuringTheEndorsementsWaitsForNoGateway(t *testing.T) {
	t.Parallel()
	c := newFixture(t, 1, 4, hourRounds)
	registry, holdWrites := c.registries[0], c.interceptShareWrites()
	c.startAll()
	before := c.waitForSecondEpoch()
	c.waitForShares(before, c.keypers...)
	holdWrites(true)
	c.requestDKG()
	c.WaitUntil("the endorsements", func() bool { return registry.runtime.GetStatus().GetDkg().GetPhase() == "endorsing" })
	epoch := registry.runtime.GetStatus().GetDkg().GetEpoch()
	stopNodes(registry, c.gateways[0])
	holdWrites(false)
	for _, n := range c.keypers {
		n.follower.SetSavedEpoch(network.Epoch(epoch)) // The registry may have stopped before this keyper fetched the board.
	}
	startNodes(registry)
	c.WaitUntil("a new epoch", func() bool { return c.keypers[0].getLastEntry().Assignment.Epoch > before.Assignment.Epoch })
}

// The restored log looks like that of a power loss. Its DKG is aborted, because the keypers do not endorse it again in time.
func TestRegistryThatIsRestoredToTheEndorsementsOfAPublishedEpochKeepsItsAssignment(t *testing.T) {
	t.Parallel()
	c := newFixture(t, 1, 4, hourRounds)
	published, restoreBackup := c.backUpDuringDKG("endorsing", c.interceptShareWrites())
	c.restoreWithoutAssignment(published, func() {
		restoreBackup()
		for _, n := range c.keypers {
			n.isPassive = true
			n.Setup = func(runtime *node.Runtime) error {
				if err := n.setUp(runtime); err != nil {
					return err
				}
				n.follower.SetSavedEpoch(published.Assignment.Epoch) // A passive keyper loads no shares.
				return nil
			}
		}
	})
	c.WaitUntil("the DKG is aborted", func() bool {
		return network.Epoch(c.registries[0].runtime.GetStatus().GetDkg().GetEpoch()) > published.Assignment.Epoch
	})
	c.restartKeypers(false)
	var actual *network.ScheduleEntry
	c.WaitUntil("an assignment of the same round", func() bool {
		actual, _ = c.keypers[0].follower.GetEntry(published.Assignment.FirstRound)
		return actual != nil
	})
	knownbug.ExpectFailure(t, "the registry assigns the same rounds to another epoch", func(t require.TestingT) {
		require.Equal(t, published.Assignment.Epoch, actual.Assignment.Epoch)
	})
}

// Two nodes are cut off, two are restored and the last holder of a roster is down. The first two have never restarted.
func TestTwoRestoredRegistryNodesLoseNoRosterThatTheKeypersHold(t *testing.T) {
	t.Parallel()
	c := newFixture(t, 5, 4, hourRounds)
	holder, restored, lagging := c.registries[0], c.registries[1:3], c.registries[3:]
	c.startAll()
	c.waitForSecondEpoch()
	restoreBackups := c.backUpNodes(restored...)
	startNodes(restored...)
	for _, n := range c.registries {
		c.WaitUntil(n.Name+" is ready", func() bool { return len(n.runtime.GetStatus().GetProblems()) == 0 })
	}
	c.Links.Block(func(from, _ string) bool { return from == lagging[0].PeerAddress || from == lagging[1].PeerAddress })
	other := c.buildRoster(c.keypers, c.registries)
	other.Threshold++
	c.changeRoster(holder, c.keypers, c.registries)
	expected := c.gateways[0].follower.GetChain().GetLatestRoster().ComputeHash()
	for _, n := range c.keypers {
		c.WaitUntil(n.Name+" has the roster", func() bool { return n.follower.GetChain().GetLatestRoster().Version == 1 })
	}
	stopNodes(holder, c.gateways[0])
	restoreBackups()
	c.restoreLinks()
	startNodes(restored...)

	client := lagging[0].newRosterClient()
	c.WaitUntil("the roster is in the log again", func() bool {
		response, err := client.ListRosterProposals(t.Context(), connect.NewRequest(&tuvalov1.ListRosterProposalsRequest{}))
		return err == nil && response.Msg.GetRosterVersion() == 1
	})
	c.WaitUntil("another roster of that version is refused", func() bool {
		request := &tuvalov1.ProposeRosterRequest{Roster: convert.EncodeRoster(other), Approval: c.signRoster(c.keypers[0].keys, &other)}
		_, err := client.ProposeRoster(t.Context(), connect.NewRequest(request))
		require.Error(t, err)
		return connect.CodeOf(err) == connect.CodeInvalidArgument
	})
	require.Equal(t, expected, c.keypers[0].follower.GetChain().GetLatestRoster().ComputeHash())
}

func TestWipedKeypersDeriveTheSharesOfAnEpochWhoseBoardTheRegistryHasLost(t *testing.T) {
	t.Parallel()
	c := newFixture(t, 1, 4, hourRounds)
	registry := c.registries[0]
	c.startAll()
	before := c.waitForSecondEpoch()
	restoreBackup := c.backUpNodes(registry)
	startNodes(registry)
	entry := c.requestEpochAfter(before)
	c.waitForShares(entry, c.keypers...)
	restoreBackup()
	startNodes(registry)
	c.WaitUntil("the restore", func() bool { return registry.runtime.GetStatus().GetDkg().GetEpoch() > 1000 })

	// The last keyper depends on the copies that the others have fetched.
	for _, n := range c.keypers {
		wipeNodes(n)
		startNodes(n)
		c.waitForShares(entry, n)
		c.waitForBoardCopies(entry, n)
	}
}

func (c *fixture) waitForBoardCopies(entry *network.ScheduleEntry, nodes ...*testNode) {
	c.t.Helper()
	for _, n := range nodes {
		c.WaitUntil(n.Name+" has a copy of the board", func() bool {
			_, err := n.runtime.Data.ReadFile(fmt.Sprintf("boards/%d", entry.Assignment.Epoch))
			return err == nil
		})
	}
}

// Version a8101f2 stores shares without boards, and so does a crash between the two writes.
func TestKeypersCopyTheBoardsOfSharesThatWereStoredWithoutThem(t *testing.T) {
	t.Parallel()
	c := newFixture(t, 1, 4, hourRounds)
	registry := c.registries[0]
	c.startAll()
	before := c.waitForSecondEpoch()
	restoreBackup := c.backUpNodes(registry)
	startNodes(registry)
	entry := c.requestEpochAfter(before)
	c.waitForShares(entry, c.keypers...)
	stopNodes(c.keypers...)
	for _, n := range c.keypers {
		require.NoError(t, n.Environment.FS.RemoveAll("/data/boards"))
	}
	startNodes(c.keypers...)
	c.waitForBoardCopies(before, c.keypers...)
	c.waitForBoardCopies(entry, c.keypers...)

	restoreBackup()
	startNodes(registry)
	c.WaitUntil("the restore", func() bool { return registry.runtime.GetStatus().GetDkg().GetEpoch() > 1000 })
	wipeNodes(c.keypers[0])
	startNodes(c.keypers[0])
	c.waitForShares(entry, c.keypers[0])
}

func TestAllKeypersDeriveTheirSharesFromARegistryThatHasLostTheBoard(t *testing.T) {
	t.Parallel()
	c := newFixture(t, 1, 4, hourRounds)
	registry := c.registries[0]
	c.startAll()
	before := c.waitForSecondEpoch()
	restoreBackup := c.backUpNodes(registry)
	startNodes(registry)
	entry := c.requestEpochAfter(before)
	c.waitForShares(entry, c.keypers...)
	c.waitForBoardCopies(entry, c.keypers...)

	// One keyper serves a copy without its first dealing.
	name, forged := fmt.Sprintf("boards/%d", entry.Assignment.Epoch), &peerpb.BoardResponse{}
	data, err := c.keypers[0].runtime.Data.ReadFile(name)
	require.NoError(t, errors.Join(err, proto.Unmarshal(data, forged)))
	forged.Entries = forged.GetEntries()[1:]
	data, err = proto.Marshal(forged)
	require.NoError(t, errors.Join(err, c.keypers[0].runtime.Data.WriteFile(name, data)))
	stopNodes(c.keypers[2:]...)
	for _, n := range c.keypers[2:] {
		n.isPassive = true
	}
	startNodes(c.keypers[2:]...)
	restoreBackup()
	startNodes(registry)
	c.WaitUntil("the restore", func() bool { return registry.runtime.GetStatus().GetDkg().GetEpoch() > 1000 })
	c.waitForLeaderRounds(60)
	_, err = registry.runtime.Data.ReadFile(name)
	require.ErrorIs(t, err, datadir.ErrNotFound, "only one keyper serves each copy")

	c.restartKeypers(false)
	c.waitForBoardCopies(entry, registry)
	wipeNodes(c.keypers...)
	startNodes(c.keypers...)
	c.waitForShares(entry, c.keypers...)
}

func TestRegistryErasesItsCopyOfABoard(t *testing.T) {
	t.Parallel()
	c := newFixture(t, 1, 4, 40)
	registry := c.registries[0]
	c.holdErasure()
	c.startAll()
	before := c.waitForSecondEpoch()
	restoreBackup := c.backUpNodes(registry)
	startNodes(registry)
	// The backup may hold the DKGs of the epochs up to the one that the restarted node reports.
	c.WaitUntil("a DKG status", func() bool {
		return registry.runtime.GetStatus().GetDkg().GetEpoch() >= uint64(before.Assignment.Epoch)
	})
	entry := c.waitForEpochAfter(network.Epoch(registry.runtime.GetStatus().GetDkg().GetEpoch()))
	c.waitForShares(entry, c.keypers...)
	restoreBackup()
	startNodes(registry)
	c.waitForBoardCopies(entry, registry)
	c.setDurableLimit(math.MaxUint64)
	c.WaitUntil("the erasure of the copy", func() bool {
		_, err := registry.runtime.Data.ReadFile(fmt.Sprintf("boards/%d", entry.Assignment.Epoch))
		return errors.Is(err, datadir.ErrNotFound)
	})
}

func TestKeypersEraseTheirCopiesOfABoard(t *testing.T) {
	t.Parallel()
	c := newFixture(t, 1, 4, 10)
	c.holdErasure()
	c.startAll()
	name := fmt.Sprintf("boards/%d", c.waitForEpochAfter(0).Assignment.Epoch)
	hasCopy := func(n *testNode) bool {
		_, err := n.runtime.Data.ReadFile(name)
		return err == nil
	}
	c.WaitUntil("a copy of the board", func() bool { return slices.ContainsFunc(c.keypers, hasCopy) })
	c.setDurableLimit(math.MaxUint64)
	c.WaitUntil("the erasure of every copy", func() bool { return !slices.ContainsFunc(c.keypers, hasCopy) })
}

func (n *testNode) getStoredEntryCount() uint64 {
	var file peerpb.ScheduleFile
	if data, err := n.runtime.Data.ReadFile("schedule/state"); err == nil {
		require.NoError(n.fixture.t, proto.Unmarshal(data, &file))
	}
	return file.GetStoredCount()
}
