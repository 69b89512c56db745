package client

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/convert"
	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

// Submit sends a sealed bid and returns its verified receipt once a majority of
// the gateways has stored it durably. Retries send the same bytes, and the same
// bid may be submitted again at any time. Concurrent calls share requests.
//
// A bid is not sent for the first time once its round is due. An unanswered bid or a result of
// bid.Parse is then sent only if an inclusion proof shows that the round holds it already.
//
// An error is a *RefusalError, ErrNotSent or an *UnknownOutcomeError. Only after
// the last one may the bid have been stored, by this call or an earlier one.
// If an earlier call may store it, as for any result of bid.Parse, a refusal whose cause can pass is an unknown outcome.
func (c *Client) Submit(ctx context.Context, sealed *bid.Sealed) (*proof.Receipt, error) {
	return c.submitAt(ctx, sealed, nil)
}

// submitAt is Submit for a bid whose position may be set.
func (c *Client) submitAt(ctx context.Context, sealed *bid.Sealed, position *Position) (*proof.Receipt, error) {
	tracked := sealed
	if !sealed.HasDueCheck() {
		tracked = c.MarkUnsent(sealed)
		tracked.AddWrittenCopies(1) // An earlier process may have sent it.
	}
	sealed.AddPendingSubmissions(1)
	var receipt *proof.Receipt
	scope, err := c.fetchScope(ctx, sealed)
	if err != nil {
		err = convertMissingAuction(ctx, err)
	} else {
		receipt, err = scope.submitUnlessExposed(ctx, tracked, position)
	}
	if refusal, isRefused := errors.AsType[*RefusalError](err); isRefused && refusal.isExposure && tracked.HasWrittenCopies() {
		receipt, err = scope.resubmitIfIncluded(ctx, tracked)
	}
	unknown, isUnknown := errors.AsType[*UnknownOutcomeError](err)
	if isUnknown {
		unknown.Bid = sealed
	}
	if isUnknown || err == nil {
		sealed.MarkPossiblyStored()
	}
	sealed.AddPendingSubmissions(-1)
	if sealed.IsPossiblyStored() && ignoresOtherCopies(err) {
		err = &UnknownOutcomeError{Bid: sealed, Cause: resubmissionError{err}}
	}
	return receipt, err
}

// ignoresOtherCopies reports whether err denies only that its own call has stored the bid. Another
// call's copy may be stored already, or reach a gateway once the cause of err has passed.
func ignoresOtherCopies(err error) bool {
	refusal, isRefused := errors.AsType[*RefusalError](err)
	return errors.Is(err, ErrNotSent) || (isRefused && !refusal.isFinal())
}

// resubmissionError matches what its cause does, except the errors that deny that the bid is stored.
type resubmissionError struct{ cause error }

func (e resubmissionError) Error() string {
	return "an earlier call may have stored it; this call: " + e.cause.Error()
}

func (e resubmissionError) Is(target error) bool {
	return !errors.Is(target, ErrNotSent) && !hasRefusalReason(target) && errors.Is(e.cause, target)
}

func hasRefusalReason(err error) bool {
	return slices.ContainsFunc(slices.Collect(maps.Values(refusalReasons)), func(reason error) bool { return errors.Is(err, reason) })
}

// resubmitIfIncluded settles a bid of a due round that an earlier copy may have stored. The query has only its hash.
func (c bidScope) resubmitIfIncluded(ctx context.Context, sealed *bid.Sealed) (*proof.Receipt, error) {
	isIncluded, root, err := c.settleBid(ctx, sealed.Round, sealed.ComputeHash())
	// The absence of another market's bid from this market's round says nothing.
	if chain := c.getBidChain(); !isIncluded && sealed.VerifySignature(chain.MarketID) != nil {
		return nil, &RefusalError{Reason: ErrBadSignature, Message: fmt.Sprintf("the bid is not signed for market %q; it was not sent", chain.GetMarketName())}
	}
	err = hideOtherOutcome(ctx, err)
	switch _, isRefused := errors.AsType[*RefusalError](err); {
	case isRefused:
		return nil, err
	case err != nil:
		return nil, &UnknownOutcomeError{Bid: sealed, Cause: fmt.Errorf("it was not sent after its trigger time, but an earlier copy may have been stored: %w", err)}
	case !isIncluded && root.MayBeIncomplete:
		return nil, &UnknownOutcomeError{Bid: sealed, Cause: fmt.Errorf("%w: round %d lacks the bid, but may have opened with it before a recovery", ErrIncomplete, sealed.Round)}
	case !isIncluded:
		return nil, &RefusalError{Reason: ErrTooLate, Message: fmt.Sprintf("round %d has closed without this bid; it was not sent after its trigger time", sealed.Round)}
	}
	sealed.AddSentCopies(1)
	receipt, err := c.submitUnlessExposed(ctx, sealed, nil)
	if _, isUnknown := errors.AsType[*UnknownOutcomeError](err); err != nil && !isUnknown {
		// The cause is flattened to text, because a refusal and ErrNotSent would deny that the bid is stored.
		err = &UnknownOutcomeError{Bid: sealed, Cause: errors.New("its round holds it, but no gateway gave the receipt: " + err.Error())}
	}
	return receipt, err
}

