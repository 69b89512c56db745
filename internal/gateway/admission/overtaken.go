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

// selectNotOvertaken takes over the bids that the log is known to refuse as overtaken, and returns the others. Such a bid would pay
// for its log entry, and positions are unsigned, so whoever replays it could otherwise drain its trader's budget.
func (b *batch) selectNotOvertaken(ctx context.Context, outcomes []*Outcome) []*Outcome {
	isOvertaken, _ := b.findOvertaken(outcomes) // After an error, the log decides.
	var overtaken []*Outcome
	outcomes = slices.DeleteFunc(outcomes, func(outcome *Outcome) bool {
		if isOvertaken[outcome] {
			overtaken = append(overtaken, outcome)
		}
		return isOvertaken[outcome]
	})
	b.startTask(overtaken, func() error {
		if err := b.Log.WaitCurrent(ctx); err != nil {
			return err
		}
		// The numbers are read before the statuses, so that a copy which is stored in between is a duplicate.
		isOvertaken, err := b.findOvertaken(overtaken)
		if err == nil {
			err = b.applyStatuses(overtaken)
		}
		if err != nil {
			return err
		}
		for _, outcome := range overtaken {
			if outcome.Verdict == 0 && isOvertaken[outcome] {
				outcome.decideByLog(bidlog.VerdictOvertaken)
			} else if outcome.Verdict == 0 {
				err = fmt.Errorf("read the last number of a session: %w", bidlog.ErrStateReplaced)
			}
		}
		return err
	})
	return outcomes
}
