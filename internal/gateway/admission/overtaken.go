package admission

import (
	"context"
	"fmt"
	"slices"

	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidlog"
)

// findOvertaken returns those of outcomes whose number their session has reached in this replica's state.
func (b *batch) findOvertaken(outcomes []*Outcome) (map[*Outcome]bool, error) {
	var keys []bidlog.SessionKey
	keyIndexes := map[bidlog.SessionKey]int{}
	for _, outcome := range outcomes {
		if outcome.Position.Number == 0 {
			continue
		}
		key := outcome.GetSessionKey()
		if _, isListed := keyIndexes[key]; !isListed {
			keyIndexes[key], keys = len(keys), append(keys, key)
		}
	}
	if len(keys) == 0 {
		return nil, nil
	}
	lastNumbers, err := b.Log.ReadLastNumbers(keys)
	if err != nil {
		return nil, err
	}
	isOvertaken := map[*Outcome]bool{}
	for _, outcome := range outcomes {
		if number := outcome.Position.Number; number > 0 && number <= lastNumbers[keyIndexes[outcome.GetSessionKey()]] {
			isOvertaken[outcome] = true
		}
	}
	return isOvertaken, nil
}

// findWithoutRoom returns those of outcomes whose round takes no more bids of their trader in this replica's state.
func (b *batch) findWithoutRoom(outcomes []*Outcome) (map[*Outcome]bool, error) {
	if len(outcomes) == 0 {
		return nil, nil
	}
	lacksRoom, err := b.Log.FindWithoutRoom(getSubmissions(outcomes))
	if err != nil {
		return nil, err
	}
	found := map[*Outcome]bool{}
	for i, outcome := range outcomes {
		if lacksRoom[i] {
			found[outcome] = true
		}
	}
	return found, nil
}

// selectNotOvertaken takes over the bids that the log is known to refuse as overtaken, and returns the others. Such a bid would pay
// for its log entry, and positions are unsigned, so whoever replays it could otherwise drain its trader's budget.
func (b *batch) selectNotOvertaken(ctx context.Context, outcomes []*Outcome) []*Outcome {
	return b.selectNotRefused(ctx, outcomes, b.findOvertaken, bidlog.VerdictOvertaken)
}

// selectWithRoom takes over the bids for full rounds, and returns the others. Such a bid is refunded, so it could enter the log without end.
func (b *batch) selectWithRoom(ctx context.Context, outcomes []*Outcome) []*Outcome {
	return b.selectNotRefused(ctx, outcomes, b.findWithoutRoom, bidlog.VerdictRoundFull)
}

// selectNotRefused gives verdict to the bids that findRefused returns before and after a catch-up, unless they are stored. It returns the others.
func (b *batch) selectNotRefused(
	ctx context.Context, outcomes []*Outcome, findRefused func([]*Outcome) (map[*Outcome]bool, error), verdict bidlog.Verdict,
) []*Outcome {
	isRefused, _ := findRefused(outcomes) // After an error, the log decides.
	var refused []*Outcome
	outcomes = slices.DeleteFunc(outcomes, func(outcome *Outcome) bool {
		if isRefused[outcome] {
			refused = append(refused, outcome)
		}
		return isRefused[outcome]
	})
	b.startTask(refused, func() error {
		if err := b.Log.WaitCurrent(ctx); err != nil {
			return err
		}
		// This read precedes that of the statuses, so that a copy which is stored in between is a duplicate.
		isRefused, err := findRefused(refused)
		if err == nil {
			err = b.applyStatuses(refused)
		}
		if err != nil {
			return err
		}
		for _, outcome := range refused {
			if outcome.Verdict == 0 && isRefused[outcome] {
				outcome.decideByLog(verdict)
			} else if outcome.Verdict == 0 {
				err = fmt.Errorf("confirm the refusal of a bid for %s: %w", outcome.DescribeSet(), bidlog.ErrStateReplaced)
			}
		}
		return err
	})
	return outcomes
}
