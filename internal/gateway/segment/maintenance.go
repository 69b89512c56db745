package segment

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
)

const (
	maintenanceInterval = time.Second
	// The replica syncs before each flush. This interval bounds the delay of what it does not flush for, such as a repair.
	syncInterval = 10 * time.Second
)

// Run syncs, deletes expired segments, maintains the ID index and scrubs, until ctx ends or a write fails.
// Each task has its own goroutine, because a merge or a pass of indexing can take minutes.
func (s *Store) Run(ctx context.Context) error {
	tasks, ctx := errgroup.WithContext(ctx)
	repeat := func(due <-chan struct{}, interval time.Duration, task func() error) {
		tasks.Go(func() error {
			for wakeup.Wait(ctx, due, interval) {
				if err := task(); err != nil && ctx.Err() == nil {
					return err
				}
			}
			return nil
		})
	}
	repeat(nil, syncInterval, s.Sync)
	repeat(s.buffers.writeDue, maintenanceInterval, func() error { return s.buffers.writeTails(writeSize) })
	repeat(s.files.writebackDue, maintenanceInterval, s.writeBack)
	repeat(s.index.flushDue, maintenanceInterval, s.index.flushIDsIfDue)
	repeat(s.index.indexingDue, maintenanceInterval, func() error { return s.index.IndexRounds(ctx) })
	repeat(nil, maintenanceInterval, func() error { return s.RemoveExpired(ctx) })
	repeat(nil, maintenanceInterval, func() error { return s.index.compactIDs(ctx) })
	tasks.Go(func() error { return s.runScrub(ctx) })
	return tasks.Wait()
}
