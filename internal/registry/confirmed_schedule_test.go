package registry_test

import (
	"context"
	"fmt"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1/tuvalov1connect"
	"github.com/tuvalo-exchange/tuvalo/internal/node"
	"github.com/tuvalo-exchange/tuvalo/internal/node/registrysync"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/schedule"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/convert"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// Of the four keypers in this file, two confirm an assignment and three answer a survey.

func (n *testNode) callScheduleService(call func(tuvalov1connect.ScheduleServiceClient)) {
	server := httptest.NewServer(n.runtime.Public)
	defer server.Close()
	call(tuvalov1connect.NewScheduleServiceClient(server.Client(), server.URL))
}

// fetchAssignment asks the node as a client does.
func (n *testNode) fetchAssignment(round network.Round) (assignment network.SignedAssignment, err error) {
	n.callScheduleService(func(client tuvalov1connect.ScheduleServiceClient) {
		var response *connect.Response[tuvalov1.GetAssignmentResponse]
		if response, err = client.GetAssignment(n.fixture.t.Context(), connect.NewRequest(&tuvalov1.GetAssignmentRequest{Round: uint64(round)})); err == nil {
			assignment = new(convert.Reader).ReadAssignment(response.Msg.GetAssignment())
		}
	})
	return assignment, err
}

func (n *testNode) countServedRosterChanges() (count int) {
	n.callScheduleService(func(client tuvalov1connect.ScheduleServiceClient) {
		response, err := client.GetRosterChanges(n.fixture.t.Context(), connect.NewRequest(&tuvalov1.GetRosterChangesRequest{}))
		require.NoError(n.fixture.t, err)
		count = len(response.Msg.GetChanges())
	})
	return count
}

func (c *fixture) waitForServedAssignment(n *testNode, round network.Round) (assignment network.SignedAssignment) {
	c.t.Helper()
	c.WaitUntil(n.Name+" serves the assignment", func() bool {
		var err error
		assignment, err = n.fetchAssignment(round)
		return err == nil
	})
	return assignment
}

func (c *fixture) requireUnconfirmed(n *testNode, round network.Round) {
	c.t.Helper()
	_, err := n.fetchAssignment(round)
	require.ErrorContains(c.t, err, "too few keypers are known to have stored it")
	require.Equal(c.t, connect.CodeUnavailable, connect.CodeOf(err))
}

// startAndWaitForRollback starts a node that holds a lost assignment, and returns once it has set itself up without it.
func (c *fixture) startAndWaitForRollback(n *testNode) {
	c.t.Helper()
	expectedCount := n.setupCount.Load() + 2
	startNodes(n)
	c.WaitUntil(n.Name+" discards the lost assignment", func() bool { return n.setupCount.Load() == expectedCount })
}

// checkGatewayFollows starts the gateway, which holds the lost assignment, and requires the restored registry's in its place.
func (c *fixture) checkGatewayFollows(lost network.Assignment) {
	c.t.Helper()
	gateway := c.gateways[0]
	expected := c.waitForServedAssignment(c.keypers[0], lost.FirstRound)
	require.NotEqual(c.t, lost, expected.Assignment, "the restored registry must have signed another assignment")
	c.startAndWaitForRollback(gateway)
	require.Equal(c.t, expected, c.waitForServedAssignment(gateway, lost.FirstRound))
}

// restoreWithoutUnstoredSchedule stops every node while holdWrites keeps the keypers from storing the schedule.
// It starts the keypers without that, and the restored registry.
func (c *fixture) restoreWithoutUnstoredSchedule(holdWrites func(bool), restoreBackup func()) {
	stopNodes(slices.DeleteFunc(slices.Clone(c.nodes), func(n *testNode) bool { return n.Role == network.RoleKeyper })...)
	holdWrites(false)
	stopNodes(c.keypers...)
	for _, n := range c.keypers {
		require.NoError(c.t, n.Environment.FS.RemoveAll("/data/schedule"))
	}
	restoreBackup()
	startNodes(append(c.keypers, c.registries[0])...)
}

// loseEpoch loses the assignment of a new epoch that only the gateway has stored. backUp returns that assignment.
func (c *fixture) loseEpoch(backUp func(before *network.ScheduleEntry) (*network.ScheduleEntry, func())) {
	registry, gateway, holdWrites := c.registries[0], c.gateways[0], c.interceptKeyperWrites("schedule/")
	c.startAll()
	before := c.waitForSecondEpoch()
	c.waitForShares(before, c.keypers...)
	c.waitForServedAssignment(gateway, before.Assignment.LastRound)
	holdWrites(true)
	lost, restoreBackup := backUp(before)
	c.WaitUntil("the gateway's copy", func() bool { return gateway.getStoredEntryCount() > lost.Assignment.Index })
	c.requireUnconfirmed(gateway, lost.Assignment.FirstRound)

	c.restoreWithoutUnstoredSchedule(holdWrites, func() {
		restoreBackup()
		for _, n := range c.keypers {
			n.isPassive = true
		}
	})
	c.requestDKG()
	c.WaitUntil("the DKG is aborted", func() bool {
		return network.Epoch(registry.runtime.GetStatus().GetDkg().GetEpoch()) > lost.Assignment.Epoch
	})
	c.restartKeypers(false)
	c.checkGatewayFollows(lost.Assignment.Assignment)
	c.waitForShares(gateway.getLastEntry(), c.keypers...)
	c.checkTriggersAndProbes(gateway)
}

// The restored log looks like that of a power loss. Its DKG is aborted, because the keypers do not endorse it again in time.
func TestEpochThatARestoreToItsEndorsementsLosesWasNeverServed(t *testing.T) {
	t.Parallel()
	c := newFixture(t, 1, 4, hourRounds)
	holdDKG := c.interceptKeyperWrites("secret-shares/")
	c.loseEpoch(func(before *network.ScheduleEntry) (*network.ScheduleEntry, func()) {
		return c.backUpDuringDKG(before, "endorsing", holdDKG)
	})
}

func TestEpochThatARestoreToBeforeItsDKGLosesWasNeverServed(t *testing.T) {
	t.Parallel()
	c := newFixture(t, 1, 4, hourRounds)
	c.loseEpoch(func(before *network.ScheduleEntry) (*network.ScheduleEntry, func()) {
		restoreBackup := c.backUpNodes(c.registries...)
		startNodes(c.registries...)
		return c.requestEpochAfter(before), restoreBackup
	})
}

// The restored registry gives the number of the lost epoch another key, and the keypers still have their shares of the first.
func TestKeypersReplaceTheirSharesOfALostEpoch(t *testing.T) {
	t.Parallel()
	c := newFixture(t, 1, 4, hourRounds)
	gateway, holdWrites := c.gateways[0], c.interceptKeyperWrites("schedule/")
	c.startAll()
	before := c.waitForSecondEpoch()
	c.waitForShares(before, c.keypers...)
	lost, restoreBackup := c.backUpDuringDKG(before, "dealing", func(isHeld bool) {
		holdWrites(false)
		c.restartKeypers(isHeld)
		holdWrites(!isHeld)
	})
	c.waitForShares(lost, c.keypers...)
	c.WaitUntil("the gateway's copy", func() bool { return gateway.getStoredEntryCount() > lost.Assignment.Index })
	c.requireUnconfirmed(gateway, lost.Assignment.FirstRound)
	c.restoreWithoutUnstoredSchedule(holdWrites, restoreBackup)
	c.checkGatewayFollows(lost.Assignment.Assignment)
	c.waitForShares(gateway.getLastEntry(), c.keypers...)
}

// startExtending starts the network, and makes two keypers passive, so that the registry only extends the schedule.
func (c *fixture) startExtending() {
	c.startAll()
	c.waitForSecondEpoch()
	stopNodes(c.keypers[2:]...)
	c.keypers[2].isPassive, c.keypers[3].isPassive = true, true
	startNodes(c.keypers[2:]...)
	c.waitForExtensions(c.gateways[0])
}

// waitForExtensions returns an assignment that n has stored, and that was signed well after the call.
func (c *fixture) waitForExtensions(n *testNode) network.Assignment {
	entryCount := n.follower.GetEntryCount() + 10
	c.WaitUntil("extensions of the schedule", func() bool { return n.follower.GetEntryCount() >= entryCount })
	last := n.getLastEntry().Assignment.Assignment
	c.WaitUntil("their files", func() bool { return n.getStoredEntryCount() > last.Index })
	return last
}

func (c *fixture) backUpRegistry() (restoreBackup func()) {
	restoreBackup = c.backUpNodes(c.registries...)
	startNodes(c.registries...)
	c.waitUntilReady(c.registries...)
	return restoreBackup
}

func TestExtensionsAreServedWithTheMinimumOfKeypers(t *testing.T) {
	t.Parallel()
	c := newFixture(t, 3, 4, 10)
	gateway := c.gateways[0]
	c.startAll()
	c.waitForSecondEpoch()
	c.waitUntilReady(c.registries...)
	stopNodes(c.keypers[0], c.keypers[1], c.registries[0])
	c.waitForServedAssignment(gateway, c.waitForExtensions(gateway).FirstRound)

	stopNodes(c.keypers[2])
	round := c.waitForExtensions(gateway).FirstRound
	c.requireUnconfirmed(gateway, round)
	stopNodes(gateway)
	startNodes(gateway)
	c.requireUnconfirmed(gateway, round)
	startNodes(c.keypers[0])
	c.waitForServedAssignment(gateway, round)
}

func TestOnlyARegistryMajorityCanLiftTheMinimum(t *testing.T) {
	t.Parallel()
	c := newFixture(t, 3, 4, 10)
	gateway := c.gateways[0]
	c.registries[0].Config.Registry.StartWithoutKeypers = true
	c.startAll()
	c.waitForSecondEpoch()
	c.waitUntilReady(c.registries...)
	stopNodes(c.keypers...)
	round := c.waitForExtensions(gateway).FirstRound
	c.requireUnconfirmed(gateway, round)
	require.Contains(t, strings.Join(gateway.runtime.GetStatus().GetWarnings(), "\n"), "are not confirmed")

	stopNodes(c.registries...)
	c.registries[1].Config.Registry.StartWithoutKeypers = true
	startNodes(c.registries...)
	c.waitForServedAssignment(gateway, round)
}

// prepareLaggingDisks returns a function after which each keyper stores an entry only once it has
// fetched 60 more, which takes longer than a call's timeout.
func (c *fixture) prepareLaggingDisks() (startLagging func()) {
	const lagEntryCount = 60
	var isLagging atomic.Bool
	for _, n := range c.keypers {
		n.Environment.FS = errorfs.Wrap(n.Environment.FS, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			var index uint64
			if _, err := fmt.Sscanf(operation.Path, "/data/schedule/entry-%010d", &index); err == nil && operation.Kind == errorfs.OpCreate {
				for isLagging.Load() && n.follower.GetEntryCount() < index+lagEntryCount && wakeup.Sleep(c.t.Context(), time.Millisecond) {
				}
			}
			return nil
		}))
	}
	return func() { isLagging.Store(true) }
}

