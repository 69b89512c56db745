package replication

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/membership"
)

// The witness is optional, like the registry's.
func TestGroupResumesAfterARestartWhileTwoVotersAreDown(t *testing.T) {
	runCluster(t, 5, func(c *cluster) {
		c.checkConverged()
		c.kill(3, 4)
		c.propose(c.waitLeader(0, 1, 2), 5)
		c.kill(0)
		c.WaitUntil("the end of the leadership", func() bool { return c.findLeader(1, 2) < 0 })
		c.start(0)
		c.getGroup(0).SetOptionalWitness(0, true, MembershipID{})
		c.propose(c.waitLeader(0, 1, 2), 5)
		c.start(3, 4)
		c.checkConverged()
	})
}

func TestGroupNeedsFourVotersWithoutItsOptionalWitness(t *testing.T) {
	runCluster(t, 5, func(c *cluster) {
		c.checkConverged()
		c.kill(0, 1, 2, 3, 4)
		c.beforeRun = func(_ int, group *Group) { group.SetOptionalWitness(0, false, MembershipID{}) }
		c.start(0, 1, 2)
		c.requireNoLeader()
		c.start(3)
		c.waitLeader(0, 1, 2, 3)
	})
}

// restartWithOptionalWitness restarts the voters at indexes, whose witness has lastRemoval and confirms only what the test confirms.
func (c *cluster) restartWithOptionalWitness(lastRemoval MembershipID, indexes ...int) {
	c.kill(indexes...)
	c.beforeRun = func(_ int, group *Group) {
		group.RequireConfirmedMemberships()
		group.SetOptionalWitness(0, true, lastRemoval)
	}
	c.start(indexes...)
}

func runClusterOfFormat(t *testing.T, format uint32, test func(*cluster)) {
	runCluster(t, 5, func(c *cluster) {
		c.checkConverged()
		c.configure = func(_ int, config *Config) { config.MaxFormat = format }
		c.restartWithOptionalWitness(MembershipID{}, 0, 1, 2, 3, 4)
		for index := range 5 {
			c.WaitUntil("the activation", func() bool { return c.getStatus(index).ActiveFormat == format })
		}
		c.checkConverged()
		test(c)
	})
}

func TestGroupWithAnOptionalWitnessResumesWhileARunningVoterIsBeingReplaced(t *testing.T) {
	restartThree := func(c *cluster, lastRemoval MembershipID) {
		c.kill(0, 1, 2, 3, 4)
		c.setMembers(listMembers(0, 1, 3, 4, 5))
		c.restartWithOptionalWitness(lastRemoval, 0, 1, 2)
	}
	t.Run("no removal", func(t *testing.T) {
		runClusterOfFormat(t, CurrentFormat, func(c *cluster) {
			restartThree(c, MembershipID{})
			c.propose(c.waitLeader(0, 1, 2), 5)
		})
	})
	t.Run("the three may have forgotten a removal", func(t *testing.T) {
		runClusterOfFormat(t, CurrentFormat, func(c *cluster) {
			applied := c.confirmMembership(c.waitHealthy())
			restartThree(c, MembershipID{GenerationNumber: applied.Generation.Number, Version: applied.MembershipVersion})
			c.requireNoLeader()
		})
	})
	t.Run("an absent leader may record no removals", func(t *testing.T) {
		runClusterOfFormat(t, 5, func(c *cluster) {
			restartThree(c, MembershipID{})
			c.requireNoLeader()
		})
	})
}

func TestOnlyTheRemovalOfAVoterWaitsForAnOptionalWitness(t *testing.T) {
	runClusterOfFormat(t, CurrentFormat, func(c *cluster) {
		c.wipe(0)
		c.start(0)
		c.WaitUntil("the wiped node's vote", func() bool { return c.getStatus(0).Voting })
		removed := c.waitHealthy()
		c.setMembers(listMembers(slices.DeleteFunc([]int{0, 1, 2, 3, 4, 5}, func(index int) bool { return index == removed })...))
		c.start(5)
		c.WaitUntil("the promotion", func() bool { return c.getStatus(5).Voting })
		c.requireNever("the removal", func() bool { return !c.getStatus(removed).Voting })
		leader := c.waitLeader(0, 1, 2, 3, 4, 5)
		require.NotEqual(c.t, removed, leader)
		c.confirmMembership(leader)
		c.WaitUntil("the removal", func() bool { return len(c.getGroup(leader).GetMemberReports()) == 5 })
	})
}

// startWitnessed starts replicas that have heard of checkpoint from their external witness.
func (c *cluster) startWitnessed(checkpoint Checkpoint, indexes ...int) {
	c.start(indexes...)
	for _, index := range indexes {
		c.getGroup(index).SetWitnessed(checkpoint)
	}
}

