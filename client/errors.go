package client

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"connectrpc.com/connect"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/convert"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// Reasons of a RefusalError. Test for them with errors.Is.
var (
	ErrMalformed    = errors.New("malformed bid")
	ErrOversized    = errors.New("oversized bid")
	ErrBadSignature = errors.New("invalid trader signature")
	ErrNotEnrolled  = errors.New("trader not enrolled")
	// ErrUnscheduled also marks any other request for a round that has no epoch.
	ErrUnscheduled = errors.New("round not scheduled")
	ErrWrongEpoch  = errors.New("wrong epoch")
	ErrTooLate     = errors.New("too late")
	ErrIDConflict  = errors.New("bid ID used for other content")
	// ErrRateLimited is not retried by the client. The same bid may be submitted again.
	ErrRateLimited = errors.New("rate limit exceeded")
	// ErrOverloaded, ErrLowOnSpace and ErrSetLost are the kinds of ErrRateLimited that are no fault of the trader.
	ErrOverloaded     = fmt.Errorf("gateway's %w", ErrRateLimited)
	ErrLowOnSpace     = fmt.Errorf("storage %w", ErrRateLimited)
	ErrSetLost        = fmt.Errorf("lost bid set's %w", ErrRateLimited)
	ErrRoundFull      = errors.New("round full")
	ErrMarketRetiring = errors.New("market retiring")
	// ErrRoundShareUsed should not be retried, because retries would use up the trader's reserve for cancellations.
	ErrRoundShareUsed = errors.New("share of the round used up")
	// ErrOvertaken refuses a bid of a Sequence whose round already holds a later one.
	ErrOvertaken = errors.New("overtaken")
	// ErrUnknownAuction also marks any other request for an auction that the market lacks.
	ErrUnknownAuction = errors.New("unknown auction")
	ErrAuctionHalted  = errors.New("auction halted")
	// ErrAuctionCancelled also ends a wait for an auction's opening.
	ErrAuctionCancelled = errors.New("auction cancelled")
)

var (
	// ErrClosed ends the calls of a client that has been closed.
	ErrClosed = errors.New("client closed")
	// ErrMarketRetired ends the calls of a client whose market has been removed from the roster.
	ErrMarketRetired = errors.New("market retired")
	// ErrNotSent marks a Submit that has stored nothing: no gateway received the bid, or each that did said so.
	ErrNotSent = errors.New("bid not sent")
	// ErrExpired marks a request about a round whose bids are past their retention.
	ErrExpired = errors.New("bids past their retention")
	// ErrAuctionKeyLost ends a wait for an auction that cannot open: the committee that had its key was lost,
	// or its shares are erased and no node has its release.
	ErrAuctionKeyLost = errors.New("auction key lost")
	// ErrInvalidAnswer marks a node's answer that failed verification. It is
	// returned only if no other node gave a valid one in time.
	ErrInvalidAnswer = errors.New("invalid answer")
)

var refusalReasons = map[tuvalov1.RefusalReason]error{
	tuvalov1.RefusalReason_REFUSAL_REASON_MALFORMED:        ErrMalformed,
	tuvalov1.RefusalReason_REFUSAL_REASON_OVERSIZED:        ErrOversized,
	tuvalov1.RefusalReason_REFUSAL_REASON_BAD_SIGNATURE:    ErrBadSignature,
	tuvalov1.RefusalReason_REFUSAL_REASON_NOT_ENROLLED:     ErrNotEnrolled,
	tuvalov1.RefusalReason_REFUSAL_REASON_UNSCHEDULED:      ErrUnscheduled,
	tuvalov1.RefusalReason_REFUSAL_REASON_WRONG_EPOCH:      ErrWrongEpoch,
	tuvalov1.RefusalReason_REFUSAL_REASON_TOO_LATE:         ErrTooLate,
	tuvalov1.RefusalReason_REFUSAL_REASON_ID_CONFLICT:      ErrIDConflict,
	tuvalov1.RefusalReason_REFUSAL_REASON_RATE_LIMITED:     ErrRateLimited,
	tuvalov1.RefusalReason_REFUSAL_REASON_ROUND_FULL:       ErrRoundFull,
	tuvalov1.RefusalReason_REFUSAL_REASON_MARKET_RETIRING:  ErrMarketRetiring,
	tuvalov1.RefusalReason_REFUSAL_REASON_ROUND_SHARE_USED: ErrRoundShareUsed,
	tuvalov1.RefusalReason_REFUSAL_REASON_OVERTAKEN:        ErrOvertaken,

	tuvalov1.RefusalReason_REFUSAL_REASON_UNKNOWN_AUCTION:   ErrUnknownAuction,
	tuvalov1.RefusalReason_REFUSAL_REASON_AUCTION_HALTED:    ErrAuctionHalted,
	tuvalov1.RefusalReason_REFUSAL_REASON_AUCTION_CANCELLED: ErrAuctionCancelled,
}

// RefusalError reports an explicit refusal. The call that returned it has stored nothing.
type RefusalError struct {
	// Reason is one of ErrMalformed to ErrAuctionCancelled.
	Reason  error
	Message string
	// LastScheduledRound is set for a round beyond the schedule.
	LastScheduledRound network.Round
	// RetryAt is the time by which such a round should be scheduled.
	RetryAt time.Time

	// isExposure marks the client's own refusal to send a bid whose round is due.
	isExposure bool
	// isNeverScheduled marks ErrUnscheduled for a round that is invalid or before the schedule.
	isNeverScheduled bool
	// isRoundIncomplete marks a refusal by a round that may have lost an earlier copy of the bid.
	isRoundIncomplete bool
}

