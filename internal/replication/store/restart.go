package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tuvalo-exchange/tuvalo/internal/replication/membership"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/raftlog"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
)

// RestartError ends a replica so that its files can change before the next starts.
type RestartError struct {
	// Change modifies the files. It may be nil.
	Change func() error
}

func (*RestartError) Error() string { return "replica restarts" }

// PrepareRestart makes the change of restart, while no replica runs.
func (s *Store) PrepareRestart(restart *RestartError) (err error) {
	if s.log.GetMetadata().StateNumber != s.state.number {
		// The replica stopped between storing a snapshot and installing it.
		err = s.Reopen()
	}
	if err != nil || restart.Change == nil {
		return err
	}
	return restart.Change()
}

// RenewRaftID makes the replica a learner. The log and the state are valid, only old, so it keeps them.
func (s *Store) RenewRaftID() error {
	metadata := s.log.GetMetadata()
	metadata.RaftID, s.isTrusted = membership.NewRejoinID(s.ReadApplied().GetMembership()), true
	return s.log.Append(metadata, nil)
}

// WriteGenesis makes genesis the first entry of an empty replica.
func (s *Store) WriteGenesis(genesis *peerpb.ReplicationMembership) error {
	if _, last := s.log.GetBounds(); last.Index > 0 {
		return nil // A snapshot arrived first.
	}
	applied := &peerpb.ReplicationAppliedState{Index: 1, Term: 1, Membership: genesis}
	err := s.state.WriteBatch(context.Background(), func(batch *pebble.Batch) error { return writeAppliedState(batch, applied) })
	if err := errors.Join(err, s.state.Flush()); err != nil {
		return fmt.Errorf("store first membership: %w", err)
	}
	return s.alignLog(applied)
}

// ReadRebuildBase returns the end of the part of the log that a rebuild keeps, and the membership that results from applying it.
// Entries after maxIndex are kept only if they are known to be committed.
func (s *Store) ReadRebuildBase(maxIndex uint64) (lastIndex uint64, result *peerpb.ReplicationMembership, err error) {
	applied, err := ReadAppliedState(s.state.db)
	result = applied.GetMembership()
	_, last := s.log.GetBounds()
	last.Index = min(last.Index, max(applied.GetIndex(), s.log.GetMetadata().Commit, maxIndex))
	err = cmp.Or(err, ScanEntries(s.log, applied.GetIndex()+1, last.Index, func(entries []*raftpb.Entry) {
		for _, entry := range entries {
			if _, next := membership.ParseChange(entry); membership.IsSuccessor(result, next) {
				result = next
			}
		}
	}))
	return last.Index, result, err
}

// WriteRebuild appends the first entries of a new generation of format as one record, so a crash leaves all or none.
func (s *Store) WriteRebuild(format uint32, metadata raftlog.Metadata, entries []*raftpb.Entry) error {
	if err := s.MarkDirectory(format); err != nil {
		return err
	}
	s.isTrusted = true
	return s.log.Append(metadata, entries)
}
