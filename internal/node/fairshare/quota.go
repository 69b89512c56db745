package fairshare

import (
	"context"
	"sync"

	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
)

// Quota divides a resource among authenticated owners, and evicts nothing. An owner gets more only while it holds less
// than is free. So the first takes about half at most, the next half of the rest, and none that hoards locks out another.
// The total can exceed the capacity by one request. It is safe for concurrent use.
type Quota struct {
	mutex    sync.Mutex
	free     int64
	held     map[any]int64
	released wakeup.Broadcast
}

// NewQuota returns a quota of which nothing is held.
func NewQuota(capacity int64) *Quota { return &Quota{free: capacity, held: map[any]int64{}} }

// TryAcquire adds amount to what owner holds, unless that has reached its share. owner must be comparable.
func (q *Quota) TryAcquire(owner any, amount int64) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.held[owner] >= q.free {
		return false
	}
	q.add(owner, amount)
	return true
}

// Acquire repeats TryAcquire until it succeeds or ctx ends.
func (q *Quota) Acquire(ctx context.Context, owner any, amount int64) error {
	for {
		released := q.released.GetChannel()
		if q.TryAcquire(owner, amount) {
			return nil
		}
		select {
		case <-released:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// Release returns amount of what owner holds.
func (q *Quota) Release(owner any, amount int64) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.add(owner, -amount)
	q.released.Notify()
}

// add requires the mutex.
func (q *Quota) add(owner any, amount int64) {
	q.free -= amount
	if q.held[owner] += amount; q.held[owner] == 0 {
		delete(q.held, owner)
	}
}
