package gateway

import (
	"context"
	"net/http"

	"connectrpc.com/connect"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/credential"
)

// callGuard makes the checks that every call shares. A read may wait for hours, through a
// revocation or a recovery, so it is checked before each response. A write is checked before it starts.
type callGuard struct{ *gateway }

func (g *gateway) newCallGuard() connect.HandlerOption { return connect.WithInterceptors(callGuard{g}) }

func (g callGuard) checkResponse(ctx context.Context, header http.Header, request any) error {
	if grant, found := getGrant(ctx); found {
		if err := g.checkGrantInForce(grant); err != nil {
			return err
		}
	}
	return g.checkComplete(header, request)
}

// beginAct makes a revocation bind at every gateway as soon as it has been acknowledged.
func (g callGuard) beginAct(ctx context.Context, grant credential.Grant, request connect.AnyRequest) error {
	if !grant.IsRoot() {
		ctx, cancel := context.WithTimeout(ctx, replicationTimeout)
		defer cancel()
		if err := g.log.WaitCurrent(ctx); err != nil {
			return convertError(err)
		}
	}
	err := g.checkGrantInForce(grant)
	if err == nil {
		g.audit.logAct(grant, request)
	} else if _, isRevocation := request.Any().(*tuvalov1.RevokeCredentialRequest); isRevocation && g.log.IsCredentialRevoked(grant.ID) {
		return nil // The call itself lets a revoked credential repeat its own revocation, and nothing else.
	}
	return err
}

func (g callGuard) WrapUnary(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		if grant, found := getGrant(ctx); found && isAdministrative(request.Spec().Procedure) {
			if err := g.beginAct(ctx, grant, request); err != nil {
				return nil, err
			}
			return next(ctx, request)
		}
		response, err := next(ctx, request)
		if refusal := g.checkResponse(ctx, request.Header(), request.Any()); refusal != nil {
			return nil, refusal
		}
		return response, err
	}
}

func (g callGuard) WrapStreamingClient(next connect.StreamingClientFunc) connect.StreamingClientFunc {
	return next
}

func (g callGuard) WrapStreamingHandler(next connect.StreamingHandlerFunc) connect.StreamingHandlerFunc {
	return func(ctx context.Context, stream connect.StreamingHandlerConn) error {
		check := func(request any) error { return g.checkResponse(ctx, stream.RequestHeader(), request) }
		return next(ctx, &guardedStream{StreamingHandlerConn: stream, check: check})
	}
}

type guardedStream struct {
	connect.StreamingHandlerConn
	check   func(request any) error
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
	if err := s.check(s.request); err != nil {
		return err
	}
	return s.StreamingHandlerConn.Send(message)
}
