package keypool

import (
	"math"
	"time"
)

// A low thread priority does not protect a process whose other work already takes much of its cores: with a pool
// thread on every core, each step of that work takes two to three times as long. See journal/intake-beside-pairings.md.
const (
	// The pool has all its threads while the other work takes up to lightCPUShare of the cores, and one from heavyCPUShare on.
	lightCPUShare = 0.125
	heavyCPUShare = 0.4
	// maxThrottleTime lets a backlog use every core. Admission would take idle cores for spare capacity.
	maxThrottleTime = 300 * time.Millisecond
	// minIdleTime is the shortest pause that ends a burst of tasks, and that gives a usable CPU sample.
	minIdleTime = 20 * time.Millisecond
)

// throttle limits the threads of a burst of tasks by the CPU time that the process has used since the previous burst.
type throttle struct {
	coreCount int
	// readCPUTime is nil in a pool that is never throttled.
	readCPUTime func() time.Duration
	// idleSince is zero while the pool has tasks. idleCPUTime is what readCPUTime returned at that time.
	idleSince   time.Time
	idleCPUTime time.Duration
	// threadLimit applies before limitedUntil.
	threadLimit  int
	limitedUntil time.Time
}

func (t *throttle) recordIdle() {
	if t.readCPUTime != nil && t.idleSince.IsZero() {
		t.idleSince, t.idleCPUTime = time.Now(), t.readCPUTime()
	}
}

func (t *throttle) recordBusy() {
	if idleTime := time.Since(t.idleSince); !t.idleSince.IsZero() && idleTime >= minIdleTime {
		cpuShare := float64(t.readCPUTime()-t.idleCPUTime) / float64(idleTime) / float64(t.coreCount)
		threadShare := (heavyCPUShare - cpuShare) / (heavyCPUShare - lightCPUShare)
		t.threadLimit = min(max(int(math.Ceil(threadShare*float64(t.coreCount))), 1), t.coreCount)
		t.limitedUntil = time.Now().Add(maxThrottleTime)
	}
	t.idleSince = time.Time{}
}

func (t *throttle) getThreadLimit() int {
	if time.Now().Before(t.limitedUntil) {
		return t.threadLimit
	}
	return t.coreCount
}
