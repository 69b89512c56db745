package admission

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidlog"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const (
	// maxCatchUpWait bounds a refusal's wait for entries, which arrive on the very link that may be too slow.
	// The client then asks another gateway. The leader needs only heartbeats to catch up.
	maxCatchUpWait = 500 * time.Millisecond
	// maxFinalVerdicts bounds the signatures that a shed request costs. Further bids of closed rounds stay overloaded.
	// It counts every such bid, or the verdict on a forged one would show whether its ID is in use.
	maxFinalVerdicts = 32
	// limitedDuration is how long Intake.IsLimited outlasts a refusal.
	limitedDuration = 10 * time.Second
)

var errLagging = errors.New("this gateway lags behind the bid log's leader")

// Intake describes how the log limits admission.
type Intake struct {
	WindowBytes int
	// IsShedding is set while bids are shed because the window is full. IsLimited lasts longer, for an operator to see.
	IsShedding, IsLimited bool
}

// GetIntake returns the current limit.
func (a *Admitter) GetIntake() Intake {
	intake := Intake{WindowBytes: a.window.getSize()}
	if limitedAt := a.limitedAt.Load(); limitedAt != nil {
		age := time.Since(*limitedAt)
		intake.IsShedding, intake.IsLimited = age < fullDuration, age < limitedDuration
	}
	return intake
}

// shedLateBids refuses, unchecked, the bids of a full batch that have missed their cutoff in an overload, and returns the others.
// Their checks would make the next bids late too, until the gateway admitted none.
func shedLateBids(outcomes []*Outcome, cutoffRound network.Round, lacksHeadroom bool) []*Outcome {
	return slices.DeleteFunc(outcomes, func(outcome *Outcome) bool {
		isShed := outcome.Sealed.Round <= cutoffRound && (lacksHeadroom || time.Since(outcome.request.arrivedAt) > maxOverloadDelay)
		if isShed {
			outcome.decide(bidlog.VerdictOverloaded, "") // reviewShedBids explains it.
		}
		return isShed
	})
}

// reviewShedBids changes the verdict of each shed bid that was stored before its request's arrival, or whose round has closed.
// A bid with the hash of a stored one has passed every check.
func (a *Admitter) reviewShedBids(ctx context.Context, outcomes []Outcome, arrivedAt time.Time) error {
	var shed []*Outcome
	for i := range outcomes {
		if outcome := &outcomes[i]; outcome.Verdict == bidlog.VerdictOverloaded {
			outcome.Hash, shed = outcome.Sealed.ComputeHash(), append(shed, outcome)
		}
	}
	if len(shed) == 0 {
		return nil
	}
	explanation := "the gateway is overloaded"
	if a.window.isFull() {
		explanation = "the links or disks of the gateways are too slow for the load"
		a.limitedAt.Store(new(time.Now()))
	}
	explanation += "; this request has not stored the bid"
	if !a.catchUps.waitCurrent(ctx, arrivedAt) {
		return errLagging // A refusal of a stored bid would make its trader seal the order again.
	}
	progress := a.Log.GetProgress()
	statuses, err := a.Log.ReadAdmissionStatuses(getSubmissions(shed))
	finalVerdictCount := 0
	for i, status := range statuses {
		key := shed[i].GetSetKey()
		isClosed := progress.ExpiredThrough < key && progress.IsClosed(key) && status.Verdict != bidlog.VerdictExpired
		switch {
		case status.Verdict == bidlog.VerdictDuplicate, status.Verdict == bidlog.VerdictUnreadable:
			shed[i].Verdict = status.Verdict
		case isClosed && finalVerdictCount < maxFinalVerdicts:
			// A final verdict ends the retries of a client that has another copy unanswered.
			finalVerdictCount++
			verdict := bidlog.VerdictTooLate
			// Only its trader may learn that an ID is in use.
			if status.Verdict == bidlog.VerdictIDConflict && shed[i].Sealed.VerifySignature(shed[i].GetSigningID(a.Chain.MarketID)) == nil {
				verdict = bidlog.VerdictIDConflict
			}
			shed[i].Verdict, shed[i].Explanation = verdict, shed[i].explainVerdict(verdict)
		default:
			shed[i].Explanation = explanation
		}
	}
	return err
}

// sharedCatchUps keeps at most one call to the leader in flight, however many requests are shed.
type sharedCatchUps struct {
	requested chan struct{}
	completed wakeup.Broadcast
	// currentAt is when the last successful call began.
	currentAt atomic.Pointer[time.Time]
}

// serveRequests runs until ctx ends.
func (c *sharedCatchUps) serveRequests(ctx context.Context, log *bidlog.Log) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-c.requested:
		}
		callContext, cancel := context.WithTimeout(ctx, batchTimeout)
		if startedAt := time.Now(); log.WaitCurrent(callContext) == nil {
			c.currentAt.Store(&startedAt)
			c.completed.Notify()
		}
		cancel()
	}
}

// waitCurrent reports whether, before ctx ends, the log holds everything that was committed at instant.
func (c *sharedCatchUps) waitCurrent(ctx context.Context, instant time.Time) bool {
	for {
		completed := c.completed.GetChannel()
		if currentAt := c.currentAt.Load(); currentAt != nil && !currentAt.Before(instant) {
			return true
		}
		wakeup.Signal(c.requested)
		if !wakeup.Wait(ctx, completed, maxCatchUpWait) {
			return false
		}
	}
}
