package client

import (
	"context"
	"slices"
	"sync"
	"time"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

// An overloaded gateway's refusal says nothing about the other copies of a hedged request. Cancelling those would
// leave the bid's outcome open, and Submit would repeat it until a gateway admits it or its round closes.
// So such an answer waits for the others.

// batchAnswers merges the answers to the copies of one request. It is safe for concurrent use.
type batchAnswers struct {
	items []*submission
	// timeout bounds a wait for pending copies, whose gateway may be paused.
	timeout  time.Duration
	finished wakeup.Broadcast

	mutex        sync.Mutex
	pendingCount int
	// outcomes is nil until the first answer, and then has one verdict for each of items.
	outcomes []batchOutcome
}

func isShed(verdict *tuvalov1.Verdict) bool {
	return verdict.GetRefusal().GetLimit() == tuvalov1.Limit_LIMIT_GATEWAY_LOAD
}

func (a *batchAnswers) hasAnswer() bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.outcomes != nil
}

func (a *batchAnswers) startCopy() {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.pendingCount++
}

// finishCopy follows each startCopy. verdicts is nil if gateway has not answered.
func (a *batchAnswers) finishCopy(gateway *endpoint, verdicts []*tuvalov1.Verdict) {
	defer a.finished.Notify()
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.pendingCount--; a.outcomes == nil && verdicts != nil {
		a.outcomes = make([]batchOutcome, len(a.items))
	}
	verifier := new(proof.ReceiptVerifier)
	for index, verdict := range verdicts {
		earlier := a.outcomes[index].verdict
		if earlier != nil && (isShed(earlier) || isShed(verdict)) {
			a.items[index].copyCount.Add(-1) // Submit sees only the other verdict.
		}
		if earlier == nil || isShed(earlier) {
			a.outcomes[index] = batchOutcome{gateway: gateway, verdict: verdict, verifier: verifier}
		}
	}
}

// waitForOtherCopies returns once no pending copy can settle a shed bid, or after the timeout.
func (a *batchAnswers) waitForOtherCopies(ctx context.Context) {
	a.waitWhilePending(ctx, func() bool {
		return slices.ContainsFunc(a.outcomes, func(outcome batchOutcome) bool { return isShed(outcome.verdict) })
	})
}

// waitForPendingCopies returns once a copy has been answered or none is pending, or after the timeout.
func (a *batchAnswers) waitForPendingCopies(ctx context.Context) {
	a.waitWhilePending(ctx, func() bool { return a.outcomes == nil })
}

// waitWhilePending calls isUnsettled with the mutex held.
func (a *batchAnswers) waitWhilePending(ctx context.Context, isUnsettled func() bool) {
	ctx, cancel := context.WithTimeout(ctx, a.timeout)
	defer cancel()
	for {
		finished := a.finished.GetChannel()
		a.mutex.Lock()
		isOpen := a.pendingCount > 0 && isUnsettled()
		a.mutex.Unlock()
		if !isOpen || !wakeup.Wait(ctx, finished, a.timeout) {
			return
		}
	}
}
