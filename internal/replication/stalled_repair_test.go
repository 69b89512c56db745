package replication

import (
	"maps"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/replication/store"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/transfer"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/knownbug"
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

func TestStalledRepairAsksForAnOperatorOnlyWhileAllMembersRun(t *testing.T) {
	runCluster(t, 3, func(c *cluster) {
		c.propose(c.waitHealthy(), 3)
		<-time.After(2 * flushInterval)
		flushed := maps.Clone(c.acknowledged)
		c.damageBothSurvivors()
		requireAdvice := func(expected string) {
			<-time.After(2 * transfer.StalledRepairTimeout)
			require.Equal(c.t, []string{expected, expected}, []string{c.getStatus(0).Waiting, c.getStatus(1).Waiting})
		}
		requireAdvice(transfer.WaitingForCopies)
		c.start(2)
		requireAdvice(transfer.WaitingForOperator)
		c.kill(2)
		requireAdvice(transfer.WaitingForCopies)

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
		c.damageBothSurvivors()
		c.start(2)
		<-time.After(3 * transfer.LossTimeout)
		rejoinCount := c.countRejoins(1)
		knownbug.ExpectFailure(c.t, "replicas that repair their files do not count each other as up", func(t require.TestingT) {
			require.Equal(t, 1, rejoinCount)
		})
	})
}
