package main

import (
	"context"
	"runtime/debug"
	"runtime/metrics"
	"sync"
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
)

const (
	maxGarbageBytes = 1 << 30
	// minGCPercent is Go's default.
	minGCPercent = 100
	// A run that leaves its bids to generators holds few pointers, so it can collect as often as the CLI does.
	maxOpeningGarbageBytes = 128 << 20
	minOpeningGCPercent    = 30
)

// limitGarbage applies generatorGCPercent, but lowers it as the heap grows, until stop is called. With four times
// a large round as its allowance, the process would decrypt that round into new pages, and measure page faults.
func limitGarbage(sendsBids bool) (stop func()) {
	var maxBytes, minPercent uint64 = maxOpeningGarbageBytes, minOpeningGCPercent
	if sendsBids {
		maxBytes, minPercent = maxGarbageBytes, minGCPercent
	}
	ctx, cancel := context.WithCancel(context.Background())
	var task sync.WaitGroup
	task.Go(func() {
		live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
		for isRunning := true; isRunning; isRunning = wakeup.Sleep(ctx, time.Second) {
			metrics.Read(live)
			debug.SetGCPercent(int(min(max(100*maxBytes/(live[0].Value.Uint64()+1), minPercent), generatorGCPercent)))
		}
	})
	return func() {
		cancel()
		task.Wait()
	}
}
