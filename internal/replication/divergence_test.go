package replication

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/replication/core"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/recovery"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/faultfs"
)

// The groups in this file have not read their optional witness, unless a test says so.

const (
	absentNode = 4
	// compactingCount commands exceed what a log retains.
	compactingCount = 200
)

var restoredNodes = []int{0, 1, 2, 3}

// raiseTerm returns once a leader among nodes has at least term.
func (c *cluster) raiseTerm(term uint64, nodes ...int) {
	leader := c.getGroup(c.waitLeader(nodes...))
	require.NoError(c.t, leader.callReplica(c.t.Context(), func(r *replica) error { r.core.AdvanceTerm(term - 1); return nil }))
	c.WaitUntil("a leader of the term", func() bool {
		index := c.findLeader(nodes...)
		return index >= 0 && c.getStatus(index).Term >= term
	})
}

// forkHistory runs forgotten on all five voters, stops them, and starts restoredNodes on disks from before.
// It returns the last term of absentNode.
func (c *cluster) forkHistory(forgotten func()) (forgottenTerm uint64) {
	c.checkConverged()
	acknowledged := maps.Clone(c.acknowledged)
	var backups []*faultfs.CrashFS
	for _, index := range restoredNodes {
		backups = append(backups, c.backUp(index))
	}
	forgotten()
	c.checkConverged()
	c.flushStates(absentNode)
	forgottenTerm, c.acknowledged = c.getStatus(absentNode).Term, acknowledged
	c.kill(c.listDesired()...)
	<-time.After(time.Second)
	for _, index := range restoredNodes {
		c.restore(index, backups[index])
	}
	c.start(restoredNodes...)
	c.waitLeader(restoredNodes...)
	return forgottenTerm
}

// proposeForgotten waits for the compaction of the log of absentNode, if count is compactingCount.
func (c *cluster) proposeForgotten(count int) {
	c.propose(absentNode, count)
	if count == compactingCount {
		c.flushStates(absentNode)
		c.WaitUntil("a compaction", func() bool {
			base, _ := c.getGroup(absentNode).getReplica().raftLog.GetBounds()
			return base.Index > compactingCount/4
		})
	}
}

// stopRestoredNodes stops them once they have applied every command.
func (c *cluster) stopRestoredNodes() {
	for _, index := range restoredNodes {
		require.NoError(c.t, c.getGroup(index).WaitReadIndex(c.t.Context()))
	}
	c.flushStates(restoredNodes...)
	c.kill(restoredNodes...)
}

// restartWithoutLeader restarts restoredNodes, which elect nobody until the network heals.
func (c *cluster) restartWithoutLeader() {
	c.stopRestoredNodes()
	c.network.isolate(dropMessage, restoredNodes[:2]...)
	c.start(restoredNodes...)
	c.WaitUntil("running replicas", func() bool {
		return !slices.ContainsFunc(restoredNodes, func(index int) bool { return c.getGroup(index).getReplica() == nil })
	})
}

// checkReturnOfAbsentNode starts it, and requires every command that was acknowledged since the restore.
func (c *cluster) checkReturnOfAbsentNode() {
	var raftIDs []uint64
	for _, index := range restoredNodes {
		raftIDs = append(raftIDs, c.getRaftID(index))
	}
	c.start(absentNode)
	c.WaitUntil("the end of the replay", func() bool {
		return c.getStatus(absentNode).Term > 0 && c.getStatus(absentNode).Waiting != core.WaitingForReplay
	})
	c.network.heal()
	c.checkConverged()
	for _, index := range restoredNodes {
		require.Equal(c.t, raftIDs[index], c.getRaftID(index), "the Raft ID of node %d", index)
	}
	require.LessOrEqual(c.t, getCount(c.getGroup(absentNode).metrics.rejoins.WithLabelValues("rolled_back")), 1)
}

