package store

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tuvalo-exchange/tuvalo/internal/replication/membership"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/raftlog"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/datadir"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/parity"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
)

// Open opens the files and loads the state machine. After damage, it leaves open what it can.
func (s *Store) Open() error { return s.openAndLoad(maxCheckedFileSize) }

// Reopen closes the files, if they are open, and opens them again.
func (s *Store) Reopen() error { return s.reopenFiles(maxCheckedFileSize) }

// ReopenFromParity is Reopen, but first repairs files of any size from their parity.
func (s *Store) ReopenFromParity() error { return s.reopenFiles(math.MaxInt64) }

// Close waits for the readers, closes the files and frees the cache.
func (s *Store) Close() error {
	defer s.cache.Unref()
	return s.CloseFiles()
}

// storeFiles is an open log and state.
type storeFiles struct {
	// log is nil if it is damaged. logRuns then holds what is left of it.
	log     *raftlog.Log
	logRuns []*raftlog.Log
	// state is replaced by the apply worker. Others call UseState.
	state *State
}

// createState replaces whatever is at path with an empty database.
func (s *Store) createState(path string, number uint64) (*State, error) {
	if err := s.directory.FS.RemoveAll(path); err != nil {
		return nil, err
	}
	return openState(path, number, &pebble.Options{FS: s.directory.FS, Cache: s.cache}, s.history, s.logger)
}

func (s *Store) createEmptyState(path string) error {
	state, err := s.createState(path, 0)
	if err != nil {
		return err
	}
	return errors.Join(state.Close(), state.GetFailure())
}

// reopenFiles closes the store, if it is open, and opens it again.
func (s *Store) reopenFiles(maxRepairedFileSize int64) error {
	wasOpen, before := s.isOpen, s.summarizeLog()
	if err := s.CloseFiles(); err != nil && !IsDamage(err) {
		return err
	}
	err := s.openAndLoad(maxRepairedFileSize)
	// Damage to the last record looks like a torn tail, so the log may have lost it.
	if wasOpen && s.summarizeLog() != before {
		s.isTrusted = false
	}
	return err
}

type logSummary struct {
	metadata raftlog.Metadata
	last     raftlog.Position
}

func (s *storeFiles) summarizeLog() (summary logSummary) {
	if s != nil && s.log != nil {
		summary.metadata = s.log.GetMetadata()
		_, summary.last = s.log.GetBounds()
	}
	return summary
}

// openFiles opens the log and the state even if the other is damaged, because a repair here or at a peer may need either.
func (s *Store) openFiles(maxRepairedFileSize int64) (*peerpb.ReplicationAppliedState, error) {
	fileSystem, logPath := s.directory.FS, s.getPath(currentName, logName)
	var logDamage, err error
	s.log, logDamage = raftlog.Open(fileSystem, logPath, s.segmentSize)
	runs := []*raftlog.Log{s.log}
	if logDamage = markDamage(logDamage); IsDamage(logDamage) {
		if s.logRuns, err = raftlog.Salvage(fileSystem, logPath); err != nil {
			return nil, err
		}
		runs = s.logRuns
	} else if logDamage != nil {
		return nil, logDamage
	}
	s.setLogRuns(runs...)

	number, err := s.findStateNumber(runs)
	if err != nil {
		return nil, err
	}
	path := s.getStatePath(number)
	// Damage that remains may be in an obsolete file. If it is not, a read finds it.
	if err := s.repairFiles(parity.NewDirectory(fileSystem, path), maxRepairedFileSize); err != nil && !IsDamage(err) {
		return nil, err
	}
	s.state, err = s.openExistingState(path, number, false)
	if err != nil {
		if err = markDamage(err); IsDamage(err) {
			err = errors.Join(err, logDamage)
		}
		return nil, err
	}
	if s.setState(s.state); logDamage != nil {
		return nil, logDamage
	}
	return s.checkState()
}

// findStateNumber returns the number that the log names. Without a log it
// returns the lowest on disk, because a higher one may be a partly received snapshot.
func (s *Store) findStateNumber(logRuns []*raftlog.Log) (lowest uint64, err error) {
	if len(logRuns) > 0 {
		return logRuns[len(logRuns)-1].GetMetadata().StateNumber, nil
	}
	names, err := s.directory.FS.List(s.getPath(currentName))
	for _, name := range names {
		if number, err := strconv.ParseUint(strings.TrimPrefix(name, statePrefix), 10, 64); err == nil &&
			(lowest == 0 || number < lowest) {
			lowest = number
		}
	}
	return lowest, err
}

func (s *storeFiles) isLogEndUnreadable() bool {
	return len(s.logRuns) > 0 && s.logRuns[len(s.logRuns)-1].IsEndUnreadable()
}

