package replication

import "go.etcd.io/raft/v3/tracker"

// A follower whose entries are compacted needs a snapshot, and acknowledges nothing
// until it is complete. The leader therefore keeps more log for followers as the
// state grows.

const (
	// A follower that is catching up may hold a log as large as the state, and at
	// least minCatchUpFactor times the usual one. During a snapshot transfer it
	// holds only the entries after the latest chunk.
	minCatchUpFactor = 16
	// An absent follower may hold a log of the state's size divided by this.
	absentDivisor = 8
)

// updateRetainedIndex publishes the entries that followers still need to the
// maintenance worker.
func (r *replica) updateRetainedIndex() {
	liveIndex, absentIndex := r.applied.GetIndex(), r.applied.GetIndex()
	if r.isLeader() {
		base, _ := r.raftLog.GetBounds()
		for id, progress := range r.getProgress() {
			index := progress.Next - 1
			if progress.State == tracker.StateReplicate {
				index = progress.Match
			}
			switch p := r.findPeer(id); {
			case id == r.id:
			case p != nil && p.transfer != nil:
				liveIndex = min(liveIndex, p.transfer.sourceIndex.Load())
			case r.isLive(p) && p.status.GetIsAdmitted():
				liveIndex = min(liveIndex, index)
			case index >= base.Index:
				absentIndex = min(absentIndex, index)
			}
		}
	}
	r.appliedIndex.Store(r.applied.GetIndex())
	r.retainedIndex.Store(liveIndex)
	r.absentIndex.Store(absentIndex)
}

// findCompactionIndex returns the index through which to drop the log, or 0.
// The log may exceed its limits by a quarter, so that flushes are infrequent.
func (r *replica) findCompactionIndex() uint64 {
	bytes, entries := r.group.limits.retainedBytes, r.group.limits.retainedEntries
	base, _ := r.raftLog.GetBounds()
	if r.raftLog.FindCompactionIndex(bytes+bytes/4, entries+entries/4) <= base.Index {
		return 0
	}
	findIndex := func(factor int64) uint64 {
		return r.raftLog.FindCompactionIndex(bytes*factor, min(entries*int(factor), maxCatchUpEntries))
	}
	index, liveIndex, absentIndex := findIndex(1), r.retainedIndex.Load(), r.absentIndex.Load()
	// A longer log would use up the reserve, so followers get a snapshot instead.
	if min(liveIndex, absentIndex) < index && !r.isLowOnSpace.Load() {
		stateFactor := r.measureStateBytes() / bytes
		index = min(index, max(liveIndex, findIndex(max(minCatchUpFactor, stateFactor))), max(absentIndex, findIndex(stateFactor/absentDivisor)))
	}
	return min(index, r.appliedIndex.Load())
}

func (r *replica) measureStateBytes() (stateBytes int64) {
	_ = r.group.useState(func(state *stateDatabase) error { // The state outlives the workers.
		stateBytes = state.db.Metrics().Total().TablesSize
		return nil
	})
	return stateBytes
}
