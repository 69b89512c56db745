package repair

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/time/rate"

	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidlog"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/segment"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// The leader asks on every tick, so it uses a confirmation long before this, unless it has stopped asking.
const confirmationLifetime = 500 * time.Millisecond

// removalCheck answers the leader's loop, which must not wait for the voters' inventories.
type removalCheck struct {
	mutex sync.Mutex
	// requests holds each set of voters once, so that no candidate for removal starves another.
	requests     [][]network.Identity
	isRequested  chan struct{}
	confirmation atomic.Pointer[confirmation]
}

type confirmation struct {
	voters      []network.Identity
	confirmedAt time.Time
}

// IsHeldByMajority implements replication.History. It returns false until a check that it has started succeeds.
func (s *Repairer) IsHeldByMajority(voters []network.Identity) bool {
	last := s.removal.confirmation.Load()
	if last != nil && slices.Equal(last.voters, voters) && time.Since(last.confirmedAt) < confirmationLifetime {
		return true
	}
	s.removal.mutex.Lock()
	defer s.removal.mutex.Unlock()
	if !slices.ContainsFunc(s.removal.requests, func(other []network.Identity) bool { return slices.Equal(other, voters) }) {
		s.removal.requests = append(s.removal.requests, voters)
	}
	wakeup.Signal(s.removal.isRequested)
	return false
}

// takeRequest returns nil if there is none.
func (c *removalCheck) takeRequest() (voters []network.Identity) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.requests) > 0 {
		voters, c.requests = c.requests[0], c.requests[1:]
	}
	return voters
}

func (s *Repairer) runRemovalChecks(ctx context.Context) error {
	warning := rate.Sometimes{Interval: time.Minute}
	for {
		select {
		case <-s.removal.isRequested:
		case <-ctx.Done():
			return nil
		}
		voters := s.removal.takeRequest()
		if voters == nil {
			continue
		}
		var view segment.View
		err := s.group.View(func(state pebble.Reader) (err error) {
			view, err = bidlog.ReadView(state)
			return err
		})
		underReplicated := segment.Inventory{}.FindMissing(view)
		if err == nil && !underReplicated.IsEmpty() {
			underReplicated = s.findUnderReplicatedSegments(ctx, view, underReplicated, voters, len(voters)/2+1)
		}
		if err == nil && underReplicated.IsEmpty() {
			s.removal.confirmation.Store(&confirmation{voters, time.Now()})
			continue
		}
		warning.Do(func() {
			s.config.Log.Warn("a removed gateway stays a voter until a majority of the others holds every round",
				"missing_round_count", underReplicated.Bids.Count(), "error", err)
		})
		wakeup.Sleep(ctx, confirmationLifetime)
	}
}
