package client

import (
	"context"
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
)

// duplicatePolicy says when a request of an opening is sent again to the same gateway.
type duplicatePolicy struct {
	// The first duplicate follows delay after the request or the trigger time, whichever is later.
	// Each lasts twice as long as the wait before it, up to maxDuration.
	delay, maxDuration time.Duration
}

var (
	// A watch waits for as long as an outage lasts, and a connection can die at any time of it.
	watchDuplicates = duplicatePolicy{delay: time.Second, maxDuration: 2 * time.Second}
	// Sealed bids may need minutes on a slow link.
	fetchDuplicates = duplicatePolicy{delay: time.Second, maxDuration: time.Hour}
)

// callWithDuplicates returns the first outcome of request, which it duplicates while the oldest round waits for it.
//
// A proxy answers pings itself, and HTTP/1.1 has none, so only a new request shows that an earlier one is lost.
// The original is never cancelled for its silence, because it may merely be slow.
func callWithDuplicates[T any](ctx context.Context, o *opening, gateway *endpoint, policy duplicatePolicy,
	request func(context.Context) (T, error),
) (T, error) {
	var (
		duplicateValue T
		duplicateError error
		hasDuplicate   bool
	)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	duplicatesEnded := make(chan struct{})
	go func() {
		defer close(duplicatesEnded)
		if !wakeup.Sleep(ctx, policy.delay) || !o.throttle.waitUntilOldest(ctx) {
			return
		}
		// The estimate falls as releases arrive.
		for remaining := o.estimateTimeUntilDue() + policy.delay; remaining > 0; remaining = o.estimateTimeUntilDue() + policy.delay {
			if !wakeup.Sleep(ctx, min(remaining, policy.delay)) {
				return
			}
		}
		for duration := policy.delay; ctx.Err() == nil; {
			duration = min(2*duration, policy.maxDuration)
			gateway.discardIdleConnections()
			// A deadline would reach the gateway, whose report of it would look like an outcome.
			attemptContext, cancelAttempt := context.WithCancel(ctx)
			timer := time.AfterFunc(duration, cancelAttempt)
			duplicateValue, duplicateError = request(attemptContext)
			if hasDuplicate = attemptContext.Err() == nil; hasDuplicate {
				cancel()
			}
			timer.Stop()
			cancelAttempt()
		}
	}()
	value, err := request(ctx)
	cancel()
	if <-duplicatesEnded; hasDuplicate && err != nil {
		return duplicateValue, duplicateError
	}
	return value, err
}

// waitUntilOldest returns false if ctx ends first. Only the few rounds whose turn is near poll.
func (t *throttle) waitUntilOldest(ctx context.Context) bool {
	select {
	case <-t.turnIsNear:
	case <-ctx.Done():
	}
	for !t.isOldest() && wakeup.Sleep(ctx, throttleInterval) {
	}
	return ctx.Err() == nil
}
