package releasedriver

import (
	"context"
	"fmt"
	"slices"

	"github.com/tuvalo-exchange/tuvalo/internal/node/releaseseries"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/release"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/roundset"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// view is what readers may see. It is immutable.
type view struct {
	held            roundset.Set
	releasedThrough network.Round
	// lost is the last result of runLossCheck.
	lost roundset.Set
	// replaced is closed by the next view; releasesChanged, by the next view
	// that differs in held, releasedThrough or lost.
	replaced, releasesChanged chan struct{}
}

// publish replaces the view if the machine's state has changed.
func (r *Releaser) publish(keys []release.RoundKey, records []release.Record) {
	previous := r.view.Load()
	held, releasedThrough := r.machine.GetHeld(), r.machine.GetReleasedThrough()
	releasesChanged := releasedThrough != previous.releasedThrough || !slices.Equal(held, previous.held)
	if !releasesChanged && len(keys) == 0 {
		return
	}
	next := &view{
		held:            held,
		releasedThrough: releasedThrough,
		lost:            previous.lost,
		replaced:        make(chan struct{}),
		releasesChanged: previous.releasesChanged,
	}
	for _, key := range keys {
		r.earlyKeys.Store(key.Round, key.Key)
	}
	if releasesChanged {
		next.releasesChanged = make(chan struct{})
		defer close(previous.releasesChanged)
		wakeup.Signal(r.store.needsTimestamp)
	}
	r.view.Store(next)
	close(previous.replaced)
	// A reader that misses a key from here on has a view that holds its release, or that has been replaced.
	for _, record := range records {
		r.earlyKeys.Delete(record.Release.Round)
	}
}

// GetSeries returns what the Releaser releases.
func (r *Releaser) GetSeries() *releaseseries.Series { return r.series }

// GetReleasedThrough returns the highest round that the node serves. The network
// has released every round up to it, but the node may still be fetching some.
func (r *Releaser) GetReleasedThrough() network.Round { return r.view.Load().releasedThrough }

// GetDurableThrough returns the round up to which every release of the epochs that are not erased is synced in the round log, or 0.
// A release of an erased epoch cannot be made again, so its loss must not hold up later erasures.
func (r *Releaser) GetDurableThrough() network.Round {
	first, _ := r.series.GetScheduledRange()
	if durable := r.store.getDurable().Union(r.series.GetErased()); durable.Contains(first) {
		return durable.Intersect(roundset.New(first, roundset.MaxRound))[0].Last
	}
	return 0
}

// WaitKey returns the verified key of round as soon as the node has it, which
// may be before its signature and before the keys of earlier rounds. Since a key
// starts the pairings of its bids, WaitKey also yields to a short backlog that round is part of.
func (r *Releaser) WaitKey(ctx context.Context, round network.Round) (network.G2, error) {
	key, err := r.waitKey(ctx, round)
	r.yieldKeyToBacklog(ctx, round)
	return key, err
}

func (r *Releaser) waitKey(ctx context.Context, round network.Round) (network.G2, error) {
	for {
		current := r.view.Load()
		if key, found := r.earlyKeys.Load(round); found {
			return key.(network.G2), nil
		}
		if current.held.Contains(round) {
			if releases, err := r.readReleases(round, 1); err != nil {
				return network.G2{}, err
			} else if len(releases) == 1 {
				return releases[0].Key, nil
			}
		}
		if err := current.checkNotLost(round); err != nil {
			return network.G2{}, err
		}
		select {
		case <-current.replaced:
		case <-ctx.Done():
			return network.G2{}, fmt.Errorf("wait for the key of %s %d: %w", r.series.GetUnit(), round, ctx.Err())
		}
	}
}

// WaitRelease returns the release of round once GetReleasedThrough has reached it.
func (r *Releaser) WaitRelease(ctx context.Context, round network.Round) (network.Release, error) {
	releases, err := r.waitReleases(ctx, round, 1)
	if err != nil {
		return network.Release{}, err
	}
	return releases[0], nil
}

// waitReleases returns between 1 and maxCount consecutive releases from first.
func (r *Releaser) waitReleases(ctx context.Context, first network.Round, maxCount int) ([]network.Release, error) {
	for {
		current := r.view.Load()
		if first <= current.releasedThrough && current.held.Contains(first) {
			releases, err := r.readReleases(first, min(maxCount, int(current.releasedThrough-first)+1))
			if err != nil || len(releases) > 0 {
				return releases, err
			}
		}
		if err := current.checkNotLost(first); err != nil {
			return nil, err
		}
		select {
		case <-current.releasesChanged:
		case <-ctx.Done():
			return nil, fmt.Errorf("wait for %s %d: %w", r.series.GetUnit(), first, ctx.Err())
		}
	}
}