func (c bidScope) submitUnlessExposed(ctx context.Context, sealed *bid.Sealed, position *Position) (*proof.Receipt, error) {
	if sealed.IsUnsent() {
		isDue, err := false, c.refreshObservation(ctx)
		if err == nil {
			isDue, err = c.isRoundDue(ctx, sealed.Round)
		}
		if err != nil {
			return nil, fmt.Errorf("%w: %w", ErrNotSent, hideOtherOutcome(ctx, err))
		} else if isDue && sealed.IsUnsent() {
			return nil, newExposureError(sealed)
		}
	}
	if err := CheckSecrecy(sealed); err != nil {
		return nil, err
	}
	var (
		retry     retryCounter
		lastError error
		// unansweredCount counts the copies of the bid that a gateway may have received and not refused.
		unansweredCount int
	)
	for {
		sentAt := time.Now()
		outcome := c.sendInBatch(ctx, sealed, position)
		if outcome.isExposed {
			refusal := newExposureError(sealed)
			if outcome.lastError != nil {
				refusal.Message += fmt.Sprintf(" (last error: %v)", outcome.lastError)
			}
			return nil, refusal
		}
		unansweredCount += outcome.copyCount
		if outcome.err != nil {
			err := outcome.err
			if lastError != nil {
				err = fmt.Errorf("%w (last error: %w)", err, lastError)
			}
			if err = hideOtherOutcome(ctx, err); unansweredCount == 0 {
				return nil, fmt.Errorf("%w: %w", ErrNotSent, err)
			}
			return nil, &UnknownOutcomeError{Bid: sealed, Cause: err}
		}
		if message := outcome.verdict.GetRefusal(); message != nil {
			unansweredCount--
			if message.GetReason() == tuvalov1.RefusalReason_REFUSAL_REASON_EXPIRED {
				return nil, &UnknownOutcomeError{Bid: sealed, Cause: fmt.Errorf("%w: %s", ErrExpired, message.GetMessage())}
			}
			refusal := newRefusalError(message)
			if errors.Is(refusal, ErrTooLate) {
				c.cutoffs.dropObservation(sentAt)
			}
			if unansweredCount == 0 || refusal.isFinal() {
				return nil, refusal
			}
			if errors.Is(refusal, ErrOverloaded) {
				// The other copy may still be in a queue, so asking again can still settle the outcome.
				lastError = errors.New(refusal.Error())
				wakeup.Sleep(ctx, retry.drawNextDelay())
				continue
			}
			// The cause is flattened to text, so that errors.As finds no RefusalError.
			return nil, &UnknownOutcomeError{Bid: sealed, Cause: errors.New("one gateway did not answer and another refused: " + refusal.Error())}
		}
		receipt, err := c.verifyReceipt(ctx, outcome.gateway, outcome.verifier, outcome.verdict.GetReceipt(), sealed.Trader, sealed.ID)
		if err == nil && (receipt.BidHash != sealed.ComputeHash() || receipt.Round != sealed.Round || receipt.Epoch != sealed.Epoch) {
			err = markInvalid(errors.New("receipt is for other content"))
		}
		if err == nil {
			return receipt, nil
		}
		lastError = fmt.Errorf("%s: %w", outcome.gateway.member.Name, err)
		outcome.gateway.markFailed()
		wakeup.Sleep(ctx, retry.drawNextDelay())
	}
}

// hideOtherOutcome flattens err to text if it wraps the outcome of a submission. That is another bid's, which
// the caller has made the cause of ctx, as an errgroup does. errors.Is and errors.As must not take it for this bid's.
func hideOtherOutcome(ctx context.Context, err error) error {
	_, isRefused := errors.AsType[*RefusalError](err)
	_, isUnknown := errors.AsType[*UnknownOutcomeError](err)
	if ctx.Err() != nil && (isRefused || isUnknown || hasRefusalReason(err) || errors.Is(err, ErrNotSent)) {
		return fmt.Errorf("%w: %s", ctx.Err(), err.Error())
	}
	return err
}

func (c bidScope) verifyReceipt(
	ctx context.Context, gateway *endpoint, verifier *proof.ReceiptVerifier,
	message *tuvalov1.Receipt, trader network.Identity, id bid.ID,
) (*proof.Receipt, error) {
	receipt, err := decodeAnswer((*convert.Reader).ReadReceipt, message)
	if err != nil {
		return nil, err
	}
	if receipt.Trader != trader || receipt.BidID != id {
		return nil, markInvalid(errors.New("receipt is for another trader or bid ID"))
	}
	receipt.AuctionIdentity = c.getAuctionIdentity()
	verify := func(chain *network.Chain) error { return verifier.VerifyReceipt(chain, &receipt) }
	return &receipt, c.verifyGatewayAnswer(ctx, gateway, receipt.Gateway, verify)
}