func (e *RefusalError) Error() string { return fmt.Sprintf("%v: %s", e.Reason, e.Message) }
func (e *RefusalError) Unwrap() error { return e.Reason }

// GetReasonName returns the reason as the API names it, in lower case, such as "too_late".
func (e *RefusalError) GetReasonName() string {
	name := tuvalov1.RefusalReason_REFUSAL_REASON_UNSPECIFIED
	for candidate, reason := range refusalReasons {
		if errors.Is(e.Reason, reason) {
			name = candidate
		}
	}
	return strings.ToLower(strings.TrimPrefix(name.String(), "REFUSAL_REASON_"))
}

var incompleteRoundReasons = map[tuvalov1.RefusalReason]error{
	tuvalov1.RefusalReason_REFUSAL_REASON_INCOMPLETE_ROUND_CLOSED:    ErrTooLate,
	tuvalov1.RefusalReason_REFUSAL_REASON_INCOMPLETE_ROUND_FULL:      ErrRoundFull,
	tuvalov1.RefusalReason_REFUSAL_REASON_INCOMPLETE_ROUND_OVERTAKEN: ErrOvertaken,
}

func newRefusalError(refusal *tuvalov1.Refusal) *RefusalError {
	if reason, isRoundIncomplete := incompleteRoundReasons[refusal.GetReason()]; isRoundIncomplete {
		return &RefusalError{Reason: reason, Message: refusal.GetMessage(), isRoundIncomplete: true}
	}
	reason, known := refusalReasons[refusal.GetReason()]
	if !known {
		reason = fmt.Errorf("refusal reason %d", refusal.GetReason())
	}
	switch refusal.GetLimit() {
	case tuvalov1.Limit_LIMIT_GATEWAY_LOAD:
		reason = ErrOverloaded
	case tuvalov1.Limit_LIMIT_DISK_SPACE:
		reason = ErrLowOnSpace
	case tuvalov1.Limit_LIMIT_SET_LOST:
		reason = ErrSetLost
	}
	return &RefusalError{Reason: reason, Message: refusal.GetMessage(), LastScheduledRound: network.Round(refusal.GetLastScheduledRound())}
}

// isFinal reports whether every gateway gives this verdict from now on, so that
// another copy of the bid that is still in flight cannot be stored either.
func (e *RefusalError) isFinal() bool {
	for _, reason := range []error{ErrMalformed, ErrOversized, ErrBadSignature, ErrWrongEpoch, ErrTooLate, ErrIDConflict, ErrRoundFull, ErrOvertaken} {
		if errors.Is(e.Reason, reason) {
			return !e.isRoundIncomplete
		}
	}
	return e.isNeverScheduled
}

// UnknownOutcomeError reports a bid that a gateway may have stored. Submit the
// same bid again, or call LookupBid.
type UnknownOutcomeError struct {
	Bid   *bid.Sealed
	Cause error
}

func (e *UnknownOutcomeError) Error() string {
	if e.Bid.Round == 0 { // A session has only the bid's client ID.
		return fmt.Sprintf("outcome of the bid is unknown: %v", e.Cause)
	}
	return fmt.Sprintf("outcome of bid %s for round %d is unknown: %v", e.Bid.ID, e.Bid.Round, e.Cause)
}
func (e *UnknownOutcomeError) Unwrap() error { return e.Cause }

// Is matches ErrUnknownOutcome, so that one check serves for bids and for changes.
func (e *UnknownOutcomeError) Is(target error) bool { return target == ErrUnknownOutcome }

// markInvalid wraps a verification failure in ErrInvalidAnswer and keeps nil.
func markInvalid(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%w: %w", ErrInvalidAnswer, err)
}

// decodeAnswer converts a node's message and reports a malformed one as ErrInvalidAnswer.
func decodeAnswer[Message, Value any](read func(*convert.Reader, Message) Value, message Message) (Value, error) {
	var reader convert.Reader
	value := read(&reader, message)
	return value, markInvalid(reader.Err)
}

// markExpired wraps the gateways' refusal to read a round in ErrExpired, ErrIncomplete or ErrAuctionKeyLost.
func markExpired(err error) error {
	if hasDetail(err, &tuvalov1.AuctionKeyLost{}) {
		return markKeyLost(err)
	} else if connect.CodeOf(err) == connect.CodeFailedPrecondition {
		return fmt.Errorf("%w: %w", ErrExpired, err)
	}
	return markIncomplete(err)
}

// markKeyLost wraps the gateways' refusal to wait for an auction in ErrAuctionKeyLost.
func markKeyLost(err error) error {
	if hasDetail(err, &tuvalov1.AuctionKeyLost{}) && !errors.Is(err, ErrAuctionKeyLost) {
		return fmt.Errorf("%w: %w", ErrAuctionKeyLost, err)
	}
	return err
}

// explainTimeout adds the last failure of a node to the reason why ctx ended.
func explainTimeout(ctx context.Context, lastError error) error {
	if lastError == nil {
		return context.Cause(ctx)
	}
	if isRefusal(lastError) {
		// Too few nodes gave this refusal, so callers must not act on its code.
		lastError = errors.New(lastError.Error())
	}
	return fmt.Errorf("%w (last error: %w)", context.Cause(ctx), lastError)
}
