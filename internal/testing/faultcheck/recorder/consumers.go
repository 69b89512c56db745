package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/tuvalo-exchange/tuvalo/network"
)

func (m *market) startConsumers(ctx context.Context) {
	if *retention == 0 {
		return
	}
	go func() {
		for index := 0; ctx.Err() == nil; index++ {
			m.runConsumer(ctx, fmt.Sprint("reader-", index))
			sleepFor(ctx, time.Duration(rand.IntN(15000))*time.Millisecond)
		}
	}()
}

// runConsumer adds a consumer near the end of the retention, lets it lag beyond that, reads its rounds and removes it.
func (m *market) runConsumer(ctx context.Context, name string) {
	first := max(getDueRound(), firstRound+*retention) - *retention + rand.Uint64N(*retention/4+1)
	start := getTime()
	_, err := m.exchange.AddConsumer(ctx, name, network.Round(first))
	writeEvent("consumer_add", start, event{"market": m.name, "name": name, "round": first}, err)
	if err == nil && sleepFor(ctx, time.Duration(*retention)*genesis.GetPeriod()) {
		start = getTime()
		lease, err := m.exchange.AcquireConsumer(ctx, name, func() {})
		if err != nil {
			writeEvent("consumer_acquire", start, event{"market": m.name, "name": name}, err)
		} else {
			writeEvent("consumer_acquire", start, event{"market": m.name, "name": name, "round": lease.GetNextRound()}, nil)
			leaseContext, cancel := context.WithCancel(ctx)
			go func() { _ = lease.Run(leaseContext, m.exchange) }() // A lost lease only stops the position.
			for round, last := uint64(lease.GetNextRound()), getDueRound(); round < last && ctx.Err() == nil; {
				if m.openRound(pickItem(m.listGateways()), round, true, "consumer") {
					round++
					writeEvent("consumer_advance", getTime(), event{"market": m.name, "name": name, "round": round}, nil)
					lease.Advance(network.Round(round))
				} else {
					sleepFor(ctx, 50*time.Millisecond)
				}
			}
			cancel()
		}
	}
	writeEvent("consumer_remove", getTime(), event{"market": m.name, "name": name}, nil)
	// A consumer that stays only delays the expiry.
	_ = m.exchange.RemoveConsumer(ctx, name)
	_ = m.exchange.RemoveConsumer(ctx, network.RecoveryConsumerName)
}
