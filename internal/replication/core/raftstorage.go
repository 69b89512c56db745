package core

import (
	"fmt"
	"log/slog"
	"runtime"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tuvalo-exchange/tuvalo/internal/replication/membership"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/raftlog"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/recovery"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/store"
)

// raftStorage adapts the log to raft.Storage.
type raftStorage struct {
	recovery.EntryLog
	initial raftlog.Metadata
	view    *recovery.View
	// fullAppend is the last result of Entries that MaxMessageBytes has cut short.
	fullAppend []*raftpb.Entry
}

// Entries reads a repeated probe only once. A follower that resumes answers hundreds of
// heartbeats at once, and a read from the disk for each would stall the leader's loop.
func (s *raftStorage) Entries(low, high, maxSize uint64) ([]*raftpb.Entry, error) {
	if maxSize != MaxMessageBytes {
		return s.EntryLog.Entries(low, high, maxSize)
	}
	if base, _ := s.GetBounds(); len(s.fullAppend) > 0 && s.fullAppend[0].GetIndex() == low && low > base.Index {
		// Logs that have one entry in common also have the same entries before it.
		if last := s.fullAppend[len(s.fullAppend)-1]; last.GetIndex() < high && s.HasEntry(last.GetIndex(), last.GetTerm()) {
			return s.fullAppend, nil
		}
	}
	entries, err := s.EntryLog.Entries(low, high, maxSize)
	if err == nil && uint64(len(entries)) < high-low {
		s.fullAppend = slices.Clip(entries)
	}
	return entries, err
}

func (s *raftStorage) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	metadata := s.initial
	return &raftpb.HardState{Term: &metadata.Term, Vote: &metadata.Vote, Commit: &metadata.Commit}, membership.NewConfState(s.view.Members.GetCurrent()), nil
}

func (s *raftStorage) FirstIndex() (uint64, error) {
	base, _ := s.GetBounds()
	return base.Index + 1, nil
}

func (s *raftStorage) LastIndex() (uint64, error) {
	_, last := s.GetBounds()
	return last.Index, nil
}

// Snapshot returns only a description. The transfer takes a newer snapshot.
func (s *raftStorage) Snapshot() (*raftpb.Snapshot, error) {
	return membership.NewSnapshot(s.view.Applied), nil
}

// RecoverRaftError, when deferred, stores in *err the panic by which Raft reports
// a failed read of the log or a broken invariant.
func RecoverRaftError(err *error) {
	value := recover()
	_, isRuntimeError := value.(runtime.Error)
	if cause, isError := value.(error); isError && !isRuntimeError {
		*err = fmt.Errorf("raft: %w", cause)
	} else if value != nil {
		panic(value)
	}
}

// raftLogger logs Raft's messages at debug level; the replica logs the events
// that matter. The embedded logger supplies the unformatted methods.
type raftLogger struct {
	raft.Logger
	log *slog.Logger
}

func (l raftLogger) Debugf(string, ...any)                 {}
func (l raftLogger) Infof(format string, values ...any)    { store.LogDebug(l.log, format, values) }
func (l raftLogger) Warningf(format string, values ...any) { store.LogDebug(l.log, format, values) }
func (l raftLogger) Errorf(format string, values ...any)   { store.LogDebug(l.log, format, values) }
func (l raftLogger) Panicf(format string, values ...any)   { panic(store.FormatError(format, values)) }
