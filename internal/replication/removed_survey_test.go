package replication

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/membership"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// addRemovedMemberSource makes the nodes that start afterwards know of removed.
func (c *cluster) addRemovedMemberSource(removed ...RemovedMember) {
	previous := c.beforeRun
	c.beforeRun = func(index int, group *Group) {
		if previous != nil {
			previous(index, group)
		}
		group.SetRemovedMemberSource(func() []RemovedMember { return removed })
	}
}

// changeVoters waits until the node with observerIndex has applied the change.
func (c *cluster) changeVoters(observerIndex int, expected ...int) {
	c.setMembers(listMembers(expected...))
	c.WaitUntil("the change of voters", func() bool {
		voters, _ := c.getGroup(observerIndex).ListVoters()
		return slices.Equal(voters, expected)
	})
}

func (c *cluster) requireCompleteSurveys(newestIndex int, indexes ...int) {
	c.requireNoLeader()
	for _, index := range indexes {
		survey := c.surveyReplicas(index)
		require.Empty(c.t, survey.Unreachable, "node %d", index)
		require.Equal(c.t, getTestIdentity(newestIndex), survey.Newest, "node %d", index)
	}
}

func TestMembersWithDifferentBackupsSurveyARemovedMember(t *testing.T) {
	runCluster(t, 3, func(c *cluster) {
		c.checkConverged()
		first, second := c.backUp(0), c.backUp(1)
		c.start(3)
		c.changeVoters(2, 0, 1, 2, 3)
		c.flushStates(2)
		third, removed := c.backUp(2), RemovedMember{Identity: getTestIdentity(3), LastRosterVersion: c.rosterVersion}
		c.changeVoters(3, 0, 1, 2)
		c.witnessLeader()
		c.addRemovedMemberSource(removed)
		c.kill(0, 1, 2)
		c.restore(0, first)
		c.restore(1, second)
		c.restore(2, third)
		c.start(0, 1, 2)
		c.requireCompleteSurveys(3, 0, 1, 2, 3)
	})
}

func TestRemovedMemberSurveysAnotherRemovedMember(t *testing.T) {
	runCluster(t, 3, func(c *cluster) {
		c.restoreMembersAfterRemoval(false)
		c.addRemovedMemberSource(
			RemovedMember{Identity: getTestIdentity(3), LastRosterVersion: c.rosterVersion - 1},
			RemovedMember{Identity: getTestIdentity(4), LastRosterVersion: c.rosterVersion - 1},
		)
		c.start(0, 1, 2, 3, 4)
		c.requireCompleteSurveys(3, 3)
	})
}

func TestEmptyMembersExpectARemovedMemberThatHasStopped(t *testing.T) {
	runCluster(t, 4, func(c *cluster) {
		c.checkConverged()
		removed := RemovedMember{Identity: getTestIdentity(3), LastRosterVersion: c.rosterVersion}
		c.changeVoters(3, 0, 1, 2)
		c.witnessLeader()
		c.addRemovedMemberSource(removed)
		c.wipeAndStart(0, 1, 2)
		c.requireCompleteSurveys(3, 0)
		c.kill(3)
		c.requireNoLeader()
		require.Equal(c.t, []network.Identity{removed.Identity}, c.surveyReplicas(0).Unreachable)
	})
}

func TestCurrentSurvivorSurveysARemovedVoterOfTheWitness(t *testing.T) {
	runCluster(t, 4, func(c *cluster) {
		c.witnessLeader()
		c.changeVoters(0, 0, 1, 2)
		c.checkConverged()
		c.flushStates(0)
		c.kill(0)
		c.wipeAndStart(1, 2)
		c.start(0)
		c.requireCompleteSurveys(0, 0)
		require.Error(c.t, c.getGroup(0).CheckMember(getTestIdentity(3)))
	})
}