func TestVoterThatMissedARestoreJoinsTheRestoredMajority(t *testing.T) {
	restartGroup := func(c *cluster) {
		for range 4 {
			c.kill(c.listDesired()...)
			c.start(c.listDesired()...)
			c.waitHealthy()
		}
	}
	useFastClock := func(c *cluster) { c.raiseTerm(1<<62, c.listDesired()...) }
	for name, test := range map[string]struct {
		raiseTerm func(*cluster)
		// These commands precede the higher term, and follow the restore.
		forgottenCount, newCount int
		isLeaderless             bool
	}{
		"early restarts":                        {restartGroup, 0, 3, false},
		"late restarts":                         {restartGroup, 10, 3, false},
		"compacted log":                         {restartGroup, compactingCount, 3, false},
		"compacted log and no leader":           {restartGroup, compactingCount, 3, true},
		"fast clock":                            {useFastClock, 10, 3, false},
		"fast clock and a longer new log":       {useFastClock, 0, 10, false},
		"fast clock and a compacted log":        {useFastClock, compactingCount, 3, false},
		"fast clock and no leader":              {useFastClock, 10, 3, true},
		"fast clock, no leader, longer new log": {useFastClock, 0, 10, true},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 5, func(c *cluster) {
				c.forkHistory(func() {
					c.proposeForgotten(test.forgottenCount)
					test.raiseTerm(c)
				})
				c.propose(0, test.newCount)
				if test.isLeaderless {
					c.restartWithoutLeader()
				}
				c.checkReturnOfAbsentNode()
			})
		})
	}
}

// Raft takes entries with equal terms and indexes for equal.
func TestRestoredMajorityDoesNotReuseAForgottenTerm(t *testing.T) {
	for name, firstTerm := range map[string]uint64{"correct clocks": 10, "terms ahead of the clocks": 1 << 62} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 5, func(c *cluster) {
				c.raiseTerm(firstTerm, c.listDesired()...)
				forgottenTerm := c.forkHistory(func() {
					c.kill(c.listDesired()...)
					c.start(c.listDesired()...)
					c.propose(c.waitHealthy(), 3)
				})
				// A group holds fewer elections than this.
				if term := c.getStatus(c.waitLeader(restoredNodes...)).Term; term < forgottenTerm && forgottenTerm-term < 100 {
					c.raiseTerm(forgottenTerm, restoredNodes...)
				}
				c.propose(0, 10)
				c.checkReturnOfAbsentNode()
			})
		})
	}
}

// The leader has the higher term, but a lower one at the index that the returning voter has applied.
func TestVoterGivesUpCommandsOfAHigherTermThanTheLeadersEntries(t *testing.T) {
	runCluster(t, 5, func(c *cluster) {
		forgottenTerm := c.forkHistory(func() { c.raiseTerm(1<<62, c.listDesired()...) })
		c.propose(0, 10)
		c.raiseTerm(forgottenTerm+10, restoredNodes...)
		c.checkReturnOfAbsentNode()
	})
}

// Three voters hold the new history, but one of them is down.
func TestDivergedVoterDoesNotCampaignWhileAVoterIsAbsent(t *testing.T) {
	runCluster(t, 5, func(c *cluster) {
		backup := c.backUp(3)
		c.forkHistory(func() { c.raiseTerm(1<<62, c.listDesired()...) })
		c.propose(0, 10)
		c.stopRestoredNodes()
		c.restore(3, backup)
		c.start(1, 2, 3, absentNode)
		c.requireNever("the election of the forgotten history", func() bool { return c.findLeader(absentNode) >= 0 })
		c.start(0)
		c.checkConverged()
	})
}

// returnWithCompactedLog forks the history after raiseTerms, and starts absentNode while the restored nodes have no leader.
// It has compacted the entries that would show that their logs are no prefixes of its own.
func (c *cluster) returnWithCompactedLog(raiseTerms func(*cluster)) {
	c.forkHistory(func() {
		raiseTerms(c)
		c.proposeForgotten(compactingCount)
	})
	c.propose(0, 3)
	c.stopRestoredNodes()
	// Three voters alone elect nobody.
	c.start(1, 2, 3, absentNode)
}

const fastClockTerm = 1 << 62

