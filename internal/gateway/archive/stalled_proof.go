package archive

import (
	"context"
	"time"
)

// proofOverdueDelay is the delay after which the stall alerts count a round as overdue.
const proofOverdueDelay = 8 * time.Second

// IsProofOverdue reports whether the newest released batch that has been due for proofOverdueDelay at now lacks its proof.
func (a *Archive) IsProofOverdue(now time.Time) bool {
	ctx, cancel := context.WithTimeout(context.Background(), releaseTimeout)
	defer cancel()
	round, err := a.findLastBatchEnd(ctx, min(a.Releases.GetReleasedThrough(), a.Rosters.GetChain().Genesis.GetDueRound(now.Add(-proofOverdueDelay))))
	if first, _ := a.Schedule.GetScheduledRange(); err != nil || first == 0 || round < first {
		return false
	}
	return a.isProofMissing(ctx, round)
}
