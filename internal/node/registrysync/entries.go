package registrysync

import (
	"context"
	"errors"
	"fmt"

	"github.com/tuvalo-exchange/tuvalo/internal/protocol/entrycache"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// Errors of GetEntry.
var (
	// ErrBeyondSchedule marks a round after the last one that this node knows to be scheduled.
	ErrBeyondSchedule = errors.New("beyond the schedule")
	// ErrBeforeSchedule marks a round that does not exist.
	ErrBeforeSchedule = errors.New("before the first scheduled round")
	// ErrEntryUnavailable marks a scheduled round whose entry the node is still fetching.
	ErrEntryUnavailable = errors.New("schedule entry is not available yet")
)

// GetEntry returns the entry that covers round, from memory or, for an old round,
// from disk. After ErrEntryUnavailable it fetches the entry in the background and
// then signals the subscribers.
func (f *Follower) GetEntry(round network.Round) (*network.ScheduleEntry, error) {
	entry, err := f.lookUpEntry(round)
	if errors.Is(err, ErrEntryUnavailable) {
		select {
		case f.demands <- round:
		default:
		}
	}
	return entry, err
}

// FetchEntry is GetEntry, but waits for an unavailable entry until ctx ends.
func (f *Follower) FetchEntry(ctx context.Context, round network.Round) (*network.ScheduleEntry, error) {
	for {
		replaced := f.view.Load().replaced
		entry, err := f.lookUpThrottled(ctx, round, f.GetEntry)
		if !errors.Is(err, ErrEntryUnavailable) {
			return entry, err
		}
		if !wakeup.Wait(ctx, replaced, retryDelay) {
			return nil, err
		}
	}
}

// lookUpThrottled limits the disk lookups that clients and peers cause to one core.
// GetEntry does not queue behind them, because the release machine calls it.
func (f *Follower) lookUpThrottled(
	ctx context.Context,
	round network.Round,
	lookUp func(network.Round) (*network.ScheduleEntry, error),
) (*network.ScheduleEntry, error) {
	current := f.view.Load()
	if first, last := current.getRange(); round >= first && round <= last &&
		entrycache.FindEntry(current.recent, round) == nil &&
		f.store.cache.FindEntry(round) == nil {
		if err := f.lookupSemaphore.Acquire(ctx, 1); err != nil {
			return nil, fmt.Errorf("round %d: %w: %w", round, ErrEntryUnavailable, err)
		}
		defer f.lookupSemaphore.Release(1)
	}
	return lookUp(round)
}

func (f *Follower) lookUpEntry(round network.Round) (*network.ScheduleEntry, error) {
	current := f.view.Load()
	if entry := entrycache.FindEntry(current.recent, round); entry != nil {
		return entry, nil
	}
	switch first, last := current.getRange(); {
	case round == 0 || round < first:
		return nil, fmt.Errorf("round %d is %w, %d", round, ErrBeforeSchedule, first)
	case round > last:
		return nil, fmt.Errorf("round %d is %w, which ends at round %d", round, ErrBeyondSchedule, last)
	case current.first.Assignment.Contains(round):
		return current.first, nil
	}
	entry, err := f.store.findEntry(f.GetChain, round)
	if err != nil {
		return nil, fmt.Errorf("round %d: %w: %w", round, ErrEntryUnavailable, err)
	}
	return entry, nil
}

// SyncSchedule returns once this node serves every entry that any node had served at the call.
// Every denial of a round must follow it. Concurrent callers share a probe.
func (f *Follower) SyncSchedule(ctx context.Context) error {
	assignmentCount, err := f.probes.probeCurrentMajority(ctx)
	if err != nil {
		return err
	}
	if !f.waitForProgress(ctx, func() bool { return f.GetEntryCount() >= assignmentCount }) {
		return fmt.Errorf("wait for schedule entry %d: %w", assignmentCount-1, ctx.Err())
	}
	// A history that a restore has lost can have more entries than the confirmed one, and yet end earlier.
	_, last := f.GetScheduledRange()
	return f.GetConfirmedSchedule().waitForRound(ctx, last)
}
