package admission

import (
	"context"
	"fmt"
	"slices"

	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidlog"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/segment"
)

// A set of which no gateway has a whole copy cannot open until it is restored, and a discard drops all of its bids. So it gives no receipt.

func (a *Admitter) isSetLost(outcome *Outcome) bool {
	return a.GetLostSets != nil && a.GetLostSets().Contains(outcome.GetSetKey())
}

func explainLostSet(outcome *Outcome) string {
	return fmt.Sprintf("no gateway has a whole copy of %s; submit the bid again once an operator has restored or discarded it", outcome.DescribeSet())
}

// selectOutsideLostSets refuses the bids for lost sets, and returns the others.
func (b *batch) selectOutsideLostSets(ctx context.Context, outcomes []*Outcome) []*Outcome {
	var refused []*Outcome
	outcomes = slices.DeleteFunc(outcomes, func(outcome *Outcome) bool {
		isLost := b.isSetLost(outcome)
		if isLost {
			outcome.Explanation, refused = explainLostSet(outcome), append(refused, outcome)
		}
		return isLost
	})
	b.settleBudgets(refused, nil)
	b.refuseUnlessStored(ctx, refused, bidlog.VerdictSetLost)
	return outcomes
}

// checkReadable fails for a bid that can get neither a receipt nor a refusal.
func (a *Admitter) checkReadable(outcome *Outcome) error {
	switch {
	case outcome.Verdict == bidlog.VerdictUnreadable:
		return fmt.Errorf("%w: no gateway can read the record that the bid with ID %s may have", segment.ErrIncomplete, outcome.Sealed.ID)
	case outcome.Verdict.IsStored() && a.isSetLost(outcome):
		return fmt.Errorf("%w: the bid with ID %s was stored, but %s", segment.ErrIncomplete, outcome.Sealed.ID, explainLostSet(outcome))
	}
	return nil
}
