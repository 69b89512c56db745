package admission

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"
)

const (
	// batchSpacing is the least time between two batches that are not full. A probe and a log entry cost as much
	// as several bids, and the point check takes 8 points at once. See journal/intake-speed.md.
	batchSpacing = 4 * time.Millisecond
	// A batch is full at either of these sizes.
	fullBatchBids   = 256
	fullBatchWeight = 512 << 10
	// maxInFlightWeight bounds the bids between the queue and their verdicts. If the log is the bottleneck, the
	// excess then waits where it can be refused, and not in front of a round's close.
	maxInFlightWeight = 8 << 20
	// checkShare is the part of the cores' time that checks of signatures and points may take while there is
	// no headroom. It is not zero, so that a backlog of rounds or a busy neighbour cannot stop all bidding.
	checkShare = 0.2
)

// checkBudget limits the time of checks, and with it the rate of admission.
type checkBudget struct {
	headroom *headroom
	// cores has one element for each batch that is being checked.
	cores chan struct{}
	// microseconds is charged after a check, so it may be in debt.
	microseconds *rate.Limiter
}

func newCheckBudget(coreCount int) *checkBudget {
	perSecond := checkShare * float64(coreCount) * 1e6
	return &checkBudget{
		headroom: newHeadroom(coreCount, newCPUReader(coreCount), time.Now()),
		cores:    make(chan struct{}, (coreCount+1)/2), microseconds: rate.NewLimiter(rate.Limit(perSecond), int(perSecond/4)),
	}
}

// acquireCore returns the function to which the caller reports the time of its check.
func (b *checkBudget) acquireCore(ctx context.Context) (releaseCore func(used time.Duration), _ error) {
	b.cores <- struct{}{} // Checks wait for nothing, so a core is free soon.
	if !b.headroom.isExhausted(time.Now()) {
		return func(time.Duration) { <-b.cores }, nil
	}
	return func(used time.Duration) {
		b.microseconds.ReserveN(time.Now(), min(int(used.Microseconds()), b.microseconds.Burst()))
		<-b.cores
	}, b.microseconds.Wait(ctx)
}

// Run dispatches batches until ctx ends.
func (a *Admitter) Run(ctx context.Context) error {
	var batches sync.WaitGroup
	defer batches.Wait()
	budget, inFlight := newCheckBudget(a.CoreCount), semaphore.NewWeighted(maxInFlightWeight)
	for nextAt := time.Now(); ; nextAt = time.Now().Add(batchSpacing) {
		if err := a.waitForBatch(ctx, nextAt); err != nil {
			return err
		}
		releaseCore, err := budget.acquireCore(ctx)
		if err != nil {
			return err
		}
		outcomes, weight := a.queue.takeBatch(time.Now())
		if len(outcomes) == 0 {
			releaseCore(0)
			continue
		}
		charged := int64(min(weight, maxInFlightWeight))
		if err := inFlight.Acquire(ctx, charged); err != nil {
			return err
		}
		batches.Go(func() {
			defer inFlight.Release(charged)
			a.processBatch(ctx, outcomes, releaseCore)
		})
	}
}

// waitForBatch returns once the queue holds a full batch, or any bid from earliest on.
func (a *Admitter) waitForBatch(ctx context.Context, earliest time.Time) error {
	for {
		var spacing <-chan time.Time
		switch bidCount, delay := a.queue.getBidCount(), time.Until(earliest); {
		case bidCount >= fullBatchBids || (bidCount > 0 && delay <= 0):
			return nil
		case bidCount > 0:
			spacing = time.After(delay)
		}
		select {
		case <-a.queue.ready:
		case <-spacing:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}
