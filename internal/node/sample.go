package node

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
)

// sampleInterval is well below any scrape interval.
const sampleInterval = 500 * time.Millisecond

// maxSampleAge is the age from which a gauge no longer presents a sample as current.
const maxSampleAge = 10 * sampleInterval

// StartSampler calls measure periodically, and returns a function that gives the last result without blocking.
// Metrics and the status read disks only this way, because they are needed most while a disk hangs or a repair runs.
// It may be called only during setup.
func StartSampler[T any](r *Runtime, name string, initial T, measure func() T) (getLatest func() T) {
	var latest atomic.Pointer[T]
	latest.Store(&initial)
	r.Go(name, func(ctx context.Context) error {
		for wakeup.Sleep(ctx, sampleInterval) {
			latest.Store(new(measure()))
		}
		return nil
	})
	return func() T { return *latest.Load() }
}
