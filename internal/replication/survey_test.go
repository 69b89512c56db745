package replication

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/faultfs"
	"github.com/tuvalo-exchange/tuvalo/network"
)

func TestNonVotingMembersSurveyEachOther(t *testing.T) {
	runCluster(t, 3, func(c *cluster) {
		c.setMembers(append(listMembers(0, 1, 2), Member{Identity: getTestIdentity(3), NonVoting: true}, Member{Identity: getTestIdentity(4), NonVoting: true}))
		c.start(3, 4)
		c.checkConverged()
		c.kill(3)
		c.propose(0, 5)
		_, err := c.readLinearizable(4)
		require.NoError(c.t, err)
		c.wipeAndStart(0, 1, 2)
		c.start(3)
		c.requireNoLeader()
		for _, index := range c.listDesired() {
			survey := c.surveyReplicas(index)
			require.Empty(c.t, survey.Unreachable, "node %d", index)
			require.Equal(c.t, getTestIdentity(4), survey.Newest, "node %d", index)
		}
	})
}

// The removed member has the newest log, whose membership no longer lists it.
func TestEmptySuccessorSurveysTheMemberThatItHasReplaced(t *testing.T) {
	runCluster(t, 3, func(c *cluster) {
		c.checkConverged()
		first, second := c.backUp(0), c.backUp(1)
		c.setMembers(listMembers(0, 1, 3))
		c.start(3)
		c.witnessLeader()
		c.WaitUntil("the removal", func() bool { voters, _ := c.getGroup(2).ListVoters(); return len(voters) == 3 && voters[2] == 3 })
		c.kill(0, 1, 3)
		c.restore(0, first)
		c.restore(1, second)
		c.wipe(3)
		c.start(0, 1, 3)
		c.requireNoLeader()
		for index := range 4 {
			survey := c.surveyReplicas(index)
			require.Equal(c.t, []network.Identity(nil), survey.Unreachable, "node %d", index)
			require.Equal(c.t, getTestIdentity(2), survey.Newest, "node %d", index)
		}
	})
}

func TestGroupIsFoundedAfterAnInitialMemberWasReplaced(t *testing.T) {
	runStoppedCluster(t, 3, 1, func(c *cluster) {
		c.beforeRun = func(_ int, group *Group) { group.SetFoundingGuard(func(uint64) bool { return true }) }
		c.start(1, 2)
		c.setMembers(listMembers(1, 2, 3))
		c.requireNoLeader()
		c.start(3)
		c.checkConverged()
	})
}

func TestRemovedVoterIsDeclaredLostWhileItRuns(t *testing.T) {
	runCluster(t, 3, func(c *cluster) {
		leader := c.waitHealthy()
		removed := c.listOthers(leader)[0]
		c.setMembers(listMembers(append(c.listOthers(removed), 3)...))
		isVoter := func() bool {
			voters, _ := c.getGroup(leader).ListVoters()
			return slices.Contains(voters, removed)
		}
		c.requireNever("a removal without a successor", func() bool { return !isVoter() })
		require.NoError(c.t, c.getGroup(leader).DeclareLost(c.t.Context(), getTestIdentity(removed)))
		voters, _ := c.getGroup(leader).ListPossibleVoters()
		require.NotContains(c.t, voters, getTestIdentity(removed))
		c.WaitUntil("the removal", func() bool { return !isVoter() })
	})
}

func TestWipedMembersSurveyARemovedOneThatRuns(t *testing.T) {
	runCluster(t, 3, func(c *cluster) {
		c.propose(0, 5)
		c.setMembers(listMembers(1, 2, 3))
		c.start(3)
		c.checkConverged()
		c.WaitUntil("the removal", func() bool { voters, _ := c.getGroup(0).ListVoters(); return slices.Equal(voters, []int{1, 2, 3}) })
		clear(c.acknowledged)
		c.wipeAndStart(1, 2, 3)
		c.requireNoLeader()
		for index := range 4 {
			survey := c.surveyReplicas(index)
			require.Empty(c.t, survey.Unreachable, "node %d", index)
			require.Equal(c.t, getTestIdentity(0), survey.Newest, "node %d", index)
		}
		c.rebuildFrom(0)
		require.Greater(c.t, len(c.checkConverged()), 5)
	})
}

