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

// maxKeyYieldTime after a backlog's start, its rounds open beside its release. Each has to open within 3 s of its own release.
const maxKeyYieldTime = 2 * time.Second

// A backlog above maxShortBacklog rounds outlasts maxKeyYieldTime, which would then only leave the gateways idle.
const maxShortBacklog = 1024

// backlogGate holds up other work while a large backlog is advancing.
type backlogGate struct {
	// busyUntil is in the future while a backlog is advancing.
	busyUntil atomic.Pointer[time.Time]
	start     atomic.Pointer[backlogStart]
}

// backlogStart is the time at which the latest backlog began to advance, and the first round that was not released then.
type backlogStart struct {
	time  time.Time
	round network.Round
}

func (g *backlogGate) recordBacklogProgress(now time.Time, releasedThrough network.Round) {
	if until := g.busyUntil.Load(); until == nil || now.After(*until) {
		g.start.Store(&backlogStart{now, releasedThrough + 1})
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

// isBacklogShort reports whether the latest backlog, if it reaches up to due, has at most maxShortBacklog rounds.
func (g *backlogGate) isBacklogShort(due network.Round) bool {
	start := g.start.Load()
	return start == nil || due < start.round+maxShortBacklog
}

// yieldKeyToBacklog is YieldToBacklog for the pairings of round, if it is part of that backlog.
func (g *backlogGate) yieldKeyToBacklog(ctx context.Context, round network.Round) {
	if start := g.start.Load(); start != nil && round >= start.round {
		ctx, cancel := context.WithDeadline(ctx, start.time.Add(maxKeyYieldTime))
		defer cancel()
		g.YieldToBacklog(ctx)
	}
}
