package store

import (
	"context"
	"errors"
	"fmt"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tuvalo-exchange/tuvalo/internal/replication/membership"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/recovery"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
)

// ApplyEntries applies committed entries that follow previous, and returns one result for each. A batch ends
// at each index that a repair has asked to pin. The caller reports the last batch to StateMachine.Committed.
func (s *Store) ApplyEntries(
	ctx context.Context, previous *peerpb.ReplicationAppliedState, entries []*raftpb.Entry,
) (*peerpb.ReplicationAppliedState, [][]byte, error) {
	count := s.state.pins.countUntilRequested(entries)
	if count == 0 {
		return s.state.applyEntries(ctx, s.machine, previous, entries)
	}
	applied, results, err := s.state.applyEntries(ctx, s.machine, previous, entries[:count])
	if err == nil {
		err = s.state.pinCurrent()
	}
	if err != nil || count == len(entries) {
		return applied, results, err
	}
	s.machine.Committed(applied.GetIndex())
	applied, laterResults, err := s.ApplyEntries(ctx, applied, entries[count:])
	return applied, append(results, laterResults...), err
}

func (s *State) applyEntries(
	ctx context.Context, machine StateMachine, previous *peerpb.ReplicationAppliedState, entries []*raftpb.Entry,
) (*peerpb.ReplicationAppliedState, [][]byte, error) {
	last := entries[len(entries)-1]
	applied := &peerpb.ReplicationAppliedState{
		Index: last.GetIndex(), Term: last.GetTerm(), Membership: previous.GetMembership(),
		FenceBoundaries: recovery.ListFenceBoundaries(previous, entries), TermEnds: previous.GetTermEnds(),
	}
	batch := s.db.NewIndexedBatch()
	defer batch.Close()
	results := make([][]byte, len(entries))
	previousTerm := previous.GetTerm()
	for offset, entry := range entries {
		recovery.RecordTermEnd(applied, previousTerm, entry)
		previousTerm = entry.GetTerm()
		var err error
		// No entry carries the format that a group was founded with.
		mayActivate := offset == 0 && applied.GetMembership().GetVersion() == 1
		if _, next := membership.ParseChange(entry); membership.IsSuccessor(applied.GetMembership(), next) {
			applied.Membership, mayActivate = next, true
		}
		if mayActivate {
			err = activateFormat(machine, batch, applied.GetMembership())
		}
		if err == nil && entry.GetType() == raftpb.EntryNormal && len(entry.GetData()) > 0 {
			results[offset], err = machine.Apply(batch, entry.GetIndex(), entry.GetData())
		}
		if err != nil {
			return nil, nil, errors.Join(fmt.Errorf("apply entry %d: %w", entry.GetIndex(), err), s.GetFailure())
		}
	}
	if err := writeAppliedState(batch, applied); err != nil {
		return nil, nil, err
	}
	return applied, results, s.commitBatch(ctx, batch)
}

// ErrReplaced is the failure of a State that is no longer the current one.
var ErrReplaced = errors.New("state database was replaced by a snapshot")

// ReplaceState makes state, which the log already names, the current database.
// deletePrevious waits for the readers of the previous one.
func (s *Store) ReplaceState(state *State) (deletePrevious func()) {
	previous := s.state
	s.state = state
	s.setState(state)
	previous.fail(ErrReplaced)
	return func() {
		// The next start removes whatever an error leaves.
		if err := errors.Join(previous.Close(), s.DeleteState(previous.number)); err != nil {
			s.logger.Warn("delete obsolete state database", "number", previous.number, "error", err)
		}
	}
}

// OpenStagingState opens the part of a snapshot that an earlier replica has left under number, or else an empty database.
func (s *Store) OpenStagingState(number uint64) (*State, error) {
	state, err := s.openExistingState(s.getStatePath(number), number, false)
	if IsDamage(markDamage(err)) {
		state, err = s.createState(s.getStatePath(number), number)
	}
	if err != nil {
		return nil, err
	}
	if err := s.directory.SyncDirectory(RootName + "/" + currentName); err != nil {
		return nil, errors.Join(err, state.Close())
	}
	return state, nil
}

// DeleteState deletes a closed database that the log does not name.
func (s *Store) DeleteState(number uint64) error {
	return s.directory.FS.RemoveAll(s.getStatePath(number))
}

// StagedSnapshot is a whole, durable database that waits to replace the current one.
type StagedSnapshot struct {
	State   *State
	Applied *peerpb.ReplicationAppliedState
	// installed is closed once state is the current database.
	Installed chan struct{}
}
