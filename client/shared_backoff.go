package client

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
)

// sharedBackoff lets any number of callers retry one node at the rate of a single one. Its zero value is ready for use.
type sharedBackoff struct {
	lastSuccessAt atomic.Pointer[time.Time]
	succeeded     wakeup.Broadcast

	mutex      sync.Mutex
	nextTurnAt time.Time
}

// recordSuccess ends the wait of all callers.
func (b *sharedBackoff) recordSuccess() {
	b.lastSuccessAt.Store(new(time.Now()))
	b.succeeded.Notify()
}

// waitForTurn returns once the node has answered since failedAt, or no other caller has retried for retryPolicy.Max, or ctx has ended.
func (b *sharedBackoff) waitForTurn(ctx context.Context, failedAt time.Time) {
	for {
		succeeded := b.succeeded.GetChannel()
		if successAt := b.lastSuccessAt.Load(); successAt != nil && successAt.After(failedAt) {
			return
		}
		if delay := b.tryTakeTurn(); delay <= 0 || !wakeup.Wait(ctx, succeeded, delay) {
			return
		}
	}
}

// tryTakeTurn returns the time until the next turn, which is positive unless the caller has taken it.
func (b *sharedBackoff) tryTakeTurn() time.Duration {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	delay := time.Until(b.nextTurnAt)
	if delay <= 0 {
		b.nextTurnAt = time.Now().Add(retryPolicy.Max)
	}
	return delay
}
