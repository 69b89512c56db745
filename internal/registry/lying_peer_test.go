package registry_test

import (
	"strings"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/node"
	"github.com/tuvalo-exchange/tuvalo/internal/node/registrysync"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/convert"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// startFollowerWithEntries runs only the follower of n. Its first setup imports entries, and confirms confirmedCount of them.
func (n *testNode) startFollowerWithEntries(confirmedCount uint64, entries ...*peerpb.ScheduleEntry) {
	n.Setup = func(runtime *node.Runtime) (err error) {
		defer n.setupCount.Add(1)
		n.runtime = runtime
		if n.follower, err = registrysync.New(registrysync.NewConfig(runtime)); err != nil || entries == nil {
			return err
		}
		err, entries = n.follower.Import(&peerpb.ScheduleUpdate{Entries: entries}), nil
		n.follower.MarkConfirmed(&peerpb.ScheduleHead{EntryCount: confirmedCount})
		return err
	}
	startNodes(n)
}

// The registry signed assignment 1 for epoch 2, was restored, and then signed assignment 1 for epoch 1 and assignment 2 for epoch 3.
func TestLyingPeerCannotMakeANodeServeALostAssignment(t *testing.T) {
	t.Parallel()
	const lostIndex = 3
	for name, initial := range map[string]struct {
		indexes        []int
		confirmedCount uint64
		isDamaged      bool
	}{
		"in a gap":                  {indexes: []int{0, 2}, confirmedCount: 3},
		"after the head":            {indexes: []int{0}, confirmedCount: 1},
		"held by the node itself":   {indexes: []int{0, lostIndex}, confirmedCount: 1},
		"in place of a damaged one": {indexes: []int{0, 1, 2}, confirmedCount: 3, isDamaged: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newFixture(t, 1, 4, 10)
			registry, gateway, liar, round := c.registries[0], c.gateways[0], c.keypers[0], getFirstRound(1)
			entries := []*peerpb.ScheduleEntry{
				c.signEntry(0, getFirstRound(0)), c.signEntryOfEpoch(1, round, 1), c.signEntry(2, getFirstRound(2)), c.signEntryOfEpoch(1, round, 2),
			}
			waitForFiles := func() {
				c.WaitUntil("the gateway's files", func() bool { return gateway.getStoredEntryCount() == 3 })
				c.waitForEntryFile(gateway, 1)
			}
			liar.startFollowerWithEntries(3, entries[0], entries[lostIndex], entries[2])
			gateway.startFollowerWithEntries(initial.confirmedCount, convert.Map(initial.indexes, func(index int) *peerpb.ScheduleEntry { return entries[index] })...)
			if waitForFiles(); initial.isDamaged {
				stopNodes(gateway)
				require.NoError(t, gateway.Environment.FS.Remove("/data/"+formatEntryFileName(1)))
				startNodes(gateway)
				c.requireEntry(gateway, 1)
				waitForFiles()
			}
			stopNodes(gateway)
			startNodes(gateway)
			served, err := gateway.fetchAssignment(round)
			require.Equal(t, connect.CodeUnavailable, connect.CodeOf(err), "epoch %d is served", served.Epoch)

			setupCount := gateway.setupCount.Load()
			registry.startFollowerWithEntries(3, entries[:3]...)
			c.WaitUntil("the gateway discards the lost assignment", func() bool { return gateway.setupCount.Load() > setupCount })
			require.EqualValues(t, 1, c.waitForServedAssignment(gateway, round).Epoch)
		})
	}
}

// signAssignment returns an entry for assignment, whose epoch is that of epochSource.
func (c *fixture) signAssignment(assignment network.Assignment, epochSource *network.ScheduleEntry) *peerpb.ScheduleEntry {
	signatures := signVotes(c.registries, assignment.ComputeDigest(c.Genesis.ComputeID()))
	return &peerpb.ScheduleEntry{
		Assignment: convert.EncodeAssignment(network.SignedAssignment{Assignment: assignment, Signatures: signatures}),
		Epoch:      convert.EncodeEpoch(epochSource.Epoch.EndorsedEpoch),
	}
}

