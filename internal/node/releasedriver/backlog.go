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
	// dueRound is the latest trigger.
	dueRound atomic.Uint64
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

// yieldKeyToBacklog is YieldToBacklog for the pairings of round, if it is part of that backlog and that is short.
func (g *backlogGate) yieldKeyToBacklog(ctx context.Context, round network.Round) {
	if start := g.start.Load(); start != nil && round >= start.round && g.dueRound.Load() < uint64(start.round)+maxShortBacklog {
		ctx, cancel := context.WithDeadline(ctx, start.time.Add(maxKeyYieldTime))
		defer cancel()
		g.YieldToBacklog(ctx)
	}
}
