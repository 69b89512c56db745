package store

import (
	"errors"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tuvalo-exchange/tuvalo/internal/replication/raftlog"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/pebbletable"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
)

// sharedFiles lets any goroutine read the files of a store, also while they are damaged.
type sharedFiles struct {
	stateMutex sync.Mutex
	// state is nil while the database is not open.
	state *State

	logMutex sync.RWMutex
	// logRuns is the open log, or the runs of a damaged one.
	logRuns []*raftlog.Log
}

// ViewState calls read with a snapshot of the current state.
func (s *Store) ViewState(read func(state pebble.Reader) error) error {
	return s.UseState(func(state *State) error { return state.View(read) })
}

// UseState keeps the current state database open while use runs.
func (s *Store) UseState(use func(*State) error) error {
	s.shared.stateMutex.Lock()
	state := s.shared.state
	if state == nil {
		s.shared.stateMutex.Unlock()
		return ErrUnavailable
	}
	state.readers.Add(1)
	s.shared.stateMutex.Unlock()
	defer state.readers.Done()
	return use(state)
}

func (s *Store) setState(state *State) {
	s.shared.stateMutex.Lock()
	defer s.shared.stateMutex.Unlock()
	s.shared.state = state
}

// ReadApplied returns nil if the state is unreadable.
func (s *Store) ReadApplied() (applied *peerpb.ReplicationAppliedState) {
	_ = s.UseState(func(state *State) (err error) { // An error leaves applied nil.
		applied, err = ReadAppliedState(state.db)
		return err
	})
	return applied
}

// IsStateDamaged reports whether the open state has damage that is not repaired yet.
func (s *Store) IsStateDamaged() bool {
	return IsDamage(s.UseState((*State).GetDamage))
}

// setLogRuns sets the result of AcquireLogRuns. It waits for the readers of the previous runs.
func (s *Store) setLogRuns(runs ...*raftlog.Log) {
	s.shared.logMutex.Lock()
	defer s.shared.logMutex.Unlock()
	s.shared.logRuns = runs
}

// ReadLogMetadata returns the zero value if nothing of the log is readable.
func (s *Store) ReadLogMetadata() raftlog.Metadata {
	s.shared.logMutex.RLock()
	defer s.shared.logMutex.RUnlock()
	if runs := s.shared.logRuns; len(runs) > 0 {
		return runs[len(runs)-1].GetMetadata()
	}
	return raftlog.Metadata{}
}

// HasUnappliedEntries reports whether the log, or what is left of it, goes beyond the applied state.
func (s *Store) HasUnappliedEntries() bool {
	appliedIndex := s.ReadApplied().GetIndex()
	s.shared.logMutex.RLock()
	defer s.shared.logMutex.RUnlock()
	return slices.ContainsFunc(s.shared.logRuns, func(run *raftlog.Log) bool {
		_, last := run.GetBounds()
		return last.Index > appliedIndex
	})
}

// AcquireLogRuns returns the open log, or the intact runs of a damaged one. They stay open until release is called.
func (s *Store) AcquireLogRuns() (runs []*raftlog.Log, release func()) {
	s.shared.logMutex.RLock()
	return s.shared.logRuns, s.shared.logMutex.RUnlock
}

// FindTableValues reads keys from each table of the database with number, also from below a damaged block.
func (s *Store) FindTableValues(number uint64, keys [][]byte) (map[string][]byte, error) {
	return pebbletable.FindValues(s.directory.FS, s.getStatePath(number), keys)
}

// ErrUnavailable is the error of a call that needs open files or a running replica.
var ErrUnavailable = errors.New("replica is stopped or is replacing its files")
