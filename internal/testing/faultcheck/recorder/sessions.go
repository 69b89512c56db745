package main

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"sync"
	"time"

	"github.com/tuvalo-exchange/tuvalo/client"
	"github.com/tuvalo-exchange/tuvalo/client/session"
	"github.com/tuvalo-exchange/tuvalo/network"
)

func (m *market) startSessions(loadContext, readContext context.Context) {
	for index := range 3 {
		m.tasks.Go(func() { m.runSession(loadContext, fmt.Sprint(m.name, index), m.stableTraders[2+index], nil) })
	}
	startRequests(loadContext, 3, func() { m.listBids(pickItem(m.listGateways()), m.stableTraders[rand.IntN(6)], pickRecentRound()) })
	go m.followBids(readContext, m.stableTraders[3])
}

// runSession submits numbered bids. It closes the session at random with bids pending, and then repeats the unanswered ones and some answered ones.
func (m *market) runSession(ctx context.Context, name string, key ed25519.PrivateKey, auction *client.Auction) {
	var mutex sync.Mutex
	var requests []session.Bid
	unanswered := map[int]bool{}
	identity, auctionName := network.GetIdentity(key), ""
	if auction != nil {
		auctionName = auction.Name
	}
	for finalPassCount := 0; finalPassCount < 2; {
		if ctx.Err() != nil {
			finalPassCount++
		}
		bids, err := session.Open(m.sdk, key, session.Options{JournalDirectory: filepath.Join(*journalRoot, name), Auction: auction})
		exitOnError(err)
		var calls sync.WaitGroup
		submitRequest := func(number int) {
			callContext, cancel := newTimeout(pickItem([]float64{0.3, 3, 10, 10, 10}))
			start := getTime()
			pending := bids.Submit(callContext, requests[number])
			calls.Go(func() {
				defer cancel()
				result, err := pending.Wait()
				fields := event{"market": m.name, "session": name, "number": number, "outcome": describeOutcome(err), "times": describeTime(result.Receipt),
					"trader": abbreviate(identity[:]), "auction": auctionName}
				if result.Receipt != nil {
					fields["hash"], fields["round"] = abbreviate(result.Receipt.BidHash[:]), result.Receipt.Round
				}
				writeEvent("session_answer", start, fields, err)
				mutex.Lock()
				defer mutex.Unlock()
				if fields["outcome"] != "unknown" {
					delete(unanswered, number)
				}
			})
		}
		var repeated []int
		for number := range requests {
			if unanswered[number] && (number > len(requests)-3000) || number > len(requests)-200 && rand.IntN(10) == 0 {
				repeated = append(repeated, number)
			}
		}
		for _, number := range repeated {
			submitRequest(number)
		}
		for end := time.Now().Add(time.Duration(rand.IntN(6000)) * time.Millisecond); time.Now().Before(end) && sleepFor(ctx, time.Duration(rand.Float64()*150 / *loadFactor)*time.Millisecond); {
			selector := pickItem([]session.RoundSelector{session.SelectNextRound(), session.SelectRoundAfter(1), session.SelectRoundAfter(3), session.SelectRound(network.Round(pickTargetRound() + 1))})
			if auction != nil {
				selector = session.RoundSelector{}
			}
			for range pickItem([]int{1, 1, 2, 5}) {
				number := len(requests)
				label := fmt.Sprintf("session/%s/%d", name, number)
				requests = append(requests, session.Bid{ClientID: label, Round: selector, Payload: []byte(label + " order")})
				mutex.Lock()
				unanswered[number] = true
				mutex.Unlock()
				submitRequest(number)
			}
		}
		if ctx.Err() != nil {
			calls.Wait()
		}
		bids.Close()
		calls.Wait()
	}
}
