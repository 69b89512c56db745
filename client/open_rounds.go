package client

import (
	"context"
	"errors"
	"iter"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const throttleInterval = 100 * time.Millisecond

// allowance is what one round of OpenRounds may do ahead of its turn.
type allowance struct {
	byteCount     uint64
	mayDeriveKeys bool
	// maySuspend is set during an outage, for a round that is due. See open_suspend.go.
	maySuspend bool
}

var unlimited = allowance{byteCount: math.MaxUint64, mayDeriveKeys: true}

// throttle connects a round's opening with the loop that divides the memory between rounds.
type throttle struct {
	allowance atomic.Pointer[allowance]
	changed   chan struct{}
	// turnIsNear is closed by the first allowance that has mayDeriveKeys.
	turnIsNear chan struct{}
	closing    sync.Once
	// isPipelined is set for a round of OpenRounds.
	isPipelined bool
	// The opening reports these.
	byteCount        atomic.Uint64
	isLive, isKeySet atomic.Bool
	// prepared belongs to the round's goroutine, and to the loop while the round is suspended.
	prepared *preparedRound
}

func newThrottle(initial allowance) *throttle {
	t := &throttle{changed: make(chan struct{}, 1), turnIsNear: make(chan struct{})}
	t.storeAllowance(initial)
	return t
}

func (t *throttle) storeAllowance(next allowance) {
	// Close first: an opening that has acted on this allowance must not be suspended.
	if next.mayDeriveKeys {
		t.closing.Do(func() { close(t.turnIsNear) })
	}
	t.allowance.Store(&next)
}

func (t *throttle) setAllowance(next allowance) {
	if *t.allowance.Load() != next {
		t.storeAllowance(next)
		wakeup.Signal(t.changed)
	}
}

func (t *throttle) isTurnNear() bool {
	select {
	case <-t.turnIsNear:
		return true
	default:
		return false
	}
}

func (t *throttle) isOldest() bool { return *t.allowance.Load() == unlimited }

// pendingRound is a round of OpenRounds that has not been yielded.
type pendingRound struct {
	*throttle
	done   chan struct{}
	opened *EarlyRound
	err    error
	// scheduled is closed once the round has its schedule entry, and previousScheduled is that of its predecessor.
	scheduled, previousScheduled chan struct{}
	// hasSuspended is set once the round's goroutine has left throttle.prepared.
	hasSuspended atomic.Bool
	// The fields below belong to the loop. A round is suspended at most once.
	round                              network.Round
	maySuspend, isSuspended, isResumed bool
	// isLate is set if the round is overdue, and the oldest round does not wait for the keypers.
	isLate bool
	// takesNoRoom is set for a finished round that counts to no limit of the working ones.
	takesNoRoom bool
}

func (r *pendingRound) isDone() bool {
	select {
	case <-r.done:
		return true
	default:
		return false
	}
}

// OpenRounds yields every round from first on, in order and without holes,
// also empty ones. To resume, pass the last processed round plus 1. The sequence
// survives node failures and outages; an error is its last element.
func (e *Exchange) OpenRounds(ctx context.Context, first network.Round) iter.Seq2[*OpenedRound, error] {
	return func(yield func(*OpenedRound, error) bool) {
		for early, err := range e.OpenRoundsEarly(ctx, first) {
			var opened *OpenedRound
			if err == nil {
				opened, err = early.addRelease(ctx)
			}
			if !yield(opened, err) || err != nil {
				return
			}
		}
	}
}

// OpenRoundsEarly is OpenRounds, but yields an anchored round as soon as its bids are open, which is up to one
// network trip before the keypers' signature exists. An unanchored round comes no earlier than from OpenRounds.
func (e *Exchange) OpenRoundsEarly(ctx context.Context, first network.Round) iter.Seq2[*EarlyRound, error] {
	return streamRounds(ctx, e.client.genesis, first, e.openPendingRound)
}

// streamRounds calls openPendingRound concurrently for a window of rounds, and yields them in order.
func streamRounds(ctx context.Context, genesis *network.Genesis, first network.Round,
	openPendingRound func(context.Context, network.Round, *pendingRound)) iter.Seq2[*EarlyRound, error] {
	return func(yield func(*EarlyRound, error) bool) {
		var requests sync.WaitGroup
		ctx, cancel := context.WithCancel(ctx)
		w := newRoundWindow(genesis, first, func(round network.Round, pending *pendingRound, finish func()) {
			requests.Go(func() {
				openPendingRound(ctx, round, pending)
				finish()
			})
		})
		defer w.freeBids()
		defer requests.Wait()
		defer cancel()
		ticker := time.NewTicker(throttleInterval)
		defer ticker.Stop()
		for {
			// This also follows each yield, because at a period of throttleInterval every tick may find the oldest key set.
			w.updateRounds()
			select {
			case <-w.pending[0].done:
				if oldest := w.removeOldest(); !yield(oldest.opened, oldest.err) || oldest.err != nil {
					return
				}
				w.oldestSince = time.Now()
			case <-w.finished:
			case <-ticker.C:
				w.hasWaited = true
			}
		}
	}
}

// waitUntilScheduled lets only one round of a stream poll for the schedule. openRound repeats any error.
func (e *Exchange) waitUntilScheduled(ctx context.Context, round network.Round, pending *pendingRound) {
	defer close(pending.scheduled)
	ctx, cancel := e.client.bindContext(ctx)
	defer cancel()
	select {
	case <-pending.previousScheduled:
	case <-ctx.Done():
	}
	if e.waitForHorizon(ctx, round) == nil {
		_, _ = e.client.waitScheduleEntry(ctx, round)
	}
}

// openPendingRound closes pending.done once it has the round or a final error, unless it suspends the round.
func (e *Exchange) openPendingRound(ctx context.Context, round network.Round, pending *pendingRound) {
	if pending.prepared == nil {
		e.waitUntilScheduled(ctx, round, pending)
	}
	for {
		wasOldest := pending.isOldest()
		err := e.openRound(ctx, e.client.selectRounds(), round, pending.throttle, func(opened *EarlyRound) {
			pending.opened = opened
			close(pending.done)
		})
		if err == nil || errors.Is(err, errSuspended) {
			return
		}
		// An attempt that began ahead of the round's turn may have counted refusals whose cause has passed, so it does not end the sequence.
		if wasOldest || !pending.isOldest() && !wakeup.Wait(ctx, pending.changed, overdueInterval) {
			pending.err = err
			close(pending.done)
			return
		}
	}
}
