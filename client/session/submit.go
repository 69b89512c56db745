package session

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/client"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// A bid with an unknown outcome is looked up at its trigger time by the local clock, which may be wrong, and within these bounds.
const (
	minLookupInterval = 100 * time.Millisecond
	maxLookupInterval = 5 * time.Second
)

// prepareNewBid gives a bid its number and queues its placement, and returns the other steps. It requires submitting.
func (s *Session) prepareNewBid(ctx context.Context, added record, request Bid) func() (Result, error) {
	added.number = s.index.takeNumber()
	payload, p := bytes.Clone(request.Payload), &placement{
		ctx: ctx, selector: request.Round, number: added.number, pendingCount: len(s.pendingSlots), queuedAt: time.Now(),
		appended: make(chan struct{}), placed: make(chan struct{}),
	}
	s.placements <- p
	return func() (Result, error) {
		// A query ends with the context of its own bid, which is at most this one's unless the callers use different timeouts.
		<-p.placed
		defer p.position.Release()
		seal, err := s.client.Seal, p.err
		if added.round = p.round; s.auction != nil {
			seal = s.auction.SealToRound
		}
		var sealed *bid.Sealed
		if err == nil {
			sealed, err = seal(ctx, s.trader, added.round, payload)
		}
		// An earlier bid with this client ID may be stored unless the journal is known to be complete.
		var checkErr error
		if err == nil {
			added.bidID, added.sealed = sealed.ID, sealed.Bytes()
		} else {
			if s.journal != nil && !s.journal.check.hasPassed.Load() {
				checkErr = err
				s.journal.markUnchecked()
			}
			err = markNotSent(ctx, err)
			added.failure = newFailure(err)
		}
		if s.journal != nil {
			p.waitForPredecessors()
		}
		waitForSync := s.saveRecord(added)
		close(p.appended)
		if syncErr := waitForSync(); syncErr != nil {
			added.sealed = nil // Nobody has seen these bytes, and a repeated call may seal others.
			return Result{}, s.newUnknownOutcome(added, syncErr)
		} else if checkErr != nil && request.ClientID != "" {
			return Result{}, s.newUnknownOutcome(added, checkErr)
		} else if err != nil {
			return Result{}, err
		}
		return s.sendBid(ctx, added, p.position, sealed)
	}
}

// markNotSent takes an error from before the sealing. Once ctx has ended, it may wrap another bid's outcome, as the cause of ctx.
func markNotSent(ctx context.Context, err error) error {
	if ctx.Err() != nil {
		return fmt.Errorf("%w: %s: %w", client.ErrNotSent, err.Error(), ctx.Err())
	} else if _, isRefusal := errors.AsType[*client.RefusalError](err); isRefusal {
		return err
	}
	return fmt.Errorf("%w: %w", client.ErrNotSent, err)
}

// prepareReplay is prepareNewBid for the client ID of known.
func (s *Session) prepareReplay(ctx context.Context, known record) func() (Result, error) {
	if err := s.journal.getFailure(); err != nil {
		known.sealed = nil // The record may not be durable.
		return func() (Result, error) { return Result{}, s.newUnknownOutcome(known, err) }
	} else if known.failure != nil {
		return func() (Result, error) {
			if err := s.checkJournal(ctx); err != nil {
				return Result{}, s.newUnknownOutcome(known, err)
			}
			return Result{}, known.failure.toError()
		}
	}
	position := s.sequence.ReservePosition(known.round, known.number)
	// Submit waits for the lookup's turn, so that the later bids' timeouts do not run in a queue.
	admissionErr := s.lookups.Acquire(ctx, 1)
	return func() (Result, error) {
		defer position.Release()
		if admissionErr != nil {
			return Result{}, s.newUnknownOutcome(known, context.Cause(ctx))
		} else if err := s.checkJournal(ctx); err != nil {
			s.lookups.Release(1)
			return Result{}, s.newUnknownOutcome(known, err)
		}
		result, isOpen, err := s.runLookup(ctx, known, nil)
		if !isOpen {
			return result, err
		} else if sealed := known.parseSealed(); sealed != nil {
			return s.sendBid(ctx, known, position, sealed)
		}
		position.Release()
		return s.waitForOutcome(ctx, known, errors.New("its round is open, although the local clock has passed it"))
	}
}

