package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	pb "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	rpc "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1/tuvalov1connect"
	"github.com/tuvalo-exchange/tuvalo/client"
	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

type auctionLoad struct {
	name    string
	current atomic.Pointer[client.Auction]
	mutex   sync.Mutex
	bids    []*sealedBid
}

func (m *market) startAuctions(loadContext, readContext context.Context) {
	var count atomic.Int64
	startAuction := func() {
		m.tasks.Go(func() { m.runAuction(loadContext, readContext, fmt.Sprint("tender-", count.Add(1))) })
	}
	startAuction()
	startArrivals(loadContext, 0.3, func() {
		// A later auction would open long after the load has ended.
		if getRemainingSeconds() > 15 {
			startAuction()
		}
	})
}

func (m *market) recordAuction(kind string, start float64, load *auctionLoad, fields event, auction *client.Auction, err error) {
	fields["market"], fields["auction"], fields["is_unknown"] = m.name, load.name, errors.Is(err, client.ErrUnknownOutcome)
	if auction != nil {
		fields["version"], fields["status"], fields["changes"], fields["number"] = auction.Version, auction.Status, auction.Changes, auction.Number
		fields["closing_rounds"], fields["opening_round"] = auction.ClosingRounds, auction.OpeningRound
		if known := load.current.Load(); known == nil || len(known.Records) <= len(auction.Records) {
			load.current.Store(auction)
		}
	}
	writeEvent(kind, start, fields, err)
}

func (m *market) runAuction(loadContext, readContext context.Context, name string) {
	load := &auctionLoad{name: name}
	closing := network.Round(getDueRound()) + countRounds(4+12*rand.Float64())
	// Some auctions outlast several epochs, recoveries and replacements.
	if remaining := getRemainingSeconds(); remaining > 30 && rand.IntN(4) == 0 {
		closing += countRounds(rand.Float64() * (remaining - 20))
	}
	opening := max(closing+countRounds(pickItem([]float64{0, 0, 1, 8})), network.Round(getDueRound())+countRounds(13+5*rand.Float64()))
	latest := opening + countRounds(pickItem([]float64{0, 8, 15, 15}))
	timeout := pickItem([]float64{1, 10})
	if name == "tender-1" { // Every record needs one auction.
		timeout = 30
	}
	ctx, cancel := newTimeout(timeout)
	start := getTime()
	created, err := m.exchange.CreateAuction(ctx, name, client.AuctionOptions{ClosingRound: closing, OpeningRound: opening, LatestRound: latest, IsCancellable: rand.IntN(4) > 0})
	cancel()
	m.recordAuction("auction_command", start, load, event{"action": "create", "close": closing, "open": opening}, created, err)
	m.mutex.Lock()
	m.auctions = append(m.auctions, load)
	m.mutex.Unlock()
	if err != nil {
		return
	}
	activeContext, stop := context.WithDeadline(loadContext, genesis.GetTriggerTime(latest).Add(2*time.Second))
	defer stop()
	startArrivals(activeContext, 2, func() { m.submitAuctionBids(load) })
	startArrivals(activeContext, 0.8, func() { m.lookupAuctionBid(pickItem(m.listGateways()), load) })
	startArrivals(activeContext, 0.8, func() { m.readAuction(pickItem(m.listGateways()), load) })
	startArrivals(activeContext, 0.7, func() { m.readAuctionInclusion(pickItem(m.listGateways()), load) })
	startArrivals(activeContext, 5/(time.Until(genesis.GetTriggerTime(latest)).Seconds()+5), func() { m.changeAuction(load) })
	if rand.IntN(4) == 0 {
		m.tasks.Go(func() { m.runSession(activeContext, m.name+name, m.stableTraders[3+5*rand.IntN(2)], created) })
	}
	m.openAuction(readContext, load, "live")
	<-activeContext.Done()
}

