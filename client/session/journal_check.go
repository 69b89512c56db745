package session

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"
)

// No file of a journal shows that all of them are an old backup, or were deleted. The gateways do: they keep each
// session's highest stored number, also under each path at which its journal has stored a bid or been checked.

var errBehind = errors.New("the gateways have stored bids that it lacks, because it is an old backup or a copy, or a journal at this path was deleted; " + recoveryAdvice)

// journalCheck compares a journal with the gateways, once after it is opened.
type journalCheck struct {
	// lastNumber is the journal's highest number when it last was, or could have been, checked.
	lastNumber uint64
	querying   *semaphore.Weighted
	hasPassed  atomic.Bool

	// mutex orders the changes of manifestState.UncheckedNumber, which isUnchecked mirrors.
	mutex       sync.Mutex
	isUnchecked bool
}

// checkJournal returns nil once the gateways have confirmed that the journal has every stored bid of its session.
// Until then no bid is sent, and no failure is an answer. A journal that is behind fails for good.
func (s *Session) checkJournal(ctx context.Context) error {
	if s.journal == nil || s.journal.check.hasPassed.Load() {
		return nil
	}
	check := &s.journal.check
	if check.querying.Acquire(ctx, 1) != nil {
		return fmt.Errorf("check the journal against the gateways: %w", context.Cause(ctx))
	}
	defer check.querying.Release(1)
	if err := s.journal.getFailure(); err != nil || check.hasPassed.Load() {
		return err
	}
	progress, err := s.sequence.FetchProgress(ctx, s.trader)
	if err != nil {
		return fmt.Errorf("check the journal against the gateways: %w", err)
	}
	if progress.LastNumber > check.lastNumber || (check.lastNumber == 0 && progress.HasRelatedSession) {
		_ = s.journal.directory.RecordFailure(errBehind) // getFailure returns it.
		return s.journal.getFailure()
	}
	check.mutex.Lock()
	defer check.mutex.Unlock()
	if check.isUnchecked && s.journal.saveChange(func(state *manifestState) { state.UncheckedNumber = nil }) != nil {
		return s.journal.getFailure()
	}
	check.hasPassed.Store(true)
	return nil
}

// markUnchecked precedes the record of a bid for which checkJournal has failed. Its number must not make the journal look current after a restart.
func (j *journal) markUnchecked() {
	j.check.mutex.Lock()
	defer j.check.mutex.Unlock()
	if !j.check.isUnchecked && !j.check.hasPassed.Load() {
		j.check.isUnchecked = true
		_ = j.saveChange(func(state *manifestState) { state.UncheckedNumber = &j.check.lastNumber }) // The record's commit fails too.
	}
}
