package client

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"slices"
	"time"

	"connectrpc.com/connect"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1/tuvalov1connect"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/credential"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const (
	tokenLifetime      = 10 * time.Minute
	maxTradersPerCall  = 10_000
	enrolmentHedgeWait = time.Second
)

// Exchange makes the calls that need the exchange's key.
type Exchange struct {
	client *Client
	key    ed25519.PrivateKey
}

// NewExchange checks that key is the exchange's key of the client's network.
func (c *Client) NewExchange(key ed25519.PrivateKey) (*Exchange, error) {
	if err := checkKey(key); err != nil {
		return nil, err
	}
	if identity := network.GetIdentity(key); identity != c.genesis.Exchange {
		return nil, fmt.Errorf("key %s is not the exchange's key: the network file names %s", identity, c.genesis.Exchange)
	}
	return &Exchange{client: c, key: key}, nil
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
	// A hedged enrolment could be applied after a later revocation, so hedge late.
	plan := callPlan{listNodes: e.client.nodes.listGateways, extraDelay: enrolmentHedgeWait}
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

// Trader is one enrolment.
type Trader struct {
	Identity network.Identity `json:"identity"`
	// BidsPerSecond is the trader's rate limit. 0 selects the gateway's default.
	BidsPerSecond uint32 `json:"bids_per_second"`
}

// EnrollTraders lets traders submit bids. Enrolling a trader again replaces its rate limit.
func (e *Exchange) EnrollTraders(ctx context.Context, traders ...Trader) error {
	for chunk := range slices.Chunk(traders, maxTradersPerCall) {
		request := &tuvalov1.EnrollTradersRequest{}
		for _, trader := range chunk {
			request.Traders = append(request.Traders, &tuvalov1.Trader{Identity: trader.Identity[:], BidsPerSecond: trader.BidsPerSecond})
		}
		if _, err := callExchange(ctx, e, request, tuvalov1connect.ExchangeServiceClient.EnrollTraders); err != nil {
			return fmt.Errorf("enrol traders: %w", err)
		}
	}
	return nil
}

// RevokeTraders refuses the traders' further bids. Acknowledged bids stay in their rounds.
func (e *Exchange) RevokeTraders(ctx context.Context, identities ...network.Identity) error {
	for chunk := range slices.Chunk(identities, maxTradersPerCall) {
		request := &tuvalov1.RevokeTradersRequest{}
		for _, identity := range chunk {
			request.Identities = append(request.Identities, identity[:])
		}
		if _, err := callExchange(ctx, e, request, tuvalov1connect.ExchangeServiceClient.RevokeTraders); err != nil {
			return fmt.Errorf("revoke traders: %w", err)
		}
	}
	return nil
}

// ListTraders returns the enrolled traders in ascending order of identity.
func (e *Exchange) ListTraders(ctx context.Context) ([]Trader, error) {
	var traders []Trader
	var after []byte
	for {
		page, err := callExchange(ctx, e, &tuvalov1.ListTradersRequest{After: after}, tuvalov1connect.ExchangeServiceClient.ListTraders)
		if err != nil {
			return nil, fmt.Errorf("list traders: %w", err)
		}
		if len(page.GetTraders()) == 0 {
			return traders, nil
		}
		for _, trader := range page.GetTraders() {
			identity := trader.GetIdentity()
			if len(identity) != len(network.Identity{}) || slices.Compare(identity, after) <= 0 {
				return nil, markInvalid(fmt.Errorf("trader identity %x is malformed or out of order", identity))
			}
			traders = append(traders, Trader{Identity: network.Identity(identity), BidsPerSecond: trader.GetBidsPerSecond()})
			after = identity
		}
	}
}
