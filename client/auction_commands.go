package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/auction"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/convert"
	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

const (
	// maxCommandLifetime bounds how long after its call a command can still be recorded.
	maxCommandLifetime  = time.Minute
	undecidedRetryDelay = time.Second
)

// The causes for which a command about an auction is refused, besides ErrUnknownAuction and ErrTooLate. It has then changed nothing.
var (
	ErrMalformedCommand    = auction.ErrMalformed
	ErrUnauthorizedCommand = auction.ErrUnauthorized
	// ErrAuctionConflict means that the name is taken, that another change came first, or that the status does not allow the command.
	ErrAuctionConflict = auction.ErrConflict
	ErrAgainstTerms    = auction.ErrAgainstTerms
	ErrAuctionLimit    = auction.ErrLimit
)

var commandRefusals = map[tuvalov1.AuctionRefusalReason]error{
	tuvalov1.AuctionRefusalReason_AUCTION_REFUSAL_REASON_MALFORMED:       ErrMalformedCommand,
	tuvalov1.AuctionRefusalReason_AUCTION_REFUSAL_REASON_UNAUTHORIZED:    ErrUnauthorizedCommand,
	tuvalov1.AuctionRefusalReason_AUCTION_REFUSAL_REASON_UNKNOWN_AUCTION: ErrUnknownAuction,
	tuvalov1.AuctionRefusalReason_AUCTION_REFUSAL_REASON_CONFLICT:        ErrAuctionConflict,
	tuvalov1.AuctionRefusalReason_AUCTION_REFUSAL_REASON_TOO_LATE:        ErrTooLate,
	tuvalov1.AuctionRefusalReason_AUCTION_REFUSAL_REASON_AGAINST_TERMS:   ErrAgainstTerms,
	tuvalov1.AuctionRefusalReason_AUCTION_REFUSAL_REASON_LIMIT:           ErrAuctionLimit,
}

// commandRefusal has the registry's message, which names its cause already.
type commandRefusal struct {
	cause   error
	message string
}

func (r commandRefusal) Error() string { return r.message }
func (r commandRefusal) Unwrap() error { return r.cause }

// isFinal reports whether the registry also refuses every copy of the command that arrives later.
func (r commandRefusal) isFinal(terms auction.Terms) bool {
	if errors.Is(r.cause, ErrAgainstTerms) {
		return terms.AfterClose&^terms.BeforeClose == 0 // Otherwise the close adds a permission.
	}
	return slices.Contains([]error{ErrMalformedCommand, ErrAuctionConflict, ErrTooLate}, r.cause)
}

// AuctionOptions are the schedule and the terms of a new auction.
type AuctionOptions struct {
	// ClosingRound is required. The auction takes bids until that round's cutoff.
	ClosingRound network.Round
	// OpeningRound is also the earliest round of the terms, and must be more than ten seconds ahead. 0 selects ClosingRound.
	OpeningRound network.Round
	// LatestRound bounds each postponement and halt, and may be up to 90 days ahead. 0 selects OpeningRound, which then cannot move.
	LatestRound network.Round
	// IsCancellable lets the exchange end the auction so that nobody ever reads its bids.
	IsCancellable bool
	// IsFinalAtClose allows no postponement, halt, resumption or cancellation after the close.
	IsFinalAtClose bool
}

func (o AuctionOptions) getTerms() auction.Terms {
	terms := auction.Terms{EarliestRound: cmp.Or(o.OpeningRound, o.ClosingRound), BeforeClose: auction.MayPostpone | auction.MayHalt}
	if terms.LatestRound = cmp.Or(o.LatestRound, terms.EarliestRound); o.IsCancellable {
		terms.BeforeClose |= auction.MayCancel
	}
	if !o.IsFinalAtClose {
		terms.AfterClose = terms.BeforeClose
	}
	return terms
}

// CreateAuction returns the auction once its creation is final. A market uses a name only once. A network's first auction waits for a DKG.
//
// This method and those that change an auction need ScopeManageAuctions. After ErrUnknownOutcome, the command can be recorded until the round after the
// deadline of ctx, or for a minute. From then on GetAuction shows its outcome, or sets IsUndecided.
// Repeating the latest command of an auction, or its creation, returns the auction and changes nothing.
func (e *Exchange) CreateAuction(ctx context.Context, name string, options AuctionOptions) (*Auction, error) {
	command, err := e.buildCreation(name, options)
	if err != nil {
		return nil, err
	}
	if command.PublicKey, err = e.fetchAuctionKey(ctx); err != nil {
		return nil, fmt.Errorf("create auction %q: %w", name, err)
	}
	for {
		created, err := e.submitCommand(ctx, command)
		if !errors.Is(err, ErrAuctionConflict) {
			return created, err
		}
		if existing, _ := e.client.GetAuction(ctx, name); existing != nil && existing.getDefinition().Terms == command.Terms && isChangeOf(existing.Changes[0], command) {
			return existing, nil
		} else if existing != nil {
			return nil, err
		}
		// The log may have got a new key since the fetch. A name is used once, so at most one of the commands is recorded.
		newest, keyError := e.fetchAuctionKey(ctx)
		if keyError != nil || newest == command.PublicKey {
			return nil, err
		}
		command.PublicKey = newest
	}
}

