package admission

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidlog"
)

const (
	// maxCatchUpWait bounds a refusal's wait for entries, which arrive on the very link that may be too slow.
	maxCatchUpWait = 500 * time.Millisecond
	// limitedDuration is how long Intake.IsLimited outlasts a refusal.
	limitedDuration = 10 * time.Second
)

// Intake describes how the log limits admission.
type Intake struct {
	WindowBytes int
	// IsLimited is set if bids were recently shed while the window was full.
	IsLimited bool
}

// GetIntake returns the current limit.
func (a *Admitter) GetIntake() Intake {
	limitedAt := a.limitedAt.Load()
	return Intake{WindowBytes: a.window.getSize(), IsLimited: limitedAt != nil && time.Since(*limitedAt) < limitedDuration}
}

// reviewShedBids changes the verdict of each shed bid that was stored before its request's arrival.
// It checks no signature: a bid with the hash of a stored one has passed every check.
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
	if err := a.catchUps.waitCurrent(ctx, a.Log, arrivedAt); err != nil {
		explanation += ", and this gateway lags too far to tell whether an earlier one has"
	}
	statuses, err := a.Log.ReadAdmissionStatuses(getSubmissions(shed))
	for i, status := range statuses {
		if status.Verdict == bidlog.VerdictDuplicate {
			shed[i].Verdict = status.Verdict
		} else {
			shed[i].Explanation = explanation
		}
	}
	return err
}

// sharedCatchUps keeps at most one call to the leader in flight, however many requests are shed.
type sharedCatchUps struct {
	calls singleflight.Group
	// currentAt is when the last successful call began.
	currentAt atomic.Pointer[time.Time]
}

// waitCurrent returns once log holds everything that was committed at instant, and fails after maxCatchUpWait.
func (c *sharedCatchUps) waitCurrent(ctx context.Context, log *bidlog.Log, instant time.Time) error {
	ctx, cancel := context.WithTimeout(ctx, maxCatchUpWait)
	defer cancel()
	catchUp := func() (any, error) {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), batchTimeout)
		defer cancel()
		startedAt := time.Now()
		err := log.WaitCurrent(ctx)
		if err == nil {
			c.currentAt.Store(&startedAt)
		}
		return nil, err
	}
	for currentAt := c.currentAt.Load(); currentAt == nil || currentAt.Before(instant); currentAt = c.currentAt.Load() {
		select {
		case result := <-c.calls.DoChan("", catchUp):
			if result.Err != nil {
				return result.Err
			}
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}