// replaceSurvivorAndWipeMembers leaves node 0, which the roster has replaced while it was down, with the only data.
func (c *cluster) replaceSurvivorAndWipeMembers() {
	c.kill(0, 1, 2)
	c.setMembers(listMembers(1, 2, 3))
	c.wipeAndStart(1, 2, 3)
}

func TestEmptyMembersSurveyAStoppedVoterOfTheWitness(t *testing.T) {
	runCluster(t, 3, func(c *cluster) {
		c.witnessLeader()
		c.replaceSurvivorAndWipeMembers()
		require.Equal(c.t, []network.Identity{getTestIdentity(0)}, c.surveyReplicas(1).Unreachable)
	})
}

// The witness has the claim of a recovery that was interrupted before its rebuild.
func TestEmptyMembersSurveyARemovedVoterOfAnObsoleteGeneration(t *testing.T) {
	runCluster(t, 3, func(c *cluster) {
		claimed := Checkpoint{Generation: NewGeneration(0)}
		c.beforeRun = func(_ int, group *Group) { group.SetWitnessed(claimed) }
		c.replaceSurvivorAndWipeMembers()
		c.start(0)
		c.requireNoLeader()
		for index := range 4 {
			survey := c.surveyReplicas(index)
			require.Empty(c.t, survey.Unreachable, "node %d", index)
			require.Equal(c.t, getTestIdentity(0), survey.Newest, "node %d", index)
		}
	})
}

// Node 3 has joined after the backups, and the roster has replaced it while it had its vote.
func TestRestoredMembersSurveyAVoterThatTheirMembershipLacks(t *testing.T) {
	runCluster(t, 3, func(c *cluster) {
		c.checkConverged()
		backups := []*faultfs.CrashFS{c.backUp(0), c.backUp(1), c.backUp(2)}
		c.setMembers(listMembers(0, 1, 2, 3))
		c.start(3)
		c.WaitUntil("the promotion", func() bool { voters, _ := c.getGroup(3).ListVoters(); return len(voters) == 4 })
		c.witnessLeader()
		c.kill(0, 1, 2, 3)
		c.setMembers(listMembers(0, 1, 2))
		for index, backup := range backups {
			c.restore(index, backup)
		}
		c.start(0, 1, 2)
		c.requireNoLeader()
		require.Equal(c.t, []network.Identity{getTestIdentity(3)}, c.surveyReplicas(0).Unreachable)
		c.start(3)
		c.requireNoLeader()
		for index := range 4 {
			survey := c.surveyReplicas(index)
			require.Empty(c.t, survey.Unreachable, "node %d", index)
			require.Equal(c.t, getTestIdentity(3), survey.Newest, "node %d", index)
		}
	})
}

func TestRestoredMembersOfAnOldVersionSurveyTheUpgradedSurvivor(t *testing.T) {
	runStoppedCluster(t, 3, 1, func(c *cluster) {
		maxFormats := []uint32{3, 3, 3}
		c.configure = func(index int, config *Config) { config.MaxFormat = maxFormats[index] }
		c.newMachine = func() StateMachine { return &formatMachine{} }
		c.start(0, 1, 2)
		c.checkConverged()
		first, second := c.backUp(0), c.backUp(1)
		c.kill(0, 1, 2)
		maxFormats = []uint32{4, 4, 4}
		c.start(0, 1, 2)
		c.waitActivated(4, 0, 1, 2)
		c.witnessLeader()
		c.kill(0, 1, 2)
		c.restore(0, first)
		c.restore(1, second)
		maxFormats = []uint32{3, 3, 4}
		c.start(0, 1, 2)
		c.requireNoLeader()
		survey := c.surveyReplicas(0)
		require.Empty(c.t, survey.Unreachable)
		require.Equal(c.t, getTestIdentity(2), survey.Newest)
		require.ElementsMatch(c.t, []network.Identity{getTestIdentity(0), getTestIdentity(1)}, c.surveyReplicas(2).Outdated)

		c.kill(0, 1)
		maxFormats = []uint32{4, 4, 4}
		c.start(0, 1)
		survey = c.surveyReplicas(0)
		require.Empty(c.t, survey.Unreachable)
		require.Equal(c.t, getTestIdentity(2), survey.Newest)
	})
}

