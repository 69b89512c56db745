package releasedriver

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/protocol/release"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/roundset"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/roundlog"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/sharelog"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const (
	// Range sync pauses above syncPauseRecords unsaved releases. Live rounds do
	// not wait for the disk, so above maxUnsavedRecords the node stops.
	syncPauseRecords  = 8192
	maxUnsavedRecords = 1 << 16
	// maxQueuedShares bounds the shares that wait for the share log. More are dropped.
	maxQueuedShares = 1 << 14
	// deferredRetryInterval paces the attempts to save a release that lacks its schedule entry.
	deferredRetryInterval = 250 * time.Millisecond

	// The scrubber reads a year of one-second rounds in about three days.
	scrubInterval = 5 * time.Second
	scrubRounds   = 700
)

// store is the round log with the releases that are on their way into it.
type store struct {
	rounds *roundlog.Log
	shares *sharelog.Log
	// wake signals the writer.
	wake chan struct{}
	// needsTimestamp signals the timestamper. isClockUnavailable is true if its last query failed.
	needsTimestamp     chan struct{}
	isClockUnavailable atomic.Bool

	mutex sync.RWMutex
	// unsaved holds each release until the round log can return it.
	unsaved         map[network.Round]roundlog.Record
	latestTimestamp timestamp
	// pinnedTimestamps are those of releases that were saved without one, oldest first.
	pinnedTimestamps []timestamp
	// clockReadings are the results of the latest queries.
	clockReadings []clockReading
	queuedShares  []release.LoggedShare
}

// openStore opens both logs and returns the logged shares.
func openStore(config Config) (s *store, loggedShares []release.LoggedShare, err error) {
	s = &store{
		wake: make(chan struct{}, 1), needsTimestamp: make(chan struct{}, 1), unsaved: map[network.Round]roundlog.Record{},
	}
	openRounds, openShares := roundlog.Open, sharelog.Open
	if config.Series.IsLocks {
		openRounds, openShares = roundlog.OpenLocks, sharelog.OpenLocks
	}
	if s.rounds, err = openRounds(config.Data); err != nil {
		return nil, nil, err
	}
	config.OnClose(s.rounds.Close)
	s.rounds.SetAttachmentSource(config.GetAttachment)
	if damaged := s.rounds.GetRecovery().Damaged; len(damaged) > 0 {
		config.Log.Warn("round log is damaged; fetching the rounds from peers", "rounds", damaged)
	}
	config.LogDamage("a round log header is damaged and was rewritten", s.rounds.GetRecovery().Headers...)
	var entries []sharelog.Entry
	if s.shares, entries, err = openShares(config.Data); err != nil {
		return nil, nil, err
	}
	config.OnClose(s.shares.Close)
	config.LogDamage("the share log is damaged; peers will send the shares again", s.shares.GetDamage()...)
	for _, entry := range entries {
		if len(entry.Share) == len(release.Share{}) {
			share := release.RoundShare{
				Round: entry.Round,
				Stage: release.Stage(entry.Kind),
				Share: new(release.Share(entry.Share)),
			}
			loggedShares = append(loggedShares, release.LoggedShare{RoundShare: share, Epoch: entry.Epoch, Keyper: entry.Keyper})
		}
	}
	return s, loggedShares, nil
}

func (s *store) getDurable() roundset.Set { return s.rounds.GetRanges() }

func (s *store) countUnsaved() int {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return len(s.unsaved)
}

func (s *store) enqueue(records []release.Record, shares []release.LoggedShare) {
	if len(records)+len(shares) == 0 {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, record := range records {
		s.unsaved[record.Release.Round] = roundlog.Record{Release: record.Release}
	}
	s.queuedShares = append(s.queuedShares, shares[:min(len(shares), maxQueuedShares-len(s.queuedShares))]...)
	wakeup.Signal(s.wake)
}

// readReleases returns the releases from first up to the first hole, at most count.
func (r *Releaser) readReleases(first network.Round, count int) ([]network.Release, error) {
	// The writer removes a release from unsaved only after its sync, so this
	// order of the two reads cannot miss one.
	releases, foundCount := make([]network.Release, count), 0
	r.store.mutex.RLock()
	for index := range releases {
		if record, found := r.store.unsaved[first+network.Round(index)]; found {
			releases[index] = record.Release
			foundCount++
		}
	}
	r.store.mutex.RUnlock()
	if foundCount == count {
		return releases, nil
	}
	records, err := r.store.rounds.ReadRange(first, count)
	if err != nil {
		return nil, err
	}
	for _, record := range records {
		releases[record.Release.Round-first] = record.Release
	}
	if hole := slices.IndexFunc(releases, func(candidate network.Release) bool { return candidate.Round == 0 }); hole >= 0 {
		if r.view.Load().held.Contains(first + network.Round(hole)) {
			r.reportDamage()
		}
		releases = releases[:hole]
	}
	return releases, nil
}

// reportDamage tells the machine which of its rounds the round log has lost.
func (r *Releaser) reportDamage() {
	r.update(func(time.Time) {
		r.store.mutex.RLock()
		unsaved := slices.Collect(maps.Keys(r.store.unsaved))
		r.store.mutex.RUnlock()
		if lost := r.machine.GetHeld().Subtract(roundset.CollectRounds(unsaved)).Subtract(r.store.getDurable()); len(lost) > 0 {
			r.config.Log.Warn(
				"round log is damaged; fetching the rounds from peers",
				"first_round",
				lost[0].First,
				"round_count",
				lost.Count(),
			)
			r.machine.HandleDamage(lost)
		}
	})
}

func (s *store) saveShares(finishedThrough network.Round) error {
	s.mutex.Lock()
	shares := s.queuedShares
	s.queuedShares = nil
	// The shares of a round stay logged until its release is saved.
	for round := range s.unsaved {
		finishedThrough = min(finishedThrough, round-1)
	}
	s.mutex.Unlock()
	entries := make([]sharelog.Entry, len(shares))
	for index, share := range shares {
		entries[index] = sharelog.Entry{
			Round:  share.Round,
			Epoch:  share.Epoch,
			Keyper: share.Keyper,
			Kind:   sharelog.Kind(share.Stage),
			Share:  share.Share[:],
		}
	}
	// A full log is harmless: the authors send their shares again on request.
	if err := s.shares.Append(entries...); err != nil && !errors.Is(err, sharelog.ErrFull) {
		return err
	}
	if err := s.shares.Truncate(finishedThrough); err != nil {
		return err
	}
	return s.shares.Sync()
}

// runScrubber finds damage in rounds that nobody reads, rounds that are readable again, and a stuck writer.
func (r *Releaser) runScrubber(ctx context.Context) error {
	for wakeup.Sleep(ctx, scrubInterval) {
		if count := r.store.countUnsaved(); count > maxUnsavedRecords {
			return fmt.Errorf("%d releases wait for the disk, limit %d", count, maxUnsavedRecords)
		}
		if _, err := r.store.rounds.Scrub(scrubRounds); err != nil {
			return err
		}
		if err := r.store.rounds.RereadSegments(); err != nil {
			return err
		}
		r.update(func(time.Time) { r.machine.HandleSaved(r.store.getDurable()) })
		r.reportDamage()
	}
	return nil
}