func TestExtensionsAreServedWhileTheKeypersDisksLagBehind(t *testing.T) {
	t.Parallel()
	c := newFixture(t, 1, 4, 10)
	gateway, startLagging := c.gateways[0], c.prepareLaggingDisks()
	c.startExtending()
	startLagging()
	c.waitForServedAssignment(gateway, c.waitForExtensions(gateway).FirstRound)
}

func TestGatewayDiscardsLostExtensionsWhileTheKeypersDisksLagBehind(t *testing.T) {
	t.Parallel()
	c := newFixture(t, 1, 4, 10)
	gateway, startLagging := c.gateways[0], c.prepareLaggingDisks()
	c.startExtending()
	lost := c.loseExtensions()
	c.WaitUntil("a longer confirmed schedule", func() bool {
		return c.keypers[0].follower.GetConfirmedMark().EntryCount > gateway.follower.GetEntryCount()
	})
	startLagging()
	c.WaitUntil("unconfirmed assignments", func() bool { return c.registries[0].readMetric("tuvalo_unconfirmed_assignments") > 5 })
	c.checkGatewayFollows(lost)
}

// loseExtensions restores the registry after an outage of the keypers, and returns an extension that only the stopped gateway holds.
func (c *fixture) loseExtensions() network.Assignment {
	restoreBackup := c.backUpRegistry()
	stopNodes(c.keypers...)
	lost := c.waitForExtensions(c.gateways[0])
	stopNodes(c.nodes...)
	restoreBackup()
	startNodes(slices.Concat(c.keypers, c.registries)...)
	return lost
}

