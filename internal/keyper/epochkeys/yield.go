package epochkeys

import (
	"context"
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/protocol/schedule"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
)

// quietBefore is how long before a trigger DKG work pauses, so that its last unit ends in time.
const quietBefore = 40 * time.Millisecond

// maxReleaseWait bounds the pause for an unreleased round when the period is long.
const maxReleaseWait = time.Second

// GetQuietDelay returns how long DKG work should pause when the last trigger arrived sinceTrigger ago.
func GetQuietDelay(period, sinceTrigger time.Duration) time.Duration {
	quietAfter := schedule.GetReleaseDuration(period)
	switch {
	case period < schedule.MinQuietPeriod || sinceTrigger >= period+quietAfter:
		return 0
	case sinceTrigger >= period-quietBefore:
		return period + quietAfter - sinceTrigger
	}
	return max(0, quietAfter-sinceTrigger)
}

func (s *services) yieldToRelease(ctx context.Context) {
	// This comes last, because a backlog may begin to advance during the other waits, as it does after a start.
	defer s.config.Releases.YieldToBacklog(ctx)
	_, receivedAt := s.config.Schedule.GetTrigger()
	if delay := GetQuietDelay(s.config.Chain.Genesis.GetPeriod(), time.Since(receivedAt)); delay > 0 {
		wakeup.Sleep(ctx, delay)
	}
	// A large or distant committee takes longer than the fixed delay. Half of each
	// period remains for the DKG, also in an outage.
	due, receivedAt := s.config.Schedule.GetTrigger()
	if period := s.config.Chain.Genesis.GetPeriod(); period >= schedule.MinQuietPeriod &&
		s.config.Releases.GetReleasedThrough() < due.GetRound() {
		ctx, cancel := context.WithDeadline(ctx, receivedAt.Add(min(period/2, maxReleaseWait)))
		defer cancel()
		_, _ = s.config.Releases.WaitRelease(ctx, due.GetRound()) // The DKG goes on either way.
	}
}
