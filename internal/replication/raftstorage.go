package replication

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tuvalo-exchange/tuvalo/internal/replication/membership"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/raftlog"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/transfer"
)

// raftStorage adapts the log to raft.Storage. Raft calls it on the loop.
type raftStorage struct {
	*raftlog.Log
	replica *replica
}

func (s raftStorage) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	metadata := s.replica.storage.metadata
	return &raftpb.HardState{Term: &metadata.Term, Vote: &metadata.Vote, Commit: &metadata.Commit}, membership.NewConfState(s.replica.membership), nil
}

func (s raftStorage) FirstIndex() (uint64, error) {
	base, _ := s.GetBounds()
	return base.Index + 1, nil
}

func (s raftStorage) LastIndex() (uint64, error) {
	_, last := s.GetBounds()
	return last.Index, nil
}

// Snapshot returns only a description. The transfer takes a newer snapshot.
func (s raftStorage) Snapshot() (*raftpb.Snapshot, error) {
	return transfer.NewSnapshot(s.replica.applied), nil
}
