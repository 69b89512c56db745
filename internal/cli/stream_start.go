package cli

import (
	"context"
	"time"

	"github.com/tuvalo-exchange/tuvalo/network"
)

// outageNoteInterval is the time between two notes of a command that waits for the network.
const outageNoteInterval = time.Minute

// maxPromptAnswerDelay is about the time that a program needs to start and connect.
const maxPromptAnswerDelay = time.Second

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

// resolveReleaseStart returns the first round of a stream of releases that was started at startedAt. An answer may come long after that, and
// describes a later round. So the result for "latest" is at most the first round that became due after startedAt, and +N counts from there.
func (s *session) resolveReleaseStart(selector roundSelector, startedAt time.Time) (first network.Round, err error) {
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

// resolveStart is resolveReleaseStart for a stream of the market's bids. There "latest" includes the rounds that the market could not open at startedAt.
func (s *session) resolveStart(selector roundSelector, startedAt time.Time) (network.Round, error) {
	first, err := s.resolveReleaseStart(selector, startedAt)
	if err != nil || !selector.latest {
		return first, err
	}
	return s.includeOverdueRounds(first, startedAt, s.client.FindRoundOpenedAfter)
}

// resolveWatchStart is resolveReleaseStart, except that "latest" includes the rounds that were overdue at startedAt.
// A prompt answer names the release before those, and saves a call to every node.
func (s *session) resolveWatchStart(selector roundSelector, startedAt time.Time) (network.Round, error) {
	first, err := s.resolveReleaseStart(selector, startedAt)
	if err != nil || !selector.latest || time.Since(startedAt) < maxPromptAnswerDelay {
		return first, err
	}
	return s.includeOverdueRounds(first, startedAt, s.client.FindRoundReleasedAfter)
}

func (s *session) includeOverdueRounds(first network.Round, startedAt time.Time, findOverdue func(context.Context, time.Time) (network.Round, error),
) (network.Round, error) {
	var overdue network.Round
	err := s.waitForNetwork(func(ctx context.Context) (err error) {
		overdue, err = findOverdue(ctx, startedAt)
		return err
	})
	return min(first, overdue), err
}
