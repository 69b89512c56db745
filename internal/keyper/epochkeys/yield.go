package epochkeys

import (
	"context"
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/protocol/schedule"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
)

// DKG work consists of steps of under a millisecond, or up to 10 ms in a coverage proof. Before each step it pauses from
// shortly before a trigger until that round is released, but for at most half a period after the trigger.
// So at least 30% of every period remains for it, also in an outage. See journal/auction-keys.md.

// maxQuietBefore is how long before a trigger DKG work pauses, so that its last step ends in time. A short period lowers it.
const maxQuietBefore = 40 * time.Millisecond

// maxReleaseWait bounds the pause for an unreleased round when the period is long.
const maxReleaseWait = time.Second

// GetQuietDelay returns how long DKG work should pause when the last trigger arrived sinceTrigger ago.
func GetQuietDelay(period, sinceTrigger time.Duration) time.Duration {
	quietBefore, quietAfter := min(period/5, maxQuietBefore), schedule.GetReleaseDuration(period)
	switch {
	case sinceTrigger >= period+quietAfter:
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
	// A large or distant committee takes longer than the fixed delay.
	due, receivedAt := s.config.Schedule.GetTrigger()
	if period := s.config.Chain.Genesis.GetPeriod(); s.config.Releases.GetReleasedThrough() < due.GetRound() {
		ctx, cancel := context.WithDeadline(ctx, receivedAt.Add(min(period/2, maxReleaseWait)))
		defer cancel()
		_, _ = s.config.Releases.WaitRelease(ctx, due.GetRound()) // The DKG goes on either way.
	}
}
