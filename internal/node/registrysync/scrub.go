package registrysync

import (
	"context"
	"slices"
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/storage/datadir"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const (
	// firstScrubDelay leaves the disk to a starting node, and lets it connect to its peers.
	firstScrubDelay = 10 * time.Second
	// scrubBatchDelay follows every BatchEntryCount files.
	scrubBatchDelay = 500 * time.Millisecond
	scrubPassDelay  = time.Hour
	// scrubRetryDelay replaces scrubPassDelay after a pass that has left a file damaged.
	scrubRetryDelay = time.Minute
)

// runScrub reads every stored entry, because a start and the requests read only a few.
func (f *Follower) runScrub(ctx context.Context) error {
	for delay := firstScrubDelay; wakeup.Sleep(ctx, delay); {
		delay = scrubPassDelay
		for index := uint64(0); index < f.store.storedCount.Load(); index++ {
			isIntact, err := f.scrubEntry(ctx, index)
			if err != nil {
				return err
			}
			if !isIntact {
				delay = scrubRetryDelay
			}
			if ctx.Err() != nil || (index+1)%BatchEntryCount == 0 && !wakeup.Sleep(ctx, scrubBatchDelay) {
				return nil
			}
		}
	}
	return nil
}

// scrubEntry does not shorten the stored prefix, so the later entries stay readable while no peer supplies this one.
func (f *Follower) scrubEntry(ctx context.Context, index uint64) (isIntact bool, err error) {
	name := formatEntryFileName(index)
	_, readErr := f.store.readEntryFile(index)
	if !datadir.IsLost(readErr) {
		return readErr == nil, nil
	}
	f.store.logDamage(name, readErr)
	hasIndex := func(entry *network.ScheduleEntry) bool { return entry.Assignment.Index == index }
	available := f.view.Load().recent
	if !slices.ContainsFunc(available, hasIndex) {
		available = f.fetchEntries(ctx, index)
	}
	position := slices.IndexFunc(available, hasIndex)
	if position < 0 {
		return false, nil
	}
	return true, f.store.writeEntry(ctx, encodeEntry(available[position]))
}
