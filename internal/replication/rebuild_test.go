package replication

import (
	"errors"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/peertable"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/store"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const rebuildCommand = "rebuilt"

func (c *cluster) surveyReplicas(index int) ReplicaSetStatus {
	<-time.After(peertable.Timeout)
	survey, err := c.getGroup(index).GetReplicaSetStatus(c.t.Context())
	if errors.Is(err, ErrUnavailable) { // The replica is restarting at this instant.
		<-time.After(peertable.Timeout / 3)
		survey, err = c.getGroup(index).GetReplicaSetStatus(c.t.Context())
	}
	require.NoError(c.t, err)
	return survey
}

func (c *cluster) rebuildFrom(index int) {
	require.NoError(c.t, c.getGroup(index).Rebuild(c.t.Context(), NewGeneration(0), [][]byte{[]byte(rebuildCommand)}, func(ReplicaSetStatus) error { return nil }))
}

func (c *cluster) wipeAndStart(indexes ...int) {
	c.kill(indexes...)
	for _, index := range indexes {
		c.wipe(index)
	}
	c.start(indexes...)
}

// The survivor's last entry was acknowledged, but it has not learnt that the entry is committed.
func TestRebuildKeepsEveryCommandOfTheSurvivor(t *testing.T) {
	runCluster(t, 3, func(c *cluster) {
		leader := c.waitHealthy()
		survivor, other := c.listOthers(leader)[0], c.listOthers(leader)[1]
		c.kill(other)
		c.propose(leader, 100)
		c.kill(leader, survivor)
		c.wipeAndStart(leader, other)
		c.start(survivor)
		c.requireNever("a leader", func() bool { return c.findLeader(0, 1, 2) >= 0 })

		survey := c.surveyReplicas(other)
		require.True(c.t, survey.IsMajorityLost())
		require.Equal(c.t, getTestIdentity(survivor), survey.Newest)
		require.ElementsMatch(c.t, []network.Identity{getTestIdentity(leader), getTestIdentity(other)}, survey.Wiped)

		refusal := errors.New("refused")
		require.ErrorIs(c.t, c.getGroup(survivor).Rebuild(c.t.Context(), NewGeneration(0), nil, func(ReplicaSetStatus) error { return refusal }), refusal)
		c.rebuildFrom(survivor)
		require.Equal(c.t, rebuildCommand, c.checkConverged()[100])
	})
}

// The survivor is a deposed leader, whose last entry the others have replaced.
func TestRebuildFromCommitDropsAnUncommittedEntry(t *testing.T) {
	runCluster(t, 3, func(c *cluster) {
		c.configure = func(_ int, config *Config) { config.RebuildsFromCommit = true }
		c.kill(0, 1, 2)
		c.start(0, 1, 2)
		leader := c.waitHealthy()
		c.propose(leader, 10)
		c.network.isolate(dropMessage, leader)
		uncommitted, _, err := c.tryPropose(leader)
		require.Error(c.t, err)
		c.wipeAndStart(c.listOthers(leader)...)
		c.network.heal()
		c.rebuildFrom(leader)
		list := c.checkConverged()
		require.NotContains(c.t, list, uncommitted)
		require.Equal(c.t, rebuildCommand, list[10])
		c.kill(0, 1, 2)
		c.start(0, 1, 2)
		c.checkConverged()
	})
}

func TestRebuildWithoutData(t *testing.T) {
	for _, voterCount := range []int{1, 3} {
		runCluster(t, voterCount, func(c *cluster) {
			c.beforeRun = func(_ int, group *Group) { group.SetFoundingGuard(func(uint64) bool { return false }) }
			c.wipeAndStart(c.listDesired()...)
			c.requireNever("a second founding", func() bool { return c.findLeader(c.listDesired()...) >= 0 })
			c.rebuildFrom(0)
			require.Equal(c.t, rebuildCommand, c.checkConverged()[0])
			c.kill(c.listDesired()...)
			c.start(c.listDesired()...)
			c.checkConverged()
		})
	}
}

func TestRebuiltGroupAcknowledgesNothingWithOneCopy(t *testing.T) {
	runCluster(t, 3, func(c *cluster) {
		c.wipeAndStart(1, 2)
		c.network.isolate(dropMessage, 0)
		c.rebuildFrom(0)
		c.kill(0) // The rebuild must survive this power loss.
		c.start(0)
		c.waitLeader(0)
		require.True(c.t, c.getGroup(0).IsRebuilding())
		_, _, err := c.tryPropose(0)
		require.Error(c.t, err)

		c.network.isolate(dropMessage, 2)
		c.WaitUntil("an acknowledgement", func() bool { _, _, err := c.tryPropose(0); return err == nil })
		c.network.heal()
		c.checkConverged()
	})
}

// The operator was wrong: the unreachable nodes return, with a longer log and a leader of their own.
func TestReplicaThatReturnsAfterRebuildKeepsItsFilesAndJoins(t *testing.T) {
	runCluster(t, 3, func(c *cluster) {
		c.setMembers(append(listMembers(0, 1, 2), Member{Identity: getTestIdentity(3), NonVoting: true}))
		c.start(3)
		c.checkConverged()
		c.network.isolate(dropMessage, 1, 2)
		lost, _, err := c.tryPropose(c.waitLeader(1, 2))
		require.NoError(c.t, err)
		clear(c.acknowledged)
		c.rebuildFrom(3) // A non-voting member.
		c.WaitUntil("the rebuilt group's leader", func() bool { return c.getStatus(0).Leader == getTestIdentity(3) })

		c.network.heal()
		<-time.After(peertable.Timeout)
		list := c.checkConverged()
		require.Contains(c.t, list, rebuildCommand)
		require.NotContains(c.t, list, lost)
		<-time.After(time.Minute)
		names, err := c.nodes[1].disk.List("/data/replication")
		require.NoError(c.t, err)
		require.True(c.t, slices.ContainsFunc(names, func(name string) bool { return strings.HasPrefix(name, store.SupersededPrefix) }))
	})
}

// A recovery that has prepared its commands at node 1 must notice that node 0's has replaced that replica.
func TestSurveyShowsThatAConcurrentRebuildHasReplacedTheReplica(t *testing.T) {
	runCluster(t, 5, func(c *cluster) {
		c.checkConverged()
		c.kill(0, 1)
		c.wipeAndStart(2, 3, 4)
		c.start(0, 1)
		prepared := c.surveyReplicas(1)
		c.dropSnapshots()
		c.rebuildFrom(0)
		c.WaitUntil("an empty replica", func() bool { return c.surveyReplicas(1).Replica != prepared.Replica })
		require.False(c.t, c.surveyReplicas(1).IsNewest)
	})
}

func (c *cluster) dropSnapshots() {
	c.network.setFilter(func(_, _ int, kind transport.Kind, _ []byte) verdict {
		if kind == transport.KindSnapshotChunk {
			return dropMessage
		}
		return deliverMessage
	})
}

func TestSurvivorKeepsItsReplicaIfTheSourceIsLostBeforeTheSnapshot(t *testing.T) {
	for name, loseSource := range map[string]func(c *cluster){
		"running":   func(c *cluster) { c.wipeAndStart(0) },
		"restarted": func(c *cluster) { c.kill(1); c.wipeAndStart(0); c.start(1) },
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 5, func(c *cluster) {
				c.propose(0, 10)
				c.checkConverged()
				c.kill(0, 1)
				c.wipeAndStart(2, 3, 4)
				c.start(0, 1)
				require.True(c.t, c.surveyReplicas(0).IsMajorityLost())
				c.dropSnapshots()
				c.rebuildFrom(0)
				c.WaitUntil("an empty replica", func() bool { return c.surveyReplicas(1).Replica.Generation == Generation{} })
				loseSource(c)
				c.network.heal()
				survey := c.surveyReplicas(2)
				require.Equal(c.t, getTestIdentity(1), survey.Newest)
				require.True(c.t, survey.IsMajorityLost())
				c.rebuildFrom(1)
				c.checkConverged()
			})
		})
	}
}

