package replication

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// witnessLeader gives the leader's checkpoint to every replica that starts from now on.
func (c *cluster) witnessLeader() {
	c.checkConverged()
	checkpoint, err := c.getGroup(c.waitHealthy()).GetCheckpoint(c.t.Context())
	require.NoError(c.t, err)
	c.beforeRun = func(_ int, group *Group) { group.SetWitnessed(checkpoint) }
}

func (c *cluster) requireNoLeader() {
	c.requireNever("a leader", func() bool { return c.findLeader(c.listDesired()...) >= 0 })
}

func TestReplicaWaitsForItsWitness(t *testing.T) {
	runCluster(t, 3, func(c *cluster) {
		c.recordFences()
		c.kill(0, 1, 2)
		c.start(0, 1, 2)
		c.requireNoLeader()
		for index := range 3 {
			c.getGroup(index).SetWitnessed(Checkpoint{})
		}
		c.checkConverged()
	})
}

func TestNewerGenerationStopsAWorkingGroup(t *testing.T) {
	runCluster(t, 3, func(c *cluster) {
		c.waitHealthy()
		claimed := Checkpoint{Generation: NewGeneration(0)}
		for index := range 3 {
			c.getGroup(index).SetWitnessed(claimed)
			c.WaitUntil("the fence", func() bool { return c.getStatus(index).IsFenced && !c.getStatus(index).CaughtUp })
		}
		c.requireNoLeader()
		require.True(c.t, c.surveyReplicas(0).IsRolledBack(), "an abandoned claim allows another rebuild")
	})
}

// The survivor reaches the checkpoint, but lacks a later command that only the rolled-back disks had.
func TestRolledBackMajorityElectsNoLaggingSurvivor(t *testing.T) {
	runCluster(t, 3, func(c *cluster) {
		c.checkConverged()
		first, second := c.backUp(1), c.backUp(2)
		c.propose(c.waitHealthy(), 10)
		c.witnessLeader()
		c.network.isolate(dropMessage, 0)
		c.propose(c.waitLeader(1, 2), 1)
		c.kill(1, 2)
		c.restore(1, first)
		c.restore(2, second)
		c.network.heal()
		c.start(1, 2)
		c.WaitUntil("the end of an isolated leadership", func() bool { return !c.getStatus(0).IsLeader })
		c.requireNoLeader()
		survey := c.surveyReplicas(1)
		require.True(c.t, survey.IsRolledBack())
		require.Equal(c.t, getTestIdentity(0), survey.Newest)
	})
}

func TestDiskOfAnOlderGenerationCountsAsWiped(t *testing.T) {
	runCluster(t, 3, func(c *cluster) {
		c.checkConverged()
		obsolete := c.backUp(1)
		c.wipeAndStart(1, 2)
		c.rebuildFrom(0)
		c.witnessLeader()
		c.kill(0, 1, 2)
		c.restore(1, obsolete)
		c.start(0, 1, 2)
		require.Contains(c.t, c.checkConverged(), rebuildCommand)
	})
}
