package replication

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// crashAfterCommit kills node older after it has applied a command, whose commit index it has not stored.
func (c *cluster) crashAfterCommit(older int) (appliedIndex uint64) {
	c.propose(c.waitHealthy(), 3)
	c.witnessLeader()
	appliedIndex = c.getStatus(older).AppliedIndex
	c.kill(older)
	return appliedIndex
}

// loseMajorityAfter commits commandCount commands without node older, starts it, and wipes all others but newest.
func (c *cluster) loseMajorityAfter(older, commandCount int) (newest int) {
	others := c.listOthers(older)
	c.propose(c.waitLeader(others...), commandCount)
	newest = c.waitLeader(others...)
	c.surveyReplicas(newest) // It takes long enough for a compaction.
	require.NoError(c.t, c.shutDown(newest))
	c.wipeAndStart(c.listOthers(older, newest)...)
	c.start(older, newest)
	require.True(c.t, c.surveyReplicas(newest).IsMajorityLost())
	return newest
}

func TestOlderSurvivorAppliesItsCommittedEntriesWithoutALeader(t *testing.T) {
	for name, test := range map[string]struct {
		wasLeader    bool
		commandCount int
	}{
		"a follower":                   {false, 3},
		"a leader":                     {true, 3},
		"a follower before a long log": {false, 500},
		"a leader before a long log":   {true, 500},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 5, func(c *cluster) {
				older := c.waitHealthy()
				if !test.wasLeader {
					older = c.listOthers(older)[0]
				}
				expected := c.crashAfterCommit(older)
				newest := c.loseMajorityAfter(older, test.commandCount)
				base, _ := c.getGroup(newest).getReplica().raftLog.GetBounds()
				require.Equal(c.t, test.commandCount > testLimits.retainedEntries, base.Index > expected)
				require.Less(c.t, c.getStatus(older).AppliedIndex, expected)
				require.NoError(c.t, c.getGroup(newest).ApplyCommittedAtPeers(c.t.Context()))
				require.Equal(c.t, expected, c.getStatus(older).AppliedIndex)
				c.rebuildFrom(newest)
				require.Contains(c.t, c.checkConverged(), rebuildCommand)
			})
		})
	}
}

// No later leader reports how far the former one had synced, and the newest survivor has compacted that term.
func TestCommitThatFollowsTheLastReportOfAFormerLeaderIsFetched(t *testing.T) {
	runCluster(t, 5, func(c *cluster) {
		older := c.waitHealthy()
		c.witnessLeader()
		expected, _, err := c.tryPropose(older)
		require.NoError(c.t, err)
		appliedIndex := c.getStatus(older).AppliedIndex
		c.kill(older)
		newest := c.getGroup(c.loseMajorityAfter(older, 500))
		require.NoError(c.t, newest.ApplyCommittedAtPeers(c.t.Context()))
		require.Less(c.t, c.getStatus(older).AppliedIndex, appliedIndex)
		commands, err := newest.FetchUnappliedCommands(c.t.Context())
		require.NoError(c.t, err)
		require.Equal(c.t, [][]byte{[]byte(expected)}, commands)
	})
}

// The case is that of the previous test, but the state has the ends of the terms.
func TestFormerLeaderAppliesItsLastCommitAfterTheNewestSurvivorHasCompactedItsTerm(t *testing.T) {
	for name, hasReplacedEntry := range map[string]bool{"all entries are committed": false, "the last entry was replaced": true} {
		t.Run(name, func(t *testing.T) {
			runStoppedCluster(t, 5, 1, func(c *cluster) {
				c.useFormats(slices.Repeat([]uint32{CurrentFormat}, 5))
				c.start(c.listDesired()...)
				older := c.waitHealthy()
				c.witnessLeader()
				_, _, err := c.tryPropose(older)
				require.NoError(c.t, err)
				expected := c.getStatus(older).AppliedIndex
				if hasReplacedEntry {
					c.network.isolate(dropMessage, older)
					_, _, err = c.tryPropose(older)
					require.Error(c.t, err)
				}
				c.kill(older)
				c.network.heal()
				newest := c.getGroup(c.loseMajorityAfter(older, 500))
				base, _ := newest.getReplica().raftLog.GetBounds()
				require.Greater(c.t, base.Index, expected+1)
				require.NoError(c.t, newest.ApplyCommittedAtPeers(c.t.Context()))
				require.Equal(c.t, expected, c.getStatus(older).AppliedIndex)
				require.Equal(c.t, hasReplacedEntry, c.getGroup(older).HasUnappliedEntries())
			})
		})
	}
}

func TestDeposedLeaderAppliesNoReplacedEntry(t *testing.T) {
	runCluster(t, 5, func(c *cluster) {
		older := c.waitHealthy()
		c.propose(older, 3)
		c.checkConverged()
		expected := c.getStatus(older).AppliedIndex
		c.network.isolate(dropMessage, older)
		_, _, err := c.tryPropose(older)
		require.Error(c.t, err)
		c.kill(older)
		c.network.heal()
		newest := c.loseMajorityAfter(older, 3)
		require.NoError(c.t, c.getGroup(newest).ApplyCommittedAtPeers(c.t.Context()))
		require.Equal(c.t, expected, c.getStatus(older).AppliedIndex)
		require.True(c.t, c.getGroup(older).HasUnappliedEntries())
	})
}