// addFences raises the term as fenceCount restarts of the whole group do after a fence at fastClockTerm.
func (c *cluster) addFences(fenceCount uint64) {
	for offset := range fenceCount {
		c.raiseTerm(fastClockTerm+(offset+1)<<20, c.listDesired()...)
		c.waitHealthy()
	}
}

func TestCompactedLogFromAFastClockDoesNotReplaceTheRestoredMajoritysHistory(t *testing.T) {
	for name, raiseTerms := range map[string]func(*cluster){
		"no later fence": func(c *cluster) { c.raiseTerm(fastClockTerm, c.listDesired()...) },
		"applied from the log": func(c *cluster) {
			c.raiseTerm(fastClockTerm, c.listDesired()...)
			c.addFences(1)
		},
		"received in a snapshot": func(c *cluster) {
			c.wipe(absentNode)
			c.raiseTerm(fastClockTerm, restoredNodes...)
			c.start(absentNode)
			c.waitHealthy()
			c.addFences(1)
		},
		"oldest listed fence": func(c *cluster) {
			c.proposeForgotten(10)
			c.raiseTerm(fastClockTerm, c.listDesired()...)
			c.waitHealthy()
			c.addFences(recovery.MaxFenceBoundaryCount/2 - 1)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 5, func(c *cluster) {
				c.returnWithCompactedLog(raiseTerms)
				require.False(c.t, c.isLossVisible(c.listDesired()...))
				c.start(0)
				c.checkConverged()
			})
		})
	}
}

func TestCompactedLogDoesNotReplaceAHistoryThatForkedBeforeEveryListedFence(t *testing.T) {
	runCluster(t, 5, func(c *cluster) {
		c.returnWithCompactedLog(func(c *cluster) {
			// The restored nodes' logs end before the oldest boundary.
			c.proposeForgotten(10)
			c.raiseTerm(fastClockTerm, c.listDesired()...)
			c.waitHealthy()
			c.addFences(recovery.MaxFenceBoundaryCount / 2)
		})
		require.False(c.t, c.isLossVisible(c.listDesired()...))
		c.start(0)
		c.checkConverged()
	})
}

// The terms are ahead of every clock before the backups, so the fence that the restored nodes' term falls into is no wider than later ones.
func TestCompactedLogDoesNotReplaceAHistoryThatForkedAtADroppedFence(t *testing.T) {
	runCluster(t, 5, func(c *cluster) {
		c.raiseTerm(fastClockTerm, c.listDesired()...)
		c.returnWithCompactedLog(func(c *cluster) {
			c.proposeForgotten(10)
			// This is the widest skip of a fence whose clock is behind the terms.
			const skippedTermCount = 1 << 26
			for offset := range uint64(recovery.MaxFenceBoundaryCount/2 + 2) {
				c.raiseTerm(fastClockTerm+(offset+1)*skippedTermCount, c.listDesired()...)
				c.waitHealthy()
			}
			witnessedTerm := c.getStatus(c.waitHealthy()).Term
			c.beforeRun = func(_ int, group *Group) { group.SetOptionalWitness(witnessedTerm, false, MembershipID{}) }
		})
		require.False(c.t, c.isLossVisible(c.listDesired()...))
		c.start(0)
		c.checkConverged()
	})
}

func TestRestoredMajorityMovesAboveTheTermOfAWitnessThatItReadsLate(t *testing.T) {
	runCluster(t, 5, func(c *cluster) {
		forgottenTerm := c.forkHistory(func() { c.raiseTerm(fastClockTerm, c.listDesired()...) })
		require.Less(c.t, c.getStatus(0).Term, forgottenTerm)
		for _, index := range restoredNodes {
			c.getGroup(index).SetOptionalWitness(forgottenTerm, false, MembershipID{})
		}
		c.WaitUntil("an entry above the forgotten terms", func() bool { return c.getGroup(0).GetApplied().Committed.Term > forgottenTerm })
		c.propose(0, 3)
		c.checkReturnOfAbsentNode()
	})
}
