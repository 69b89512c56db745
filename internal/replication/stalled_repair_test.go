package replication

import (
	"maps"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/replication/store"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/transfer"
)

// damageBothSurvivors starts node 0 without its state and node 1 with a lost log entry. Node 2 is wiped and stays down.
func (c *cluster) damageBothSurvivors() {
	c.propose(c.waitHealthy(), 10)
	c.kill(0, 1)
	c.wipe(2)
	require.NoError(c.t, c.nodes[0].disk.RemoveAll("/data/replication/current/"+store.GetStateName(1)))
	c.overwriteText(0, ".segment", c.acknowledged[6])
	c.overwriteText(1, ".segment", c.acknowledged[6])
	c.start(0, 1)
}

func (c *cluster) requireRepairAdvice(expected string) {
	<-time.After(2 * transfer.StalledRepairTimeout)
	require.Equal(c.t, []string{expected, expected}, []string{c.getStatus(0).Waiting, c.getStatus(1).Waiting})
}

// The logs are compacted, so neither node can replay its state.
func TestStalledRepairAsksForAnOperatorOnlyWhileAllMembersRun(t *testing.T) {
	runCluster(t, 3, func(c *cluster) {
		c.propose(c.waitHealthy(), 4*testLimits.retainedEntries)
		<-time.After(2 * flushInterval)
		c.kill(0, 1)
		c.wipe(2)
		for index := range 2 {
			require.NoError(c.t, c.nodes[index].disk.RemoveAll("/data/replication/current/"+store.GetStateName(1)))
		}
		c.start(0, 1)
		c.requireRepairAdvice(transfer.WaitingForCopies)
		c.start(2)
		c.requireRepairAdvice(transfer.WaitingForOperator)
		c.kill(2)
		c.requireRepairAdvice(transfer.WaitingForCopies)
	})
}

func TestOperatorEndsAStalledRepair(t *testing.T) {
	runCluster(t, 3, func(c *cluster) {
		c.propose(c.waitHealthy(), 3)
		<-time.After(2 * flushInterval)
		flushed := maps.Clone(c.acknowledged)
		c.damageBothSurvivors()
		c.requireRepairAdvice(transfer.WaitingForCopies)

		// These are the steps of the guide.
		c.kill(1)
		require.NoError(c.t, c.nodes[1].disk.RemoveAll("/data/replication/current/log"))
		c.start(1, 2)
		c.wipeAndStart(0)
		<-time.After(transfer.MaxRepairDelay)
		c.acknowledged = flushed
		require.NoError(c.t, c.getGroup(1).Rebuild(c.t.Context(), NewGeneration(0), [][]byte{[]byte("rebuilt")}, func(ReplicaSetStatus) error { return nil }))
		c.checkConverged()
	})
}

func TestTwoDamagedSurvivorsGiveUpAnEntryWithoutACopy(t *testing.T) {
	runCluster(t, 3, func(c *cluster) {
		c.propose(c.waitHealthy(), 3)
		<-time.After(2 * flushInterval)
		flushed := maps.Clone(c.acknowledged)
		c.damageBothSurvivors()
		<-time.After(3 * transfer.LossTimeout)
		require.Zero(c.t, c.countRejoins(0, 1), "the absent node may have the entry")
		c.start(2)
		<-time.After(3 * transfer.LossTimeout)
		require.Equal(c.t, 1, c.countRejoins(1))
		c.acknowledged = flushed
		require.NoError(c.t, c.getGroup(1).Rebuild(c.t.Context(), NewGeneration(0), [][]byte{[]byte("rebuilt")}, func(ReplicaSetStatus) error { return nil }))
		c.checkConverged()
	})
}
