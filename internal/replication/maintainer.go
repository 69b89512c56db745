package replication

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tuvalo-exchange/tuvalo/internal/replication/raftlog"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/store"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/transfer"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/datadir"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/convert"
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
	directory *datadir.Directory
	store     *store.Store
	getStatus func() Status
	limits    *limits
	logBytes  prometheus.Gauge
	log       *slog.Logger
	raftLog   *raftlog.Log
	receiver  *transfer.Receiver
	// scanStartIndex is that of witnessState.
	scanStartIndex *atomic.Pointer[uint64]

	appliedIndex, retainedIndex atomic.Uint64
	// isLowOnSpace and freeFileCount are written by runSpaceMonitor.
	isLowOnSpace  atomic.Bool
	freeFileCount atomic.Uint64
}

// setIndexes records the last applied index, and the last index that no live follower needs.
func (m *maintainer) setIndexes(appliedIndex, retainedIndex uint64) {
	m.appliedIndex.Store(appliedIndex)
	m.retainedIndex.Store(retainedIndex)
}

func (m *maintainer) run() error {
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
		appliedIndex, compactionIndex, status := m.appliedIndex.Load(), m.findCompactionIndex(), m.getStatus()
		// A leader contacts the new Raft ID only after a majority has committed it, and
		// that majority holds everything. The replacement may need the old files' space.
		mayRemoveDamaged := m.store.HasQuarantine() && (status.CaughtUp || m.isLowOnSpace.Load() && status.Leader != Status{}.Leader)
		if compactionIndex > flushedIndex || mayRemoveDamaged || appliedIndex > flushedIndex && time.Since(flushedAt) >= flushInterval {
			if err := m.store.UseState((*store.State).Flush); err != nil && !errors.Is(err, store.ErrReplaced) {
				return err
			}
			flushedAt, flushedIndex = time.Now(), max(appliedIndex, compactionIndex)
		}
		m.raftLog.Compact(compactionIndex)
		if err := m.raftLog.Maintain(); err != nil {
			return err
		}
		if mayRemoveDamaged {
			if err := m.store.RemoveQuarantine(); err != nil {
				return fmt.Errorf("remove damaged files: %w", err)
			}
			m.log.Info("removed the damaged files", "is_caught_up", status.CaughtUp)
		}
		if appliedIndex > 0 {
			if err := m.store.ReleaseSupersededFiles(); err != nil {
				return err
			}
		}
		if err := m.receiver.MaintainStaging(status.AppliedIndex, status.CaughtUp); err != nil {
			return err
		}
		m.logBytes.Set(float64(m.raftLog.GetSize()))
	}
}

// findCompactionIndex returns the index through which to drop the log, or 0.
// The log may exceed its limits by a quarter, so that flushes are infrequent.
func (m *maintainer) findCompactionIndex() uint64 {
	bytes, entries := m.limits.retainedBytes, m.limits.retainedEntries
	base, _ := m.raftLog.GetBounds()
	if m.raftLog.FindCompactionIndex(bytes+bytes/4, entries+entries/4) <= base.Index {
		return 0
	}
	index, retainedIndex := m.raftLog.FindCompactionIndex(bytes, entries), m.retainedIndex.Load()
	if scanStart := m.scanStartIndex.Load(); scanStart != nil {
		retainedIndex = min(retainedIndex, *scanStart)
	}
	if m.store.IsStateDamaged() {
		retainedIndex = 0 // The log must continue the state that the repair fetches.
	}
	// A longer log would use up the reserve, so followers get a snapshot instead.
	if retainedIndex < index && !m.isLowOnSpace.Load() {
		factor := int64(minCatchUpFactor)
		_ = m.store.UseState(func(state *store.State) error { // The state outlives the workers.
			factor = max(factor, state.GetMetrics().Total().TablesSize/bytes)
			return nil
		})
		index = max(retainedIndex, m.raftLog.FindCompactionIndex(bytes*factor, min(entries*int(factor), maxCatchUpEntries)))
	}
	return min(index, m.appliedIndex.Load())
}

// All replicas hold the same data, so their disks fill at the same time, and a group needs
// space for the commands that free space. It therefore reports a shortage while headroom is left.

// runSpaceMonitor is a worker of its own, because every other one may be waiting for space.
func (m *maintainer) runSpaceMonitor() error {
	directory := m.directory
	for wakeup.Sleep(m.ctx, maintenanceInterval) {
		usages := append(directory.MeasureVolumes(), directory.MeasureUsage(store.RootName))
		isLow := directory.IsFull() || slices.ContainsFunc(usages, datadir.Usage.IsNearlyFull)
		freeFileCount := uint64(0)
		if !isLow {
			freeFileCount = slices.Min(convert.Map(usages, datadir.Usage.CountFreeFiles))
		}
		m.freeFileCount.Store(freeFileCount)
		if wasLow := m.isLowOnSpace.Swap(isLow); isLow && !wasLow {
			m.log.Error("the disk is nearly out of bytes or inodes", "path", directory.Path)
		}
	}
	return nil
}