// restoreMembersAfterRemoval restores nodes 0 to 2, without starting them, from backups that lack the commands of the stopped node 3.
// The witness's checkpoint is from after the removal of node 3, so it does not list that node.
func (c *cluster) restoreMembersAfterRemoval(isLearnerInBackups bool) {
	c.checkConverged()
	backUpMembers := func() []*faultfs.CrashFS { return []*faultfs.CrashFS{c.backUp(0), c.backUp(1), c.backUp(2)} }
	backups := backUpMembers()
	c.setMembers(append(listMembers(0, 1, 2), Member{Identity: getTestIdentity(3), NonVoting: isLearnerInBackups}))
	c.start(3)
	c.checkConverged()
	if isLearnerInBackups {
		backups = backUpMembers()
	}
	c.propose(c.waitHealthy(), 5)
	c.checkConverged()
	c.removeMember(3)
	for index, backup := range backups {
		c.restore(index, backup)
	}
}

// removeMember removes the last node from a group of four and stops every node. Restarted nodes know of the removal and the last checkpoint.
func (c *cluster) removeMember(index int) {
	removed := RemovedMember{Identity: getTestIdentity(index), LastRosterVersion: c.rosterVersion}
	c.kill(index)
	c.setMembers(listMembers(0, 1, 2))
	c.WaitUntil("the removal", func() bool { return c.getGroup(0).CheckMember(removed.Identity) != nil })
	c.witnessLeader()
	setWitnessed := c.beforeRun
	c.beforeRun = func(index int, group *Group) {
		setWitnessed(index, group)
		group.SetRemovedMemberSource(func() []RemovedMember { return []RemovedMember{removed} })
	}
	c.kill(0, 1, 2)
}

func TestRestoredMembersSurveyARemovedMemberWithoutAVote(t *testing.T) {
	for name, isLearnerInBackups := range map[string]bool{"joined after the backups": false, "learner in the backups": true} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 3, func(c *cluster) {
				c.restoreMembersAfterRemoval(isLearnerInBackups)
				c.start(0, 1, 2)
				c.requireNoLeader()
				require.Equal(c.t, []network.Identity{getTestIdentity(3)}, c.surveyReplicas(0).Unreachable)
				c.start(3)
				c.requireNoLeader()
				for index := range 4 {
					survey := c.surveyReplicas(index)
					require.Empty(c.t, survey.Unreachable, "node %d", index)
					require.Equal(c.t, getTestIdentity(3), survey.Newest, "node %d", index)
				}
			})
		})
	}
}

func TestSurveyedRemovedMemberReadsOnlyAfterALossAndCannotJoin(t *testing.T) {
	runCluster(t, 3, func(c *cluster) {
		c.restoreMembersAfterRemoval(false)
		removed := getTestIdentity(3)
		callApplyCommitted := func(index int) error {
			_, err := c.nodes[3].mesh.Call(c.t.Context(), getTestIdentity(index), transport.KindApplyCommitted, nil)
			return err
		}
		// Node 0 alone cannot distinguish a loss from a partition of a working group.
		c.start(0, 3)
		c.requireNoLeader()
		require.Equal(c.t, removed, c.surveyReplicas(0).Newest)
		require.Error(c.t, c.getGroup(0).CheckMember(removed))
		require.Error(c.t, callApplyCommitted(0))

		c.start(1, 2)
		c.requireNoLeader()
		for index := range 3 {
			require.Equal(c.t, removed, c.surveyReplicas(index).Newest, "node %d", index)
			require.NoError(c.t, c.getGroup(index).CheckMember(removed), "node %d", index)
			require.NoError(c.t, callApplyCommitted(index), "node %d", index)
			require.False(c.t, c.getGroup(index).access.MayParticipate(removed), "node %d", index)
		}
	})
}

func TestSurveyOmitsAMemberWhoseRemovalTheSurvivorHasApplied(t *testing.T) {
	runCluster(t, 4, func(c *cluster) {
		c.checkConverged()
		c.removeMember(3)
		backup := c.backUp(0)
		c.start(0, 1, 2)
		setSource := c.beforeRun
		c.witnessLeader()
		setWitnessed := c.beforeRun
		c.beforeRun = func(index int, group *Group) {
			setSource(index, group)
			setWitnessed(index, group)
		}
		c.kill(0, 1, 2)
		c.restore(0, backup)
		c.wipeAndStart(1, 2)
		c.start(0)
		c.requireNoLeader()
		for index := range 3 {
			require.Empty(c.t, c.surveyReplicas(index).Unreachable, "node %d", index)
		}
	})
}
