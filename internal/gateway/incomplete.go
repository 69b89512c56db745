package gateway

import (
	"context"
	"errors"
	"fmt"
	"net/http"

	"connectrpc.com/connect"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidlog"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/roundset"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/replicaadmin"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/convert"
	"github.com/tuvalo-exchange/tuvalo/network"
)

func (g *gateway) registerRecovery() {
	replicaadmin.RegisterRecovery(g.runtime, g.follower, g.group, g)
	g.runtime.OnStatus(func(status *tuvalov1.NodeStatus) { status.IncompleteRounds = g.ReportRebuild().GetIncompleteRounds() })
}

// PrepareRebuild implements replicaadmin.Rebuilder. A round whose committed close this replica has
// applied is whole. The lost log may have acknowledged a bid for any later round that is scheduled.
func (g *gateway) PrepareRebuild(ctx context.Context, _ bool) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, replicationTimeout)
	defer cancel()
	// The registry is not asked alone, because it may have been lost with the gateways.
	if _, err := g.follower.FetchFromAll(ctx); err != nil {
		return nil, err
	}
	first, last := g.follower.GetScheduledRange()
	return bidlog.EncodeIncompleteRounds(max(first, g.log.GetProgress().ClosedThrough+1), last), nil
}

// ReportRebuild implements replicaadmin.Rebuilder.
func (g *gateway) ReportRebuild() *tuvalov1.RecoverGroupResponse {
	return &tuvalov1.RecoverGroupResponse{IncompleteRounds: convert.Map(g.log.GetIncompleteRounds(), encodeIncompleteRounds)}
}

func encodeIncompleteRounds(rounds roundset.Range) *tuvalov1.IncompleteRounds {
	return &tuvalov1.IncompleteRounds{FirstRound: uint64(rounds.First), LastRound: uint64(rounds.Last)}
}

// incompleteGuard refuses every request that names an incomplete round, unless the caller has said that it
// reads the round's mark. A caller that does not know the mark would take the answer for a complete one.
type incompleteGuard struct{ log *bidlog.Log }

func (g *gateway) newIncompleteGuard() connect.HandlerOption {
	return connect.WithInterceptors(incompleteGuard{g.log})
}

func (g incompleteGuard) checkRequest(header http.Header, message any) error {
	request, hasRound := message.(interface{ GetRound() uint64 })
	rounds := g.log.GetIncompleteRounds()
	if !hasRound || !rounds.Contains(network.Round(request.GetRound())) || header.Get(tuvalov1.AcceptIncompleteHeader) == "true" {
		return nil
	}
	span := rounds[rounds.FindIndex(network.Round(request.GetRound()))]
	// Released clients take FAILED_PRECONDITION for expiry, and retry DATA_LOSS for ever.
	refusal := connect.NewError(connect.CodeInvalidArgument, fmt.Errorf(
		"round %d may be incomplete: the gateways were recovered, and rounds %d to %d may lack acknowledged bids; "+
			`to read it anyway, pass --accept-incomplete or send the header "%s: true"`,
		request.GetRound(), span.First, span.Last, tuvalov1.AcceptIncompleteHeader))
	detail, err := connect.NewErrorDetail(encodeIncompleteRounds(span))
	if err != nil {
		return errors.Join(refusal, err)
	}
	refusal.AddDetail(detail)
	return refusal
}

// WrapUnary checks after the call, which may have waited through the recovery.
func (g incompleteGuard) WrapUnary(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		response, err := next(ctx, request)
		if refusal := g.checkRequest(request.Header(), request.Any()); refusal != nil {
			return nil, refusal
		}
		return response, err
	}
}

func (g incompleteGuard) WrapStreamingClient(next connect.StreamingClientFunc) connect.StreamingClientFunc {
	return next
}

func (g incompleteGuard) WrapStreamingHandler(next connect.StreamingHandlerFunc) connect.StreamingHandlerFunc {
	return func(ctx context.Context, stream connect.StreamingHandlerConn) error {
		return next(ctx, &guardedStream{StreamingHandlerConn: stream, guard: g})
	}
}

// guardedStream checks its request before each message, because a stream may wait through the recovery.
type guardedStream struct {
	connect.StreamingHandlerConn
	guard   incompleteGuard
	request any
}

func (s *guardedStream) Receive(message any) error {
	err := s.StreamingHandlerConn.Receive(message)
	if err == nil {
		s.request = message
	}
	return err
}

func (s *guardedStream) Send(message any) error {
	if err := s.guard.checkRequest(s.RequestHeader(), s.request); err != nil {
		return err
	}
	return s.StreamingHandlerConn.Send(message)
}