// The restored registry signs one long extension in place of the lost steps.
func TestGatewayAndKeyperDiscardExtensionsThatARestoreHasLost(t *testing.T) {
	t.Parallel()
	c := newFixture(t, 1, 4, 10)
	gateway, holder, others := c.gateways[0], c.keypers[3], c.keypers[:3]
	c.startExtending()
	restoreBackup := c.backUpRegistry()
	stopNodes(others...)
	lost := c.waitForExtensions(gateway)
	c.requireUnconfirmed(gateway, lost.FirstRound)
	c.WaitUntil("the keyper's copy", func() bool { return holder.getStoredEntryCount() > lost.Index })
	stopNodes(c.nodes...)
	restoreBackup()
	startNodes(slices.Concat(others, c.registries)...)

	c.checkGatewayFollows(lost)
	c.startAndWaitForRollback(holder)
	require.Equal(t, c.waitForServedAssignment(gateway, lost.FirstRound), c.waitForServedAssignment(holder, lost.FirstRound))
	c.checkTriggersAndProbes(gateway)
}

// Partitions keep the window open in which the registry has signed a replacement that no keyper has seen.
func TestKeypersDiscardALostExtensionThatTheyFetchWhileTheRegistrySignsAnother(t *testing.T) {
	t.Parallel()
	c := newFixture(t, 3, 4, 10)
	gateway := c.gateways[0]
	isRegistry := func(address string) bool {
		return slices.ContainsFunc(c.registries, func(n *testNode) bool { return n.PeerAddress == address })
	}
	startWithoutLeader := func() {
		c.Links.Block(func(from, to string) bool { return isRegistry(from) && isRegistry(to) })
		startNodes(slices.Concat(c.keypers, c.registries)...)
		for _, n := range c.registries {
			c.WaitUntil(n.Name+" has read the keypers", func() bool { return !n.hasProblem(registrysync.ErrNotCurrent.Error()) })
		}
	}
	c.startExtending()
	stopNodes(c.keypers...)
	c.waitForExtensions(gateway)
	stopNodes(gateway)
	restoreBackup := c.backUpNodes(c.registries...)
	startWithoutLeader()
	stopNodes(c.keypers...)
	c.restoreLinks()
	startNodes(gateway)
	c.waitForExtensions(gateway)
	lost := c.waitForExtensions(gateway)
	stopNodes(c.nodes...)
	restoreBackup()
	startWithoutLeader()

	c.Links.Block(func(from, to string) bool { return isRegistry(from) != isRegistry(to) })
	startNodes(gateway)
	for _, n := range c.keypers {
		c.WaitUntil(n.Name+" has the lost extension", func() bool { return n.getStoredEntryCount() > lost.Index })
	}
	c.WaitUntil("the registry signs as many others", func() bool { return c.registries[0].getStoredEntryCount() > lost.Index })
	keyper, setupCount := c.keypers[0], c.keypers[0].setupCount.Load()
	c.restoreLinks()
	c.WaitUntil("the keyper has discarded the lost extension", func() bool { return keyper.setupCount.Load() > setupCount })
	c.waitForExtensions(gateway)
}

