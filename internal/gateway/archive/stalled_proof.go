package archive

import (
	"context"
	"time"
)

// proofOverdueDelay is the delay after which the stall alerts count a round as overdue.
const proofOverdueDelay = 8 * time.Second

// IsProofOverdue reports whether the newest released round that has been due for proofOverdueDelay at now lacks its proof.
func (a *Archive) IsProofOverdue(now time.Time) bool {
	round := min(a.Releases.GetReleasedThrough(), a.Rosters.GetChain().Genesis.GetDueRound(now.Add(-proofOverdueDelay)))
	if first, _ := a.Schedule.GetScheduledRange(); first == 0 || round < first {
		return false
	}
	ctx, cancel := context.WithTimeout(context.Background(), releaseTimeout)
	defer cancel()
	return a.isProofMissing(ctx, round)
}