// CheckAuction returns the error of CreateAuction for a malformed name or schedule, without a call.
// Use it before PrepareAuctions: once a network has a long-term key, each change of its committee needs a handover.
func (e *Exchange) CheckAuction(name string, options AuctionOptions) error {
	_, err := e.buildCreation(name, options)
	return err
}

// buildCreation returns a well-formed command without its key.
func (e *Exchange) buildCreation(name string, options AuctionOptions) (auction.Command, error) {
	terms := options.getTerms()
	command := auction.Command{
		Definition: auction.Definition{MarketID: e.client.GetChain().MarketID, Name: name, Terms: terms},
		Version:    1, Action: auction.ActionCreate, ClosingRound: options.ClosingRound, OpeningRound: terms.EarliestRound,
	}
	_, err := command.Sign(e.client.GetChain().ID, e.holder)
	return command, err
}

// PrepareAuctions returns once the network has a long-term key, for whose DKG its first CreateAuction would otherwise wait.
func (e *Exchange) PrepareAuctions(ctx context.Context) error {
	_, err := e.fetchAuctionKey(ctx)
	return err
}

func (e *Exchange) fetchAuctionKey(ctx context.Context) (network.G1, error) {
	plan := callPlan{listNodes: e.client.nodes.listGateways, extraDelay: time.Second}
	publicKey, err := callAuthorized(ctx, e, callNodes, plan, func(ctx context.Context, gateway *endpoint) (network.G1, error) {
		request, err := newAuthorizedRequest(e, gateway, &tuvalov1.GetAuctionKeyRequest{})
		if err != nil {
			return network.G1{}, err
		}
		response, err := gateway.auctions.GetAuctionKey(ctx, request)
		if err != nil {
			return network.G1{}, err
		}
		// The keypers refuse a creation with any other key than their newest.
		var reader convert.Reader
		publicKey := convert.ReadFixed[network.G1](&reader, "public_key", response.Msg.GetPublicKey())
		return publicKey, markInvalid(reader.Err)
	})
	if err != nil {
		return publicKey, fmt.Errorf("get the long-term key for auctions: %w", err)
	}
	return publicKey, nil
}

// PostponeAuction moves the close, the opening or both to later rounds. After the close, only the opening can move.
// A closingRound of 0 keeps the close. An openingRound of 0 keeps the opening's distance from the close, up to the latest round.
func (e *Exchange) PostponeAuction(ctx context.Context, name string, closingRound, openingRound network.Round) (*Auction, error) {
	return e.changeAuction(ctx, name, auction.ActionPostpone, closingRound, openingRound)
}

// HaltAuction makes the gateways refuse new bids. Unless the auction is resumed or cancelled, it opens at its latest round.
func (e *Exchange) HaltAuction(ctx context.Context, name string) (*Auction, error) {
	return e.changeAuction(ctx, name, auction.ActionHalt, 0, 0)
}

// ResumeAuction ends a halt. It takes the rounds as PostponeAuction does.
func (e *Exchange) ResumeAuction(ctx context.Context, name string, closingRound, openingRound network.Round) (*Auction, error) {
	return e.changeAuction(ctx, name, auction.ActionResume, closingRound, openingRound)
}

// CancelAuction ends an auction for good. Its key is never released, so nobody reads its bids.
func (e *Exchange) CancelAuction(ctx context.Context, name string) (*Auction, error) {
	return e.changeAuction(ctx, name, auction.ActionCancel, 0, 0)
}

func (e *Exchange) changeAuction(ctx context.Context, name string, action auction.Action, closingRound, openingRound network.Round) (*Auction, error) {
	current, err := e.client.GetAuction(ctx, name)
	if err != nil {
		return nil, err
	}
	command := auction.Command{Definition: current.getDefinition(), Version: current.Version + 1, Action: action}
	if action == auction.ActionPostpone || action == auction.ActionResume {
		command.ClosingRound = cmp.Or(closingRound, current.GetClosingRound())
		command.OpeningRound = cmp.Or(openingRound, current.computeOpeningRound(command.ClosingRound))
	}
	if !isChangeOf(current.Changes[len(current.Changes)-1], command) {
		return e.submitCommand(ctx, command)
	} else if !current.IsUndecided {
		return current, nil
	}
	// The undecided command may undo this one, such as a resumption after a halt.
	if !wakeup.Sleep(ctx, undecidedRetryDelay) {
		return nil, fmt.Errorf("%s auction %q: %w", action, name, markUnknownOutcome(errors.New("that is its last change, but a later one is undecided")))
	}
	return e.changeAuction(ctx, name, action, closingRound, openingRound)
}