func (m *market) openAuction(ctx context.Context, load *auctionLoad, phase string) {
	start := getTime()
	opened, err := m.exchange.OpenAuction(ctx, load.name)
	fields := event{"phase": phase, "end": getTime(), "is_cancelled": errors.Is(err, client.ErrAuctionCancelled), "is_expired": errors.Is(err, client.ErrExpired)}
	if err != nil {
		m.recordAuction("auction_open", start, load, fields, nil, err)
		return
	}
	var sets []event
	for _, set := range opened.Sets {
		described := event{"round": uint64(set.Root.Round), "root": abbreviate(set.Root.Root[:]), "marked": set.Root.MayBeIncomplete}
		describeOpenedBids(described, set)
		sets = append(sets, described)
	}
	fields["sets"] = sets
	m.recordAuction("auction_open", start, load, fields, opened.Auction, nil)
	var export bytes.Buffer
	start = getTime()
	if err = m.sdk.ExportAuction(ctx, &export, opened); err == nil {
		_, err = proof.AuditAuction(ctx, m.sdk.GetChain(), &export, func(proof.AuditedBid) error { return nil })
	}
	m.recordAuction("auction_audit", start, load, event{"is_expired": errors.Is(err, client.ErrExpired)}, nil, err)
}

func (m *market) changeAuction(load *auctionLoad) {
	current := load.current.Load()
	ctx, cancel := newTimeout(pickItem([]float64{0.1, 1, 5, 10}))
	defer cancel()
	action := pickItem([]string{"postpone", "postpone", "postpone", "postpone", "halt", "halt", "cancel"})
	if current.Status == proof.AuctionHalted && rand.IntN(4) > 0 {
		action = "resume"
	}
	closing := current.GetClosingRound()
	if rand.IntN(3) > 0 {
		closing += 1 + countRounds(4*rand.Float64())
	}
	var opening network.Round
	for _, change := range current.Changes {
		opening = max(opening, change.OpeningRound)
	}
	opening = min(max(closing, opening+1+countRounds(4*rand.Float64())), current.Terms.LatestRound)
	var changed *client.Auction
	var err error
	start := getTime()
	switch action {
	case "postpone":
		changed, err = m.exchange.PostponeAuction(ctx, load.name, closing, opening)
	case "resume":
		changed, err = m.exchange.ResumeAuction(ctx, load.name, closing, opening)
	case "halt":
		changed, err = m.exchange.HaltAuction(ctx, load.name)
	default:
		changed, err = m.exchange.CancelAuction(ctx, load.name)
	}
	deadline, _ := ctx.Deadline()
	m.recordAuction("auction_command", start, load, event{"action": action, "close": closing, "open": opening, "deadline": float64(deadline.UnixMilli()) / 1e3}, changed, err)
}

func (m *market) readAuction(gateway network.Member, load *auctionLoad) bool {
	ctx, cancel := newTimeout(6)
	defer cancel()
	start := getTime()
	response, err := rpc.NewAuctionServiceClient(httpClient, gateway.URL).GetAuction(ctx, connect.NewRequest(&pb.GetAuctionRequest{Name: load.name}))
	fields := event{"node": gateway.Name, "end": getTime()}
	var auction *client.Auction
	if err == nil {
		fields["is_undecided"] = response.Msg.Undecided
		verified, err := proof.VerifyAuction(m.sdk.GetChain(), load.name, response.Msg.Excerpts)
		if err != nil {
			verified, err = proof.VerifyAuction(m.getChain(1<<60), load.name, response.Msg.Excerpts)
		}
		if fields["incomplete"] = response.Msg.Auction.IncompleteClosingRounds; err != nil {
			fields["invalid"] = err.Error()
		} else {
			auction = &client.Auction{Auction: verified}
		}
	}
	m.recordAuction("auction_get", start, load, fields, auction, err)
	return err == nil || connect.CodeOf(err) == connect.CodeNotFound
}

// sweepAuctions reads each auction and its closed sets from gateway. The first gateway's sweep also opens each auction again.
func (m *market) sweepAuctions(gateway network.Member, deadline time.Time) {
	m.waitTasks(deadline.Add(-30 * time.Second))
	m.mutex.Lock()
	loads := slices.Clone(m.auctions)
	m.mutex.Unlock()
	for _, load := range loads {
		if time.Now().After(deadline) {
			return
		}
		for !m.readAuction(gateway, load) && time.Now().Before(deadline) {
			time.Sleep(300 * time.Millisecond)
		}
		current := load.current.Load()
		if current == nil {
			continue
		}
		for _, round := range current.ClosingRounds {
			for uint64(round) < getDueRound() && !m.readAuctionSet(gateway, load, round, network.Hash{}) && time.Now().Before(deadline) {
				time.Sleep(300 * time.Millisecond)
			}
		}
		if gateway.Name == m.listGateways()[0].Name && uint64(current.OpeningRound) < getDueRound() {
			ctx, cancel := newTimeout(10)
			m.openAuction(ctx, load, "sweep")
			cancel()
		}
	}
}
