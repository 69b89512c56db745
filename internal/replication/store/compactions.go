package store

import (
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
)

// compactionScheduler is a pebble.CompactionScheduler that can be paused. It is paused
// until pebble.Open has succeeded, because a failed Open frees its caches under a running
// compaction, and while a table is damaged, because Pebble retries without a delay.
type compactionScheduler struct {
	db           pebble.DBForCompaction
	isEnabled    atomic.Bool
	runningCount atomic.Int64

	// grantMutex lets Unregister wait for a call into db.
	grantMutex     sync.Mutex
	isUnregistered bool
}

func (s *compactionScheduler) pause() { s.isEnabled.Store(false) }

func (s *compactionScheduler) resume() {
	s.isEnabled.Store(true)
	s.grantWaiting()
}

// grantWaiting starts the compactions that TrySchedule has refused and now allows.
func (s *compactionScheduler) grantWaiting() {
	s.grantMutex.Lock()
	defer s.grantMutex.Unlock()
	for !s.isUnregistered {
		if isWaiting, _ := s.db.GetWaitingCompaction(); !isWaiting {
			return
		}
		if isGranted, _ := s.TrySchedule(); !isGranted {
			return
		}
		if !s.db.Schedule(s) {
			s.runningCount.Add(-1)
			return
		}
	}
}

func (s *compactionScheduler) Register(_ int, db pebble.DBForCompaction) { s.db = db }

func (s *compactionScheduler) Unregister() {
	s.grantMutex.Lock()
	defer s.grantMutex.Unlock()
	s.isUnregistered = true
}

func (s *compactionScheduler) TrySchedule() (bool, pebble.CompactionGrantHandle) {
	for s.isEnabled.Load() {
		count := s.runningCount.Load()
		if count >= int64(s.db.GetAllowedWithoutPermission()) {
			break
		}
		if s.runningCount.CompareAndSwap(count, count+1) {
			return true, s
		}
	}
	return false, nil
}

func (s *compactionScheduler) Done() {
	s.runningCount.Add(-1)
	s.grantWaiting()
}

func (*compactionScheduler) UpdateGetAllowedWithoutPermission()                {}
func (*compactionScheduler) Started()                                          {}
func (*compactionScheduler) MeasureCPU(pebble.CompactionGoroutineKind)         {}
func (*compactionScheduler) CumulativeStats(pebble.CompactionGrantHandleStats) {}
