package api

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"path"
	"strings"
	"time"

	"connectrpc.com/connect"

	"github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1/tuvalov1connect"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidlog"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/consistency"
	"github.com/tuvalo-exchange/tuvalo/internal/node"
	"github.com/tuvalo-exchange/tuvalo/internal/replication"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/credential"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// procedureScopes lists the calls that can be delegated. Any other needs the root key.
var procedureScopes = map[string]credential.Scope{
	tuvalov1connect.ExchangeServiceOpenRoundProcedure:       credential.ScopeReadBids,
	tuvalov1connect.ExchangeServiceStreamBidKeysProcedure:   credential.ScopeReadBids,
	tuvalov1connect.ExchangeServiceGetBidKeysProcedure:      credential.ScopeReadBids,
	tuvalov1connect.OpeningServiceWatchOpeningProcedure:     credential.ScopeReadBids,
	tuvalov1connect.OpeningServiceGetSealedBidsProcedure:    credential.ScopeReadBids,
	tuvalov1connect.OpeningServiceGetPairingValuesProcedure: credential.ScopeReadBids,
	tuvalov1connect.OpeningServiceSupplyReleasesProcedure:   credential.ScopeReadBids,
	tuvalov1connect.ConsumerServiceListConsumersProcedure:   credential.ScopeReadBids,
	tuvalov1connect.ConsumerServiceAddConsumerProcedure:     credential.ScopeAddConsumers,
	tuvalov1connect.ConsumerServiceRemoveConsumerProcedure:  credential.ScopeReadBids,
	tuvalov1connect.ConsumerServiceUpdateConsumerProcedure:  credential.ScopeReadBids,
	tuvalov1connect.ExchangeServiceEnrollTradersProcedure:   credential.ScopeManageTraders,
	tuvalov1connect.ExchangeServiceRevokeTradersProcedure:   credential.ScopeManageTraders,
	tuvalov1connect.ExchangeServiceListTradersProcedure:     credential.ScopeManageTraders,

	tuvalov1connect.AuctionServiceSubmitAuctionCommandProcedure: credential.ScopeManageAuctions,
	tuvalov1connect.AuctionServiceGetAuctionKeyProcedure:        credential.ScopeManageAuctions,
}

// caller is the source of one authenticated request.
type caller struct {
	credential.Bearer
	procedure, address string
	// releaseResponse runs after the response has been written, which is after a unary handler has returned.
	releaseResponse func()
}

type callerKey struct{}

// getCaller returns the caller of a request that has passed requireToken, or nil.
func getCaller(ctx context.Context) *caller {
	source, _ := ctx.Value(callerKey{}).(*caller)
	return source
}

// authorizer authenticates the exchange's tokens, and decides whether their credentials are in force.
type authorizer struct {
	self            network.Identity
	getChain        func() *network.Chain
	getRegistryTime func() (time.Time, error)
	barrier         *consistency.Barrier
	group           *replication.Group
	log             *bidlog.Log
	audit           auditLog
}

// requireToken admits only the exchange and its delegates, before the request's body is read.
func (a *authorizer) requireToken(prefix string, next http.Handler) (string, http.Handler) {
	errorWriter := connect.NewErrorWriter()
	return prefix, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		source, err := a.authenticateRequest(request)
		// The scope that a revocation needs depends on its body.
		if err == nil && source.procedure != tuvalov1connect.CredentialServiceRevokeCredentialProcedure {
			err = a.audit.logRefusal(source, a.checkAccess(source, procedureScopes[source.procedure]))
		}
		// A revoked credential gets this far with a call of RevokeCredential.
		if err == nil && a.checkInForce(source) == nil {
			// Beyond its share, an administrative call competes with the anonymous ones: it may be the revocation that frees the share.
			if refusal := node.ExemptFromEviction(request.Context(), source.ID); !isAdministrative(source.procedure) {
				err = refusal
			}
		}
		if err != nil {
			_ = errorWriter.Write(writer, request, err) // The caller may be gone.
			return
		}
		source.releaseResponse = func() {}
		defer func() { source.releaseResponse() }()
		ctx := context.WithValue(request.Context(), controllerKey{}, http.NewResponseController(writer))
		next.ServeHTTP(writer, request.WithContext(context.WithValue(ctx, callerKey{}, source)))
	})
}

