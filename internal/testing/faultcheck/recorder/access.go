package main

import (
	"context"
	"crypto/ed25519"
	"math/rand/v2"
	"time"

	pb "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	rpc "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1/tuvalov1connect"
	"github.com/tuvalo-exchange/tuvalo/client"
	"github.com/tuvalo-exchange/tuvalo/network"
)

func (m *market) changeTraders(ctx context.Context, key ed25519.PrivateKey) {
	identity := network.GetIdentity(key)
	for shouldEnroll := true; sleepFor(ctx, time.Duration(rand.IntN(6000))*time.Millisecond); shouldEnroll = !shouldEnroll {
		callContext, cancel := newTimeout(15)
		start := getTime()
		var err error
		if shouldEnroll {
			err = m.exchange.EnrollTraders(callContext, client.Trader{Identity: identity, BidsPerSecond: 5000})
		} else {
			err = m.exchange.RevokeTraders(callContext, identity)
		}
		cancel()
		writeEvent("trader_change", start, event{"market": m.name, "trader": abbreviate(identity[:]), "enrolled": shouldEnroll}, err)
	}
}

func (m *market) listTraders(gateway network.Member) {
	ctx, cancel := newTimeout(8)
	defer cancel()
	start := getTime()
	response, err := rpc.NewExchangeServiceClient(httpClient, gateway.URL).ListTraders(ctx, newRequest(&pb.ListTradersRequest{}, m.token, false))
	fields := event{"market": m.name, "node": gateway.Name}
	if err == nil {
		traders := []string{}
		for _, trader := range response.Msg.Traders {
			traders = append(traders, abbreviate(trader.Identity))
		}
		fields["traders"] = traders
	}
	writeEvent("trader_list", start, fields, err)
}

// cycleCredential issues a credential, reads with it, revokes it, and goes on reading with it until ctx ends.
func (m *market) cycleCredential(ctx context.Context) {
	issuedAt := getTime()
	holder, err := m.sdk.IssueCredential(ctx, rootKey, "reader", time.Hour, client.ScopeReadBids, client.ScopeManageTraders)
	if err != nil {
		return
	}
	exchange, err := m.sdk.NewExchangeWithCredential(holder)
	exitOnError(err)
	token, err := exchange.IssueToken(50 * time.Minute)
	exitOnError(err)
	grant, err := holder.ReadGrant()
	exitOnError(err)
	name := abbreviate(grant.ID[:])
	writeEvent("credential_issue", issuedAt, event{"market": m.name, "credential": name}, nil)
	useCredential := func() {
		callContext, cancel := newTimeout(4)
		defer cancel()
		start, gateway, round := getTime(), pickItem(m.listGateways()), pickPastRound()
		var err error
		call := "GetBidKeys"
		if rand.IntN(4) == 0 {
			call = "ListTraders"
			_, err = rpc.NewExchangeServiceClient(httpClient, gateway.URL).ListTraders(callContext, newRequest(&pb.ListTradersRequest{}, token, true))
		} else {
			_, err = rpc.NewExchangeServiceClient(httpClient, gateway.URL).GetBidKeys(callContext, newRequest(&pb.GetBidKeysRequest{Round: round, Indexes: []uint64{0}}, token, true))
		}
		writeEvent("credential_use", start, event{"market": m.name, "node": gateway.Name, "credential": name, "call": call, "round": round}, err)
	}
	frequentContext, cancel := context.WithTimeout(ctx, 12*time.Second)
	defer cancel()
	startArrivals(frequentContext, 6, useCredential)
	startArrivals(ctx, 0.2, useCredential)
	if sleepFor(ctx, 2*time.Second) {
		callContext, cancel := newTimeout(30)
		defer cancel()
		start := getTime()
		err = m.exchange.RevokeCredential(callContext, grant.ID)
		writeEvent("credential_revoke", start, event{"market": m.name, "credential": name}, err)
	}
	<-frequentContext.Done()
}
