package admission

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidlog"
	"github.com/tuvalo-exchange/tuvalo/internal/replication"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const (
	// maxWindowWait bounds the time in which a batch passes through the window. Its rest is shed.
	maxWindowWait = 2 * time.Second
	// maxOverloadAge ends that wait earlier during an overload, counted from a request's arrival. A refusal is answered
	// with the admitted bids of its request, so this and one slow commit must stay below a second.
	maxOverloadAge = 400 * time.Millisecond
	// overloadCheckDelay ends the wait of a batch that arrived just before an overload, once the queue has recognized that.
	overloadCheckDelay = burstTolerance + 2*maxOverloadDelay
	// A proposal ends with the bid that reaches 1/minProposalsPerWindow of the window, which is about what stays open at a cutoff.
	minProposalsPerWindow = 2
)

func countBytes(outcomes []*Outcome) (byteCount int) {
	for _, outcome := range outcomes {
		byteCount += len(outcome.Sealed.Bytes())
	}
	return byteCount
}

// splitAtBytes returns the shortest prefix of at least minBytes, or all outcomes. Rounding down
// would let large bids use only a quarter of a small window, which is too little for it to grow.
func splitAtBytes(outcomes []*Outcome, minBytes int) (prefix, rest []*Outcome) {
	count := 0
	for ; count < len(outcomes) && minBytes > 0; count++ {
		minBytes -= len(outcomes[count].Sealed.Bytes())
	}
	return outcomes[:count:count], outcomes[count:]
}

// storeBids takes over outcomes, whose budgets are reserved. A batch that is too large for the
// window is proposed in parts, one after the other, which keeps a trader's bids in order.
// handOver is that of sequencer.selectReady.
func (b *batch) storeBids(ctx context.Context, outcomes []*Outcome, handOver func()) {
	if len(outcomes) == 0 {
		return
	}
	if handOver != nil {
		defer handOver()
	}
	windowContext, cancel := context.WithTimeout(ctx, b.getWindowTimeout(outcomes))
	defer cancel()
	defer time.AfterFunc(overloadCheckDelay, func() {
		if b.GetIntake().IsShedding {
			cancel()
		}
	}).Stop()
	for len(outcomes) > 0 {
		part, rest := splitAtBytes(outcomes, b.window.getSize()/minProposalsPerWindow)
		acquired, err := b.window.acquireBytes(windowContext, countBytes(part))
		if err != nil {
			b.settleBudgets(outcomes, nil)
			b.detectStall()
			b.queue.shedGroup(group{outcomes: outcomes})
			return
		}
		// The window may have shrunk during the wait, and an empty one accepts a part of any size.
		if smaller, _ := splitAtBytes(part, b.window.getSize()/minProposalsPerWindow); len(smaller) < len(part) {
			part, rest = smaller, outcomes[len(smaller):]
			b.window.reduceCharge(&acquired, countBytes(part))
		}
		if len(rest) == 0 {
			b.endPreparation()
		}
		// A timeout would open the window while the bytes are still queued.
		proposalContext := b.lifetime
		if isLast := len(rest) == 0; handOver != nil {
			proposalContext = replication.WithOrder(proposalContext, func() {
				if isLast {
					handOver()
				}
			})
		}
		// The close is ahead of these bids in the log, so they would only take up the link.
		part = b.refuseLate(ctx, part, b.GetTiming().CutoffRound)
		if err := b.proposeBids(proposalContext, part, acquired); err != nil {
			b.settleBudgets(rest, nil)
			failUndecided(rest, err)
			return
		}
		outcomes = rest
	}
}

func (b *batch) getWindowTimeout(outcomes []*Outcome) time.Duration {
	if !b.GetIntake().IsShedding {
		return maxWindowWait
	}
	// The bids of a batch have arrived within maxOverloadDelay of each other. A slow probe alone must shed none.
	return max(maxOverloadAge-time.Since(outcomes[0].request.arrivedAt), batchSpacing)
}

// refuseLate takes over the bids for rounds up to lastLateRound, and returns the others.
func (b *batch) refuseLate(ctx context.Context, outcomes []*Outcome, lastLateRound network.Round) (timely []*Outcome) {
	var late []*Outcome
	timely = make([]*Outcome, 0, len(outcomes))
	for _, outcome := range outcomes {
		if outcome.Sealed.Round > lastLateRound {
			timely = append(timely, outcome)
		} else {
			late = append(late, outcome)
		}
	}
	b.settleBudgets(late, nil)
	b.refuseAfterClose(ctx, late)
	return timely
}

// refuseAfterClose takes over bids whose rounds are closed or about to be.
func (b *batch) refuseAfterClose(ctx context.Context, late []*Outcome) {
	b.startTask(late, func() error {
		var awaitedRound network.Round
		for _, outcome := range late {
			awaitedRound = max(awaitedRound, outcome.Sealed.Round)
		}
		// A bid of a later round may have the same ID.
		if err := b.Log.WaitCurrent(ctx); err != nil {
			return err
		}
		// An earlier copy of a late bid may be in flight until the close. After it, the state decides them all.
		if err := b.Log.WaitClosed(ctx, awaitedRound); err != nil {
			return err
		}
		return b.applyStatuses(late)
	})
}

// proposeBids takes over outcomes and their charge.
func (b *batch) proposeBids(ctx context.Context, outcomes []*Outcome, acquired charge) (err error) {
	proposed := slices.DeleteFunc(slices.Clone(outcomes), func(outcome *Outcome) bool {
		hasFailed := !outcome.request.addProposed(1)
		if hasFailed {
			b.sequencer.recordVerdict(outcome, 0)
		}
		return hasFailed
	})
	var verdicts []bidlog.Verdict
	if len(proposed) > 0 {
		verdicts, err = b.Log.Submit(ctx, getSubmissions(proposed))
		b.queue.isStalled.Store(err != nil)
	}
	b.window.releaseCharge(acquired, len(verdicts) > 0)
	if errors.Is(err, bidlog.ErrNotProposed) {
		for _, outcome := range proposed {
			outcome.request.addProposed(-1)
		}
	} else if err != nil {
		b.limiter.markOutcomesUnknown(proposed, time.Now())
	}
	var stored, superseded, missed []*Outcome
	for i, verdict := range verdicts {
		switch verdict {
		case bidlog.VerdictStored:
			stored = append(stored, proposed[i])
		case bidlog.VerdictOvertaken, bidlog.VerdictIDConflict:
			superseded = append(superseded, proposed[i])
		case bidlog.VerdictPredecessorMissing:
			missed = append(missed, proposed[i])
		}
	}
	b.limiter.keepPayments(superseded)
	b.limiter.keepPaymentsForRetries(missed, time.Now())
	b.settleBudgets(outcomes, stored)
	for i, verdict := range verdicts {
		proposed[i].decideByLog(verdict)
	}
	failUndecided(proposed, err)
	return err
}

// settleBudgets precedes every verdict, so that a trader's next bid finds no stale reservation.
func (b *batch) settleBudgets(reserved, stored []*Outcome) {
	if len(reserved) > 0 {
		b.limiter.settleBudgets(reserved, stored, b.Log.GetProgress().ClosedThrough, time.Now())
	}
}
