package api

import (
	"context"
	"fmt"
	"net/http"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/consistency"
	"github.com/tuvalo-exchange/tuvalo/network"
)

type acceptsUnwitnessedKey struct{}

// withUnwitnessedHeader returns a context for which acceptsUnwitnessed reports the request's header.
func withUnwitnessedHeader(ctx context.Context, header http.Header) context.Context {
	if header.Get(tuvalov1.AcceptUnwitnessedHeader) != "true" {
		return ctx
	}
	return context.WithValue(ctx, acceptsUnwitnessedKey{}, true)
}

func acceptsUnwitnessed(ctx context.Context) bool { return ctx.Value(acceptsUnwitnessedKey{}) != nil }

// checkWitnessed holds back a response about a round whose close no keyper has confirmed, unless the caller has said that it reads that label.
func checkWitnessed(ctx context.Context, barrier *consistency.Barrier, message any) error {
	request, hasRound := message.(interface{ GetRound() uint64 })
	if !hasRound || acceptsUnwitnessed(ctx) {
		return nil
	}
	if err := barrier.WaitWitnessed(ctx, network.Round(request.GetRound())); err != nil {
		return convertError(fmt.Errorf("round %d is unwitnessed: %w; to read it now, although a restore of both the gateways and the registry could change it "+
			`without a mark, pass --accept-unwitnessed to "round open" or "round stream", set the Go SDK's option AcceptUnwitnessed, or send the header "%s: true"`,
			request.GetRound(), err, tuvalov1.AcceptUnwitnessedHeader))
	}
	return nil
}
