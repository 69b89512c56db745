package opening

import (
	"context"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/internal/compute/garbage"
	"github.com/tuvalo-exchange/tuvalo/internal/compute/keypool"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidlog"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/setkey"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

const (
	// A round is followed from followHorizon before its close, which leaves time to send the largest
	// round ahead of its trigger. Until then its requests sleep, and nothing wakes them.
	followHorizon = time.Minute
	// An open round's size is read every nearSizeInterval once it is within liveDuration and maxNearRoundCount of its close.
	maxNearRoundCount = 4
	nearSizeInterval  = 50 * time.Millisecond
	farSizeInterval   = time.Second
	// A round is forgotten idleTimeout after its last request, since a client sends many short ones.
	idleTimeout = time.Second
	// The pairings of fewer than minCollectionBidCount bids end too soon to hold up a garbage collection for long.
	minCollectionBidCount = 2048
)

// Status is what a gateway knows of a round. A field that is set never changes, and the counts are final with BidSet.
type Status struct {
	BidCount, ByteCount uint64
	BidSet              *proof.BidSet
	RoundKey            *network.G2
	// Release is set only after RoundKey.
	Release *network.Release
}

// Summary describes a closed and released round.
type Summary struct {
	Release network.Release
	BidSet  proof.BidSet
	// BidCount counts the bids of the stripe.
	BidCount uint64
}

// GetSummary returns the summary of the whole round, or nil if it is not both closed and released.
func (s *Status) GetSummary() *Summary {
	if s.BidSet == nil || s.Release == nil {
		return nil
	}
	return &Summary{Release: *s.Release, BidSet: *s.BidSet, BidCount: s.BidCount}
}

// roundState is shared by all requests for one round, so that their number does not multiply the polling or the pairings.
type roundState struct {
	round        network.Round
	keys, values roundKeys
	// roundKey follows that of status, once its lines have been computed.
	roundKey *keypool.KeyFuture
	// failed ends with the error that stopped the round's follower.
	failed context.Context
	fail   context.CancelCauseFunc
	// loadCount is that of the log. A recovery can replace its state with one that has other bids in this round.
	loadCount uint64

	// These are guarded by the service's mutex. stopFollowing is nil until the round is followed.
	requestCount  int
	idleSince     time.Time
	stopFollowing context.CancelFunc

	mutex   sync.Mutex
	status  Status
	changed wakeup.Broadcast
}

// getStatus also returns a channel that the next change closes.
func (r *roundState) getStatus() (Status, <-chan struct{}) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.status, r.changed.GetChannel()
}

func (r *roundState) updateStatus(update func(*Status)) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	previous := r.status
	if update(&r.status); r.status != previous {
		r.changed.Notify()
	}
}

// useRound calls use with the state of round, and with a context that also ends if the round cannot be read.
func (s *Service) useRound(ctx context.Context, round network.Round, use func(context.Context, *roundState) error) error {
	// An expired round, or a replica that has not caught up, is an error now and not after a wait.
	if _, err := s.Log.ReadBidCount(round); err != nil {
		return err
	}
	state := s.acquireRound(round)
	defer s.releaseRound(state)
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer context.AfterFunc(state.failed, func() { cancel(context.Cause(state.failed)) })()
	err := use(ctx, state)
	if err != nil && ctx.Err() != nil {
		return fmt.Errorf("open %s: %w", setkey.Describe(round), context.Cause(ctx))
	}
	return err
}

func (s *Service) acquireRound(round network.Round) *roundState {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	state := s.rounds[round]
	if state == nil || s.checkRound(state) != nil {
		state = &roundState{
			round: round, roundKey: keypool.NewKeyFuture(),
			keys: roundKeys{form: derivedForm, sharedCount: &s.sharedKeyCount}, values: roundKeys{form: valueForm, sharedCount: &s.sharedKeyCount},
		}
		state.loadCount = s.Log.GetLoadCount()
		state.failed, state.fail = context.WithCancelCause(context.Background())
		s.removeRound(round)
		if s.rounds[round] = state; setkey.GetRound(round) <= s.getLastFollowedRound() {
			wakeup.Signal(s.roundAdded)
		}
	}
	s.requestCount++
	state.requestCount++
	return state
}

// checkRound fails state if the log's state has been replaced, and returns the cause of any failure.
func (s *Service) checkRound(state *roundState) error {
	if state.loadCount != s.Log.GetLoadCount() {
		state.fail(bidlog.ErrStateReplaced)
	}
	return context.Cause(state.failed)
}

func (s *Service) releaseRound(state *roundState) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.requestCount--
	state.requestCount--
	state.idleSince = time.Now()
}

// removeRound requires the mutex.
func (s *Service) removeRound(round network.Round) {
	if state := s.rounds[round]; state != nil {
		if state.stopFollowing != nil {
			state.stopFollowing()
		}
		state.keys.stopSharing()
		state.values.stopSharing()
		delete(s.rounds, round)
	}
}

