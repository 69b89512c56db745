package releasedriver

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/tuvalo-exchange/tuvalo/internal/protocol/release"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/roundset"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// An attestation's time must not precede the moment at which a node served the release. The
// keyper's wall clock may be slow, and a trigger may be old when it arrives. So the keyper
// queries the registry's clocks once it serves the release. It also queries them while a backlog's
// releases await their verification, and then uses the first query that began after their release.Arrival.
//
// A release normally waits for that query and is saved with its attestation. While the registry
// does not answer, releases are saved without one, and attested with the time of a later query.

// maxQueryInterval spaces the queries of a backlog. One query covers any number of releases.
const maxQueryInterval = 100 * time.Millisecond

// maxPinnedTimestamps counts outages of the clocks. The releases of older ones get the latest time.
const maxPinnedTimestamps = 256

// maxClockReadings covers at least 50 s at a period of 100 ms or more.
const maxClockReadings = 1024

// clockReading is a Unix time that is not before the monotonic time queriedAt.
type clockReading struct {
	queriedAt   time.Time
	boundMillis uint64
}

// timestamp states that the node served the releases of rounds no later than a Unix time.
type timestamp struct {
	rounds       roundset.Set
	heldAtMillis uint64
	// sequence orders the queries by their starts.
	sequence uint64
}

// timestamper gives the releases in store their times.
type timestamper struct {
	store     *store
	period    time.Duration
	log       *slog.Logger
	getServed func() roundset.Set
	// queryClocks returns a time that is not before the call. ok is false if too few registry nodes have answered.
	queryClocks func(context.Context) (bound time.Time, ok bool)
}

// run queries the clocks after the start and after each new release. Queries overlap, because a release that waited
// for the timeout of an earlier one would get a late time. The limiter and that timeout bound their number.
func (t *timestamper) run(ctx context.Context) error {
	limiter := rate.NewLimiter(rate.Every(min(maxQueryInterval, t.period/2)), 2)
	var queries sync.WaitGroup
	defer queries.Wait()
	for sequence := uint64(0); limiter.Wait(ctx) == nil; sequence++ {
		if served := t.getServed(); len(served) > 0 {
			queries.Go(func() {
				if !t.timestampRounds(ctx, served, sequence) {
					wakeup.Signal(t.store.needsTimestamp)
				}
			})
		}
		select {
		case <-t.store.needsTimestamp:
		case <-ctx.Done():
		}
	}
	return nil
}

// timestampRounds reports whether the registry answered. The node must already serve the releases of rounds.
func (t *timestamper) timestampRounds(ctx context.Context, rounds roundset.Set, sequence uint64) bool {
	defer wakeup.Signal(t.store.wake)
	queriedAt := time.Now()
	bound, ok := t.queryClocks(ctx)
	if ok {
		// Rounding down would move the time before the bound.
		boundMillis := uint64(bound.Add(time.Millisecond - 1).UnixMilli())
		t.store.addClockReading(clockReading{queriedAt, boundMillis})
		t.store.setTimestamp(timestamp{rounds, boundMillis, sequence})
	}
	if wasUnavailable := t.store.isClockUnavailable.Swap(!ok); !ok && !wasUnavailable && ctx.Err() == nil {
		t.log.Warn("attestations are delayed: too few registry nodes report their clocks")
	}
	return ok
}

func (s *store) addClockReading(reading clockReading) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.clockReadings = append(s.clockReadings[max(len(s.clockReadings)-maxClockReadings+1, 0):], reading)
}

// dateArrivals gives each unsaved release the lowest time of the queries that began after its arrival, if there is one.
func (s *store) dateArrivals(arrivals []release.Arrival) {
	if len(arrivals) == 0 {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, arrival := range arrivals {
		var heldAtMillis uint64
		for _, reading := range s.clockReadings {
			if reading.queriedAt.After(arrival.Time) && (heldAtMillis == 0 || reading.boundMillis < heldAtMillis) {
				heldAtMillis = reading.boundMillis
			}
		}
		for round := arrival.Rounds.First; round <= arrival.Rounds.Last; round++ {
			if record, found := s.unsaved[round]; found && record.HeldAtMillis == 0 {
				record.HeldAtMillis = heldAtMillis
				s.unsaved[round] = record
			}
		}
	}
}

func (s *store) setTimestamp(latest timestamp) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if latest.sequence >= s.latestTimestamp.sequence {
		s.latestTimestamp = latest
	}
	for round, record := range s.unsaved {
		if record.HeldAtMillis == 0 && latest.rounds.Contains(round) {
			record.HeldAtMillis = latest.heldAtMillis
			s.unsaved[round] = record
		}
	}
}

// pinTimestamp keeps the latest time for those of undated that it covers, and returns them.
// Otherwise their time would rise with every query until a gateway has stored the attestation.
func (s *store) pinTimestamp(undated roundset.Set) roundset.Set {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	pinned := timestamp{rounds: undated.Intersect(s.latestTimestamp.rounds), heldAtMillis: s.latestTimestamp.heldAtMillis}
	if len(pinned.rounds) > 0 {
		s.pinnedTimestamps = append(s.pinnedTimestamps[max(len(s.pinnedTimestamps)-maxPinnedTimestamps+1, 0):], pinned)
	}
	return pinned.rounds
}

// findTimestamp returns a time for a release that was saved without one, or 0 if there is none yet.
func (s *store) findTimestamp(round network.Round) (heldAtMillis uint64) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	for _, pinned := range s.pinnedTimestamps {
		if pinned.rounds.Contains(round) {
			return pinned.heldAtMillis
		}
	}
	if !s.latestTimestamp.rounds.Contains(round) {
		return 0
	}
	return s.latestTimestamp.heldAtMillis
}