func (a *authorizer) authenticateRequest(request *http.Request) (*caller, error) {
	scheme, token, _ := strings.Cut(request.Header.Get("Authorization"), " ")
	if !strings.EqualFold(scheme, "Bearer") {
		return nil, connect.NewError(connect.CodeUnauthenticated,
			errors.New(`this call needs the header "Authorization: Bearer" with the exchange's token`))
	}
	token, source := strings.TrimSpace(token), &caller{procedure: request.URL.Path, address: request.RemoteAddr}
	now, err := a.getRegistryTime()
	if err != nil {
		return nil, convertError(err)
	}
	authenticate := func() (err error) {
		chain := a.getChain()
		source.Bearer, err = credential.Authenticate(token, chain.GetExchange(), chain.MarketID, a.self, now)
		return err
	}
	err = authenticate()
	if errors.Is(err, credential.ErrWrongSigner) {
		// The signer may be a new root key of which this gateway has not learnt yet.
		if err := a.barrier.RegistryState.ConfirmNow(request.Context()); err != nil {
			return nil, convertError(err)
		}
		err = authenticate()
	}
	if err != nil {
		source.Grant = credential.ReadClaimedGrant(token)
		a.audit.logUnverifiedRefusal(source, err)
		return nil, connect.NewError(connect.CodeUnauthenticated, err)
	}
	if source.Generation != nil && *source.Generation > a.group.GetGeneration().Number {
		// The grant may follow a recovery of which this gateway has not learnt yet.
		current, err := a.barrier.ConfirmGeneration(request.Context())
		if err != nil {
			return nil, convertError(err)
		}
		if *source.Generation > current {
			return nil, a.audit.logRefusal(source, connect.NewError(connect.CodeUnauthenticated, fmt.Errorf(
				"credential %q names generation %d, but the market has generation %d; issue a new one", source.Name, *source.Generation, current)))
		}
	}
	return source, nil
}

func (a *authorizer) checkAccess(source *caller, scope credential.Scope) error {
	if err := a.checkInForce(source); err != nil || source.Allows(scope) {
		return err
	}
	requirement := "the exchange's root key"
	if scope != "" {
		requirement = fmt.Sprintf("the scope %q", scope)
	}
	return connect.NewError(connect.CodePermissionDenied, fmt.Errorf("%s needs %s, but credential %q has the scopes %q",
		path.Base(source.procedure), requirement, source.Name, source.Scopes))
}

// checkInForce is checkNotEnded, but also refuses a credential while the replica is known to lack commands.
func (a *authorizer) checkInForce(source *caller) error {
	if !source.IsRoot() &&
		(!a.group.GetStatus().CaughtUp || a.group.GetCommitPath().IsLagging || a.log.GetProgress().Format == bidlog.LegacyFormat) {
		return convertError(errors.New("this gateway has not caught up, so it may not know of every revocation"))
	}
	return a.checkNotEnded(source)
}

// checkNotEnded reads only local state. So its result nil authorizes nothing without a confirmation before it.
func (a *authorizer) checkNotEnded(source *caller) error {
	now, err := a.getRegistryTime()
	switch recoveryErr := a.checkNoLaterRecovery(source.Grant); {
	case err != nil:
		return convertError(err)
	case source.Issuer != a.getChain().GetExchange():
		err = fmt.Errorf("the exchange's key %s has been replaced", source.Issuer)
	case !source.IsRoot() && a.log.IsCredentialRevoked(source.ID):
		err = fmt.Errorf("credential %q with ID %s is revoked; issue a new one", source.Name, source.ID)
	case recoveryErr != nil:
		err = recoveryErr
	case !source.IsRoot() && now.After(source.ExpiresAt):
		err = fmt.Errorf("credential %q has expired", source.Name)
	case now.After(source.TokenExpiresAt.Add(credential.MaxClockSkew)):
		// The code is retryable, because the SDKs wait for far rounds with short tokens and sign a new one for each attempt.
		return convertError(errors.New("the token expired during the call; repeat the call with a new token"))
	default:
		return nil
	}
	return connect.NewError(connect.CodeUnauthenticated, err)
}
