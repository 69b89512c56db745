package recovery

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tuvalo-exchange/tuvalo/internal/replication/peertable"
)

// Rolled-back voters can go on without committed entries that the witness never confirmed, so that nobody acknowledged
// them, or whose other holders were declared lost. A replica that was absent may have applied
// those entries. Raft would answer the new leader as if the logs matched.

// contradictsApplied reports whether a log with term at index cannot hold the applied entries. Terms never fall within a log.
func (v *View) contradictsApplied(index, term uint64) bool {
	contradictsEntry := func(ownIndex, ownTerm uint64) bool {
		return index <= ownIndex && term > ownTerm || index >= ownIndex && term < ownTerm
	}
	for _, boundary := range v.Applied.GetFenceBoundaries() {
		if contradictsEntry(boundary.GetIndex(), boundary.GetTerm()) {
			return true
		}
	}
	appliedIndex, appliedTerm := v.Applied.GetIndex(), v.Applied.GetTerm()
	if contradictsEntry(appliedIndex, appliedTerm) {
		return true
	}
	// A log without the last applied entry may hold others that a snapshot is replacing.
	if index >= appliedIndex || !v.Log.HasEntry(appliedIndex, appliedTerm) {
		return false
	}
	ownTerm, err := v.Log.Term(index)
	return err == nil && ownTerm != term
}

// isDivergedAppend reports whether a MsgApp of a current leader contradicts the applied entries.
func (v *View) isDivergedAppend(message *raftpb.Message) bool {
	isContradicting := func(entry *raftpb.Entry) bool { return v.contradictsApplied(entry.GetIndex(), entry.GetTerm()) }
	return message.GetTerm() >= max(v.Term, v.Applied.GetTerm()) &&
		(v.contradictsApplied(message.GetIndex(), message.GetLogTerm()) || slices.ContainsFunc(message.GetEntries(), isContradicting))
}

// HasDiverged reports whether p, which may be nil, has applied other entries than this replica.
// It is false with a required witness, whose checkpoint says which log may lead.
func (v *View) HasDiverged(p *peertable.Peer) bool {
	return !v.Witness.IsRequired && v.Peers.IsLive(p) && p.Status.GetAppliedIndex() > 0 &&
		v.contradictsApplied(p.Status.GetAppliedIndex(), p.Status.GetAppliedTerm())
}
