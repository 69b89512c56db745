package registry_test

import (
	"net/http"
	"slices"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1/tuvalov1connect"
	"github.com/tuvalo-exchange/tuvalo/internal/node"
	"github.com/tuvalo-exchange/tuvalo/internal/quorum"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/wait"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// buildThresholdChange returns a roster that differs in more than addresses.
func (c *fixture) buildThresholdChange() network.Roster {
	roster := c.buildRoster(c.keypers, c.registries)
	roster.Threshold++
	return roster
}

// listApprovalCounts returns a count for each pending proposal in the first answer of n that claims to be complete.
func (c *fixture) listApprovalCounts(n *testNode) (counts []int) {
	c.t.Helper()
	client := n.newRosterClient()
	c.WaitUntil("a list of the proposals", func() bool {
		response, err := client.ListRosterProposals(c.t.Context(), connect.NewRequest(&tuvalov1.ListRosterProposalsRequest{}))
		if err != nil || response.Msg.GetIncompleteCause() != "" {
			return false
		}
		for _, proposal := range response.Msg.GetProposals() {
			counts = append(counts, len(proposal.GetChange().GetApprovals()))
		}
		return true
	})
	return counts
}

func (c *fixture) cutOff(nodes ...*testNode) {
	c.Links.Block(func(from, _ string) bool {
		return slices.ContainsFunc(nodes, func(n *testNode) bool { return n.PeerAddress == from })
	})
}

func hasLeader(nodes ...*testNode) bool {
	return slices.ContainsFunc(nodes, func(n *testNode) bool { return n.runtime.GetStatus().GetRaftState() == "leader" })
}

func TestRestoredRegistryLosesNoApproval(t *testing.T) {
	t.Parallel()
	c := newFixture(t, 3, 4, hourRounds)
	c.startAll()
	c.waitForSecondEpoch()
	restoreBackups, roster := c.backUpRegistry(), c.buildThresholdChange()
	stopNodes(c.keypers[:2]...)
	for _, n := range c.keypers[:2] {
		require.NoError(t, c.proposeRoster(n, roster))
	}
	stopNodes(c.nodes...)
	restoreBackups()
	// One keyper of this threshold has the approvals, on its disk.
	startNodes(slices.Concat(c.keypers[:3], c.registries)...)
	c.waitUntilReady(c.registries...)
	require.Equal(t, []int{2}, c.listApprovalCounts(c.registries[1]))
	require.NoError(t, c.proposeRoster(c.keypers[2], roster))
	require.EqualValues(t, 1, c.registries[0].runtime.GetStatus().GetRosterVersion())
}

func TestApprovalIsRefusedBelowTheMinimumOfKeypers(t *testing.T) {
	t.Parallel()
	c := newFixture(t, 1, 4, hourRounds)
	c.startAll()
	c.waitForSecondEpoch()
	stopNodes(c.keypers[1:]...)
	for _, n := range c.keypers[1:] {
		c.WaitUntil("a disconnection", func() bool { return !c.registries[0].runtime.Mesh.IsConnected(n.Identity) })
	}
	err := c.proposeRoster(c.keypers[0], c.buildThresholdChange())
	require.ErrorContains(t, err, "1 of 4, expected at least 2")
	require.Equal(t, connect.CodeUnavailable, connect.CodeOf(err))
	require.Empty(t, c.listApprovalCounts(c.registries[0]))
}

func TestApprovalIsRefusedWhileTheScheduledSuccessorsAreDown(t *testing.T) {
	t.Parallel()
	c := newFixture(t, 1, 4, hourRounds)
	registry, added := c.registries[0], c.addNodes(network.RoleKeyper, 4)
	startNodes(c.nodes...)
	before := c.waitForSecondEpoch()
	c.changeRoster(registry, added, c.registries)
	c.waitForServedAssignment(registry, c.requestEpochAfter(before).Assignment.FirstRound)
	stopNodes(added...)
	for _, n := range added {
		c.WaitUntil("a disconnection", func() bool { return !registry.runtime.Mesh.IsConnected(n.Identity) })
	}
	require.ErrorContains(t, c.proposeRoster(added[0], c.buildThresholdChange()), "committee of roster version 1")
	require.Empty(t, c.listApprovalCounts(registry))
}

// The returning node's log is soon correct, and publishes assignments that its lost roster keeps it from confirming.
func TestReturningRegistryNodeDiscardsARosterThatTheOthersHaveReplaced(t *testing.T) {
	t.Parallel()
	c := newFixture(t, 3, 4, 10)
	returning, restored := c.registries[2], slices.Concat(c.registries[:2], c.gateways)
	c.startExtending()
	restoreBackups := c.backUpNodes(restored...)
	startNodes(restored...)
	c.waitUntilReady(c.registries...)
	stopNodes(c.keypers...)
	lost, replacement := c.buildRoster(c.keypers, c.registries), c.buildThresholdChange()
	for _, n := range c.keypers[:2] {
		require.NoError(t, c.proposeRoster(n, lost))
	}
	require.ErrorContains(t, c.proposeRoster(c.keypers[2], lost), "a restore could still lose it")
	c.WaitUntil("the saved roster", func() bool { return len(returning.readStateFile().GetRosterChanges()) == 1 })
	stopNodes(c.nodes...)
	restoreBackups()
	startNodes(slices.Concat(restored, c.keypers)...)
	c.waitUntilReady(restored...)
	for _, n := range c.keypers[:3] {
		require.NoError(t, c.proposeRoster(n, replacement))
	}
	round := c.waitForExtensions(c.gateways[0]).FirstRound

	// The node sets itself up again, so only its listener can be asked.
	startNodes(returning)
	client := tuvalov1connect.NewScheduleServiceClient(http.DefaultClient, returning.URL)
	wait.Until(t, func() error {
		_, err := client.GetAssignment(t.Context(), connect.NewRequest(&tuvalov1.GetAssignmentRequest{Round: uint64(round)}))
		return err
	})
}

// Two nodes are cut off, and never restart. Of the three that have the approval, some are restored and the others are down.
func TestRestoredRegistryNodesLoseNoApprovalWhileItsOtherHoldersAreDown(t *testing.T) {
	t.Parallel()
	for name, downCount := range map[string]int{"four nodes resume": 1, "three nodes resume": 2} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newFixture(t, 5, 4, hourRounds)
			down, restored, lagging := c.registries[:downCount], c.registries[downCount:3], c.registries[3:]
			c.startAll()
			c.waitForSecondEpoch()
			restoreBackups := c.backUpNodes(restored...)
			startNodes(restored...)
			c.waitUntilReady(c.registries...)
			c.cutOff(lagging...)
			roster := c.buildThresholdChange()
			c.WaitUntil("the approval is accepted", func() bool { return c.proposeRoster(c.keypers[0], roster) == nil })
			stopNodes(down...)
			restoreBackups()
			c.restoreLinks()
			startNodes(restored...)
			c.waitUntilReady(restored...)
			require.Equal(t, []int{1}, c.listApprovalCounts(lagging[0]))

			startNodes(down...)
			c.waitUntilReady(c.registries...)
			require.Equal(t, []int{1}, c.listApprovalCounts(down[0]))
		})
	}
}

