package replication

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tuvalo-exchange/tuvalo/internal/storage/pebbletable"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
)

// Format 1 has no parity. A damaged block of a small, recent table spans most keys and hides their older values, so a few
// such blocks can keep all replicas from reading one key. But the Raft log still has the entries that wrote those tables.
// The replica returns a clone of its state to the version before them, and applies the log to it, as after a crash.
// The damaged state stays in place until that has succeeded, because a peer may need its other blocks.

// prepareReplay stores that earlier version under fetchedStateName. The replica may be running.
func (s *store) prepareReplay() (isPrepared bool) {
	fileSystem, path := s.directory.FS, s.getPath(currentName, fetchedStateName)
	clone, err := pebbletable.CloneDatabase(fileSystem, s.getPath(currentName, getStateName(s.log.GetMetadata().StateGeneration)), path)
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
		if membership := applied.GetMembership(); isDamageDropped && membership != nil && getFormat(membership) == firstFormat &&
			hasEntry(s.log, applied.GetIndex(), applied.GetTerm()) && !slices.Contains(s.replayedIndexes, applied.GetIndex()) {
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
func (s *store) inspectVersion(
	clone *pebbletable.Clone, manifest []byte,
) (applied *peerpb.ReplicationAppliedState, tables []string, err error) {
	if err := clone.SetVersion(manifest); err != nil {
		return nil, nil, err
	}
	state, err := s.openClone(true)
	if err != nil {
		return nil, nil, err
	}
	applied, _ = readAppliedState(state.db)
	tables, err = pebbletable.ListTables(state.db)
	return applied, tables, errors.Join(err, state.close())
}

func (s *store) openClone(isReadOnly bool) (*stateDatabase, error) {
	options := &pebble.Options{FS: s.directory.FS, Cache: s.cache, ErrorIfNotExists: true, ReadOnly: isReadOnly}
	return openState(s.getPath(currentName, fetchedStateName), 0, options, s.history, s.logger)
}

// finishReplay follows prepareReplay, while no replica runs. The caller then opens the store again.
func (s *store) finishReplay() error {
	s.setState(nil) // It no longer matches the state machine's memory.
	applied, err := s.replayLog()
	if isDamage(err) {
		s.logger.Warn("replay the Raft log on an earlier version of the state database", "error", err)
		return nil
	}
	if err != nil {
		return err
	}
	s.replayedIndexes = nil
	return s.switchToFetchedState(applied, repairStateFromLog)
}

func (s *store) replayLog() (applied *peerpb.ReplicationAppliedState, err error) {
	state, err := s.openClone(false)
	if err != nil {
		return nil, markDamage(err)
	}
	defer func() { err = errors.Join(err, state.close()) }()
	// This fails if a snapshot or a compaction of the log has overtaken the clone.
	if applied, err = (&storeFiles{log: s.log, state: state}).checkState(); err != nil {
		return nil, err
	}
	_, last := s.log.GetBounds()
	return s.applyLog(state, applied, min(s.log.GetMetadata().Commit, last.Index))
}

// applyLog loads the state machine from state, which is at applied, and applies and flushes the entries up to lastIndex.
func (s *store) applyLog(
	state *stateDatabase, applied *peerpb.ReplicationAppliedState, lastIndex uint64,
) (*peerpb.ReplicationAppliedState, error) {
	if err := s.loadMachine(state); err != nil {
		return nil, err
	}
	for applied.GetIndex() < lastIndex {
		entries, err := s.log.Entries(applied.GetIndex()+1, lastIndex+1, maxApplyBytes)
		if err != nil {
			return nil, fmt.Errorf("read the entries after index %d: %w", applied.GetIndex(), err)
		}
		if applied, _, err = state.applyEntries(context.Background(), s.machine, applied, entries); err != nil {
			return nil, err
		}
		s.machine.Committed(applied.GetIndex())
	}
	return applied, state.flush()
}
