package replication

import (
	"go.etcd.io/raft/v3/tracker"
)

// updateRetainedIndex publishes the entries that live followers still need to the maintainer.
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
	} else {
		// A lagging member fetches commands from every log, because the leader's link alone may be slower than the load.
		for _, member := range r.membership.GetMembers() {
			if p := r.peers.FindByRaftID(member.GetRaftId()); r.peers.IsLive(p) && p.Status.GetIsAdmitted() && !p.Status.GetIsDiskStalled() {
				retainedIndex = min(retainedIndex, p.Status.GetLastIndex())
			}
		}
	}
	r.maintainer.setIndexes(r.applied.GetIndex(), retainedIndex)
}