// The registry has lost another assignment 2 in an earlier restore. The liar is the first to answer after the second.
func TestRestoredRegistryImportsNoLostAssignmentFromALyingPeer(t *testing.T) {
	t.Parallel()
	c := newFixture(t, 1, 4, hourRounds)
	registry, liar := c.registries[0], c.gateways[0]
	c.startAll()
	before := c.waitForSecondEpoch()
	restoreBackup := c.backUpRegistry()
	expected := c.requestEpochAfter(before)
	stopNodes(registry)
	lost, last := expected.Assignment.Assignment, expected.Assignment.Assignment
	lost.Epoch, lost.EpochHash = before.Assignment.Epoch, before.Assignment.EpochHash
	last.Index, last.FirstRound, last.LastRound = last.Index+1, last.LastRound+1, last.LastRound+10
	update := &peerpb.ScheduleUpdate{Entries: []*peerpb.ScheduleEntry{c.signAssignment(expected.Assignment.Assignment, expected), c.signAssignment(last, expected)}}
	for _, n := range c.keypers {
		require.NoError(t, n.follower.Import(update))
		c.WaitUntil(n.Name+"'s files", func() bool { return n.getStoredEntryCount() > last.Index })
	}
	entries := c.keypers[0].follower.ReadEntries(0)
	entries[lost.Index] = c.signAssignment(lost, before)
	stopNodes(c.nodes...)
	restoreBackup()
	wipeNodes(liar)
	liar.startFollowerWithEntries(last.Index+1, entries...)
	startNodes(registry)
	c.WaitUntil("the registry has the liar's copy", func() bool { return registry.getStoredEntryCount() > last.Index })

	setupCount := registry.setupCount.Load()
	startNodes(c.keypers...)
	c.WaitUntil("the registry discards or confirms the lost assignment", func() bool {
		return registry.setupCount.Load() > setupCount || c.keypers[0].follower.GetConfirmedMark().EntryCount > last.Index
	})
	require.Equal(t, expected.Assignment, c.waitForServedAssignment(registry, lost.FirstRound))
}

// Two restores have each lost unconfirmed assignments of the same rounds. A liar has given the registry assignment 1 of one
// history and assignment 2 of the other, and no keyper contradicted either. The gateway returns with the other history.
func TestReturningNodeDetectsAMixtureOfTwoLostHistories(t *testing.T) {
	t.Parallel()
	c := newFixture(t, 1, 4, 10)
	registry, gateway, round := c.registries[0], c.gateways[0], getFirstRound(1)
	first, last := c.signEntry(0, getFirstRound(0)), c.signEntry(2, getFirstRound(2))
	registry.startFollowerWithEntries(3, first, c.signEntryOfEpoch(1, round, 1), last)
	gateway.startFollowerWithEntries(1, first, c.signEntryOfEpoch(1, round, 2), last)
	require.EqualValues(t, 1, c.waitForServedAssignment(gateway, round).Epoch)
}

// The keyper has the registry's last assignment, but the one before it is of the other history.
func TestKeyperWithAnotherEarlierAssignmentIsNoHolder(t *testing.T) {
	t.Parallel()
	c := newFixture(t, 1, 4, 10)
	registry, holder, other, round := c.registries[0], c.keypers[0], c.keypers[1], getFirstRound(1)
	first, last := c.signEntry(0, getFirstRound(0)), c.signEntry(2, getFirstRound(2))
	registry.startFollowerWithEntries(1, first, c.signEntryOfEpoch(1, round, 1), last)
	holder.startFollowerWithEntries(1, first, c.signEntryOfEpoch(1, round, 1), last)
	other.startFollowerWithEntries(1, first, c.signEntryOfEpoch(1, round, 2), last)
	sendCopy := registry.follower.NewCopyCall(registry.follower.GetHead(), nil)
	var err error
	c.WaitUntil("the holder's answer", func() bool {
		_, err = sendCopy(t.Context(), holder.runtime.Mesh.GetSelf())
		return err == nil
	})
	c.WaitUntil("the other keyper's answer", func() bool {
		_, err = sendCopy(t.Context(), other.runtime.Mesh.GetSelf())
		return err == nil || strings.Contains(err.Error(), "contradict")
	})
	require.ErrorContains(t, err, "assignment 1")
}

// The gateway lacks assignment 1, which it knows to be confirmed. Only a registry node with the other history is left to supply it.
func TestStaleRegistryNodeFillsNoConfirmedGap(t *testing.T) {
	t.Parallel()
	c := newFixture(t, 1, 4, 10)
	registry, gateway, round := c.registries[0], c.gateways[0], getFirstRound(1)
	first, last := c.signEntry(0, getFirstRound(0)), c.signEntry(2, getFirstRound(2))
	gateway.startFollowerWithEntries(3, first, last)
	registry.startFollowerWithEntries(1, first, c.signEntryOfEpoch(1, round, 2), last)
	c.WaitUntil("the gateway's files", func() bool { return gateway.getStoredEntryCount() == 3 })
	served, err := gateway.fetchAssignment(round)
	require.Equal(t, connect.CodeUnavailable, connect.CodeOf(err), "epoch %d is served", served.Epoch)
}