// The removed node and the restored one know only the old roster, and look like the survivors of a power loss.
func TestRemovedAndRestoredRegistryNodesLoseNoRosterAndNoApproval(t *testing.T) {
	t.Parallel()
	c := newFixture(t, 3, 4, hourRounds)
	restored, wiped, removed, added := c.registries[0], c.registries[1], c.registries[2], c.addNodes(network.RoleRegistry, 1)[0]
	c.startAll()
	c.waitForSecondEpoch()
	restoreBackup := c.backUpNodes(restored)
	startNodes(restored, added)
	c.waitUntilReady(c.registries...)
	stopNodes(removed)
	c.registries = []*testNode{restored, wiped, added}
	c.changeRoster(restored, c.keypers, c.registries)
	c.waitUntilReady(c.registries...)
	require.NoError(t, c.proposeRoster(c.keypers[0], c.buildThresholdChange()))

	stopNodes(c.nodes...)
	restoreBackup()
	wipeNodes(wiped)
	startNodes(restored, wiped, removed)
	c.WaitUntil("a leader with the old log", func() bool { return hasLeader(restored, removed) })
	startNodes(c.keypers...)
	c.WaitUntil("the roster", func() bool { return restored.runtime.GetStatus().GetRosterVersion() == 1 })
	c.waitUntilReady(restored, wiped)
	require.Equal(t, []int{1}, c.listApprovalCounts(restored))
	startNodes(added)
	c.waitUntilReady(c.registries...)
	require.Equal(t, []int{1}, c.listApprovalCounts(added))
}

