package bidlog

import (
	"errors"

	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/setkey"
)

// Verdict is the outcome of one bid.
type Verdict byte

// The verdicts, after VerdictStored in the order in which they are tested.
const (
	// VerdictStored is that of a new bid.
	VerdictStored Verdict = iota + 1
	// VerdictDuplicate means that the same bytes were stored before.
	VerdictDuplicate
	VerdictIDConflict
	VerdictExpired
	VerdictTooLate
	VerdictNotEnrolled
	VerdictRoundFull
	// VerdictAdmissible is that of a bid that is not stored yet, and that nothing refuses.
	VerdictAdmissible
)

// The refusals of a bid with a Position, which are tested before VerdictRoundFull.
const (
	// VerdictPredecessorMissing asks the client to repeat the bid.
	VerdictPredecessorMissing Verdict = iota + 20
	// VerdictOvertaken means that the round holds a later bid of the session.
	VerdictOvertaken
)

// The refusals that admission gives without the log.
const (
	VerdictMalformed Verdict = iota + 32
	VerdictOversized
	VerdictBadSignature
	VerdictUnscheduled
	VerdictWrongEpoch
	VerdictRateLimited
	VerdictOverloaded
	VerdictLowOnSpace
	VerdictMarketRetiring
	VerdictRoundShareUsed
	// VerdictUnreadable is no refusal: a stored bid has the same ID, and no gateway can read it.
	VerdictUnreadable
	VerdictUnknownAuction
	VerdictAuctionHalted
	VerdictAuctionCancelled
	// VerdictSetLost means that no gateway has a whole copy of the bid's set.
	VerdictSetLost
)

// IsStored reports whether the bid is in the log.
func (v Verdict) IsStored() bool { return v == VerdictStored || v == VerdictDuplicate }

// ErrNotProposed marks a failed Submit that has stored nothing.
var ErrNotProposed = errors.New("not proposed")

// AdmissionStatus is what a replica's state says about a bid.
type AdmissionStatus struct {
	// Verdict is never VerdictRoundFull or a refusal of a Position, which only applying a bid decides.
	Verdict Verdict
	// BidsPerSecond is the trader's rate limit, if Verdict is VerdictAdmissible.
	BidsPerSecond uint32
}

// getNewBidStatus returns the status of a bid whose ID is not stored.
func (m *Machine) getNewBidStatus(progress *Progress, sealed *bid.Sealed) AdmissionStatus {
	switch {
	case setkey.GetBidKey(sealed) <= progress.ExpiredThrough, m.store.IsAuctionExpired(setkey.GetBidKey(sealed)):
		return AdmissionStatus{Verdict: VerdictExpired}
	case sealed.Round <= progress.ClosedThrough:
		return AdmissionStatus{Verdict: VerdictTooLate}
	}
	bidsPerSecond, enrolled := m.traders.getRateLimit(sealed.Trader)
	if !enrolled {
		return AdmissionStatus{Verdict: VerdictNotEnrolled}
	}
	return AdmissionStatus{VerdictAdmissible, bidsPerSecond}
}
