package scenario

import (
	"context"
	"sync"
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/testing/checker"
)

const (
	pauseProbeInterval = 10 * time.Millisecond
	// minPauseDuration is above the scheduling delays of a busy process, and far below any promised deadline.
	minPauseDuration = 100 * time.Millisecond
)

// Pause is an interval in which the recording process did not run. It is a diagnostic, and excuses no violation.
type Pause struct {
	// Start is for comparison with the nodes' logs, and OffsetMs with the scenario's events.
	Start      time.Time `json:"start"`
	OffsetMs   Figure    `json:"offset_ms"`
	DurationMs Figure    `json:"duration_ms"`
}

// recordPauses records until ctx ends or stop is called. It reads the wall clock, as the latencies do,
// because the monotonic clock may stand still while a virtual machine is suspended.
func recordPauses(ctx context.Context, loadStart checker.Instant) (stop func() []Pause) {
	ctx, cancel := context.WithCancel(ctx)
	var pauses []Pause
	var probe sync.WaitGroup
	previous := checker.Now()
	probe.Go(func() {
		for isRunning := true; isRunning; {
			isRunning = sleepUntil(ctx, previous.Add(pauseProbeInterval))
			now := checker.Now()
			if now.Sub(previous) >= minPauseDuration {
				pauses = append(pauses, Pause{
					Start: time.Unix(0, int64(previous)).UTC(), OffsetMs: measureMillis(loadStart, previous), DurationMs: measureMillis(previous, now),
				})
			}
			previous = now
		}
	})
	return func() []Pause {
		cancel()
		probe.Wait()
		return pauses
	}
}
