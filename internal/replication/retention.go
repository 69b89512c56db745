package replication

import "go.etcd.io/raft/v3/tracker"

const (
	// A replica keeps minCatchUpFactor times the usual log for a follower that is catching up, for a snapshot
	// that is in transit, and for its own repair. With a larger state it keeps as much as another snapshot would cost.
	minCatchUpFactor = 16
	// This bounds the log's index in memory.
	maxCatchUpEntries = 4 << 20
)

// updateRetainedIndex publishes the entries that live followers still need to the
// maintenance worker.
func (r *replica) updateRetainedIndex() {
	retainedIndex := r.applied.GetIndex()
	if r.isLeader() {
		for id, progress := range r.getProgress() {
			index := progress.Next - 1
			if progress.State == tracker.StateReplicate {
				index = progress.Match
			}
			switch p := r.peers.FindByRaftID(id); {
			case id == r.id:
			case p != nil && r.transfers[p.Identity] != nil:
				retainedIndex = min(retainedIndex, r.transfers[p.Identity].sourceIndex)
			case r.peers.IsLive(p) && p.Status.GetIsAdmitted():
				retainedIndex = min(retainedIndex, index)
			}
		}
	}
	r.appliedIndex.Store(r.applied.GetIndex())
	r.retainedIndex.Store(retainedIndex)
}

// findCompactionIndex returns the index through which to drop the log, or 0.
// The log may exceed its limits by a quarter, so that flushes are infrequent.
func (r *replica) findCompactionIndex() uint64 {
	bytes, entries := r.group.limits.retainedBytes, r.group.limits.retainedEntries
	base, _ := r.raftLog.GetBounds()
	if r.raftLog.FindCompactionIndex(bytes+bytes/4, entries+entries/4) <= base.Index {
		return 0
	}
	index, retainedIndex := r.raftLog.FindCompactionIndex(bytes, entries), r.retainedIndex.Load()
	if r.group.store.isStateDamaged() {
		retainedIndex = 0 // The log must continue the state that the repair fetches.
	}
	// A longer log would use up the reserve, so followers get a snapshot instead.
	if retainedIndex < index && !r.isLowOnSpace.Load() {
		factor := int64(minCatchUpFactor)
		_ = r.group.store.useState(func(state *stateDatabase) error { // The state outlives the workers.
			factor = max(factor, state.db.Metrics().Total().TablesSize/bytes)
			return nil
		})
		index = max(retainedIndex, r.raftLog.FindCompactionIndex(bytes*factor, min(entries*int(factor), maxCatchUpEntries)))
	}
	return min(index, r.appliedIndex.Load())
}
