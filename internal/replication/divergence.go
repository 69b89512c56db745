package replication

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tuvalo-exchange/tuvalo/internal/replication/peertable"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/recovery"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// Rolled-back voters can go on without committed entries that the witness never confirmed, so that nobody acknowledged
// them, or whose other holders were declared lost. A replica that was absent may have applied
// those entries. Raft would answer the new leader as if the logs matched.

const (
	// The list has the latest recentFenceCount fences, and olderFenceCount earlier ones that dropFence selects.
	recentFenceCount = 64
	olderFenceCount  = 16
	// The list is written with every applied batch, at up to 16 bytes per entry.
	maxFenceBoundaryCount = 2 * (recentFenceCount + olderFenceCount)
)

// listFenceBoundaries returns the boundaries of previous, and those among the entries that follow it. Restored voters resume
// at a fence of their own, in a term that another history has skipped. The boundaries show that after the log is compacted.
func listFenceBoundaries(previous *peerpb.ReplicationAppliedState, entries []*raftpb.Entry) []*peerpb.ReplicationPosition {
	boundaries, previousTerm := slices.Clip(previous.GetFenceBoundaries()), previous.GetTerm()
	for _, entry := range entries {
		if recovery.IsFenceBetween(previousTerm, entry.GetTerm()) {
			boundaries = append(boundaries,
				&peerpb.ReplicationPosition{Index: entry.GetIndex() - 1, Term: previousTerm},
				&peerpb.ReplicationPosition{Index: entry.GetIndex(), Term: entry.GetTerm()})
		}
		previousTerm = entry.GetTerm()
	}
	for len(boundaries) > maxFenceBoundaryCount {
		boundaries = dropFence(boundaries)
	}
	return boundaries
}

// dropFence returns a copy of boundaries without the oldest fence that skips no more terms than its successor, or else without the last
// before the recent ones. While the terms are ahead of the true time, the fence of the fast clock is wider than each later one, so it stays.
func dropFence(boundaries []*peerpb.ReplicationPosition) []*peerpb.ReplicationPosition {
	countSkippedTerms := func(index int) uint64 { return boundaries[index+1].GetTerm() - boundaries[index].GetTerm() }
	index := 0
	for index < 2*olderFenceCount && countSkippedTerms(index) > countSkippedTerms(index+2) {
		index += 2
	}
	return slices.Concat(boundaries[:index], boundaries[index+2:])
}

// contradictsApplied reports whether a log with term at index cannot hold the applied entries. Terms never fall within a log.
func (r *replica) contradictsApplied(index, term uint64) bool {
	contradictsEntry := func(ownIndex, ownTerm uint64) bool {
		return index <= ownIndex && term > ownTerm || index >= ownIndex && term < ownTerm
	}
	for _, boundary := range r.applied.GetFenceBoundaries() {
		if contradictsEntry(boundary.GetIndex(), boundary.GetTerm()) {
			return true
		}
	}
	appliedIndex, appliedTerm := r.applied.GetIndex(), r.applied.GetTerm()
	if contradictsEntry(appliedIndex, appliedTerm) {
		return true
	}
	if index >= appliedIndex {
		return false
	}
	// A log without the last applied entry may hold others that a snapshot is replacing.
	if lastTerm, err := r.raftLog.Term(appliedIndex); err != nil || lastTerm != appliedTerm {
		return false
	}
	ownTerm, err := r.raftLog.Term(index)
	return err == nil && ownTerm != term
}

// rejoinIfDiverged reports whether it has stopped the replica, because message contradicts the applied entries.
func (r *replica) rejoinIfDiverged(message *raftpb.Message) bool {
	if message.GetType() != raftpb.MsgApp || message.GetTerm() < max(r.term, r.applied.GetTerm()) {
		return false
	}
	if !r.contradictsApplied(message.GetIndex(), message.GetLogTerm()) &&
		!slices.ContainsFunc(message.GetEntries(), func(entry *raftpb.Entry) bool { return r.contradictsApplied(entry.GetIndex(), entry.GetTerm()) }) {
		return false
	}
	r.discardDivergedFiles()
	return true
}

// hasDiverged reports whether p, which may be nil, has applied other entries than this replica.
// It is false in a group with a witness, whose checkpoint says which log may lead.
func (r *replica) hasDiverged(p *peertable.Peer) bool {
	return r.group.witnessed.fenceReached == nil && r.peers.IsLive(p) && p.Status.GetAppliedIndex() > 0 &&
		r.contradictsApplied(p.Status.GetAppliedIndex(), p.Status.GetAppliedTerm())
}

// rejoinIfMajorityDiverged reports whether it has stopped the replica. A wrong clock can give
// a forgotten history the higher terms, with which this replica would win the next election.
func (r *replica) rejoinIfMajorityDiverged() bool {
	desired, _ := r.group.getDesiredMembers()
	if !isDesiredMajority(desired, func(identity network.Identity) bool { return r.hasDiverged(r.peers.FindByIdentity(identity)) }) {
		return false
	}
	r.discardDivergedFiles()
	return true
}

func (r *replica) discardDivergedFiles() {
	r.log.Error("the group has gone on without commands that this replica has applied; other members were restored from backups")
	store := r.group.store
	r.stop(&restartError{change: func() error {
		if err := store.quarantineFiles(currentName); err != nil {
			return err
		}
		return store.openAndLoad(maxCheckedFileSize)
	}})
}
