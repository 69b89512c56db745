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
	"github.com/tuvalo-exchange/tuvalo/internal/storage/datadir"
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

func (c *fixture) waitUntilReady(nodes ...*testNode) {
	c.t.Helper()
	for _, n := range nodes {
		c.WaitUntil(n.Name+" is ready", func() bool { return len(n.runtime.GetStatus().GetProblems()) == 0 })
	}
}

// waitForLeaderRounds waits until the registry has had a leader for roundCount rounds.
func (c *fixture) waitForLeaderRounds(roundCount uint64) {
	c.t.Helper()
	c.WaitUntil("a leader", func() bool { return hasLeader(c.registries...) })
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

func TestRegistryExtendsTheScheduleAfterARollingRestartWithoutKeypers(t *testing.T) {
	t.Parallel()
	c := newFixture(t, 3, 4, 10)
	c.startAll()
	c.waitForSecondEpoch()
	c.waitUntilReady(c.registries...)
	stopNodes(c.keypers...)
	for _, n := range c.registries {
		stopNodes(n)
		startNodes(n)
		c.waitUntilReady(n)
	}
	lastRound := c.gateways[0].getLastEntry().Assignment.LastRound + 10
	c.WaitUntil("the schedule is extended", func() bool { return c.gateways[0].getLastEntry().Assignment.LastRound > lastRound })
}

// forkRosters confirms a roster that only the gateway keeps. All other nodes return from backups and commit another.
func (c *fixture) forkRosters() {
	gateway, others := c.gateways[0], slices.Concat(c.registries, c.keypers)
	c.startAll()
	c.waitForSecondEpoch()
	second := c.buildRoster(c.keypers, c.registries)
	second.Threshold++
	restoreBackups := c.backUpNodes(others...)
	startNodes(others...)
	c.changeRoster(c.registries[0], c.keypers, c.registries)
	c.WaitUntil("the gateway has saved the roster", func() bool { return gateway.readStateFile().GetConfirmed().GetRosterVersion() == 1 })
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

func (c *fixture) restartKeypers(isPassive bool) {
	stopNodes(c.keypers...)
	for _, n := range c.keypers {
		n.isPassive = isPassive
	}
	startNodes(c.keypers...)
}

// backUpDuringDKG backs up the registry in phase of the DKG of published, which follows before. holdDKG must keep a DKG from leaving that phase.
func (c *fixture) backUpDuringDKG(
	before *network.ScheduleEntry, phase string, holdDKG func(isHeld bool),
) (published *network.ScheduleEntry, restoreBackup func()) {
	registry, published := c.registries[0], before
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

// interceptKeyperWrites returns a function that blocks or unblocks the keypers' writes in subdirectory.
func (c *fixture) interceptKeyperWrites(subdirectory string) (holdWrites func(isHeld bool)) {
	var isHeld atomic.Bool
	for _, n := range c.keypers {
		n.Environment.FS = errorfs.Wrap(n.Environment.FS, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpCreate && strings.Contains(operation.Path, subdirectory) {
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
	registry, holdWrites := c.registries[0], c.interceptKeyperWrites("secret-shares/")
	c.startAll()
	before := c.waitForSecondEpoch()
	c.waitForShares(before, c.keypers...)
	holdWrites(true)
	c.requestDKG()
	c.WaitUntil("the endorsements", func() bool { return registry.runtime.GetStatus().GetDkg().GetPhase() == "endorsing" })
	stopNodes(registry, c.gateways[0])
	holdWrites(false)
	startNodes(registry)
	c.WaitUntil("a new epoch", func() bool { return c.keypers[0].getLastEntry().Assignment.Epoch > before.Assignment.Epoch })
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
	c.waitUntilReady(c.registries...)
	c.cutOff(lagging...)
	other := c.buildThresholdChange()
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

func (n *testNode) getStoredEntryCount() uint64 { return n.readStateFile().GetStoredCount() }

func (n *testNode) readStateFile() *peerpb.ScheduleFile {
	var file peerpb.ScheduleFile
	if data, err := n.runtime.Data.ReadFile("schedule/state"); err == nil {
		require.NoError(n.fixture.t, proto.Unmarshal(data, &file))
	}
	return &file
}
