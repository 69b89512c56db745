package api

import (
	"context"
	"errors"
	"math"

	"connectrpc.com/connect"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidlog"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/consistency"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/convert"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// maxRequestTraders bounds the traders of one request or response.
const maxRequestTraders = 10_000

// traderService is the part of ExchangeService that manages traders. It is served only behind requireToken.
type traderService struct {
	log     *bidlog.Log
	barrier *consistency.Barrier
}

// changeTraders validates and commits change, whose identities were read with reader.
func (s *traderService) changeTraders(
	ctx context.Context, reader *convert.Reader, change bidlog.TraderChange, guard *tuvalov1.ChangeGuard,
) (*tuvalov1.ChangeResult, error) {
	if guard != nil {
		change.ID = convert.ReadFixed[[16]byte](reader, "change_id", guard.GetChangeId())
		change.KnownRevision = guard.GetKnownRevision()
	} else {
		change.ID, change.KnownRevision = bidlog.NewUnguardedChangeID(), math.MaxUint64
	}
	if len(change.Traders) > maxRequestTraders {
		return nil, newArgumentError("request has %d traders, expected at most %d", len(change.Traders), maxRequestTraders)
	}
	if reader.Err != nil {
		return nil, newArgumentError("%w", reader.Err)
	}
	result, err := s.barrier.ConfirmTraderChange(ctx, change, func() (bidlog.ChangeResult, error) {
		switch {
		case change.IsRevocation:
			return s.log.ChangeTraders(ctx, change)
		case guard == nil:
			return s.log.EnrollUnguarded(ctx, change.Traders)
		default:
			return s.log.EnrollGuarded(ctx, change)
		}
	})
	if errors.Is(err, bidlog.ErrTraderRevoked) {
		return nil, connect.NewError(connect.CodeFailedPrecondition, err)
	}
	return &tuvalov1.ChangeResult{Revision: result.Revision, Conflict: result.IsConflict, WasEnrolled: result.WasEnrolled}, err
}

func (s *traderService) EnrollTraders(
	ctx context.Context, request *connect.Request[tuvalov1.EnrollTradersRequest],
) (*connect.Response[tuvalov1.EnrollTradersResponse], error) {
	var reader convert.Reader
	var change bidlog.TraderChange
	for _, trader := range request.Msg.GetTraders() {
		identity := convert.ReadFixed[network.Identity](&reader, "identity", trader.GetIdentity())
		if err := identity.Validate(); err != nil && reader.Err == nil {
			return nil, newArgumentError("%w", err)
		}
		change.Traders = append(change.Traders, bidlog.Trader{Identity: identity, BidsPerSecond: trader.GetBidsPerSecond()})
	}
	return callReplicated(ctx, func(ctx context.Context) (*tuvalov1.EnrollTradersResponse, error) {
		result, err := s.changeTraders(ctx, &reader, change, request.Msg.GetGuard())
		return &tuvalov1.EnrollTradersResponse{Result: result}, err
	})
}

func (s *traderService) RevokeTraders(
	ctx context.Context, request *connect.Request[tuvalov1.RevokeTradersRequest],
) (*connect.Response[tuvalov1.RevokeTradersResponse], error) {
	var reader convert.Reader
	change := bidlog.TraderChange{IsRevocation: true}
	change.Traders = convert.Map(request.Msg.GetIdentities(), func(identity []byte) bidlog.Trader {
		return bidlog.Trader{Identity: convert.ReadFixed[network.Identity](&reader, "identity", identity)}
	})
	return callReplicated(ctx, func(ctx context.Context) (*tuvalov1.RevokeTradersResponse, error) {
		result, err := s.changeTraders(ctx, &reader, change, request.Msg.GetGuard())
		return &tuvalov1.RevokeTradersResponse{Result: result}, err
	})
}

func (s *traderService) ListTraders(ctx context.Context, request *connect.Request[tuvalov1.ListTradersRequest]) (*connect.Response[tuvalov1.ListTradersResponse], error) {
	after := request.Msg.GetAfter()
	if size := len(network.Identity{}); len(after) != 0 && len(after) != size {
		return nil, newArgumentError("after has %d bytes, expected 0 or %d", len(after), size)
	}
	return callReplicated(ctx, func(ctx context.Context) (*tuvalov1.ListTradersResponse, error) {
		traders, err := s.log.ListTraders(ctx, after, maxRequestTraders)
		return &tuvalov1.ListTradersResponse{Traders: convert.Map(traders, func(trader bidlog.Trader) *tuvalov1.Trader {
			return &tuvalov1.Trader{Identity: trader.Identity[:], BidsPerSecond: trader.BidsPerSecond}
		})}, err
	})
}
