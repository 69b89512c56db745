package releasedriver

import (
	"context"
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
)

// backlogYieldTime is how long other work stays paused after a backlog's latest progress.
// Clients verify its last releases in that time.
const backlogYieldTime = 600 * time.Millisecond

func (r *Releaser) recordBacklogProgress(now time.Time) {
	if until := r.busyUntil.Load(); until == nil || now.After(*until) {
		r.backlogStart.Store(uint64(r.view.Load().releasedThrough) + 1)
	}
	r.busyUntil.Store(new(now.Add(backlogYieldTime)))
}

// YieldToBacklog waits while a large backlog is advancing. Its releases are due
// within 3 s, so work without a deadline should leave them the cores.
func (r *Releaser) YieldToBacklog(ctx context.Context) {
	for until := r.busyUntil.Load(); until != nil && time.Until(*until) > 0 && wakeup.Sleep(ctx, time.Until(*until)); {
		until = r.busyUntil.Load()
	}
}