func (s *Session) sendBid(ctx context.Context, sent record, position *client.Position, sealed *bid.Sealed) (Result, error) {
	receipt, err := position.Submit(ctx, sealed)
	unknown, isUnknown := errors.AsType[*client.UnknownOutcomeError](err)
	switch {
	case err == nil:
		s.index.dropUnjournaledBytes(sent.key)
		return Result{receipt, sealed}, nil
	case !isUnknown:
		return Result{}, s.saveFailure(sent, err)
	case sent.key == shortHash{}:
		return Result{}, err
	}
	return s.waitForOutcome(ctx, sent, unknown.Cause)
}

// waitForOutcome settles a bid whose outcome is unknown because of cause, if its round closes before the deadline of ctx.
func (s *Session) waitForOutcome(ctx context.Context, sent record, cause error) (Result, error) {
	triggerTime := s.client.GetChain().Genesis.GetTriggerTime(sent.round)
	for deadline, hasDeadline := ctx.Deadline(); ctx.Err() == nil && (!hasDeadline || triggerTime.Before(deadline)); {
		if result, isOpen, err := s.lookUpBid(ctx, sent, cause); !isOpen {
			return result, err
		}
		wakeup.Sleep(ctx, min(max(time.Until(triggerTime), minLookupInterval), maxLookupInterval))
	}
	return Result{}, s.newUnknownOutcome(sent, cause)
}

// lookUpBid returns the bid's answer, unless its round is open and lacks it. cause may be nil, and explains a missing bid.
func (s *Session) lookUpBid(ctx context.Context, sent record, cause error) (_ Result, isOpen bool, _ error) {
	if s.lookups.Acquire(ctx, 1) != nil {
		return Result{}, false, s.newUnknownOutcome(sent, cmp.Or(cause, context.Cause(ctx)))
	}
	return s.runLookup(ctx, sent, cause)
}

// runLookup is lookUpBid for a caller that has acquired one of lookups, which it releases.
func (s *Session) runLookup(ctx context.Context, sent record, cause error) (_ Result, isOpen bool, _ error) {
	lookUp := s.client.LookupBid
	if s.auction != nil {
		lookUp = s.auction.LookupBid
	}
	lookup, err := lookUp(ctx, s.trader, sent.bidID)
	s.lookups.Release(1)
	switch {
	case err != nil:
		return Result{}, false, s.newUnknownOutcome(sent, err)
	case lookup.Receipt != nil:
		return Result{lookup.Receipt, sent.parseSealed()}, false, nil
	case sent.round <= lookup.ExpiredRound:
		return Result{}, false, s.newUnknownOutcome(sent, fmt.Errorf("rounds up to %d are past their retention or may be incomplete", lookup.ExpiredRound))
	case sent.round > lookup.ClosedRound:
		return Result{}, true, nil
	}
	refusal := &client.RefusalError{Reason: client.ErrTooLate, Message: fmt.Sprintf("round %d closed without this bid", sent.round)}
	if cause != nil {
		refusal.Message += fmt.Sprintf(" (%v)", cause)
	}
	return Result{}, false, s.saveFailure(sent, refusal)
}

// saveFailure returns err once no later call can send the bid.
func (s *Session) saveFailure(failed record, err error) error {
	if failed.key == (shortHash{}) {
		return err // No call can repeat a bid without a client ID.
	}
	failed.failure, failed.sealed = newFailure(err), nil
	if syncErr := s.saveRecord(failed)(); syncErr != nil {
		return s.newUnknownOutcome(failed, syncErr)
	}
	return err
}

// saveRecord adds saved to the index and appends it to the journal.
func (s *Session) saveRecord(saved record) (waitForSync func() error) {
	if s.journal == nil {
		s.index.addRetained(saved)
		return func() error { return nil }
	}
	return s.journal.appendRecord(saved, s.index.addRecent(saved))
}

func (s *Session) newUnknownOutcome(sent record, cause error) error {
	// As the cause of a context, another bid's refusal must not pass for this one's.
	if _, isRefusal := errors.AsType[*client.RefusalError](cause); isRefusal || errors.Is(cause, client.ErrNotSent) {
		cause = errors.New(cause.Error())
	}
	sealed := cmp.Or(sent.parseSealed(), &bid.Sealed{Round: sent.round, Trader: network.GetIdentity(s.trader), ID: sent.bidID})
	return &client.UnknownOutcomeError{Bid: sealed, Cause: cause}
}
