package gateway

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"path"
	"strings"
	"time"

	"connectrpc.com/connect"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1/tuvalov1connect"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidlog"
	"github.com/tuvalo-exchange/tuvalo/internal/node"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/convert"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/credential"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// procedureScopes lists the calls that can be delegated. Any other needs the root key.
var procedureScopes = map[string]credential.Scope{
	tuvalov1connect.ExchangeServiceOpenRoundProcedure:     credential.ScopeReadBids,
	tuvalov1connect.ExchangeServiceStreamBidKeysProcedure: credential.ScopeReadBids,
	tuvalov1connect.ExchangeServiceGetBidKeysProcedure:    credential.ScopeReadBids,
	tuvalov1connect.OpeningServiceWatchOpeningProcedure:   credential.ScopeReadBids,
	tuvalov1connect.OpeningServiceGetSealedBidsProcedure:  credential.ScopeReadBids,
	tuvalov1connect.ExchangeServiceEnrollTradersProcedure: credential.ScopeManageTraders,
	tuvalov1connect.ExchangeServiceRevokeTradersProcedure: credential.ScopeManageTraders,
	tuvalov1connect.ExchangeServiceListTradersProcedure:   credential.ScopeManageTraders,
}

type grantKey struct{}

// getGrant returns the caller of a request that has passed requireToken.
func getGrant(ctx context.Context) (grant credential.Grant, found bool) {
	grant, found = ctx.Value(grantKey{}).(credential.Grant)
	return grant, found
}

// requireToken admits only the exchange and its delegates, before the request's body is read.
func (g *gateway) requireToken(prefix string, next http.Handler) (string, http.Handler) {
	errorWriter := connect.NewErrorWriter()
	return prefix, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		grant, err := g.authorizeRequest(request)
		if err != nil {
			_ = errorWriter.Write(writer, request, err) // The caller may be gone.
			return
		}
		// A revoked credential gets this far with a call of RevokeCredential.
		if g.checkGrantInForce(grant) == nil {
			node.ExemptFromEviction(request.Context())
		}
		ctx := context.WithValue(request.Context(), controllerKey{}, http.NewResponseController(writer))
		next.ServeHTTP(writer, request.WithContext(context.WithValue(ctx, grantKey{}, grant)))
	})
}

func (g *gateway) authorizeRequest(request *http.Request) (grant credential.Grant, err error) {
	err = errors.New(`this call needs the header "Authorization: Bearer" with the exchange's token`)
	if scheme, token, _ := strings.Cut(request.Header.Get("Authorization"), " "); strings.EqualFold(scheme, "Bearer") {
		chain := g.follower.GetChain()
		grant, err = credential.Authenticate(
			strings.TrimSpace(token),
			chain.GetExchange(),
			chain.MarketID,
			g.runtime.Self,
			g.runtime.Env.Now(),
		)
	}
	if err != nil {
		return grant, connect.NewError(connect.CodeUnauthenticated, err)
	}
	// The scope that a revocation needs depends on its body.
	if procedure := request.URL.Path; procedure != tuvalov1connect.CredentialServiceRevokeCredentialProcedure {
		if err = g.checkAccess(grant, procedure, procedureScopes[procedure]); err != nil {
			g.audit.logRefusal(grant, procedure, request.RemoteAddr, err)
		}
	}
	return grant, err
}

func (g *gateway) checkAccess(grant credential.Grant, procedure string, scope credential.Scope) error {
	if err := g.checkGrantInForce(grant); err != nil || grant.Allows(scope) {
		return err
	}
	requirement := "the exchange's root key"
	if scope != "" {
		requirement = fmt.Sprintf("the scope %q", scope)
	}
	return connect.NewError(
		connect.CodePermissionDenied,
		fmt.Errorf(
			"%s needs %s, but credential %q has the scopes %q",
			path.Base(procedure),
			requirement,
			grant.Name,
			grant.Scopes,
		),
	)
}

// checkGrantInForce is repeated before every response, so a call that waits for a round cannot outlive its credential.
func (g *gateway) checkGrantInForce(grant credential.Grant) error {
	var err error
	switch recoveredAt := g.log.GetRecoveryTime(grant.Issuer); {
	case grant.Issuer != g.follower.GetChain().GetExchange():
		err = fmt.Errorf("the exchange's key %s has been replaced", grant.Issuer)
	case grant.IsRoot():
		return nil
	case !g.group.GetStatus().CaughtUp || g.group.GetCommitPath().IsLagging || g.log.GetProgress().Format == bidlog.LegacyFormat:
		return convertError(errors.New("this gateway has not caught up, so it may not know of every revocation"))
	case !grant.IssuedAt.After(recoveredAt):
		err = fmt.Errorf("credential %q was issued at %s, and the gateways' recovery at %s may have lost its revocation; issue a new one",
			grant.Name, grant.IssuedAt.Format(time.RFC3339), recoveredAt.Format(time.RFC3339))
	case g.log.IsCredentialRevoked(grant.ID):
		err = fmt.Errorf("credential %q with ID %s is revoked", grant.Name, grant.ID)
	case g.runtime.Env.Now().After(grant.ExpiresAt):
		err = fmt.Errorf("credential %q has expired", grant.Name)
	default:
		return nil
	}
	return connect.NewError(connect.CodeUnauthenticated, err)
}

type credentialService struct{ *gateway }

func (s credentialService) RevokeCredential(
	ctx context.Context, request *connect.Request[tuvalov1.RevokeCredentialRequest],
) (*connect.Response[tuvalov1.RevokeCredentialResponse], error) {
	var reader convert.Reader
	id := credential.ID(convert.ReadFixed[network.Identity](&reader, "id", request.Msg.GetId()))
	switch grant, _ := getGrant(ctx); {
	case reader.Err != nil:
		return nil, newArgumentError("%w", reader.Err)
	case id == credential.ID(grant.Issuer):
		return nil, newArgumentError(
			`%s is the root key, which cannot be revoked; replace it with "tuvalo credential rotate-root"`,
			grant.Issuer,
		)
	case id != grant.ID:
		if err := s.checkAccess(grant, request.Spec().Procedure, credential.ScopeRevokeCredentials); err != nil {
			return nil, err
		}
	}
	return callReplicated(ctx, func(ctx context.Context) (*tuvalov1.RevokeCredentialResponse, error) {
		// A revoked credential may repeat its own revocation, which must not grow the log.
		if !s.log.IsCredentialRevoked(id) {
			if err := s.log.RevokeCredentials(ctx, id); err != nil {
				return nil, err
			}
		}
		if err := s.copyCredentialRevocation(ctx, id); err != nil {
			return nil, fmt.Errorf("the revocation is in force, but may not survive a recovery yet: %w", err)
		}
		return &tuvalov1.RevokeCredentialResponse{}, nil
	})
}
