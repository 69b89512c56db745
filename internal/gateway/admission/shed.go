package admission

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidlog"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const (
	// maxCatchUpWait bounds a refusal's wait for entries, which arrive on the very link that may be too slow.
	// The client then asks another gateway. The leader needs only heartbeats to catch up.
	maxCatchUpWait = 500 * time.Millisecond
	// maxTraderConflicts bounds the signature checks that one trader's bids cost in a shed request.
	// After that many valid bids with a used ID, its further bids of closed rounds stay overloaded.
	maxTraderConflicts = 32
	// A batch of minOverloadRequests requests can show an overload although it is not full, because a request costs as much as several bids.
	minOverloadRequests = 16
	// Input that waits for longer than maxInputDelay shows a lack of idle time a second before the headroom does.
	maxInputDelay = 20 * time.Millisecond
	// maxPredictedPreparation bounds what one stall makes the next batch shed.
	maxPredictedPreparation = 50 * time.Millisecond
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

// countRequests counts a request once for each run of its bids in outcomes.
func countRequests(outcomes []*Outcome) (requestCount int) {
	for i, outcome := range outcomes {
		if i == 0 || outcome.request != outcomes[i-1].request {
			requestCount++
		}
	}
	return requestCount
}

func (a *Admitter) isInputDelayed() bool {
	return a.GetInputDelay != nil && a.GetInputDelay() > maxInputDelay
}

// predictCutoffRound returns the highest round that will be past its cutoff when a batch that starts now is checked and probed.
func (a *Admitter) predictCutoffRound() network.Round {
	timing := a.GetTiming()
	if timing.NextCutoffIn > 0 && timing.NextCutoffIn < min(time.Duration(a.preparationDuration.Load()), maxPredictedPreparation) {
		return timing.CutoffRound + 1
	}
	return timing.CutoffRound
}

// shedLateBids refuses, unchecked, the bids of a large batch that miss their cutoff in an overload, and returns the others.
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
func (a *Admitter) reviewShedBids(ctx context.Context, outcomes []Outcome, arrivedAt time.Time, catchUpTimeout time.Duration) error {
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
	read := &statusRead{submissions: getSubmissions(shed), arrivedAt: arrivedAt}
	// A refusal of a stored bid would make its trader seal the order again.
	if err := a.statuses.readCurrent(ctx, read, catchUpTimeout); err != nil {
		return err
	}
	// Only valid signatures count, or the other verdicts would show whether a forged bid's ID is in use.
	conflictCounts, forgedTraders := map[network.Identity]int{}, map[network.Identity]bool{}
	for i, status := range read.statuses {
		key, trader, progress := shed[i].GetSetKey(), shed[i].Sealed.Trader, read.progress
		isClosed := progress.ExpiredThrough < key && progress.IsClosed(key) && status.Verdict != bidlog.VerdictExpired
		switch {
		case status.Verdict == bidlog.VerdictDuplicate, status.Verdict == bidlog.VerdictUnreadable:
			shed[i].Verdict = status.Verdict
		case isClosed && conflictCounts[trader] < maxTraderConflicts:
			// A final verdict ends the retries of a client that has another copy unanswered.
			verdict := bidlog.VerdictTooLate
			// Only its trader may learn that an ID is in use. One invalid signature ends the checks of that trader's bids.
			if status.Verdict == bidlog.VerdictIDConflict && !forgedTraders[trader] {
				if shed[i].Sealed.VerifySignature(shed[i].GetSigningID(a.Chain.MarketID)) == nil {
					verdict = bidlog.VerdictIDConflict
					conflictCounts[trader]++
				} else {
					forgedTraders[trader] = true
				}
			}
			shed[i].Verdict, shed[i].Explanation = verdict, shed[i].explainVerdict(verdict)
		default:
			shed[i].Explanation = explanation
		}
	}
	return nil
}