// A lost extension has the epoch of its replacement, so the replacement's releases verify under it.
func TestReleaseDoesNotMakeANodeServeALostExtension(t *testing.T) {
	t.Parallel()
	c := newFixture(t, 1, 4, 10)
	gateway := c.gateways[0]
	c.startExtending()
	lost := c.loseExtensions()
	require.NotEqual(t, lost, c.waitForServedAssignment(c.keypers[0], lost.FirstRound).Assignment)

	gateway.Setup = func(runtime *node.Runtime) error {
		err := gateway.setUp(runtime)
		if err == nil {
			gateway.follower.SetReleaseSource(func() network.Round { return lost.FirstRound })
		}
		return err
	}
	c.blockLinks(gateway, c.registries...)
	startNodes(gateway)
	c.requireUnconfirmed(gateway, lost.FirstRound)
}

func TestExtensionUnderALostRosterIsServedInOneVersion(t *testing.T) {
	t.Parallel()
	c := newFixture(t, 1, 4, 10)
	gateway := c.gateways[0]
	c.startExtending()
	restoreBackup := c.backUpRegistry()
	stopNodes(c.keypers...)
	roster := c.buildRoster(c.keypers, c.registries)
	roster.Keypers[0].URL = c.addNodes(network.RoleKeyper, 1)[0].URL
	for _, n := range c.keypers[:2] {
		require.NoError(t, c.proposeRoster(n, roster))
	}
	require.ErrorContains(t, c.proposeRoster(c.keypers[2], roster), "a restore could still lose it")
	lost := c.waitForExtensions(gateway)
	require.EqualValues(t, 1, lost.RosterVersion)
	c.requireUnconfirmed(gateway, lost.FirstRound)
	require.Zero(t, gateway.countServedRosterChanges())
	stopNodes(c.nodes...)
	restoreBackup()
	startNodes(slices.Concat(c.keypers, c.registries)...)

	c.checkGatewayFollows(lost)
	c.WaitUntil("the registry signs under the gateway's roster", func() bool { return c.keypers[0].getLastEntry().Assignment.RosterVersion == 1 })
	c.checkTriggersAndProbes(gateway)
}