func (s *Service) getLastFollowedRound() network.Round {
	return s.Log.GetProgress().ClosedThrough + s.countRounds(followHorizon) + 1
}

// updateRounds forgets idle rounds, and starts to follow those that have come within the horizon.
func (s *Service) updateRounds(ctx context.Context, followers *sync.WaitGroup) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	lastFollowed, now := s.getLastFollowedRound(), time.Now()
	for round, state := range s.rounds {
		switch {
		case s.checkRound(state) != nil, state.requestCount == 0 && now.Sub(state.idleSince) >= idleTimeout:
			s.removeRound(round)
		case state.stopFollowing == nil && setkey.GetRound(round) <= lastFollowed:
			var roundContext context.Context
			roundContext, state.stopFollowing = context.WithCancel(ctx)
			followers.Go(func() { s.followRound(roundContext, state) })
		}
	}
}

// followRound fills in the status of a round.
func (s *Service) followRound(ctx context.Context, state *roundState) {
	group, ctx := errgroup.WithContext(ctx)
	sizeIsFinal := make(chan struct{})
	group.Go(func() error {
		err := s.followSize(ctx, state)
		if err == nil {
			close(sizeIsFinal)
			s.collectGarbage(state)
		}
		return err
	})
	group.Go(func() error {
		// Waiting from before the close makes the cache hash the leaves early.
		set, err := s.Trees.WaitBidSet(ctx, state.round)
		if err == nil && s.WaitFinal != nil {
			err = s.WaitFinal(ctx, state.round)
		}
		if err == nil {
			err = waitForChange(ctx, sizeIsFinal)
		}
		if err == nil {
			state.updateStatus(func(status *Status) { status.BidSet = &set })
		}
		return err
	})
	group.Go(func() error { return s.followRelease(ctx, state) })
	if err := group.Wait(); err != nil {
		state.fail(err)
	}
}

// collectGarbage runs once a round has closed. On shared cores, a collection
// during its opening would stop the intake until every starved pairing thread has run.
func (s *Service) collectGarbage(state *roundState) {
	if status, _ := state.getStatus(); status.BidCount >= minCollectionBidCount && status.RoundKey == nil {
		garbage.CollectAheadOfTrigger(int(status.BidCount), s.GetTriggerTime(s.getOpeningRound(state.round)))
	}
}

// followSize returns once it has read the size of the closed round.
func (s *Service) followSize(ctx context.Context, state *roundState) error {
	for {
		progressed, closedThrough := s.Log.WatchProgress(), s.Log.GetProgress().ClosedThrough
		bidCount, byteCount, err := s.Log.ReadRoundSize(state.round)
		if err != nil {
			return err
		}
		state.updateStatus(func(status *Status) { status.BidCount, status.ByteCount = bidCount, byteCount })
		if setkey.GetRound(state.round) <= closedThrough {
			return nil
		}
		if round, nearCount := setkey.GetRound(state.round), min(s.countRounds(liveDuration), maxNearRoundCount); round > closedThrough+nearCount {
			// A close comes just before a trigger, which is no time to read every later round.
			waitContext, cancel := context.WithTimeout(ctx, farSizeInterval)
			_ = s.Log.WaitClosed(waitContext, round-nearCount) // The next read reports a lasting error.
			cancel()
		} else {
			wakeup.Wait(ctx, progressed, nearSizeInterval)
		}
		if ctx.Err() != nil {
			return ctx.Err()
		}
	}
}

func (s *Service) followRelease(ctx context.Context, state *roundState) error {
	source, err := s.waitKeySource(ctx, state.round)
	if err != nil {
		return err
	}
	key, err := source.WaitKey(ctx, source.round)
	if err != nil {
		return err
	}
	// The watchers come first: their own workers wait for the key, and the pairings here will take every core.
	state.updateStatus(func(status *Status) { status.RoundKey = &key })
	target, err := source.fetchTarget()
	if err != nil {
		return err
	}
	opener, err := bid.NewOpener(target, key)
	if err != nil {
		return err
	}
	state.roundKey.Resolve(keypool.RoundKey{Key: key, Opener: opener})
	release, err := source.WaitRelease(ctx, source.round)
	if err == nil {
		state.updateStatus(func(status *Status) { status.Release = &release })
	}
	return err
}

// WatchRound passes each new status of round to deliver, on the calling goroutine. The last one has a summary.
func (s *Service) WatchRound(ctx context.Context, round network.Round, deliver func(Status) error) error {
	return s.useRound(ctx, round, func(ctx context.Context, state *roundState) error {
		for {
			status, changed := state.getStatus()
			if err := s.checkRound(state); err != nil {
				return err
			}
			if status != (Status{}) {
				if err := deliver(status); err != nil || status.GetSummary() != nil {
					return err
				}
			}
			if err := waitForChange(ctx, changed); err != nil {
				return err
			}
		}
	})
}
