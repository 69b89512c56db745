package main

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	pb "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/client"
	"github.com/tuvalo-exchange/tuvalo/network"
)

func generateKey() ed25519.PrivateKey { _, key, _ := ed25519.GenerateKey(nil); return key }

type market struct {
	name          string
	sdk           *client.Client
	exchange      *client.Exchange
	token         string
	stableTraders []ed25519.PrivateKey
	churnTraders  []ed25519.PrivateKey
	mutex         sync.Mutex
	sealers       map[uint64]*bid.Sealer
	bids          []*sealedBid
	auctions      []*auctionLoad
	tasks         sync.WaitGroup
}

func newRequest[T any](message *T, token string, acceptIncomplete bool) *connect.Request[T] {
	request := connect.NewRequest(message)
	if token != "" {
		request.Header().Set("Authorization", "Bearer "+token)
	}
	if acceptIncomplete {
		request.Header().Set(pb.AcceptIncompleteHeader, "true")
	}
	return request
}

func (m *market) getEntry(round uint64) *network.ScheduleEntry {
	ctx, cancel := newTimeout(1)
	defer cancel()
	entry, _ := m.sdk.GetScheduleEntry(ctx, network.Round(round))
	return entry
}

func (m *market) listGateways() []network.Member { return m.sdk.GetChain().GetGateways() }

// getChain returns a chain that has rosterVersion, if any node supplies one.
func (m *market) getChain(rosterVersion uint64) *network.Chain {
	if rosterVersion > m.sdk.GetChain().GetLatestRoster().Version {
		ctx, cancel := newTimeout(30)
		defer cancel()
		_, _ = m.sdk.UpdateChain(ctx) // A failure leaves the earlier chain.
	}
	return m.sdk.GetChain()
}

func connectMarket(name string) *market {
	options := client.Options{AcceptIncomplete: true, Logger: slog.New(slog.NewTextHandler(os.Stderr, nil))}
	if name != "default" {
		options.Market = name
	}
	ctx, cancel := newTimeout(60)
	defer cancel()
	sdk, err := client.Connect(ctx, genesis, options)
	exitOnError(err)
	m := &market{name: name, sdk: sdk, sealers: map[uint64]*bid.Sealer{}}
	m.exchange, err = sdk.NewExchange(rootKey)
	exitOnError(err)
	m.token, err = m.exchange.IssueToken(2 * time.Hour)
	exitOnError(err)
	var traders []client.Trader
	for index := range 16 {
		m.stableTraders = append(m.stableTraders, generateKey())
		traders = append(traders, client.Trader{Identity: network.GetIdentity(m.stableTraders[index]), BidsPerSecond: 20000})
	}
	traders[7].BidsPerSecond = 10
	start := getTime()
	exitOnError(m.exchange.EnrollTraders(ctx, traders...))
	for _, trader := range traders {
		writeEvent("trader_change", start, event{"market": name, "trader": abbreviate(trader.Identity[:]), "enrolled": true, "stable": true}, nil)
	}
	for range 4 {
		m.churnTraders = append(m.churnTraders, generateKey())
	}
	for _, key := range slices.Concat(m.stableTraders, m.churnTraders) {
		fmt.Println("trader", name, network.GetIdentity(key))
	}
	return m
}

func (m *market) startLoad(loadContext, readContext context.Context) {
	startRequests(loadContext, 30, m.submitRandomRequest)
	startRequests(loadContext, 15, m.submitWithSDK)
	startRequests(loadContext, 0.15, func() {
		m.submitBids(pickItem(m.listGateways()), m.sealBids(m.stableTraders[0], pickTargetRound(), 900, nil), 10)
	})
	startRequests(loadContext, 25, func() { m.lookupBid(pickItem(m.listGateways()), m.pickBid()) })
	startRequests(loadContext, 15, func() { m.readInclusion(pickItem(m.listGateways()), m.pickBid()) })
	startRequests(loadContext, 20, func() { m.readRoot(pickItem(m.listGateways()), pickPastRound()+rand.Uint64N(3), rand.IntN(2) == 0) })
	startRequests(loadContext, 3, func() {
		m.openRound(pickItem(m.listGateways()), pickPastRound()+rand.Uint64N(3), rand.IntN(2) == 0, "live")
	})
	startRequests(loadContext, 6, func() { m.readProofs(pickItem(m.listGateways()), pickPastRound(), uint32(1+rand.IntN(4)), "live") })
	startRequests(loadContext, 8, func() { m.readDrandRound(pickPastRound() + rand.Uint64N(2)) })
	startRequests(loadContext, 8, func() { m.listTraders(pickItem(m.listGateways())) })
	startArrivals(loadContext, 0.15, func() { m.cycleCredential(loadContext) })
	for _, key := range m.churnTraders {
		go m.changeTraders(loadContext, key)
	}
	m.startSessions(loadContext, readContext)
	m.startConsumers(loadContext)
	m.startAuctions(loadContext, readContext)
	startArrivals(readContext, 2, func() {
		ctx, cancel := newTimeout(2)
		defer cancel()
		_, _ = m.sdk.UpdateChain(ctx) // A failure leaves the earlier chain.
	})
	go m.streamRounds(readContext, "sdk")
	go m.streamRounds(readContext, "sdk-early")
	go func() {
		for round := firstRound; sleepFor(loadContext, time.Until(genesis.GetTriggerTime(network.Round(round)))); round++ {
			m.readCountersignatures(round)
		}
	}()
}

func (m *market) sweepGateway(gateway network.Member, lastRound uint64, deadline time.Time) {
	for round := firstRound; round <= lastRound && time.Now().Before(deadline); round++ {
		for !m.openRound(gateway, round, true, "sweep") && time.Now().Before(deadline) {
			time.Sleep(300 * time.Millisecond)
		}
		m.readRoot(gateway, round, true)
	}
	for round := firstRound; round <= lastRound && time.Now().Before(deadline); {
		count := m.readProofs(gateway, round, uint32(min(64, lastRound-round+1)), "sweep")
		if round += uint64(count); count == 0 {
			time.Sleep(300 * time.Millisecond)
		}
	}
	m.listTraders(gateway)
	m.listBids(gateway, m.stableTraders[2], firstRound)
	m.sweepAuctions(gateway, deadline)
	for count := 0; count < int(150**loadFactor) && time.Now().Before(deadline); count++ {
		m.lookupBid(gateway, m.pickBid())
	}
	var bids []*sealedBid
	for range int(200 * *loadFactor) {
		bids = append(bids, m.pickBid())
	}
	m.submitBids(gateway, bids, 10)
}

func (m *market) waitTasks(deadline time.Time) {
	done := make(chan struct{})
	go func() { m.tasks.Wait(); close(done) }()
	select {
	case <-done:
	case <-time.After(time.Until(deadline)):
	}
}
