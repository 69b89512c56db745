package bidstore

import (
	"context"
	"slices"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const (
	maintenanceInterval = time.Second
	// The replica syncs before each flush. This interval bounds the delay of what it does not flush for, such as a repair.
	syncInterval = 10 * time.Second
	// Beyond this many rounds, listing the directory is cheaper than trying each name.
	maxBlindRemovals = 1 << 16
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
	repeat(s.writeDue, maintenanceInterval, s.writeLongTails)
	repeat(s.writebackDue, maintenanceInterval, s.writeBack)
	repeat(s.flushDue, maintenanceInterval, s.flushIDsIfDue)
	repeat(s.indexingDue, maintenanceInterval, func() error { return s.IndexRounds(ctx) })
	repeat(nil, maintenanceInterval, func() error { return s.RemoveExpired(ctx) })
	repeat(nil, maintenanceInterval, func() error { return s.ids.Compact(ctx, s.getSegmentView(SegmentID{}).ExpiredThrough) })
	tasks.Go(func() error { return s.runScrub(ctx) })
	return tasks.Wait()
}

// RemoveExpired deletes the files of the rounds that had expired at the last Sync. Run calls it.
func (s *Store) RemoveExpired(ctx context.Context) error {
	s.mutex.Lock()
	after, through := s.removedThrough, s.removableThrough
	s.mutex.Unlock()
	if through <= after {
		return nil
	}
	rounds, err := s.listRemovalCandidates(after, through)
	for i := 0; i < len(rounds) && err == nil; i++ {
		if err = ctx.Err(); err == nil {
			err = s.directory.RemoveFile(GetBidsID(rounds[i]).String())
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err == nil && s.removedThrough == after {
		s.removedThrough = min(through, s.removableThrough)
	}
	return err
}

func (s *Store) listRemovalCandidates(after, through network.Round) (rounds []network.Round, err error) {
	if through-after <= maxBlindRemovals {
		for round := after + 1; round <= through; round++ {
			rounds = append(rounds, round)
		}
		return rounds, nil
	}
	rounds, err = s.listRounds()
	return slices.DeleteFunc(rounds, func(round network.Round) bool { return round > through }), err
}

// listRounds returns the rounds that have a file.
func (s *Store) listRounds() (rounds []network.Round, err error) {
	names, err := s.directory.ListFiles(bidsDirectory)
	for _, name := range names {
		if round, err := strconv.ParseUint(name, 10, 64); err == nil {
			rounds = append(rounds, network.Round(round))
		}
	}
	return rounds, err
}
