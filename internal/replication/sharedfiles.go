package replication

import (
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/raftlog"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
)

// sharedFiles lets any goroutine read the files of a store, also while they are damaged.
type sharedFiles struct {
	stateMutex sync.Mutex
	// state is nil while the database is not open.
	state *stateDatabase

	logMutex sync.RWMutex
	// logRuns is the open log, or the runs of a damaged one.
	logRuns []*raftlog.Log
}

func (s *store) viewState(read func(state pebble.Reader) error) error {
	return s.useState(func(state *stateDatabase) error { return state.view(read) })
}

// useState keeps the current state database open while use runs.
func (s *store) useState(use func(*stateDatabase) error) error {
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

func (s *store) setState(state *stateDatabase) {
	s.shared.stateMutex.Lock()
	defer s.shared.stateMutex.Unlock()
	s.shared.state = state
}

// readApplied returns nil if the state is unreadable.
func (s *store) readApplied() (applied *peerpb.ReplicationAppliedState) {
	_ = s.useState(func(state *stateDatabase) (err error) { // An error leaves applied nil.
		applied, err = readAppliedState(state.db)
		return err
	})
	return applied
}

func (s *store) isStateDamaged() bool {
	return isDamage(s.useState((*stateDatabase).getDamage))
}

// setLogRuns sets what readEntries serves. It waits for the readers of the previous runs.
func (s *store) setLogRuns(runs ...*raftlog.Log) {
	s.shared.logMutex.Lock()
	defer s.shared.logMutex.Unlock()
	s.shared.logRuns = runs
}

// readLogMetadata returns the zero value if nothing of the log is readable.
func (s *store) readLogMetadata() raftlog.Metadata {
	s.shared.logMutex.RLock()
	defer s.shared.logMutex.RUnlock()
	if runs := s.shared.logRuns; len(runs) > 0 {
		return runs[len(runs)-1].GetMetadata()
	}
	return raftlog.Metadata{}
}

func (s *store) hasUnappliedEntries() bool {
	appliedIndex := s.readApplied().GetIndex()
	s.shared.logMutex.RLock()
	defer s.shared.logMutex.RUnlock()
	return slices.ContainsFunc(s.shared.logRuns, func(run *raftlog.Log) bool {
		_, last := run.GetBounds()
		return last.Index > appliedIndex
	})
}
