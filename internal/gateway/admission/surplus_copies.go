package admission

import (
	"context"
	"fmt"
	"slices"
)

// selectWithoutSurplusCopies takes over those of limited that have maxCopiesPerPayment copies in flight, and returns the others.
// The state decides them once those copies are settled. Otherwise their request fails, because the copies' outcome may be unknown.
func (b *batch) selectWithoutSurplusCopies(ctx context.Context, limited []*Outcome) []*Outcome {
	var surplus []*Outcome
	limited = slices.DeleteFunc(limited, func(outcome *Outcome) bool {
		if outcome.copiesSettled != nil {
			surplus = append(surplus, outcome)
		}
		return outcome.copiesSettled != nil
	})
	b.startTask(surplus, func() error {
		for _, outcome := range surplus {
			select {
			case <-outcome.copiesSettled:
			case <-ctx.Done():
				return fmt.Errorf("wait for the earlier copies of bid %s: %w", outcome.Sealed.ID, ctx.Err())
			}
		}
		if err := b.Log.WaitCurrent(ctx); err != nil {
			return err
		}
		if err := b.applyStatuses(surplus); err != nil {
			return err
		}
		if slices.ContainsFunc(surplus, func(outcome *Outcome) bool { return outcome.Verdict == 0 }) {
			return fmt.Errorf("over %d copies of one bid were in flight, and none is known to be stored; send each bid once", maxCopiesPerPayment)
		}
		return nil
	})
	return limited
}
