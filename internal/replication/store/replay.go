package store

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/tuvalo-exchange/tuvalo/internal/replication/membership"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/raftlog"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/pebbletable"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
)

// Format 1 has no parity. A damaged block of a small, recent table spans most keys and hides their older values, so a few
// such blocks can keep all replicas from reading one key. But the Raft log still has the entries that wrote those tables.
// The replica returns a clone of its state to the version before them, and applies the log to it, as after a crash.
// The damaged state stays in place until that has succeeded, because a peer may need its other blocks.

// PrepareReplay stores that earlier version under fetchedStateName. The replica may be running.
func (s *Store) PrepareReplay() (isPrepared bool) {
	fileSystem, path := s.directory.FS, s.getPath(currentName, fetchedStateName)
	clone, err := pebbletable.CloneDatabase(fileSystem, s.getStatePath(s.log.GetMetadata().StateNumber), path)
	if err != nil {
		s.logger.Warn("clone the damaged state database", "error", err)
		return false
	}
	var chosenManifest []byte
	var chosenIndex uint64
	var laterTables []string
	for _, manifest := range clone.Manifests {
		applied, tables, err := s.inspectVersion(clone, manifest)
		if err != nil {
			break // A compaction has deleted a table of this version, and so of every earlier one.
		}
		isDamageDropped := slices.ContainsFunc(laterTables, func(name string) bool {
			return !slices.Contains(tables, name) && !pebbletable.IsIntact(fileSystem, fileSystem.PathJoin(path, name))
		})
		// The history of a later format may have lost segments that an earlier version names.
		if stored := applied.GetMembership(); isDamageDropped && stored != nil && membership.GetFormat(stored) == membership.FirstFormat &&
			s.log.HasEntry(applied.GetIndex(), applied.GetTerm()) && !slices.Contains(s.replayedIndexes, applied.GetIndex()) {
			chosenManifest, chosenIndex = manifest, applied.GetIndex()
		}
		laterTables = tables
	}
	if chosenManifest == nil || clone.SetVersion(chosenManifest) != nil {
		return false
	}
	s.replayedIndexes = append(s.replayedIndexes, chosenIndex)
	return true
}

// inspectVersion returns a nil applied if that is in a damaged block.
func (s *Store) inspectVersion(
	clone *pebbletable.Clone, manifest []byte,
) (applied *peerpb.ReplicationAppliedState, tables []string, err error) {
	if err := clone.SetVersion(manifest); err != nil {
		return nil, nil, err
	}
	state, err := s.openClone(true)
	if err != nil {
		return nil, nil, err
	}
	applied, _ = ReadAppliedState(state.db)
	tables, err = pebbletable.ListTables(state.db)
	return applied, tables, errors.Join(err, state.Close())
}

func (s *Store) openClone(isReadOnly bool) (*State, error) {
	return s.openExistingState(s.getPath(currentName, fetchedStateName), 0, isReadOnly)
}

// FinishReplay follows PrepareReplay, while no replica runs. The caller then opens the store again.
func (s *Store) FinishReplay() error {
	s.setState(nil) // It no longer matches the state machine's memory.
	applied, err := s.replayLog()
	if IsDamage(err) {
		s.logger.Warn("replay the Raft log on an earlier version of the state database", "error", err)
		return nil
	}
	if err != nil {
		return err
	}
	s.replayedIndexes = nil
	return s.SwitchToFetchedState(applied, RepairStateFromLog)
}

func (s *Store) replayLog() (applied *peerpb.ReplicationAppliedState, err error) {
	state, err := s.openClone(false)
	if err != nil {
		return nil, markDamage(err)
	}
	defer func() { err = errors.Join(err, state.Close()) }()
	// This fails if a snapshot or a compaction of the log has overtaken the clone.
	if applied, err = (&storeFiles{log: s.log, state: state}).checkState(); err != nil {
		return nil, err
	}
	_, last := s.log.GetBounds()
	return s.applyLog(state, applied, min(s.log.GetMetadata().Commit, last.Index))
}

// applyLog loads the state machine from state, which is at applied, and applies and flushes the entries up to lastIndex.
func (s *Store) applyLog(
	state *State, applied *peerpb.ReplicationAppliedState, lastIndex uint64,
) (*peerpb.ReplicationAppliedState, error) {
	if err := s.LoadMachine(state); err != nil {
		return nil, err
	}
	for applied.GetIndex() < lastIndex {
		entries, err := s.log.Entries(applied.GetIndex()+1, lastIndex+1, maxScanBytes)
		if err != nil {
			return nil, fmt.Errorf("read the entries after index %d: %w", applied.GetIndex(), err)
		}
		if applied, _, err = state.applyEntries(context.Background(), s.machine, applied, entries); err != nil {
			return nil, err
		}
		s.machine.Committed(applied.GetIndex())
	}
	return applied, state.Flush()
}

// SwitchToSalvagedState makes the fetched state, which may lack keys, current under new IDs, and keeps the damaged one.
func (s *Store) SwitchToSalvagedState() error {
	s.setState(nil) // It no longer matches the state machine's memory.
	applied, err := s.detachSalvagedState()
	if err != nil {
		return fmt.Errorf("apply the log to the salvaged state: %w", err)
	}
	metadata := s.log.GetMetadata()
	keptName := fmt.Sprintf("%s%016x", SupersededPrefix, membership.NewRandomID())
	err = pebbletable.LinkFiles(s.directory.FS, s.getStatePath(metadata.StateNumber), s.getPath(keptName))
	if err := errors.Join(err, s.directory.SyncDirectory(RootName+"/"+keptName), s.directory.SyncDirectory(RootName)); err != nil {
		return fmt.Errorf("keep the damaged state: %w", err)
	}
	metadata = raftlog.Metadata{
		RaftID: membership.NewRandomID(), StateNumber: metadata.StateNumber + 1,
		Term: max(metadata.Term, metadata.Horizon, applied.GetTerm()), Commit: applied.GetIndex(),
	}
	if err := s.RenameFetchedState(applied, metadata.StateNumber, RepairStateBySalvage); err != nil {
		return err
	}
	return s.log.Reset(metadata, raftlog.Position{Term: applied.GetTerm(), Index: applied.GetIndex()})
}

// detachSalvagedState applies the rest of the log, and replaces the IDs of the membership.
func (s *Store) detachSalvagedState() (applied *peerpb.ReplicationAppliedState, err error) {
	state, err := s.openClone(false)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, state.Close()) }()
	if applied, err = (&storeFiles{log: s.log, state: state}).checkState(); err != nil {
		return nil, err
	}
	if _, last := s.log.GetBounds(); s.log.HasEntry(applied.GetIndex(), applied.GetTerm()) {
		if applied, err = s.applyLog(state, applied, last.Index); err != nil {
			return nil, err
		}
	}
	applied = proto.CloneOf(applied)
	applied.Membership.GroupId = membership.NewRandomID()
	for _, member := range applied.GetMembership().GetMembers() {
		member.RaftId = membership.NewRandomID()
	}
	return applied, state.WriteMutations(context.Background(), nil, applied)
}
