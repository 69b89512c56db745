package replication

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/network"
)

// The groups in this file have no external witness, like the registry without its keypers.

// removedNode is listed only by roster version 1.
const removedNode = 3

func runClusterWithRemovedNode(t *testing.T, test func(c *cluster)) {
	runStoppedCluster(t, 3, 1, func(c *cluster) {
		c.beforeRun = func(_ int, group *Group) {
			group.SetRemovedMemberSource(func() []RemovedMember {
				if group.access.GetRoster().Version <= 1 {
					return nil
				}
				return []RemovedMember{{Identity: getTestIdentity(removedNode), LastRosterVersion: 1}}
			})
		}
		c.start(0, 1, 2)
		c.checkConverged()
		test(c)
	})
}

// restoreFromBeforeJoin lets removedNode join joinedMembers, changes the roster to finalMembers, stops every node and
// restores node 0 from before the join. Without isRemovalApplied, the nodes stop before that change.
func (c *cluster) restoreFromBeforeJoin(joinedMembers, finalMembers []int, isRemovalApplied bool) {
	waitForVoters := func(expected []int) {
		c.WaitUntil("the change of voters", func() bool {
			voters, _ := c.getGroup(removedNode).ListVoters()
			return slices.Equal(voters, expected)
		})
	}
	backup := c.backUp(0)
	c.setMembers(listMembers(joinedMembers...))
	c.start(removedNode)
	c.checkConverged()
	waitForVoters(joinedMembers)
	c.propose(removedNode, 5)
	c.checkConverged()
	if !isRemovalApplied {
		c.kill(0, 1, 2, removedNode)
	}
	c.setMembers(listMembers(finalMembers...))
	if isRemovalApplied {
		waitForVoters(finalMembers)
		c.flushStates(removedNode)
		c.kill(0, 1, 2, removedNode)
	}
	c.restore(0, backup)
}

func TestMemberWithOldDataSurveysANodeThatJoinedAndWasRemovedSince(t *testing.T) {
	for name, test := range map[string]struct {
		isRemovalApplied bool
		wiped            []int
	}{
		"removal applied":                {true, []int{1, 2}},
		"still a voter":                  {false, []int{1, 2}},
		"the rebuild needs the old node": {true, []int{1}},
	} {
		t.Run(name, func(t *testing.T) {
			runClusterWithRemovedNode(t, func(c *cluster) {
				removed := getTestIdentity(removedNode)
				c.restoreFromBeforeJoin([]int{0, 1, 2, removedNode}, []int{0, 1, 2}, test.isRemovalApplied)
				c.wipeAndStart(test.wiped...)
				c.start(0)
				// The second iteration follows the adoption of the removed node's membership.
				for range 2 {
					c.kill(removedNode)
					c.requireNoLeader()
					for _, index := range []int{0, 1} {
						require.Contains(c.t, c.surveyReplicas(index).Unreachable, removed, "node %d", index)
					}
					c.start(removedNode)
					c.requireNoLeader()
					for _, index := range []int{0, 1, removedNode} {
						survey := c.surveyReplicas(index)
						require.NotContains(c.t, survey.Unreachable, removed, "node %d", index)
						require.False(c.t, survey.IsPending, "node %d", index)
						require.Equal(c.t, removed, survey.Newest, "node %d", index)
					}
				}
				c.rebuildFrom(removedNode)
				c.WaitUntil("an acknowledged command", func() bool { _, _, err := c.tryPropose(0); return err == nil })
				c.wipeAndStart(2)
				c.checkConverged()
			})
		})
	}
}

// Node 0 and the removed node are a majority of the newest voters, so a survey permits no rebuild.
func TestMemberWithOldDataResumesWithARemovedVoterThatJoinedSince(t *testing.T) {
	runClusterWithRemovedNode(t, func(c *cluster) {
		c.restoreFromBeforeJoin([]int{0, 1, removedNode}, []int{0, 1, 4}, false)
		c.wipeAndStart(1, 4)
		c.start(0, removedNode)
		c.checkConverged()
	})
}

func TestMemberWithOldDataRefusesARemovedNodeUnlessAMajorityIsLost(t *testing.T) {
	runClusterWithRemovedNode(t, func(c *cluster) {
		backup := c.backUp(1)
		c.restoreFromBeforeJoin([]int{0, 1, 2, removedNode}, []int{0, 1, 2}, true)
		isAccepted := func() bool { return c.getGroup(0).CheckMember(getTestIdentity(removedNode)) == nil }
		c.start(0)
		c.requireNoLeader()
		c.start(removedNode)
		c.requireNever("the acceptance by a minority", isAccepted)
		c.restore(1, backup)
		c.start(1)
		c.requireNever("the acceptance by an intact majority", isAccepted)
	})
}

func TestSurveyOmitsARemovedNodeThatNeverJoined(t *testing.T) {
	runClusterWithRemovedNode(t, func(c *cluster) {
		c.setMembers(listMembers(0, 1, 2, removedNode))
		c.propose(0, 1)
		c.setMembers(listMembers(0, 1, 2))
		require.True(c.t, c.surveyReplicas(0).HasLeader)
		c.checkConverged()
		appliedIndex := c.getStatus(0).AppliedIndex
		c.requireNever("a further change of membership", func() bool { return c.getStatus(0).AppliedIndex > appliedIndex+1 })
		c.wipeAndStart(1, 2)
		c.WaitUntil("the loss of the leader", func() bool { return !c.surveyReplicas(0).HasLeader })
		for index := range 3 {
			require.Equal(c.t, []network.Identity(nil), c.surveyReplicas(index).Unreachable, "node %d", index)
		}
	})
}
