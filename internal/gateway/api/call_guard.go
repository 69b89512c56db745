package api

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"sync"

	"connectrpc.com/connect"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/consistency"
	"github.com/tuvalo-exchange/tuvalo/internal/replication"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/credential"
)

// callGuard makes the checks that every call shares. A read may wait for hours, through a revocation or a recovery,
// so it is checked while it waits and before each response. A write is checked each time that it is sent to a leader, and there.
type callGuard struct {
	*authorizer
	// openReads maps the *caller of each authenticated read to its context.CancelCauseFunc.
	openReads *sync.Map
}

// runReadChecks ends the reads whose token or credential has ended.
func (g callGuard) runReadChecks(ctx context.Context) error {
	for wakeup.Sleep(ctx, consistency.RefreshInterval) {
		for source, cancel := range g.openReads.Range {
			if err := g.checkNotEnded(source.(*caller)); err != nil {
				cancel.(context.CancelCauseFunc)(err)
			}
		}
	}
	return nil
}

// serveRead calls read with a context that ends with the caller's authority.
func (g callGuard) serveRead(ctx context.Context, read func(context.Context) error) error {
	source := getCaller(ctx)
	if source == nil {
		return read(ctx)
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	g.openReads.Store(source, cancel)
	defer g.openReads.Delete(source)
	err := read(ctx)
	if refusal, isEnded := context.Cause(ctx).(*connect.Error); isEnded && err != nil { //nolint:errorlint // runReadChecks wraps nothing.
		err = refusal
	}
	return g.audit.logRefusal(source, err)
}

func (g callGuard) checkResponse(ctx context.Context, header http.Header, request any) error {
	// This can wait, so the caller's authority is checked after it.
	if err := checkWitnessed(ctx, g.barrier, request); err != nil {
		return err
	}
	source := getCaller(ctx)
	if _, hasRound := request.(interface{ GetRound() uint64 }); hasRound || source != nil {
		if err := g.barrier.RegistryState.WaitRecent(ctx); err != nil {
			return convertError(err)
		}
	}
	if source != nil {
		if !source.IsRoot() {
			if err := g.barrier.LogState.WaitRecent(ctx); err != nil {
				return convertError(err)
			}
		}
		if err := g.checkInForce(source); err != nil {
			return err
		}
	}
	return checkComplete(g.barrier, header, request)
}

// checkAct makes a revocation or a new root key bind at every gateway as soon as it has been acknowledged.
func (g callGuard) checkAct(ctx context.Context, source *caller, request any) error {
	// The wait for a leader is the longer one, so it comes first.
	if err := g.barrier.LogState.ConfirmNow(ctx); err != nil {
		return convertError(err)
	}
	if err := g.barrier.RegistryState.ConfirmNow(ctx); err != nil {
		return convertError(err)
	}
	_, isRevocation := request.(*tuvalov1.RevokeCredentialRequest)
	switch {
	case !isRevocation:
		return g.checkInForce(source)
	case !isOwnRevocation(source, request):
		return g.checkAccess(source, credential.ScopeRevokeCredentials)
	case g.log.IsCredentialRevoked(source.ID):
		return nil // A revoked credential may repeat its own revocation, and nothing else.
	}
	return g.checkInForce(source)
}

func isOwnRevocation(source *caller, request any) bool {
	revocation, isRevocation := request.(*tuvalov1.RevokeCredentialRequest)
	return isRevocation && string(revocation.GetId()) == string(source.ID[:])
}

// checkForwardedAct runs at the leader, with the credential.Bearer that another gateway has verified.
// It needs no probe, so that a leader which reaches no registry majority does not stop the others' acts.
func (g callGuard) checkForwardedAct(ctx context.Context, authorization []byte) error {
	var source caller
	if err := json.Unmarshal(authorization, &source.Bearer); err != nil {
		return err
	}
	if err := g.barrier.LogState.ConfirmNow(ctx); err != nil {
		return convertError(err)
	}
	return g.checkNotEnded(&source)
}

// serveAct acknowledges an act only once no restore of the gateways' disks can undo it undetected.
func (g callGuard) serveAct(ctx context.Context, request connect.AnyRequest, act connect.UnaryFunc) (response connect.AnyResponse, err error) {
	ctx, cancel := context.WithTimeout(ctx, 2*consistency.ReplicationTimeout)
	defer cancel()
	err = g.barrier.ConfirmDecision(ctx, func() (err error) {
		if response != nil {
			// Only the caller's guard makes a repetition harmless.
			return errors.New("the gateways' leader changed during the call, whose outcome is unknown")
		}
		response, err = act(ctx, request)
		return err
	})
	if err != nil {
		return nil, convertError(err)
	}
	return response, nil
}

func (g callGuard) WrapUnary(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (response connect.AnyResponse, err error) {
		if source := getCaller(ctx); source != nil && isAdministrative(source.procedure) {
			check := func(ctx context.Context) error {
				return g.audit.logRefusal(source, g.checkAct(ctx, source, request.Any()))
			}
			if err := check(ctx); err != nil {
				return nil, err
			}
			// A credential may always end itself, also while another copy of the request does.
			if !isOwnRevocation(source, request.Any()) {
				authorization, err := json.Marshal(source.Bearer)
				if err != nil {
					return nil, convertError(err)
				}
				ctx = replication.WithAuthorization(ctx, authorization)
			}
			g.audit.logAct(source, request.Any())
			return g.serveAct(replication.WithProposalCheck(ctx, check), request, next)
		}
		err = g.serveRead(withUnwitnessedHeader(ctx, request.Header()), func(ctx context.Context) (err error) {
			response, err = next(ctx, request)
			return cmp.Or(g.checkResponse(ctx, request.Header(), request.Any()), err)
		})
		if err != nil {
			return nil, err
		}
		return response, nil
	}
}

func (g callGuard) WrapStreamingClient(next connect.StreamingClientFunc) connect.StreamingClientFunc {
	return next
}

func (g callGuard) WrapStreamingHandler(next connect.StreamingHandlerFunc) connect.StreamingHandlerFunc {
	return func(ctx context.Context, stream connect.StreamingHandlerConn) error {
		return g.serveRead(withUnwitnessedHeader(ctx, stream.RequestHeader()), func(ctx context.Context) error {
			check := func(request any) error { return g.checkResponse(ctx, stream.RequestHeader(), request) }
			return next(ctx, &guardedStream{StreamingHandlerConn: stream, check: check})
		})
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