func TestThreeRegistryNodesResumeOnceTheyHaveReadTheKeypers(t *testing.T) {
	t.Parallel()
	for name, restartedCount := range map[string]int{"one restart": 1, "three restarts": 3} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newFixture(t, 5, 4, hourRounds)
			running := c.registries[:3]
			c.startAll()
			before := c.waitForSecondEpoch()
			c.waitUntilReady(c.registries...)
			stopNodes(slices.Concat(c.registries[3:], c.keypers[2:], running[:restartedCount])...)
			c.WaitUntil("the end of the leadership", func() bool { return !hasLeader(running[restartedCount:]...) })
			startNodes(running[:restartedCount]...)

			round := c.Genesis.GetDueRound(time.Now().Add(3 * time.Second))
			c.WaitUntil("further triggers", func() bool {
				require.False(t, hasLeader(running...), "two keypers are no threshold")
				return c.gateways[0].getTriggeredRound() >= round
			})
			startNodes(c.keypers[2])
			c.WaitUntil("a leader", func() bool { return hasLeader(running...) })
			c.waitForServedAssignment(c.gateways[0], c.requestEpochAfter(before).Assignment.FirstRound)
		})
	}
}

func TestThreeRegistryNodesResumeWhileOneOfThemIsBeingReplaced(t *testing.T) {
	t.Parallel()
	c := newFixture(t, 5, 4, hourRounds)
	running, absent, added := c.registries[:3], c.registries[3:], c.addNodes(network.RoleRegistry, 1)[0]
	c.startAll()
	before := c.waitForSecondEpoch()
	c.waitUntilReady(c.registries...)
	c.registries = slices.Concat(running[:2], absent, []*testNode{added})
	c.changeRoster(running[0], c.keypers, c.registries)
	c.waitUntilReady(slices.Concat(running[:2], absent)...)

	stopNodes(slices.Concat(running, absent)...)
	startNodes(slices.Concat(running, []*testNode{added})...)
	c.registries = slices.Concat(running[:2], []*testNode{added})
	c.waitUntilReady(c.registries...)
	c.waitForServedAssignment(c.gateways[0], c.requestEpochAfter(before).Assignment.FirstRound)
}

func TestEachLeaderOfTheRegistryRecordsItsTermAtTheKeypers(t *testing.T) {
	t.Parallel()
	c := newFixture(t, 1, 4, hourRounds)
	registry := c.registries[0]
	var reader *quorum.Client
	c.keypers[0].Setup = func(runtime *node.Runtime) error {
		err := c.keypers[0].setUp(runtime)
		reader = quorum.NewClient(runtime, c.keypers[0].follower)
		return err
	}
	c.startAll()
	register := quorum.NewRegister(reader, quorum.Config[*peerpb.RegistryRecord]{
		Group: quorum.RegistryGroup, Name: "record",
		Merge: func(a, b *peerpb.RegistryRecord) *peerpb.RegistryRecord {
			return &peerpb.RegistryRecord{Term: max(a.GetTerm(), b.GetTerm())}
		},
	})
	for range 2 {
		stopNodes(registry)
		startNodes(registry)
		c.WaitUntil("the record of the leader's term", func() bool {
			record, err := register.Fetch(t.Context())
			return err == nil && hasLeader(registry) && record.GetTerm() == registry.runtime.GetStatus().GetRaftTerm()
		})
	}
}
