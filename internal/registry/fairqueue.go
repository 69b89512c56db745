package registry

import (
	"context"
	"sync"

	"golang.org/x/sync/semaphore"

	"github.com/tuvalo-exchange/tuvalo/network"
)

// fairQueue limits the concurrency of work that keypers request. Each keyper has at most one
// request in the shared queue, so any number of its requests delays another keyper by one.
type fairQueue struct {
	workers *semaphore.Weighted
	// keyperSemaphores maps a keyper's network.Identity to its *semaphore.Weighted.
	keyperSemaphores sync.Map
}

func newFairQueue(workerCount int) *fairQueue {
	return &fairQueue{workers: semaphore.NewWeighted(int64(workerCount))}
}

// runQueued calls work on the caller's goroutine, unless ctx ends first.
func (q *fairQueue) runQueued(ctx context.Context, keyper network.Identity, work func() error) error {
	keyperSemaphore, _ := q.keyperSemaphores.LoadOrStore(keyper, semaphore.NewWeighted(1))
	for _, limit := range []*semaphore.Weighted{keyperSemaphore.(*semaphore.Weighted), q.workers} {
		if err := limit.Acquire(ctx, 1); err != nil {
			return err
		}
		defer limit.Release(1)
	}
	return work()
}
