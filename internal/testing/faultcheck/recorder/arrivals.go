package main

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/tuvalo-exchange/tuvalo/network"
)

func getDueRound() uint64 { return uint64(genesis.GetDueRound(time.Now())) }

func pickItem[T any](items []T) T { return items[rand.IntN(len(items))] }

func sleepFor(ctx context.Context, duration time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(duration):
		return true
	}
}

// startArrivals calls operation in a new goroutine at exponentially distributed intervals.
func startArrivals(ctx context.Context, perSecond float64, operation func()) {
	go func() {
		for sleepFor(ctx, time.Duration(rand.ExpFloat64()/perSecond*1e9)) {
			go operation()
		}
	}()
}

// startRequests is startArrivals with perSecond multiplied by the flag -load.
func startRequests(ctx context.Context, perSecond float64, operation func()) {
	startArrivals(ctx, perSecond**loadFactor, operation)
}

// pickPastRound prefers recent rounds.
func pickPastRound() uint64 {
	due := max(getDueRound(), firstRound)
	span := min(pickItem([]uint64{2, 5, 30, 1 << 30}), due-firstRound+1)
	return due - rand.Uint64N(span)
}

func newTimeout(seconds float64) (context.Context, context.CancelFunc) {
	return context.WithTimeout(context.Background(), time.Duration(seconds*1e9))
}

func pickTargetRound() uint64 {
	offset := pickItem([]uint64{0, 1, 1, 1, 1, 2, 2, 2, 3, 3, 4, 5, 8, 12, 20})
	scale := max(uint64(time.Second/genesis.GetPeriod()), 1)
	round := getDueRound() + offset*scale - min(offset, 1)*rand.Uint64N(scale)
	if round%11 == 0 { // Every eleventh round stays empty.
		round++
	}
	return round
}

func pickRecentRound() uint64 { return max(pickPastRound(), max(getDueRound(), 60)-59) }

func getRemainingSeconds() float64 {
	return *loadSeconds - time.Since(genesis.GetTriggerTime(network.Round(firstRound))).Seconds()
}

func countRounds(seconds float64) network.Round {
	return network.Round(seconds / genesis.GetPeriod().Seconds())
}
