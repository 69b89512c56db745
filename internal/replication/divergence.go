package replication

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tuvalo-exchange/tuvalo/internal/replication/membership"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/peertable"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/store"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// Rolled-back voters can go on without committed entries that the witness never confirmed, so that nobody acknowledged
// them, or whose other holders were declared lost. A replica that was absent may have applied
// those entries. Raft would answer the new leader as if the logs matched.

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
	if !membership.IsDesiredMajority(desired, func(identity network.Identity) bool { return r.hasDiverged(r.peers.FindByIdentity(identity)) }) {
		return false
	}
	r.discardDivergedFiles()
	return true
}

func (r *replica) discardDivergedFiles() {
	r.log.Error("the group has gone on without commands that this replica has applied; other members were restored from backups")
	s := r.group.store
	r.stop(&store.RestartError{Change: func() error {
		if err := s.QuarantineReplica(); err != nil {
			return err
		}
		return s.Open()
	}})
}