// scarceHistory is held by a majority only once isHeld is set.
type scarceHistory struct {
	store.NoHistory
	isHeld *atomic.Bool
}

func (h scarceHistory) IsHeldByMajority([]network.Identity) bool { return h.isHeld.Load() }

func TestRebuildKeepsARemovedVoterThatMayHoldTheOnlyHistory(t *testing.T) {
	runStoppedCluster(t, 3, 1, func(c *cluster) {
		var isHeld atomic.Bool
		c.configure = func(_ int, config *Config) { config.History = scarceHistory{isHeld: &isHeld} }
		c.start(0, 1, 2, 3)
		c.waitHealthy()
		c.setMembers(listMembers(1, 2, 3))
		c.checkConverged()
		c.wipeAndStart(1, 2)
		c.rebuildFrom(3)
		c.checkConverged()
		removed := getTestIdentity(0)
		c.requireNever("a member that cannot reach the removed one", func() bool {
			needed, _ := c.getGroup(1).ListPossibleVoters()
			return !slices.Contains(needed, removed) || !slices.Contains(c.getGroup(1).ListReplicas(), removed) ||
				c.getGroup(0).CheckMember(getTestIdentity(1)) != nil
		})
		isHeld.Store(true)
		c.WaitUntil("the removal", func() bool { return c.getGroup(1).CheckMember(removed) != nil })
	})
}

// An optional witness fences no generation, so the restored voters elect a leader. The third can never have a majority again.
func TestRebuiltReplicaJoinsAMajorityThatWasRestoredToBeforeTheRebuild(t *testing.T) {
	runCluster(t, 3, func(c *cluster) {
		c.checkConverged()
		first, second := c.backUp(1), c.backUp(2)
		c.wipeAndStart(1, 2)
		c.surveyReplicas(0)
		c.rebuildFrom(0)
		c.checkConverged()

		c.getGroup(0).SetOptionalWitness(0, true, MembershipID{})
		c.beforeRun = func(_ int, group *Group) { group.SetOptionalWitness(0, true, MembershipID{}) }
		c.kill(1, 2)
		c.WaitUntil("the end of the leadership", func() bool { return c.findLeader(0) < 0 })
		c.restore(1, first)
		c.restore(2, second)
		c.start(1, 2)
		clear(c.acknowledged)
		require.NotContains(c.t, c.checkConverged(), rebuildCommand)
	})
}
