package archive

import (
	"context"
	"time"

	"github.com/tuvalo-exchange/tuvalo/network"
)

// The leader may reach fewer than a threshold of the keypers, and so may every other single gateway.
// A follower that sees an overdue proof therefore collects too, for a while.

const (
	// proofTimeout is well above the time that a leader needs to pull and commit a missed attestation.
	proofTimeout = 2 * time.Second
	// proofTimeoutPerRound keeps followers from repeating the leader's work on a backlog.
	proofTimeoutPerRound = 5 * time.Millisecond
	// followerCollectionDuration bounds the repeated attestations that one overdue proof adds to the log.
	followerCollectionDuration = time.Minute
)

// proofDeadline is the time by which a released round should have its proof.
type proofDeadline struct {
	round network.Round
	dueAt time.Time
}

// isCollecting reports whether this gateway verifies, pulls and commits attestations.
func (a *Archive) isCollecting() bool {
	overdueAt := a.overdueAt.Load()
	return a.IsLeader() || overdueAt != nil && time.Since(*overdueAt) < followerCollectionDuration
}

// checkProofDeadline runs periodically at a follower that does not collect. It returns the next deadline.
func (a *Archive) checkProofDeadline(ctx context.Context, deadline proofDeadline) proofDeadline {
	if deadline.round != 0 {
		if time.Now().Before(deadline.dueAt) {
			return deadline
		}
		ctx, cancel := context.WithTimeout(ctx, callTimeout)
		defer cancel()
		// A follower that lags behind the log would take every proof for overdue.
		if a.isProofMissing(ctx, deadline.round) && a.Log.WaitCurrent(ctx) == nil && a.isProofMissing(ctx, deadline.round) {
			a.Logger.Info("a proof is overdue; collecting attestations beside the leader", "round", deadline.round)
			a.overdueAt.Store(new(time.Now()))
			return proofDeadline{}
		}
	}
	round, _ := a.findLastBatchEnd(ctx, a.Releases.GetReleasedThrough()) // After an error, the next call sets the deadline.
	timeout := proofTimeout
	if deadline.round != 0 && round > deadline.round {
		timeout += time.Duration(min(round-deadline.round, maxInboxRounds)) * proofTimeoutPerRound
	}
	return proofDeadline{round, time.Now().Add(timeout)}
}

// isProofMissing returns false after an error, because this gateway could not collect then either.
func (a *Archive) isProofMissing(ctx context.Context, round network.Round) bool {
	proofs, err := a.readProofs(ctx, round, 1)
	return err == nil && len(proofs) == 0
}
