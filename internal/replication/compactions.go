package replication

import (
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
)

// compactionScheduler starts no compaction before pebble.Open has succeeded. A failed
// Open frees its caches without waiting for one, which then panics.
type compactionScheduler struct {
	*pebble.ConcurrencyLimitScheduler
	isOpen atomic.Bool
}

func newCompactionScheduler() *compactionScheduler {
	// Pebble exports only this form of its default scheduler. grantWaiting replaces the timer that it lacks.
	return &compactionScheduler{ConcurrencyLimitScheduler: pebble.NewConcurrencyLimitSchedulerWithNoPeriodicGrantingForTest()}
}

// TrySchedule implements pebble.CompactionScheduler.
func (s *compactionScheduler) TrySchedule() (bool, pebble.CompactionGrantHandle) {
	if !s.isOpen.Load() {
		return false, nil
	}
	return s.ConcurrencyLimitScheduler.TrySchedule()
}

// grantWaiting starts the compactions that the concurrency limit now allows. It may
// be called once the database is open.
func (s *compactionScheduler) grantWaiting() {
	s.isOpen.Store(true)
	// Returning a grant passes all free ones on.
	if isGranted, grant := s.TrySchedule(); isGranted {
		grant.Done()
	}
}
