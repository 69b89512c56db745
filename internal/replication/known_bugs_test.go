package replication

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/replication/transfer"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/faultfs"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/knownbug"
)

// The durations in this file are in synctest's fake time.

// rollBackTwoHolders commits entries on a bare majority of five, and restores two of those three from earlier backups.
// The restored nodes are stopped. The group has no external witness, like the registry without its keypers.
func (c *cluster) rollBackTwoHolders(isLeaderRestored bool) (restored []int, holder int) {
	leader := c.waitHealthy()
	followers := c.listOthers(leader)
	restored, holder = followers[:2], leader
	if isLeaderRestored {
		restored, holder = []int{leader, followers[0]}, followers[1]
	}
	backups := []*faultfs.CrashFS{c.backUp(restored[0]), c.backUp(restored[1])}
	c.network.isolate(dropMessage, followers[2:]...)
	c.propose(leader, 3)
	c.kill(restored...)
	for offset, index := range restored {
		c.restore(index, backups[offset])
	}
	return restored, holder
}

func TestTwoRestoredDisksLoseNothingWhileTheOtherVotersRun(t *testing.T) {
	for name, isLeaderRestored := range map[string]bool{"two followers": false, "the leader and a follower": true} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 5, func(c *cluster) {
				restored, holder := c.rollBackTwoHolders(isLeaderRestored)
				// The last holder reaches the fence after all others.
				c.delayLogSyncs(holder, 200*time.Millisecond)
				c.network.heal()
				c.start(restored...)
				require.False(c.t, c.isLossVisible(c.listDesired()...))
				c.nodes[holder].disk.SetHook(nil)
				c.checkConverged()
			})
		})
	}
}

func TestControlCommandOvertakesTheBacklogOfADropToAFiftieth(t *testing.T) {
	runCluster(t, 3, func(c *cluster) {
		leader := c.waitHealthy()
		c.network.update(func() { c.network.delay = 40 * time.Millisecond })
		<-time.After(5 * time.Second)
		_, stopLoad := c.startLoad([]int{leader}, 40)
		defer stopLoad()
		<-time.After(time.Second)
		c.network.update(func() { c.network.slowSenders, c.network.timePerCommand = c.listDesired(), 50*loadInterval })
		<-time.After(500 * time.Millisecond)
		start := time.Now()
		_, err := c.getGroup(leader).Propose(c.t.Context(), []byte("close"))
		require.NoError(c.t, err)
		knownbug.ExpectFailure(c.t, "a close waits for the commands that entered the log before any was overdue", func(t require.TestingT) {
			require.Less(t, time.Since(start), 3*time.Second)
		})
	})
}

// The state machine does not list the keys that its commands write, like the registry's.
func TestReplicasOfTheCurrentFormatThatStopAtDifferentIndexesCompleteEachOther(t *testing.T) {
	t.Parallel()
	runStoppedCluster(t, 3, 1, func(c *cluster) {
		c.configure = func(_ int, config *Config) { config.MaxFormat = CurrentFormat }
		c.damageAtDifferentIndexes([2][]string{{"r40=1"}, {"r41=1"}})
		<-time.After(transfer.LossTimeout / 2)
		require.Zero(c.t, c.countRejoins(0, 1, 2), "the replicas must keep their files")
		hasLeader := slices.ContainsFunc(c.listDesired(), func(index int) bool { return c.getStatus(index).IsLeader })
		knownbug.ExpectFailure(c.t, "the replicas wait for good, although each record has an intact copy", func(t require.TestingT) {
			require.True(t, hasLeader, c.describe())
		})
	})
}

func TestCommandsBypassALeaderWhoseLinksCarryAFiftieth(t *testing.T) {
	runCluster(t, 5, func(c *cluster) {
		leader := c.waitHealthy()
		committedCount, stopLoad := c.startFallibleLoad(c.listDesired(), 10, func(error) {})
		defer stopLoad()
		c.network.update(func() { c.network.slowSenders, c.network.timePerCommand = []int{leader}, 50*loadInterval })
		<-time.After(20 * time.Second)
		committedCount.Store(0)
		<-time.After(1000 * loadInterval)
		knownbug.ExpectFailure(c.t, "the followers' commands wait behind those that the leader's links carry", func(t require.TestingT) {
			require.Greater(t, committedCount.Load(), int64(750), "the followers offer 800 commands")
		})
	})
}
