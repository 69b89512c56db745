package replication

import (
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/replication/raftlog"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/store"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/transfer"
)

const (
	// A replica keeps minCatchUpFactor times the usual log for a follower that is catching up, for a snapshot
	// that is in transit, and for its own repair. With a larger state it keeps as much as another snapshot would cost.
	minCatchUpFactor = 16
	// This bounds the log's index in memory.
	maxCatchUpEntries = 4 << 20
)

// maintainer is the worker that flushes the state, compacts the log and deletes obsolete files.
type maintainer struct {
	*lifecycle
	group    *Group
	log      *slog.Logger
	raftLog  *raftlog.Log
	receiver *transfer.Receiver

	appliedIndex, retainedIndex atomic.Uint64
	// isLowOnSpace is written by runSpaceMonitor.
	isLowOnSpace atomic.Bool
}

// setIndexes records the last applied index, and the last index that no live follower needs.
func (m *maintainer) setIndexes(appliedIndex, retainedIndex uint64) {
	m.appliedIndex.Store(appliedIndex)
	m.retainedIndex.Store(retainedIndex)
}

func (m *maintainer) run() error {
	g := m.group
	ticker := time.NewTicker(maintenanceInterval)
	defer ticker.Stop()
	flushedAt, flushedIndex := time.Now(), uint64(0)
	for {
		select {
		case <-ticker.C:
		case <-m.ctx.Done():
			return nil
		}
		// Read these before the flush, which then covers them.
		appliedIndex, compactionIndex, status := m.appliedIndex.Load(), m.findCompactionIndex(), g.GetStatus()
		// A leader contacts the new Raft ID only after a majority has committed it, and
		// that majority holds everything. The replacement may need the old files' space.
		mayRemoveDamaged := g.store.HasQuarantine() && (status.CaughtUp || m.isLowOnSpace.Load() && status.Leader != Status{}.Leader)
		if compactionIndex > flushedIndex || mayRemoveDamaged || appliedIndex > flushedIndex && time.Since(flushedAt) >= flushInterval {
			if err := g.store.UseState((*store.State).Flush); err != nil && !errors.Is(err, store.ErrReplaced) {
				return err
			}
			flushedAt, flushedIndex = time.Now(), max(appliedIndex, compactionIndex)
		}
		m.raftLog.Compact(compactionIndex)
		if err := m.raftLog.Maintain(); err != nil {
			return err
		}
		if mayRemoveDamaged {
			if err := g.store.RemoveQuarantine(); err != nil {
				return fmt.Errorf("remove damaged files: %w", err)
			}
			m.log.Info("removed the damaged files", "is_caught_up", status.CaughtUp)
		}
		if appliedIndex > 0 {
			if err := g.store.ReleaseSupersededFiles(); err != nil {
				return err
			}
		}
		if err := m.receiver.MaintainStaging(status.AppliedIndex, status.CaughtUp); err != nil {
			return err
		}
		g.metrics.logBytes.Set(float64(m.raftLog.GetSize()))
	}
}

// findCompactionIndex returns the index through which to drop the log, or 0.
// The log may exceed its limits by a quarter, so that flushes are infrequent.
func (m *maintainer) findCompactionIndex() uint64 {
	bytes, entries := m.group.limits.retainedBytes, m.group.limits.retainedEntries
	base, _ := m.raftLog.GetBounds()
	if m.raftLog.FindCompactionIndex(bytes+bytes/4, entries+entries/4) <= base.Index {
		return 0
	}
	index, retainedIndex := m.raftLog.FindCompactionIndex(bytes, entries), m.retainedIndex.Load()
	if m.group.store.IsStateDamaged() {
		retainedIndex = 0 // The log must continue the state that the repair fetches.
	}
	// A longer log would use up the reserve, so followers get a snapshot instead.
	if retainedIndex < index && !m.isLowOnSpace.Load() {
		factor := int64(minCatchUpFactor)
		_ = m.group.store.UseState(func(state *store.State) error { // The state outlives the workers.
			factor = max(factor, state.GetMetrics().Total().TablesSize/bytes)
			return nil
		})
		index = max(retainedIndex, m.raftLog.FindCompactionIndex(bytes*factor, min(entries*int(factor), maxCatchUpEntries)))
	}
	return min(index, m.appliedIndex.Load())
}