// runWitnessedCluster runs test on five voters that have activated format and have an external witness.
func runWitnessedCluster(t *testing.T, format uint32, test func(*cluster)) {
	runCluster(t, 5, func(c *cluster) {
		c.checkConverged()
		c.kill(0, 1, 2, 3, 4)
		c.configure = func(_ int, config *Config) { config.MaxFormat = format }
		c.recordFences()
		c.startWitnessed(Checkpoint{}, 0, 1, 2, 3, 4)
		for index := range 5 {
			c.WaitUntil("the activation", func() bool { return c.getStatus(index).ActiveFormat == format })
		}
		c.checkConverged()
		test(c)
	})
}

func TestWitnessedGroupResumesWhileTwoVotersAreDown(t *testing.T) {
	for name, restarted := range map[string][]int{"one restart": {0}, "three restarts": {0, 1, 2}} {
		t.Run(name, func(t *testing.T) {
			runWitnessedCluster(t, CurrentFormat, func(c *cluster) {
				c.kill(3, 4)
				leader := c.waitLeader(0, 1, 2)
				c.propose(leader, 5)
				checkpoint := c.getGroup(leader).GetCommitted()
				c.kill(restarted...)
				c.startWitnessed(checkpoint, restarted...)
				c.WaitUntil("the verification", func() bool { return c.getStatus(0).CaughtUp })
				c.propose(c.waitLeader(0, 1, 2), 5)
				c.startWitnessed(checkpoint, 3, 4)
				c.checkConverged()
			})
		})
	}
}

func TestWitnessedGroupResumesWhileOneOfTwoAbsentVotersIsBeingReplaced(t *testing.T) {
	runWitnessedCluster(t, CurrentFormat, func(c *cluster) {
		c.kill(3, 4)
		leader := c.waitLeader(0, 1, 2)
		c.propose(leader, 5)
		checkpoint := c.getGroup(leader).GetCommitted()
		c.kill(0)
		c.WaitUntil("the end of the leadership", func() bool { return c.findLeader(1, 2) < 0 })
		c.setMembers(listMembers(0, 1, 2, 3, 5))
		c.startWitnessed(checkpoint, 0)
		c.propose(c.waitLeader(0, 1, 2), 5)
		c.startWitnessed(checkpoint, 3, 5)
		c.checkConverged()
	})
}

// requireConfirmedMemberships restarts all voters, whose witness from then on records only the memberships that the test confirms.
func (c *cluster) requireConfirmedMemberships() Checkpoint {
	recordFences := c.beforeRun
	c.beforeRun = func(index int, group *Group) {
		group.RequireConfirmedMemberships()
		recordFences(index, group)
	}
	c.kill(0, 1, 2, 3, 4)
	c.startWitnessed(Checkpoint{}, 0, 1, 2, 3, 4)
	c.checkConverged()
	return c.confirmMembership(c.waitHealthy())
}

func (c *cluster) confirmMembership(leader int) Checkpoint {
	checkpoint, err := c.getGroup(leader).GetCheckpoint(c.t.Context())
	require.NoError(c.t, err)
	c.getGroup(leader).SetConfirmedMembership(checkpoint)
	return checkpoint
}

func TestWitnessedGroupResumesWhileARunningVoterIsBeingReplaced(t *testing.T) {
	for name, members := range map[string][]int{"a running voter": {0, 1, 3, 4, 5}, "two absent voters": {0, 1, 2, 5, 6}} {
		t.Run(name, func(t *testing.T) {
			runWitnessedCluster(t, CurrentFormat, func(c *cluster) {
				checkpoint := c.requireConfirmedMemberships()
				c.kill(0, 1, 2, 3, 4)
				c.setMembers(listMembers(members...))
				c.startWitnessed(checkpoint, 0, 1, 2)
				c.propose(c.waitLeader(0, 1, 2), 5)

				// The absent voters may have gone on from a recorded membership that these three have forgotten.
				c.kill(0, 1, 2)
				checkpoint.MembershipVersion++
				c.startWitnessed(checkpoint, 0, 1, 2)
				c.requireNoLeader()
			})
		})
	}
}

func TestLeaderMakesOneChangeForEachConfirmedMembership(t *testing.T) {
	runWitnessedCluster(t, CurrentFormat, func(c *cluster) {
		checkpoint := c.requireConfirmedMemberships()
		c.setMembers(listMembers(0, 1, 2, 3, 4, 5))
		c.startWitnessed(checkpoint, 5)
		c.WaitUntil("the learner's catch-up", func() bool { return c.getStatus(5).CaughtUp })
		c.requireNever("the promotion", func() bool { return c.getStatus(5).Voting })
		c.confirmMembership(c.waitLeader(0, 1, 2, 3, 4))
		c.WaitUntil("the promotion", func() bool { return c.getStatus(5).Voting })
	})
}

