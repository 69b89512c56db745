package client

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/time/rate"

	"github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1/tuvalov1connect"
	"github.com/tuvalo-exchange/tuvalo/internal/opener/keypool"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/credential"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const (
	tokenLifetime   = 10 * time.Minute
	warningInterval = 30 * time.Second
)

// Exchange makes the calls that need the exchange's key.
type Exchange struct {
	client  *Client
	key     ed25519.PrivateKey
	openers []*endpoint
	keyPool *keypool.Pool
	// profiles maps a profileKey to its *scheduler.Profile, and warnings a warning's subject to its *rate.Sometimes.
	profiles, warnings sync.Map
	triggerSample      triggerSample
}

// NewExchange checks that key is the exchange's key of the client's network.
func (c *Client) NewExchange(key ed25519.PrivateKey) (*Exchange, error) {
	if err := checkKey(key); err != nil {
		return nil, err
	}
	if identity := network.GetIdentity(key); identity != c.genesis.Exchange {
		return nil, fmt.Errorf("key %s is not the exchange's key: the network file names %s", identity, c.genesis.Exchange)
	}
	openers, err := c.connectOpeners(key)
	if err != nil {
		return nil, err
	}
	return &Exchange{client: c, key: key, openers: openers, keyPool: c.getKeyPool()}, nil
}

// logWarning logs message at most once per warningInterval and subject.
func (e *Exchange) logWarning(message, subject string, attributes ...any) {
	limit, _ := e.warnings.LoadOrStore(message+subject, &rate.Sometimes{Interval: warningInterval})
	limit.(*rate.Sometimes).Do(func() { cmp.Or(e.client.options.Logger, slog.Default()).Warn(message, attributes...) })
}

// IssueToken returns a bearer token for calling the exchange's API without the SDK.
func (e *Exchange) IssueToken(lifetime time.Duration) (string, error) {
	return credential.IssueToken(e.key, e.client.GetChain().ID, lifetime)
}

func newAuthorizedRequest[T any](e *Exchange, gateway *endpoint, message *T) (*connect.Request[T], error) {
	token, err := credential.IssueGatewayToken(e.key, e.client.GetChain().ID, gateway.member.Identity, tokenLifetime)
	request := connect.NewRequest(message)
	request.Header().Set("Authorization", "Bearer "+token)
	return request, err
}

// callExchange sends one unary request with the exchange's token.
func callExchange[Request, Response any](ctx context.Context, e *Exchange, message *Request,
	send func(tuvalov1connect.ExchangeServiceClient, context.Context, *connect.Request[Request]) (*connect.Response[Response], error),
) (*Response, error) {
	plan := callPlan{listNodes: e.client.nodes.listGateways, extraDelay: time.Second} // These calls are large and not urgent.
	return callNodes(ctx, e.client, plan, func(ctx context.Context, gateway *endpoint) (*Response, error) {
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
