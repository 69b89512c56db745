package releasedriver

import (
	"context"
	"log/slog"
	"time"

	"golang.org/x/time/rate"

	"github.com/tuvalo-exchange/tuvalo/internal/node/registrysync"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/roundset"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// An attestation's time must not precede the moment at which its keyper served the release. The
// keyper's wall clock may be slow, and a trigger may be old when it arrives. So the keyper
// queries the registry's clocks once it serves the release.
//
// A release normally waits for that query and is saved with its attestation. While the registry
// does not answer, releases are saved without one, and attested with the time of a later query.

// maxQueryInterval spaces the queries of a backlog. One query covers any number of releases.
const maxQueryInterval = 100 * time.Millisecond

// timestamp states that the node served the releases of rounds no later than a Unix time.
type timestamp struct {
	rounds       roundset.Set
	heldAtMillis uint64
}

// timestamper gives the releases in store their times.
type timestamper struct {
	store     *store
	follower  *registrysync.Follower
	log       *slog.Logger
	getServed func() roundset.Set
}

// run queries the clocks after the start and after each new release.
func (t *timestamper) run(ctx context.Context) error {
	limiter := rate.NewLimiter(rate.Every(min(maxQueryInterval, t.follower.GetChain().Genesis.GetPeriod()/2)), 2)
	for limiter.Wait(ctx) == nil {
		served := t.getServed()
		if len(served) > 0 && !t.timestampRounds(ctx, served) {
			continue
		}
		select {
		case <-t.store.needsTimestamp:
		case <-ctx.Done():
		}
	}
	return nil
}

// timestampRounds reports whether the registry answered. The node must already serve the releases of rounds.
func (t *timestamper) timestampRounds(ctx context.Context, rounds roundset.Set) bool {
	defer wakeup.Signal(t.store.wake)
	bound, ok := t.follower.QueryClocks(ctx).GetUpperBound()
	if ok {
		// Rounding down would move the time before the bound.
		t.store.setTimestamp(timestamp{rounds, uint64(bound.Add(time.Millisecond - 1).UnixMilli())})
	}
	if wasUnavailable := t.store.isClockUnavailable.Swap(!ok); !ok && !wasUnavailable && ctx.Err() == nil {
		t.log.Warn("attestations are delayed: too few registry nodes report their clocks")
	}
	return ok
}

func (s *store) setTimestamp(latest timestamp) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.latestTimestamp = latest
	for round, record := range s.unsaved {
		if record.HeldAtMillis == 0 && latest.rounds.Contains(round) {
			record.HeldAtMillis = latest.heldAtMillis
			s.unsaved[round] = record
		}
	}
}

// findTimestamp returns a time for a release that was saved without one, or 0 if there is none yet.
func (s *store) findTimestamp(round network.Round) (heldAtMillis uint64) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if !s.latestTimestamp.rounds.Contains(round) {
		return 0
	}
	return s.latestTimestamp.heldAtMillis
}
