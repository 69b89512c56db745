package replication

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/replication/peertable"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/store"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/transfer"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/parity"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/faultfs"
	"github.com/tuvalo-exchange/tuvalo/network"
)

func (c *cluster) removeStateTables(index int) {
	for _, path := range slices.Concat(c.listFilesWithSuffix(index, ".sst"), c.listFilesWithSuffix(index, ".sst"+parity.Suffix)) {
		require.NoError(c.t, c.nodes[index].disk.Remove(path))
	}
}

// No state lists the damaged replica's new Raft ID, and the majority without which it keeps its files needs a rebuild.
func TestRolledBackReplicaWithADamagedStateBlocksNoRebuild(t *testing.T) {
	for name, isDamaged := range map[string]bool{"intact": false, "damaged": true} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 5, func(c *cluster) {
				const survivor = 4
				restored := []int{0, 1, 2}
				c.proposeThroughCompaction(c.waitHealthy())
				c.checkConverged()
				c.flushStates(restored...)
				var backups []*faultfs.CrashFS
				for _, index := range restored {
					backups = append(backups, c.backUp(index))
				}
				c.propose(c.waitHealthy(), 3)
				c.witnessLeader()
				c.kill(restored...)
				for _, index := range restored {
					c.restore(index, backups[index])
				}
				c.start(restored...)
				isRebuildPossible := func() bool {
					survey := c.surveyReplicas(survivor)
					return !survey.HasLeader && len(survey.Wiped) == len(restored) && !survey.IsPending
				}
				c.WaitUntil("new Raft IDs", isRebuildPossible)
				c.kill(0)
				if isDamaged {
					c.removeStateTables(0)
				}
				<-time.After(2 * peertable.Timeout)
				c.start(0)
				hasEndedWait := pollCondition(2*transfer.LossTimeout, isRebuildPossible)
				require.True(c.t, hasEndedWait, c.describe())
				c.rebuildFrom(survivor)
				c.checkConverged()
			})
		})
	}
}

// rejoinAndDamage gives the stopped node 0 a Raft ID that no state lists, and removes the tables of its state.
func (c *cluster) rejoinAndDamage() {
	c.start(0)
	formerID := c.surveyReplicas(0).Replica.RaftID
	c.flushStates(0)
	c.getGroup(0).getReplica().stop(&store.RestartError{Change: c.getGroup(0).store.RenewRaftID})
	require.NotEqual(c.t, formerID, c.surveyReplicas(0).Replica.RaftID)
	c.kill(0)
	c.removeStateTables(0)
}

func TestRejoiningReplicaWithADamagedStateKeepsTheNewestLog(t *testing.T) {
	runCluster(t, 3, func(c *cluster) {
		c.proposeThroughCompaction(c.waitHealthy())
		c.checkConverged()
		backup := c.backUp(1)
		c.propose(0, 3)
		c.kill(0, 1, 2)
		c.rejoinAndDamage()
		c.restore(1, backup)
		c.wipe(2)
		c.start(0, 1, 2)
		c.WaitUntil("the repair", func() bool { return c.surveyReplicas(1).Newest == getTestIdentity(0) })
		c.rebuildFrom(0)
		c.checkConverged()
	})
}

func TestRejoiningReplicaTakesNoStateOfAnotherGeneration(t *testing.T) {
	runCluster(t, 3, func(c *cluster) {
		c.proposeThroughCompaction(c.waitHealthy())
		c.checkConverged()
		c.kill(0, 1, 2)
		c.rejoinAndDamage()
		c.start(1)
		c.requireNoLeader()
		c.rebuildFrom(1)
		c.waitLeader(1)
		c.start(0, 2)
		c.checkConverged()
		require.Zero(c.t, getCount(c.getGroup(0).metrics.repairs.WithLabelValues(store.RepairStateFromPeers)))
	})
}

// No peer can repair the only copy, so only an operator may give it up.
func TestSurveyWaitsForADamagedOnlyCopyUntilItsNodeStops(t *testing.T) {
	runCluster(t, 3, func(c *cluster) {
		c.proposeThroughCompaction(c.waitHealthy())
		c.witnessLeader()
		c.flushStates(0)
		c.replaceSurvivorAndWipeMembers()
		c.removeStateTables(0)
		c.start(0)
		<-time.After(2 * transfer.LossTimeout)
		require.True(c.t, c.surveyReplicas(1).IsPending)
		require.Zero(c.t, c.countRejoins(0), "the replica must keep its files")
		c.kill(0)
		survey := c.surveyReplicas(1)
		require.False(c.t, survey.IsPending)
		require.Equal(c.t, []network.Identity{getTestIdentity(0)}, survey.Unreachable)
	})
}
