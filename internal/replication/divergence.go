package replication

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"
)

// Rolled-back voters can go on without committed entries that the witness never confirmed, so that nobody acknowledged
// them, or whose other holders were declared lost. A replica that was absent may have applied
// those entries. Raft would answer the new leader as if the logs matched.

// rejoinIfDiverged reports whether it has stopped the replica, because message contradicts the applied entries.
func (r *replica) rejoinIfDiverged(message *raftpb.Message) bool {
	if message.GetType() != raftpb.MsgApp || message.GetTerm() < r.term {
		return false
	}
	contradicts := func(index, term uint64) bool { return index <= r.applied.GetIndex() && term > r.applied.GetTerm() }
	if !contradicts(message.GetIndex(), message.GetLogTerm()) &&
		!slices.ContainsFunc(message.GetEntries(), func(entry *raftpb.Entry) bool { return contradicts(entry.GetIndex(), entry.GetTerm()) }) {
		return false
	}
	r.log.Error("the group has gone on without commands that this replica has applied; other members were restored from backups")
	store := r.group.store
	r.stop(&restartError{change: func() error {
		if err := store.quarantineFiles(currentName); err != nil {
			return err
		}
		return store.openAndLoad(maxCheckedFileSize)
	}})
	return true
}
