package client

import (
	"context"
	"crypto/rand"
	"fmt"
	"slices"

	"connectrpc.com/connect"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1/tuvalov1connect"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const maxTradersPerCall = 10_000

// Trader is one enrolment.
type Trader struct {
	Identity network.Identity `json:"identity"`
	// BidsPerSecond is the trader's rate limit. 0 selects the gateway's default.
	BidsPerSecond uint32 `json:"bids_per_second"`
}

// EnrollTraders lets traders submit bids. Enrolling a trader again replaces its rate limit.
func (e *Exchange) EnrollTraders(ctx context.Context, traders ...Trader) error {
	_, err := e.EnrollTradersAndReport(ctx, traders...)
	return err
}

// RevokeTraders refuses the traders' further bids. Acknowledged bids stay in their rounds.
func (e *Exchange) RevokeTraders(ctx context.Context, identities ...network.Identity) error {
	_, err := e.RevokeTradersAndReport(ctx, identities...)
	return err
}

// EnrollTradersAndReport is EnrollTraders, and reports for each trader whether it was enrolled before.
// The report is nil if a gateway is too old to give one.
func (e *Exchange) EnrollTradersAndReport(ctx context.Context, traders ...Trader) (wasEnrolled []bool, err error) {
	// A gateway would refuse only the chunk that has the identity, after the earlier ones have taken effect.
	for _, trader := range traders {
		if err := trader.Identity.Validate(); err != nil {
			return nil, fmt.Errorf("enrol traders: %w", connect.NewError(connect.CodeInvalidArgument, err))
		}
	}
	return changeTraders("enrol", traders, func(chunk []Trader, guard *tuvalov1.ChangeGuard) (*tuvalov1.ChangeResult, error) {
		request := &tuvalov1.EnrollTradersRequest{Guard: guard}
		for _, trader := range chunk {
			request.Traders = append(request.Traders, &tuvalov1.Trader{Identity: trader.Identity[:], BidsPerSecond: trader.BidsPerSecond})
		}
		response, err := callExchange(ctx, e, callForChange, request, tuvalov1connect.ExchangeServiceClient.EnrollTraders)
		return response.GetResult(), err
	})
}

// RevokeTradersAndReport is RevokeTraders with the report of EnrollTradersAndReport.
func (e *Exchange) RevokeTradersAndReport(ctx context.Context, identities ...network.Identity) (wasEnrolled []bool, err error) {
	return changeTraders("revoke", identities, func(chunk []network.Identity, guard *tuvalov1.ChangeGuard) (*tuvalov1.ChangeResult, error) {
		request := &tuvalov1.RevokeTradersRequest{Guard: guard}
		for _, identity := range chunk {
			request.Identities = append(request.Identities, identity[:])
		}
		response, err := callExchange(ctx, e, callForChange, request, tuvalov1connect.ExchangeServiceClient.RevokeTraders)
		return response.GetResult(), err
	})
}

// changeTraders sends items in chunks. Only a caller that still waits resolves a conflict, so a copy
// that arrives after the call has ended cannot undo a later change.
func changeTraders[T any](verb string, items []T, send func([]T, *tuvalov1.ChangeGuard) (*tuvalov1.ChangeResult, error)) ([]bool, error) {
	wasEnrolled, changedCount := make([]bool, 0, len(items)), 0
	var knownRevision uint64
	for chunk := range slices.Chunk(items, maxTradersPerCall) {
		changeID := make([]byte, 16)
		_, _ = rand.Read(changeID) // Read never returns an error.
		for isConflict := true; isConflict; {
			result, err := send(chunk, &tuvalov1.ChangeGuard{ChangeId: changeID, KnownRevision: knownRevision})
			if isConflict = result.GetConflict(); isConflict && result.GetRevision() <= knownRevision {
				err = markUnknownOutcome(markInvalid(fmt.Errorf("conflict at revision %d, expected above %d", result.GetRevision(), knownRevision)))
			}
			if err != nil && changedCount > 0 {
				err = markUnknownOutcome(err)
			}
			if err != nil {
				return nil, fmt.Errorf("%s traders (confirmed for the first %d of %d): %w", verb, changedCount, len(items), err)
			}
			knownRevision, wasEnrolled = result.GetRevision(), append(wasEnrolled, result.GetWasEnrolled()...)
		}
		changedCount += len(chunk)
	}
	if len(wasEnrolled) != len(items) {
		return nil, nil
	}
	return wasEnrolled, nil
}

// ListTraders returns the enrolled traders in ascending order of identity.
func (e *Exchange) ListTraders(ctx context.Context) ([]Trader, error) {
	var traders []Trader
	var after []byte
	for {
		request := &tuvalov1.ListTradersRequest{After: after}
		page, err := callExchange(ctx, e, callNodes, request, tuvalov1connect.ExchangeServiceClient.ListTraders)
		if err != nil {
			return nil, fmt.Errorf("list traders: %w", err)
		}
		if len(page.GetTraders()) == 0 {
			return traders, nil
		}
		for _, trader := range page.GetTraders() {
			identity := trader.GetIdentity()
			if len(identity) != len(network.Identity{}) || slices.Compare(identity, after) <= 0 {
				return nil, markInvalid(fmt.Errorf("trader identity %x is malformed or out of order", identity))
			}
			traders = append(traders, Trader{Identity: network.Identity(identity), BidsPerSecond: trader.GetBidsPerSecond()})
			after = identity
		}
	}
}
