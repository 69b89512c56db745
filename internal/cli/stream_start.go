package cli

import (
	"context"
	"time"

	"github.com/tuvalo-exchange/tuvalo/network"
)

const (
	// outageNoteInterval is the time between two notes of a command that waits for the network.
	outageNoteInterval = time.Minute
	// maxStartDuration covers a start that passes some silent nodes. An answer within it counts as the state at the start.
	maxStartDuration = 3 * time.Second
)

// waitForNetwork repeats call for as long as it times out. The timeouts let the user see why no node answers.
func (s *session) waitForNetwork(call func(context.Context) error) error {
	for notedAt := (time.Time{}); ; {
		ctx, cancel := withTimeout(s.ctx, defaultTimeout)
		deadline, _ := ctx.Deadline()
		err := call(ctx)
		cancel()
		if err == nil || s.ctx.Err() != nil || time.Now().Before(deadline) {
			return err
		}
		if time.Since(notedAt) >= outageNoteInterval {
			notedAt = time.Now()
			printNote(s.command, "still waiting for the network: %v", err)
		}
	}
}

// resolveStart returns the first round of a stream that was started at startedAt. An answer may come long after that, and
// describes a later round. So the result for "latest" is at most the first round that became due after startedAt, and +N counts from there.
func (s *session) resolveStart(selector roundSelector, startedAt time.Time) (first network.Round, err error) {
	err = s.waitForNetwork(func(ctx context.Context) (err error) {
		first, err = s.resolveSelector(ctx, selector, s.client.EstimateRoundAfter)
		return err
	})
	elapsedRounds := network.Round(max(time.Since(startedAt), 0) / s.genesis.GetPeriod())
	if err != nil || !selector.dependsOnNow() || elapsedRounds == 0 {
		return first, err
	}
	var earliest network.Round
	err = s.waitForNetwork(func(ctx context.Context) (err error) {
		earliest, err = s.client.FindRoundDueAfter(ctx, startedAt)
		return err
	})
	if selector.number > 0 {
		// The second bound includes the cutoff margin.
		earliest = max(earliest+network.Round(selector.number)-1, first-min(first, elapsedRounds))
	}
	return min(first, earliest), err
}

// includeOverdueRounds lowers first, the result of resolveStart for "latest", to the rounds that were overdue at startedAt.
// Only a stream that has waited needs proofs for that, so a named market's still starts while the default market is down.
func (s *session) includeOverdueRounds(first network.Round, startedAt time.Time) (network.Round, error) {
	if time.Since(startedAt) < maxStartDuration {
		return first, nil
	}
	defer time.AfterFunc(defaultTimeout, func() {
		printNote(s.command, "waiting for the default market's proofs, which show the rounds that were overdue at the first start; --from N needs none")
	}).Stop()
	earliest, err := s.client.FindRoundOpenedAfter(s.ctx, startedAt)
	return min(first, earliest), err
}
