package admission

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"
)

const (
	// A batch is full at either of these sizes.
	fullBatchBids   = 256
	fullBatchWeight = 512 << 10
	// maxInFlightWeight bounds the bids between the queue and their verdicts. If the log is the bottleneck, the
	// excess then waits where it can be refused, and not in front of a round's close.
	maxInFlightWeight = 8 << 20
	// checkShare is the part of the cores' time that checks of signatures and points may take in the long run.
	// An admitted bid costs several times as much again, to replicate and to open. With a larger share a gateway
	// would admit bids faster than it can open them.
	checkShare = 0.2
)

// checkBudget limits the CPU time of checks.
type checkBudget struct {
	// cores has one element for each batch that is being checked.
	cores chan struct{}
	// microseconds is charged after a check, so it may be in debt.
	microseconds *rate.Limiter
}

func newCheckBudget(coreCount int) *checkBudget {
	perSecond := checkShare * float64(coreCount) * 1e6
	return &checkBudget{make(chan struct{}, coreCount), rate.NewLimiter(rate.Limit(perSecond), int(perSecond))}
}

func (b *checkBudget) acquireCore(ctx context.Context) error {
	b.cores <- struct{}{} // Checks wait for nothing, so a core is free soon.
	return b.microseconds.Wait(ctx)
}

func (b *checkBudget) releaseCore(used time.Duration) {
	b.microseconds.ReserveN(time.Now(), min(int(used.Microseconds()), b.microseconds.Burst()))
	<-b.cores
}

// Run dispatches batches until ctx ends.
func (a *Admitter) Run(ctx context.Context) error {
	var batches sync.WaitGroup
	defer batches.Wait()
	budget, inFlight := newCheckBudget(a.CoreCount), semaphore.NewWeighted(maxInFlightWeight)
	for {
		for a.queue.getBidCount() == 0 {
			select {
			case <-a.queue.ready:
			case <-ctx.Done():
				return ctx.Err()
			}
		}
		if err := budget.acquireCore(ctx); err != nil {
			return err
		}
		outcomes, weight := a.queue.takeBatch(time.Now())
		if len(outcomes) == 0 {
			budget.releaseCore(0)
			continue
		}
		charged := int64(min(weight, maxInFlightWeight))
		if err := inFlight.Acquire(ctx, charged); err != nil {
			return err
		}
		batches.Go(func() {
			defer inFlight.Release(charged)
			a.processBatch(ctx, outcomes, budget.releaseCore)
		})
	}
}