// The keypers fail just as the last approval arrives.
func TestGatewayWithTheOnlyCopyOfARegistryChangeFollowsTheRestoredRegistry(t *testing.T) {
	t.Parallel()
	c := newFixture(t, 1, 4, 10)
	gateway, added, holdWrites := c.gateways[0], c.addNodes(network.RoleRegistry, 1), c.interceptKeyperWrites("schedule/")
	c.startExtending()
	roster := c.buildRoster(c.keypers, slices.Concat(c.registries, added))
	for _, n := range c.keypers[:2] {
		require.NoError(t, c.proposeRoster(n, roster))
	}
	holdWrites(true)
	restoreBackup := c.backUpRegistry()
	startNodes(added...)
	client := c.registries[0].newRosterClient()
	c.WaitUntil("the gateway has the roster", func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err := client.ProposeRoster(ctx, connect.NewRequest(
			&tuvalov1.ProposeRosterRequest{Roster: convert.EncodeRoster(roster), Approval: c.signRoster(c.keypers[2].keys, &roster)}))
		require.Error(t, err, "an unconfirmed roster must not be acknowledged")
		return gateway.follower.GetChain().GetLatestRoster().Version == 1
	})
	lost := c.waitForExtensions(gateway)
	require.Zero(t, gateway.countServedRosterChanges())
	_, err := client.ListRosterProposals(t.Context(), connect.NewRequest(&tuvalov1.ListRosterProposalsRequest{}))
	require.ErrorContains(t, err, "too few keypers are known to have stored it")
	c.restoreWithoutUnstoredSchedule(holdWrites, restoreBackup)

	c.checkGatewayFollows(lost)
	// Before that, an empty node could fetch the lost entries from the gateway, and both would set themselves up again at any time.
	wipeNodes(added...)
	startNodes(added...)
	c.WaitUntil("the roster is confirmed", func() bool { return gateway.countServedRosterChanges() == 1 })
	c.checkTriggersAndProbes(gateway)
}

// The leader begins to schedule the round of the horizon only when the request for it is sent.
func TestRoundWithinTheHorizonIsAwaitedBeforeItIsRefused(t *testing.T) {
	t.Parallel()
	c := newFixture(t, 3, 4, 20)
	c.startAll()
	c.waitForSecondEpoch()
	// Without a threshold no DKG runs, so only extensions follow.
	stopNodes(c.keypers[2:]...)
	gateway := c.gateways[0]
	lastEntry := gateway.getLastEntry()
	c.WaitUntil("three extensions", func() bool { return gateway.getLastEntry().Assignment.Index >= lastEntry.Assignment.Index+3 })
	for range 20 {
		round, start := schedule.GetHorizon(c.Genesis, c.Genesis.GetTriggerTime(gateway.getTriggeredRound())), time.Now()
		if _, err := gateway.fetchAssignment(round); connect.CodeOf(err) == connect.CodeOutOfRange {
			require.GreaterOrEqual(t, time.Since(start), time.Second, "round %d was refused at once", round)
		}
		c.WaitUntil("a trigger", func() bool {
			return schedule.GetHorizon(c.Genesis, c.Genesis.GetTriggerTime(gateway.getTriggeredRound())) > round
		})
	}
}
