package simulation

import "time"

// The dkgStepDelay of the slow reviewer exceeds the planner's straggler timeout of 100 ms. Its dealing and its review
// together stay below the review timeout of 5 s, so it is never faulty.
const (
	minSlowStepDelay = 300 * time.Millisecond
	maxSlowStepDelay = 2 * time.Second
)

// AddSlowReviewer returns the variant of p with HasSlowReviewer, in which exactly Threshold keypers are honest.
// It exists only if every board of p has version 1, because a board of version 2 cannot close without the review.
func (p Plan) AddSlowReviewer() (variant Plan, exists bool) {
	p.HasSlowReviewer, p.LiarCount, p.ReplacedCount = true, p.KeyperCount-p.Threshold, 0
	return p, p.Cryptography != ModelOnly && p.UpgradeDelay >= p.FaultDuration+maxHealedDuration
}

// makeSlowReviewer makes the honest keyper n the only victim of strategy. The liars send neither repairs nor shares of
// rounds, so no round of an epoch is released if its complaint phase has closed without the review of n.
func (n *node) makeSlowReviewer(strategy *byzantineFaults) {
	n.dkgStepDelay = n.sampleDuration(minSlowStepDelay, maxSlowStepDelay)
	strategy.withholdsRepairs, strategy.silenceRate = true, 1
	strategy.isVictim = func(member *node) bool {
		// Before the healing n may be disconnected, and a board of version 1 does not protect an absent keyper.
		if member != n || !n.isHealed {
			return false
		}
		n.countEvent("bad share for the slow reviewer")
		return true
	}
}
