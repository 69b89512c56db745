package client

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/tuvalo-exchange/tuvalo/network"
)

const (
	// cutoffLifetime is how long FindNextRound goes on without a query, unless a bid is too late.
	cutoffLifetime = 5 * time.Second
	// nextRoundSlack covers sealing with a round's first pairing, the spacing of batches and short pauses.
	nextRoundSlack = 25 * time.Millisecond
	// maxFirstLatency is that of four regions. One election inflates a gateway's needed margin for a minute, and an outage a query.
	maxFirstLatency = 250 * time.Millisecond
)

// cutoffTracker lets FindNextRound follow the cutoffs by the monotonic clock.
type cutoffTracker struct {
	latest   atomic.Pointer[cutoffObservation]
	querying *semaphore.Weighted
}

type cutoffObservation struct {
	Progress
	// networkTime is the nodes' time at receivedAt.
	receivedAt, networkTime time.Time
	// firstLatency estimates the latency of a client that has submitted no bid.
	firstLatency time.Duration
}

func (o *cutoffObservation) isCurrent() bool {
	// The wall clock also counts the time of a suspension.
	return o != nil && max(time.Since(o.receivedAt), time.Since(o.receivedAt.Round(0))) < cutoffLifetime
}

// dropObservation follows a bid that was sent at sentAt and came too late, perhaps because of a new cutoff margin.
// A later observation stays, so that a burst of refusals makes one query.
func (t *cutoffTracker) dropObservation(sentAt time.Time) {
	if o := t.latest.Load(); o != nil && o.receivedAt.Before(sentAt) {
		t.latest.CompareAndSwap(o, nil)
	}
}

// FindNextRound returns the first round that a bid can still reach if it is sealed and submitted within delay, which is
// usually 0. Unlike FindRoundAfter(ctx, 1), it skips a round whose cutoff is nearer than this client's bids take to be stored,
// and it rarely asks a gateway. A fault can still make the bid too late. Do not then seal its payload for a
// later round without thought, because the first ciphertext becomes readable with its own round.
func (c *Client) FindNextRound(ctx context.Context, delay time.Duration) (network.Round, error) {
	for isRepeated := false; ; isRepeated = true {
		o, err := c.fetchCutoffObservation(ctx)
		if err != nil {
			return 0, err
		}
		trigger := c.triggers.latest.Load()
		latency := c.latency.estimateHighLatency(o.firstLatency)
		storedAt := o.networkTime.Add(time.Since(o.receivedAt) + delay + latency + nextRoundSlack)
		lastMissed := max(c.genesis.GetDueRound(storedAt.Add(max(o.cutoffMargin, c.triggers.sendMargin))), o.CutoffRound, o.FirstScheduledRound-1)
		// getLastDueRound takes a forward step of the wall clock for a suspension, and forgets a small lead. A session never returns to an earlier round.
		lastDue := c.triggers.getLastDueRound(c.genesis)
		hasForgottenLead := lastDue > lastMissed && time.Since(trigger.receivedAt) > smallLeadLifetime
		if lastMissed = max(lastMissed, lastDue); trigger.isCurrent() && (isRepeated || !hasForgottenLead) {
			return lastMissed + 1, c.genesis.CheckRound(lastMissed + 1)
		}
		c.cutoffs.latest.CompareAndSwap(o, nil)
	}
}

func (c *Client) fetchCutoffObservation(ctx context.Context) (*cutoffObservation, error) {
	if o := c.cutoffs.latest.Load(); o.isCurrent() {
		return o, nil
	}
	if err := c.cutoffs.querying.Acquire(ctx, 1); err != nil {
		return nil, context.Cause(ctx)
	}
	defer c.cutoffs.querying.Release(1)
	if o := c.cutoffs.latest.Load(); o.isCurrent() {
		return o, nil
	}
	sentAt := time.Now()
	progress, err := c.waitConclusiveProgress(ctx, limitToHalfOfDeadline(ctx, maxCutoffWait), true)
	if err != nil {
		return nil, err
	}
	now, trigger := time.Now(), c.triggers.latest.Load()
	o := &cutoffObservation{Progress: progress, receivedAt: now, networkTime: trigger.receivedAt.Add(trigger.clockOffset + now.Sub(trigger.receivedAt))}
	// A close and its offer cross the same links as a bid and its probe.
	o.firstLatency = min(now.Sub(sentAt)+progress.neededMargin, maxFirstLatency)
	// Otherwise Seal would fetch and verify the epoch after the round is selected. It reports any error.
	_, _ = c.GetScheduleEntry(ctx, max(progress.CutoffRound+1, progress.FirstScheduledRound))
	c.cutoffs.latest.Store(o)
	return o, nil
}
