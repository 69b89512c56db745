package releasedriver

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// backlogYieldTime is how long other work stays paused after a backlog's latest progress.
// Clients verify its last releases in that time.
const backlogYieldTime = 600 * time.Millisecond

// backlogGate holds up other work while a large backlog is advancing.
type backlogGate struct {
	// busyUntil is in the future while a backlog is advancing.
	busyUntil atomic.Pointer[time.Time]
	// backlogStart is the first round that was not released when that backlog began to advance.
	backlogStart atomic.Uint64
}

func (g *backlogGate) recordBacklogProgress(now time.Time, releasedThrough network.Round) {
	if until := g.busyUntil.Load(); until == nil || now.After(*until) {
		g.backlogStart.Store(uint64(releasedThrough) + 1)
	}
	g.busyUntil.Store(new(now.Add(backlogYieldTime)))
}

// YieldToBacklog waits while a large backlog is advancing. Its releases are due
// within 3 s, so work without a deadline should leave them the cores.
func (g *backlogGate) YieldToBacklog(ctx context.Context) {
	for until := g.busyUntil.Load(); until != nil && time.Until(*until) > 0 && wakeup.Sleep(ctx, time.Until(*until)); {
		until = g.busyUntil.Load()
	}
}
