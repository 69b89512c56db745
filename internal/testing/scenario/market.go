package scenario

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"slices"

	"connectrpc.com/connect"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/client"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/checker"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// connectMarket returns the recorder of the market that has this display name.
func connectMarket(ctx context.Context, options *Options, name string, hasRecovery bool) (r *recorder, err error) {
	r = &recorder{genesis: options.Genesis, market: name, dial: options.getDialer(), http: newHTTPClient(options.getDialer()), hasRecovery: hasRecovery}
	clientOptions := client.Options{Market: name, Dial: r.dial, Openers: options.Openers, AcceptIncomplete: hasRecovery}
	// The checker compares each refusal with the cutoff, which may be later than the default send margin.
	clientOptions.SendMargin = client.NoSendMargin
	if r.client, err = client.Connect(ctx, r.genesis, clientOptions); err != nil {
		return nil, err
	}
	if r.exchange, err = r.client.NewExchange(options.ExchangeKey); err != nil {
		r.client.Close()
		return nil, err
	}
	chain := r.client.GetChain()
	market, isListed := chain.FindMarket(chain.GetLatestRoster())
	if !isListed {
		r.client.Close()
		return nil, fmt.Errorf("market %q is retired", name)
	}
	r.history = checker.History{
		Genesis: *r.genesis, NetworkID: chain.ID, Market: market.Name, MarketVersion: market.CreatedVersion,
		ClockTolerance: options.ClockTolerance, BidRetention: options.BidRetention,
	}
	for _, gateway := range chain.GetGateways() {
		r.history.Gateways = append(r.history.Gateways, gateway.Identity)
		if gateway.NonVoting {
			r.history.NonVoters = append(r.history.NonVoters, gateway.Identity)
		}
	}
	return r, nil
}

// newRoundRequest returns a request that also reads a marked round, if the scenario can mark one.
func newRoundRequest[T any](r *recorder, message *T) *connect.Request[T] {
	request := connect.NewRequest(message)
	if r.hasRecovery {
		request.Header().Set(tuvalov1.AcceptIncompleteHeader, "true")
	}
	return request
}

// disconnectMarket outlasts ctx, so that an interrupted run restores the cutoff margin too.
func (r *recorder) disconnectMarket(ctx context.Context) error {
	defer r.http.CloseIdleConnections()
	defer r.client.Close()
	if r.originalMargin == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), settleTimeout)
	defer cancel()
	return r.exchange.SetCutoffMargin(ctx, *r.originalMargin)
}

// applyCutoffMargin sets the margin that the scenario requests, if any, and records the one in force.
func (r *recorder) applyCutoffMargin(ctx context.Context, settings *Network) (err error) {
	if r.history.CutoffMargin, err = r.client.GetCutoffMargin(ctx); err != nil {
		return err
	}
	requested := settings.CutoffMargin
	if margin, found := settings.CutoffMargins[r.market]; found {
		requested = &margin
	}
	if requested == nil || requested.Duration == r.history.CutoffMargin {
		return nil
	}
	r.originalMargin, r.history.CutoffMargin = new(r.history.CutoffMargin), requested.Duration
	return r.exchange.SetCutoffMargin(ctx, requested.Duration)
}

// enrollTraders keeps the last key for the late bids.
func (r *recorder) enrollTraders(ctx context.Context, keys []ed25519.PrivateKey) error {
	r.lateTrader = keys[len(keys)-1]
	traders := make([]client.Trader, len(keys))
	for index := range keys {
		// The load is the scenario's to choose, so no rate limit may shape it.
		traders[index] = client.Trader{Identity: network.GetIdentity(keys[index]), BidsPerSecond: 1_000_000}
	}
	for batch := range slices.Chunk(traders, enrolmentBatchSize) {
		if err := r.exchange.EnrollTraders(ctx, batch...); err != nil {
			return fmt.Errorf("enrol traders: %w", err)
		}
	}
	return nil
}