// Node 0 forgets a replacement that the witness never recorded, and that only the absent nodes know.
func TestForgottenReplacementElectsNoSecondLeader(t *testing.T) {
	runWitnessedCluster(t, CurrentFormat, func(c *cluster) {
		checkpoint := c.getGroup(c.waitHealthy()).GetCommitted()
		c.kill(1, 2)
		c.waitLeader(0, 3, 4)
		backup := c.backUp(0)
		c.setMembers(listMembers(0, 1, 2, 3, 5))
		c.startWitnessed(checkpoint, 5)
		c.WaitUntil("the promotion", func() bool { return c.getStatus(5).Voting })
		<-time.After(2 * time.Second) // The leader removes node 4.
		c.restore(0, backup)
		c.network.isolate(dropMessage, 3, 4, 5)
		c.WaitUntil("the end of the leadership", func() bool { return c.findLeader(3, 4, 5) < 0 })
		c.startWitnessed(checkpoint, 0, 1, 2)
		leader := c.waitLeader(0, 1, 2)
		c.propose(leader, 5)
		for index := range 6 {
			c.getGroup(index).SetWitnessed(c.getGroup(leader).GetCommitted())
		}
		c.requireNever("a second leader", func() bool { return c.findLeader(3, 4, 5) >= 0 })
		c.network.heal()
		c.checkConverged()
	})
}

func TestBareMajorityThatLacksAWitnessedCommandElectsNobody(t *testing.T) {
	runWitnessedCluster(t, CurrentFormat, func(c *cluster) {
		c.kill(0, 1, 2)
		backup := c.backUp(0)
		c.startWitnessed(Checkpoint{}, 0)
		c.WaitUntil("the verification", func() bool { return c.getStatus(0).CaughtUp })
		leader := c.waitLeader(0, 3, 4)
		c.propose(leader, 5)
		checkpoint := c.getGroup(leader).GetCommitted()
		c.kill(0, 3, 4)
		c.restore(0, backup)
		c.startWitnessed(checkpoint, 0, 1, 2)
		c.requireNoLeader()
		c.startWitnessed(checkpoint, 3, 4)
		c.checkConverged()
	})
}

func TestBareMajorityWaitsUnlessEveryAnswerIsWitnessed(t *testing.T) {
	restartWhileTwoAreDown := func(c *cluster) {
		c.kill(0, 1, 2, 3, 4)
		c.startWitnessed(Checkpoint{}, 0, 1, 2)
		c.requireNoLeader()
		require.Contains(c.t, c.getStatus(0).Waiting, "declare them lost")
		c.startWitnessed(Checkpoint{}, 3)
		c.waitLeader(0, 1, 2, 3)
	}
	t.Run("an absent member may be of an older version", func(t *testing.T) {
		runWitnessedCluster(t, membership.ConfirmingFormat-1, restartWhileTwoAreDown)
	})
	// The absent voters and the joining ones could be a majority of a membership that a restored disk has forgotten.
	for name, desired := range map[string][]int{
		"a running voter is being replaced": {1, 2, 3, 4, 5}, "two absent voters are being replaced": {0, 1, 2, 5, 6},
	} {
		t.Run(name, func(t *testing.T) {
			runWitnessedCluster(t, CurrentFormat, func(c *cluster) {
				c.kill(0, 1, 2, 3, 4)
				c.setMembers(listMembers(desired...))
				c.startWitnessed(Checkpoint{}, 0, 1, 2)
				c.requireNever("a leader", func() bool { return c.findLeader(0, 1, 2) >= 0 })
				c.startWitnessed(Checkpoint{}, 3)
				c.waitLeader(0, 1, 2, 3)
			})
		})
	}
}

// The restarted voter sees the longest log, whose holder reaches nobody else and so cannot be elected.
func TestBareMajorityDoesNotWaitForALogThatCannotLead(t *testing.T) {
	runWitnessedCluster(t, CurrentFormat, func(c *cluster) {
		leader := c.waitHealthy()
		others := c.listOthers(leader)
		restarted, checkpoint := others[0], c.getGroup(leader).GetCommitted()
		c.kill(restarted, others[3])
		c.network.isolate(dropMessage, leader)
		lastIndex := c.getLastIndex(leader)
		go func() { _, _, _ = c.tryPropose(leader) }() // It is never acknowledged.
		c.WaitUntil("an uncommitted entry", func() bool { return c.getLastIndex(leader) > lastIndex })
		c.WaitUntil("the end of the leadership", func() bool { return c.findLeader(leader) < 0 })
		c.network.heal()
		c.network.setFilter(func(from, to int, _ transport.Kind, _ []byte) verdict {
			if (from == leader || to == leader) && from != restarted && to != restarted {
				return dropMessage
			}
			return deliverMessage
		})
		c.startWitnessed(checkpoint, restarted)
		require.True(c.t, pollCondition(3*time.Second, func() bool { return c.findLeader(others[:3]...) >= 0 }), c.describe())
		c.network.heal()
		c.startWitnessed(checkpoint, others[3])
		c.checkConverged()
	})
}

func (c *cluster) getLastIndex(index int) (lastIndex uint64) {
	require.NoError(c.t, c.getGroup(index).callReplica(c.t.Context(), func(r *replica) error { lastIndex = r.view.Last.Index; return nil }))
	return lastIndex
}
