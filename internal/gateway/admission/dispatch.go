package admission

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
)

const (
	// batchSpacing is the least time between two batches that are not full. A probe and a log entry cost as much
	// as several bids, and the point check takes 8 points at once. See journal/intake-speed.md.
	batchSpacing = 4 * time.Millisecond
	// busyBatchSpacing replaces it without headroom, so that no bid is refused while larger batches would make room.
	busyBatchSpacing = 25 * time.Millisecond
	// A batch is full at either of these sizes.
	fullBatchBids   = 256
	fullBatchWeight = 512 << 10
	// maxPreparingBytes bounds the bids between the queue and the window. While the window is full, the bound is
	// what the log commits during a probe and preparationSlack. The excess waits where traders take turns.
	maxPreparingBytes = 8 << 20
	preparationSlack  = 40 * time.Millisecond
	// While the window is full, a batch takes at most 1/batchesPerWindow of it.
	batchesPerWindow = 8
	// shedInterval is how often the queue sheds while no batch can leave it.
	shedInterval = 25 * time.Millisecond
	// Without headroom, checks of signatures and points may take a part of the cores' time that falls from maxCheckShare
	// to minCheckShare as the lack of idle time adds up. The gateway so settles at its capacity; switching between no limit
	// and the lowest lost a quarter of it. The lowest is not zero, so that a backlog of rounds or a busy neighbour cannot
	// stop all bidding. See journal/overload.md.
	maxCheckShare = 0.6
	minCheckShare = 0.2
)

// checkBudget limits the time of checks, and with it the rate of admission.
type checkBudget struct {
	headroom *headroom
	// cores has one element for each batch that is being checked.
	cores chan struct{}
	// microseconds is charged after a check, so it may be in debt.
	microseconds *rate.Limiter
}

func newCheckBudget(coreCount int, readCPU func() cpuTimes) *checkBudget {
	perSecond := minCheckShare * float64(coreCount) * 1e6
	return &checkBudget{
		headroom: newHeadroom(coreCount, readCPU, time.Now()),
		cores:    make(chan struct{}, (coreCount+1)/2), microseconds: rate.NewLimiter(rate.Limit(perSecond), int(perSecond/4)),
	}
}

// getBatchSpacing returns the delay after a batch of bidCount bids that was not full.
func (b *checkBudget) getBatchSpacing(bidCount int) time.Duration {
	// After a single bid, the cores are busy with something else.
	if b.headroom.getDeficit() > 0 && bidCount > 1 {
		return busyBatchSpacing
	}
	return batchSpacing
}

// acquireCore returns the function to which the caller reports the time of its check.
func (b *checkBudget) acquireCore(ctx context.Context) (releaseCore func(used time.Duration), _ error) {
	b.cores <- struct{}{} // Checks wait for nothing, so a core is free soon.
	if !b.headroom.isExhausted(time.Now()) {
		return func(time.Duration) { <-b.cores }, nil
	}
	share := maxCheckShare - (maxCheckShare-minCheckShare)*b.headroom.getDeficit()
	b.microseconds.SetLimit(rate.Limit(share * float64(b.headroom.coreCount) * 1e6))
	return func(used time.Duration) {
		b.microseconds.ReserveN(time.Now(), min(int(used.Microseconds()), b.microseconds.Burst()))
		<-b.cores
	}, b.microseconds.Wait(ctx)
}

// preparation counts the bytes that have left the queue, and wait for their checks, their probe or the window.
type preparation struct {
	byteCount atomic.Int64
	// shrunk is signalled when byteCount falls.
	shrunk chan struct{}
}

// Run dispatches batches until ctx ends.
func (a *Admitter) Run(ctx context.Context) error {
	var batches sync.WaitGroup
	defer batches.Wait()
	batches.Go(func() { a.statuses.runCatchUps(ctx) })
	batches.Go(func() { a.statuses.runReads(ctx) })
	batches.Go(func() { a.releaseHeldBids(ctx) })
	budget, preparing := newCheckBudget(a.CoreCount, newCPUReader(a.CPU, a.CoreCount)), &preparation{shrunk: make(chan struct{}, 1)}
	for nextAt := time.Now(); ; {
		if err := a.waitForBatch(ctx, nextAt); err != nil {
			return err
		}
		if err := a.waitForRoom(ctx, preparing); err != nil {
			return err
		}
		releaseCore, err := budget.acquireCore(ctx)
		if err != nil {
			return err
		}
		maxWeight, _ := a.getDispatchLimits()
		outcomes := a.queue.takeBatch(time.Now(), maxWeight)
		if len(outcomes) >= fullBatchBids || countRequests(outcomes) >= minOverloadRequests {
			outcomes = shedLateBids(outcomes, a.predictCutoffRound(), budget.headroom.getDeficit() > 0 || a.isInputDelayed())
		}
		if len(outcomes) == 0 {
			releaseCore(0)
			continue
		}
		if countWeight(outcomes) < maxWeight {
			nextAt = time.Now().Add(budget.getBatchSpacing(len(outcomes)))
		}
		// One trader's large request is never split here, and must leave room for the others.
		charged := int64(min(countBytes(outcomes), a.window.getSize()/4))
		preparing.byteCount.Add(charged)
		batches.Go(func() {
			a.processBatch(ctx, outcomes, releaseCore, func() {
				preparing.byteCount.Add(-charged)
				wakeup.Signal(preparing.shrunk)
			})
		})
	}
}

func (a *Admitter) getDispatchLimits() (batchWeight, preparingBytes int) {
	if !a.window.isFull() {
		return fullBatchWeight, maxPreparingBytes
	}
	preparationTime := time.Duration(a.probeDuration.Load()) + preparationSlack
	return min(a.window.getSize()/batchesPerWindow, fullBatchWeight), min(a.window.estimateCommittedBytes(preparationTime), maxPreparingBytes)
}

// waitForRoom returns once another batch may be prepared. Refusals do not wait for that.
func (a *Admitter) waitForRoom(ctx context.Context, preparing *preparation) error {
	shedAt := time.Now()
	for {
		if _, limit := a.getDispatchLimits(); preparing.byteCount.Load() < int64(limit) {
			return nil
		}
		if !wakeup.Wait(ctx, preparing.shrunk, shedInterval) {
			return ctx.Err()
		}
		if now := time.Now(); now.Sub(shedAt) >= shedInterval {
			a.detectStall()
			a.queue.shedOverdue(now)
			shedAt = now
		}
	}
}

// detectStall makes the queue send clients to another gateway if the log has stopped. The next commit undoes that.
func (a *Admitter) detectStall() {
	if a.window.isStalled() {
		a.queue.isStalled.Store(true)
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
