package replication

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// restoreBesideRemovedVoter replaces the stopped node 0 by node 3 and commits commands. It then stops
// every node, restores node 1 from before the replacement and wipes node 2. The group has no external witness, like the registry without its keypers.
func (c *cluster) restoreBesideRemovedVoter() {
	c.checkConverged()
	backup := c.backUp(1)
	c.kill(0)
	c.setMembers(listMembers(1, 2, 3))
	c.start(3)
	c.checkConverged()
	c.propose(c.waitHealthy(), 3)
	c.checkConverged()
	c.kill(1, 2, 3)
	c.restore(1, backup)
	c.wipe(2)
}

func TestRemovedAndRestoredVotersLoseNothingWhileTheReplacementRuns(t *testing.T) {
	runCluster(t, 3, func(c *cluster) {
		c.restoreBesideRemovedVoter()
		c.start(3, 2, 1, 0)
		require.False(c.t, c.isLossVisible(0, 1, 2, 3))
		c.checkConverged()
	})
}

// Nodes 0 and 1 have the same disks as after restoreBesideRemovedVoter, but node 3 has never run.
func TestLeavingVoterResumesOnceItsReplacementIsKnownToHaveNoData(t *testing.T) {
	for name, endWait := range map[string]func(c *cluster){
		"started": func(c *cluster) { c.start(3) },
		"declared lost": func(c *cluster) {
			members, err := c.getGroup(1).ListMembers(c.t.Context())
			require.NoError(c.t, err)
			require.Contains(c.t, members, getTestIdentity(3), "the admin service resolves names among these members")
			require.NoError(c.t, c.getGroup(1).DeclareLost(c.t.Context(), getTestIdentity(3)))
		},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 3, func(c *cluster) {
				c.propose(c.waitHealthy(), 3)
				c.checkConverged()
				c.kill(0, 1, 2)
				c.setMembers(listMembers(1, 2, 3))
				c.wipe(2)
				c.start(0, 1, 2)
				c.requireNever("a leader", func() bool { return c.findLeader(0, 1, 2) >= 0 })
				endWait(c)
				c.WaitUntil("an acknowledged command", func() bool { _, _, err := c.tryPropose(1); return err == nil })
				require.False(c.t, c.isLossVisible(0, 1, 2, 3))
			})
		})
	}
}