// Node 3 was replaced while it was down. Its membership omits node 4, which alone has the last commands.
func TestRemovedNodeWithAStaleLogIsNotElectedWhileAVoterIsDown(t *testing.T) {
	runClusterWithRemovedNode(t, func(c *cluster) {
		backup := c.backUp(0)
		c.start(removedNode)
		c.changeVoters(removedNode, 0, 1, removedNode)
		c.checkConverged()
		c.flushStates(removedNode)
		c.kill(2, removedNode)
		c.start(4)
		c.changeVoters(4, 0, 1, 4)
		c.propose(4, 5)
		c.checkConverged()
		c.kill(0, 1, 4)
		c.restore(0, backup)
		c.wipeAndStart(1)
		c.start(0, removedNode)
		c.requireNoLeader()
		require.Equal(c.t, []network.Identity{getTestIdentity(4)}, c.surveyReplicas(0).Unreachable)
		c.start(4)
		c.checkConverged()
	})
}

// Node 2 runs under its Raft ID, but has applied its own removal, so it completes no majority for node 0.
func TestMemberWithOldDataSurveysTheSecondOfTwoReplacedNodes(t *testing.T) {
	runClusterWithRemovedNode(t, func(c *cluster) {
		backup := c.backUp(0)
		c.start(removedNode)
		c.changeVoters(2, 0, 1, removedNode)
		c.start(4)
		c.changeVoters(removedNode, 0, 1, 4)
		c.checkConverged()
		c.kill(0, 1, 4)
		c.restore(0, backup)
		c.wipeAndStart(1, 4)
		c.start(0)
		c.requireCompleteSurveys(removedNode, 0, 1, removedNode)
	})
}

// Node 2 was replaced while it was down, and the backup of node 0 still lists it. Only node 3 has the last commands.
func TestRestoredMemberAndRemovedVoterWaitForTheSuccessor(t *testing.T) {
	runCluster(t, 3, func(c *cluster) {
		c.checkConverged()
		backup := c.backUp(0)
		c.kill(2)
		c.start(3)
		c.changeVoters(3, 0, 1, 3)
		c.propose(3, 5)
		c.checkConverged()
		c.kill(0, 1, 3)
		c.restore(0, backup)
		c.wipeAndStart(1)
		c.start(0, 2)
		c.requireNoLeader()
		c.start(3)
		c.checkConverged()
	})
}

func TestSurveyCountsTheVotersOfAnUncommittedPromotion(t *testing.T) {
	runCluster(t, 3, func(c *cluster) {
		leader := c.waitHealthy()
		others := c.listOthers(leader)
		c.network.setFilter(func(_, _ int, kind transport.Kind, payload []byte) verdict {
			if message := (&raftpb.Message{}); kind == transport.KindRaftMessage && proto.Unmarshal(payload, message) == nil {
				for _, entry := range message.GetEntries() {
					if _, next := membership.ParseChange(entry); len(membership.ListVoters(next)) == 4 {
						return dropMessage
					}
				}
			}
			return deliverMessage
		})
		c.setMembers(listMembers(0, 1, 2, 3))
		c.start(3)
		c.requireNever("the commit of the promotion", func() bool { voters, _ := c.getGroup(leader).ListVoters(); return len(voters) == 4 })
		c.kill(0, 1, 2, 3)
		c.network.setFilter(nil)
		c.wipeAndStart(others[1], 3)
		c.start(leader, others[0])
		c.requireNoLeader()
		require.True(c.t, c.surveyReplicas(leader).IsMajorityLost())
		c.rebuildFrom(leader)
		c.checkConverged()
	})
}

func TestSurveyIgnoresTheVersionOfARemovedMember(t *testing.T) {
	runCluster(t, 3, func(c *cluster) {
		c.restoreMembersAfterRemoval(false)
		c.start(3)
		c.configure = func(_ int, config *Config) { config.MaxFormat = max(membership.FirstFormat, config.MaxFormat) + 1 }
		c.start(0, 1, 2)
		c.requireCompleteSurveys(3, 0)
		require.Empty(c.t, c.surveyReplicas(0).Outdated)
	})
}