func (s *Store) openAndLoad(maxRepairedFileSize int64) (err error) {
	defer func() { s.hasReadError = errors.Is(err, syscall.EIO) || s.isLogEndUnreadable() }()
	directory := s.directory
	if err := directory.MakeDirectory(RootName); err != nil {
		return err
	}
	names, err := directory.FS.List(s.getPath())
	if err != nil {
		return err
	}
	if !slices.Contains(names, currentName) {
		if err := s.createFiles(); err != nil {
			return fmt.Errorf("create replica: %w", err)
		}
		s.isTrusted = true
	}
	s.isOpen = true
	s.hasQuarantine = slices.ContainsFunc(names, func(name string) bool { return strings.HasPrefix(name, DamagedPrefix) })
	s.hasPendingSuperseded = slices.Contains(names, pendingSupersededName)
	applied, err := s.openFiles(maxRepairedFileSize)
	if err != nil {
		return err
	}
	if _, last := s.log.GetBounds(); s.hasPendingSuperseded && s.supersededBy == nil && max(last.Index, applied.GetIndex()) == 0 {
		if err := s.restoreSupersededFiles(); err != nil {
			return err
		}
		return s.openAndLoad(maxRepairedFileSize)
	}
	if err := s.log.SyncRecovered(); err != nil {
		return err
	}
	if err := s.alignLog(applied); err != nil {
		return err
	}
	keptNames := []string{GetStateName(s.state.number), GetStateName(s.state.number + 1)}
	if err := s.removeDirectories(s.getPath(currentName), statePrefix, keptNames...); err != nil {
		return err
	}
	if err := s.state.deleteChangeLog(); err != nil {
		return err
	}
	return s.LoadMachine(s.state)
}

func (s *Store) createFiles() error {
	directory := s.directory
	if err := directory.FS.RemoveAll(s.getPath(temporaryName)); err != nil {
		return err
	}
	if err := s.createEmptyState(s.getPath(temporaryName, GetStateName(1))); err != nil {
		return err
	}
	if err := raftlog.Create(directory.FS, s.getPath(temporaryName, logName),
		raftlog.Metadata{RaftID: membership.NewRandomID(), StateNumber: 1}); err != nil {
		return err
	}
	if err := directory.SyncDirectory(RootName + "/" + temporaryName); err != nil {
		return err
	}
	if err := directory.FS.Rename(s.getPath(temporaryName), s.getPath(currentName)); err != nil {
		return err
	}
	return directory.SyncDirectory(RootName)
}

// checkState returns the applied state if the log continues it.
func (s *storeFiles) checkState() (*peerpb.ReplicationAppliedState, error) {
	applied, err := ReadAppliedState(s.state.db)
	if err != nil {
		return nil, markDamage(err)
	}
	if base, _ := s.log.GetBounds(); applied.GetIndex() < base.Index {
		return nil, fmt.Errorf("state database ends at index %d, but the Raft log starts after %d: %w",
			applied.GetIndex(), base.Index, datadir.ErrCorrupt)
	}
	return applied, nil
}

// alignLog restarts the log at applied if the log lacks that entry: after a
// bootstrap, or when the log's tail is lost.
func (s *storeFiles) alignLog(applied *peerpb.ReplicationAppliedState) error {
	if s.log.HasEntry(applied.GetIndex(), applied.GetTerm()) {
		return nil
	}
	metadata := s.log.GetMetadata()
	metadata.Commit = applied.GetIndex()
	if metadata.Term < applied.GetTerm() {
		metadata.Term, metadata.Vote = applied.GetTerm(), 0
	}
	return s.log.Reset(metadata, raftlog.Position{Term: applied.GetTerm(), Index: applied.GetIndex()})
}

func (s *storeFiles) close() (err error) {
	if s.log != nil {
		err = s.log.Close()
	}
	for _, run := range s.logRuns {
		err = errors.Join(err, run.Close())
	}
	if s.state != nil {
		err = errors.Join(err, s.state.Close())
	}
	return err
}

// CloseFiles waits for the readers, and closes the log and the state.
func (s *Store) CloseFiles() error {
	s.setState(nil)
	s.setLogRuns()
	files := s.storeFiles
	s.storeFiles, s.isOpen = storeFiles{}, false
	return files.close()
}

func (s *Store) openExistingState(path string, number uint64, isReadOnly bool) (*State, error) {
	options := &pebble.Options{FS: s.directory.FS, Cache: s.cache, ErrorIfNotExists: true, ReadOnly: isReadOnly}
	return openState(path, number, options, s.history, s.logger)
}
