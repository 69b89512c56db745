package replication

import (
	"context"
	"maps"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/replication/store"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
)

// fenceRecorder is an external witness that hears only of fences, as if every report of an entry were delayed.
type fenceRecorder struct {
	mutex     sync.Mutex
	fenceTerm uint64
	isDown    bool
}

func (f *fenceRecorder) serve(ctx context.Context, group *Group) {
	for wakeup.Sleep(ctx, tickInterval) {
		select {
		case <-group.stopped:
			return
		default:
		}
		own, _ := group.GetCheckpoint(ctx) // A stopped replica has no fence.
		f.mutex.Lock()
		if !f.isDown {
			f.fenceTerm = max(f.fenceTerm, own.FenceTerm)
			group.SetRecordedFence(own.FenceTerm)
		}
		f.mutex.Unlock()
	}
}

func (f *fenceRecorder) setDown(isDown bool) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.isDown = isDown
}

func (f *fenceRecorder) getFenceTerm() uint64 {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.fenceTerm
}

// recordFences gives an external witness to every replica that starts from now on. The caller must call SetWitnessed.
func (c *cluster) recordFences() *fenceRecorder {
	recorder := &fenceRecorder{}
	var servers sync.WaitGroup
	c.t.Cleanup(servers.Wait)
	c.beforeRun = func(_ int, group *Group) {
		group.RequireWitness()
		servers.Go(func() { recorder.serve(c.t.Context(), group) })
	}
	return recorder
}

// forgetUnconfirmedCommands lets 0, 1 and 2 commit commands in several terms, stops 0, and starts the
// other two on disks from before. Nobody has acknowledged those commands. It returns the last one.
func (c *cluster) forgetUnconfirmedCommands(recorder *fenceRecorder) (forgotten Checkpoint) {
	c.checkConverged()
	acknowledged := maps.Clone(c.acknowledged)
	first, second := c.backUp(1), c.backUp(2)
	c.network.isolate(dropMessage, 3, 4)
	c.WaitUntil("the end of an isolated leadership", func() bool { return c.findLeader(3, 4) < 0 })
	for range 5 {
		leader := c.getGroup(c.waitLeader(0, 1, 2))
		term := leader.GetStatus().Term
		require.NoError(c.t, leader.callReplica(c.t.Context(), func(r *replica) error { r.core.AdvanceTerm(term + 1); return nil }))
		c.WaitUntil("the end of the term", func() bool { return leader.GetStatus().Term > term })
	}
	c.propose(c.waitLeader(0, 1, 2), 10)
	require.NoError(c.t, c.getGroup(0).WaitReadIndex(c.t.Context()))
	c.flushStates(0)
	forgotten, c.acknowledged = c.getGroup(0).GetCommitted(), acknowledged
	c.kill(0, 1, 2)
	c.restore(1, first)
	c.restore(2, second)
	c.network.heal()
	recorder.setDown(true)
	c.start(1, 2)
	for _, index := range []int{1, 2} {
		c.getGroup(index).SetWitnessed(Checkpoint{})
	}
	c.requireNoLeader()
	recorder.setDown(false)
	return forgotten
}

func TestLaggingProposerKnowsThatItsCommandIsCommitted(t *testing.T) {
	runCluster(t, 3, func(c *cluster) {
		leader := c.waitHealthy()
		follower := c.listOthers(leader)[0]
		c.delayLogSyncs(follower, time.Second)
		c.propose(follower, 1)
		require.Less(c.t, c.getStatus(follower).AppliedIndex, c.getStatus(leader).AppliedIndex)
		require.Equal(c.t, c.getGroup(leader).GetCommitted(), c.getGroup(follower).GetCommitted())
	})
}

func TestRolledBackVotersFenceWhatTheyMayHaveForgottenBeforeTheyElectALeader(t *testing.T) {
	runCluster(t, 5, func(c *cluster) {
		recorder := c.recordFences()
		forgotten := c.forgetUnconfirmedCommands(recorder)
		c.waitLeader(1, 2, 3, 4)
		require.Greater(c.t, recorder.getFenceTerm(), forgotten.Committed.Term)
	})
}

type invalidationCounter struct {
	store.NoHistory
	isDistrusted atomic.Bool
}

func (h *invalidationCounter) InvalidateUnfinalizedSegments() error {
	h.isDistrusted.Store(true)
	return nil
}

func TestReplicaGivesUpCommandsThatRolledBackVotersHaveForgotten(t *testing.T) {
	for name, commandCount := range map[string]int{"shorter log": 1, "longer log": 20, "compacted log": 200} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 5, func(c *cluster) {
				c.forgetUnconfirmedCommands(c.recordFences())
				c.propose(c.waitLeader(1, 2, 3, 4), commandCount)
				history := &invalidationCounter{}
				c.configure = func(_ int, config *Config) { config.History = history }
				c.start(0)
				c.getGroup(0).SetWitnessed(Checkpoint{})
				c.checkConverged()
				metrics := c.getGroup(0).metrics
				require.Zero(c.t, getCount(metrics.rejoins.WithLabelValues("rolled_back")), "rejoins that keep the forgotten commands")
				require.Equal(c.t, getCount(metrics.snapshots) > 0, history.isDistrusted.Load())
			})
		})
	}
}

func TestLostVotersGiveUpTheirCommandsWhenTheyReturn(t *testing.T) {
	runCluster(t, 5, func(c *cluster) {
		c.checkConverged()
		acknowledged, backup := maps.Clone(c.acknowledged), c.backUp(2)
		c.kill(3, 4)
		c.propose(c.waitLeader(0, 1, 2), 10)
		for _, index := range []int{0, 1} {
			require.NoError(c.t, c.getGroup(index).WaitReadIndex(c.t.Context()))
		}
		c.flushStates(0, 1)
		c.kill(0, 1, 2)
		c.restore(2, backup)
		c.acknowledged = acknowledged
		c.start(2, 3, 4)
		for _, index := range []int{0, 1} {
			c.WaitUntil("the declaration", func() bool { return c.getGroup(2).DeclareLost(c.t.Context(), getTestIdentity(index)) == nil })
		}
		c.waitLeader(2, 3, 4)
		c.start(0, 1)
		c.checkConverged()
		for _, index := range []int{0, 1} {
			require.LessOrEqual(c.t, getCount(c.getGroup(index).metrics.rejoins.WithLabelValues("rolled_back")), 1)
		}
	})
}
