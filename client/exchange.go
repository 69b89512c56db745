package client

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/time/rate"

	"github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1/tuvalov1connect"
	"github.com/tuvalo-exchange/tuvalo/internal/compute/keypool"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/credential"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const (
	tokenLifetime   = 10 * time.Minute
	warningInterval = 30 * time.Second
)

// Exchange makes the calls that need a credential of the exchange.
type Exchange struct {
	client   *Client
	holder   Credential
	openers  []*endpoint
	keyPool  *keypool.Pool
	workers  workerRecords
	releases releaseBatcher
	checks   keypool.CheckGroups
	// checkLoad measures the checking of pairing values and the decryption of their bids.
	checkLoad loadMeter
	// replayGateway was the first to complete the watch of the latest round that has asked all gateways.
	replayGateway atomic.Pointer[endpoint]
	// authorizations maps a gateway's identity to its latest authorization.
	authorizations sync.Map
	// warnings maps a warning's subject to its *rate.Sometimes.
	warnings       sync.Map
	triggerQueries rate.Sometimes
}

// NewExchange checks that key is the exchange's root key. A service should use a delegated credential instead.
func (c *Client) NewExchange(key ed25519.PrivateKey) (*Exchange, error) {
	return c.NewExchangeWithCredential(Credential{Key: key})
}

// NewExchangeWithCredential returns an Exchange whose calls succeed within the scopes of holder.
func (c *Client) NewExchangeWithCredential(holder Credential) (*Exchange, error) {
	err := checkKey(holder.Key)
	if err == nil && holder.SignedGrant == "" {
		err = c.checkRootKey(holder.Key)
	}
	if err != nil {
		return nil, err
	}
	openers, err := c.connectOpeners(holder)
	if err != nil {
		return nil, err
	}
	exchange := &Exchange{client: c, holder: holder, openers: openers, keyPool: c.getKeyPool()}
	exchange.triggerQueries.Interval = triggerSampleLifetime
	return exchange, nil
}

// logWarning logs message at most once per warningInterval and subject.
func (e *Exchange) logWarning(message, subject string, attributes ...any) {
	limit, _ := e.warnings.LoadOrStore(message+subject, &rate.Sometimes{Interval: warningInterval})
	limit.(*rate.Sometimes).Do(func() { cmp.Or(e.client.options.Logger, slog.Default()).Warn(message, attributes...) })
}

// IssueToken returns a bearer token for calling the exchange's API without the SDK. It ends with
// its credential. That of the root key lasts at most 24 hours, because it cannot be revoked.
func (e *Exchange) IssueToken(lifetime time.Duration) (string, error) {
	grant, err := e.holder.ReadGrant()
	switch {
	case err != nil:
		return "", err
	case grant.IsRoot() && lifetime > credential.MaxRootTokenLifetime:
		return "", fmt.Errorf("lifetime is %s: %w", lifetime, credential.ErrRootTokenTooLong)
	case !grant.IsRoot() && lifetime > time.Until(grant.ExpiresAt):
		return "", fmt.Errorf("lifetime is %s, but credential %q expires at %s", lifetime, grant.Name, grant.ExpiresAt.Format(time.RFC3339))
	}
	token, err := credential.IssueToken(e.holder.Key, e.client.GetChain().MarketID, lifetime)
	return e.holder.AttachGrant(token), err
}

func newAuthorizedRequest[T any](e *Exchange, gateway *endpoint, message *T) (*connect.Request[T], error) {
	header, err := e.getAuthorization(gateway.member.Identity)
	request := connect.NewRequest(message)
	request.Header().Set("Authorization", header)
	return request, err
}

// authorization is the header for one gateway during one second of Unix time.
type authorization struct {
	second int64
	header string
}

// getAuthorization signs one token a second for each gateway. An expiry is in whole seconds, so a further one would be the same.
func (e *Exchange) getAuthorization(gateway network.Identity) (string, error) {
	second := time.Now().Unix()
	if cached, isCached := e.authorizations.Load(gateway); isCached && cached.(authorization).second == second {
		return cached.(authorization).header, nil
	}
	token, err := credential.IssueGatewayToken(e.holder.Key, e.client.GetChain().MarketID, gateway, tokenLifetime)
	if err != nil {
		return "", err
	}
	header := "Bearer " + e.holder.AttachGrant(token)
	e.authorizations.Store(gateway, authorization{second, header})
	return header, nil
}

// mayBeRefusedBySuccessors reports whether a call that has started with chain, and has failed with err, must be repeated.
// A token names its gateway, so a successor at the same URL refuses it until the client has the newer roster.
func (e *Exchange) mayBeRefusedBySuccessors(ctx context.Context, chain *network.Chain, err error) bool {
	if connect.CodeOf(err) != connect.CodeUnauthenticated || !isRefusal(err) {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, limitToHalfOfDeadline(ctx, connectTimeout))
	defer cancel()
	_, _ = e.client.updateChain(ctx, false) // Without an answer, the refusal stands.
	return !slices.Equal(chain.GetGateways(), e.client.GetChain().GetGateways())
}

// callAuthorized is call for attempts that use newAuthorizedRequest.
func callAuthorized[T any](ctx context.Context, e *Exchange, call callFunc[T], plan callPlan, attempt func(context.Context, *endpoint) (T, error)) (T, error) {
	for mayHaveActed := false; ; {
		chain := e.client.GetChain()
		result, err := call(ctx, e.client, plan, attempt)
		if err != nil && mayHaveActed {
			err = markUnknownOutcome(err)
		}
		if !e.mayBeRefusedBySuccessors(ctx, chain, err) {
			return result, err
		}
		mayHaveActed = errors.Is(err, ErrUnknownOutcome)
	}
}

// callFunc is callNodes or callForChange.
type callFunc[T any] func(context.Context, *Client, callPlan, func(context.Context, *endpoint) (T, error)) (T, error)

// callExchange sends one unary request with the exchange's token.
func callExchange[Request, Response any](ctx context.Context, e *Exchange, call callFunc[*Response], message *Request,
	send func(tuvalov1connect.ExchangeServiceClient, context.Context, *connect.Request[Request]) (*connect.Response[Response], error),
) (*Response, error) {
	plan := callPlan{listNodes: e.client.nodes.listGateways, extraDelay: time.Second} // These calls are large and not urgent.
	return callAuthorized(ctx, e, call, plan, func(ctx context.Context, gateway *endpoint) (*Response, error) {
		request, err := newAuthorizedRequest(e, gateway, message)
		if err != nil {
			return nil, err
		}
		response, err := send(gateway.exchange, ctx, request)
		if err != nil {
			return nil, err
		}
		return response.Msg, nil
	})
}