func isChangeOf(change proof.AuctionChange, command auction.Command) bool {
	return change.Action == command.Action.String() && change.ClosingRound == command.ClosingRound && change.OpeningRound == command.OpeningRound
}

// computeOpeningRound keeps the distance that the last command with rounds has set.
func (a *Auction) computeOpeningRound(closingRound network.Round) network.Round {
	for _, change := range slices.Backward(a.Changes) {
		if change.OpeningRound > 0 {
			return max(closingRound, min(closingRound+change.OpeningRound-change.ClosingRound, a.Terms.LatestRound))
		}
	}
	return closingRound
}

func (a *Auction) getDefinition() auction.Definition {
	encodePermissions := func(allowed proof.AuctionPermissions) (set auction.Permissions) {
		for permission, isAllowed := range map[auction.Permissions]bool{
			auction.MayPostpone: allowed.Postpone, auction.MayHalt: allowed.Halt, auction.MayCancel: allowed.Cancel,
		} {
			if isAllowed {
				set |= permission
			}
		}
		return set
	}
	return auction.Definition{MarketID: a.client.GetChain().MarketID, Name: a.Name, PublicKey: a.PublicKey, Terms: auction.Terms{
		EarliestRound: a.Terms.EarliestRound, LatestRound: a.Terms.LatestRound,
		BeforeClose: encodePermissions(a.Terms.BeforeClose), AfterClose: encodePermissions(a.Terms.AfterClose),
	}}
}

// findLastCommandRound returns the round by the deadline of ctx. It follows the network's time, because the local clock may be wrong.
func (c *Client) findLastCommandRound(ctx context.Context) (network.Round, error) {
	if err := c.refreshObservation(ctx); err != nil {
		return 0, err
	}
	lifetime := maxCommandLifetime
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		lifetime = min(lifetime, time.Until(deadline))
	}
	return c.genesis.GetDueRound(time.Now().Add(c.triggers.latest.Load().clockOffset+lifetime)) + 1, nil
}

func (e *Exchange) submitCommand(ctx context.Context, command auction.Command) (_ *Auction, err error) {
	c := e.client
	if command.LastRound, err = c.findLastCommandRound(ctx); err != nil {
		return nil, fmt.Errorf("%s auction %q: %w", command.Action, command.Name, err)
	}
	signed, err := command.Sign(c.GetChain().ID, e.holder)
	if err != nil {
		return nil, err
	}
	type answer struct {
		changed *Auction
		refusal *tuvalov1.AuctionRefusal
	}
	// A record takes several rounds of fsyncs.
	plan, message := callPlan{listNodes: c.nodes.listGateways, extraDelay: time.Second}, &tuvalov1.SubmitAuctionCommandRequest{Command: signed.Encode()}
	sendCommand := func(ctx context.Context, gateway *endpoint) (result answer, err error) {
		request, err := newAuthorizedRequest(e, gateway, message)
		if err != nil {
			return result, err
		}
		response, err := gateway.auctions.SubmitAuctionCommand(ctx, request)
		if err != nil {
			return result, err
		} else if result.refusal = response.Msg.GetRefusal(); result.refusal != nil {
			return result, nil
		}
		if result.changed, err = c.verifyAuction(ctx, gateway, command.Name, &tuvalov1.GetAuctionResponse{Excerpts: response.Msg.GetExcerpts()}, nil); err != nil {
			return result, err
		}
		if changed := result.changed; changed.getDefinition() != command.Definition || changed.Version < command.Version || !isChangeOf(changed.Changes[command.Version-1], command) {
			return result, markInvalid(errors.New("the auction's records lack the command"))
		}
		return result, nil
	}
	var hasUnrefusedCopy atomic.Bool
	result, err := callAuthorized(ctx, e, callForChange, plan, traceDelivery(sendCommand, func(result answer) {
		if result.refusal == nil {
			hasUnrefusedCopy.Store(true)
		}
	}))
	refusal := commandRefusal{commandRefusals[result.refusal.GetReason()], strings.ToValidUTF8(result.refusal.GetMessage(), "")}
	if result.refusal != nil && hasUnrefusedCopy.Load() && !refusal.isFinal(command.Terms) {
		err = markUnknownOutcome(fmt.Errorf("one request is unanswered, and another was refused for a cause that can pass: %s", refusal.message))
	}
	switch {
	case errors.Is(err, ErrUnknownOutcome):
		return nil, fmt.Errorf("%s auction %q: it can be recorded through round %d, and then the auction's state shows whether it was, or that this is undecided: %w",
			command.Action, command.Name, command.LastRound, err)
	case err != nil:
		return nil, fmt.Errorf("%s auction %q: %w", command.Action, command.Name, err)
	case result.refusal != nil:
		return nil, refusal
	}
	return result.changed, nil
}
