package api

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"connectrpc.com/connect"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/auctions"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidlog"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/consistency"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/opening"
	"github.com/tuvalo-exchange/tuvalo/internal/node/registrysync"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/auction"
	"github.com/tuvalo-exchange/tuvalo/internal/replication"
)

// writeTimeout ends a stream whose reader has stalled.
const writeTimeout = 30 * time.Second

// convertError gives err its Connect code. What has no specific code is retryable.
func convertError(err error) error {
	code := connect.CodeUnavailable
	switch connectErr, ok := errors.AsType[*connect.Error](err); {
	case ok:
		return connectErr
	case errors.Is(err, auction.ErrKeyLost):
		refusal := connect.NewError(connect.CodeFailedPrecondition, err)
		if detail, err := connect.NewErrorDetail(&tuvalov1.AuctionKeyLost{}); err == nil {
			refusal.AddDetail(detail)
		}
		return refusal
	case errors.Is(err, bidlog.ErrExpired), errors.Is(err, auctions.ErrCancelled):
		code = connect.CodeFailedPrecondition
	case errors.Is(err, registrysync.ErrBeforeSchedule), errors.Is(err, opening.ErrNoSuchBid), errors.Is(err, auction.ErrUnknown):
		code = connect.CodeNotFound
	case errors.Is(err, replication.ErrOverloaded):
		code = connect.CodeResourceExhausted
	}
	return connect.NewError(code, err)
}

func newArgumentError(format string, values ...any) error {
	return connect.NewError(connect.CodeInvalidArgument, fmt.Errorf(format, values...))
}

// callReplicated runs call, which waits for the other gateways, with a timeout.
func callReplicated[T any](ctx context.Context, call func(context.Context) (*T, error)) (*connect.Response[T], error) {
	ctx, cancel := context.WithTimeout(ctx, consistency.ReplicationTimeout)
	defer cancel()
	message, err := call(ctx)
	if err != nil {
		return nil, convertError(err)
	}
	return connect.NewResponse(message), nil
}

type controllerKey struct{}

// sendWithTimeout sends message on a stream of ExchangeService, and fails if its reader stalls.
func sendWithTimeout[T any](ctx context.Context, stream *connect.ServerStream[T], message *T) error {
	controller := ctx.Value(controllerKey{}).(*http.ResponseController)
	if err := controller.SetWriteDeadline(time.Now().Add(writeTimeout)); err != nil {
		return err
	}
	if err := stream.Send(message); err != nil {
		return err
	}
	return controller.SetWriteDeadline(time.Time{})
}

// RefuseWithoutMarket replaces the status 404, which a client would take as final. The gateway may have lost its rosters with its disk.
func RefuseWithoutMarket(writer http.ResponseWriter, request *http.Request) {
	err := convertError(errors.New("this gateway knows no roster that lists it yet"))
	_ = connect.NewErrorWriter().Write(writer, request, err) // The caller may be gone.
}
