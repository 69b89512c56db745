package releasedriver

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/protocol/auction"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/roundset"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// lossInterval leaves a peer that has just connected, and the relay, time to supply a release before it counts as lost.
const lossInterval = holeInterval + 500*time.Millisecond

// followErasures passes the machine the erased rounds that no other unfinished round precedes. It requires the mutex.
// The locks of an erased sharing can alternate with others, which must still be released.
func (r *Releaser) followErasures() {
	erased := r.series.GetErased()
	if len(erased) == 0 {
		return
	}
	if finished := erased.Union(r.machine.GetHeld()); finished[0].First <= 1 {
		r.machine.HandleErasure(erased.IntersectRange(finished[0]).GetHighest())
	}
}

// runLossCheck finds the erased locks that no peer offers. That ends no attempt to fetch them, so a node that returns with one undoes the loss.
func (r *Releaser) runLossCheck(ctx context.Context) error {
	var previous roundset.Set
	for sampledAt := time.Now(); wakeup.Sleep(ctx, lossInterval); {
		r.mutex.Lock()
		view, latest := *r.view.Load(), r.follower.GetChain().GetLatestRoster()
		// A new loss needs advertisements from after the previous sample, which knew the erasure. One late heartbeat does not undo a loss.
		current := r.machine.FindUnavailable(r.series.GetErased(), latest, sampledAt).Union(r.machine.FindUnavailable(view.lost, latest, time.Time{}))
		sampledAt = time.Now()
		if lost := current.Intersect(previous); !slices.Equal(lost, view.lost) {
			next := view
			next.lost, next.replaced, next.releasesChanged = lost, make(chan struct{}), make(chan struct{})
			r.view.Store(&next)
			close(view.replaced)
			close(view.releasesChanged)
		}
		r.mutex.Unlock()
		previous = current
	}
	return nil
}

// GetLost returns the locks that cannot be released, and whose release no connected node has. It is empty for rounds.
func (r *Releaser) GetLost() roundset.Set {
	current := r.view.Load()
	return current.lost.Subtract(current.held)
}

// HasRelease reports whether the network has released round, and has not lost that release.
func (r *Releaser) HasRelease(round network.Round) bool {
	current := r.view.Load()
	return round <= current.releasedThrough && current.checkNotLost(round) == nil
}

func (v *view) checkNotLost(lock network.Round) error {
	if !v.lost.Contains(lock) || v.held.Contains(lock) {
		return nil
	}
	return fmt.Errorf("%w: the shares for lock %d are erased, and no connected node has its release; "+
		"it opens only if a keyper or a gateway returns with data from after its release", auction.ErrKeyLost, lock)
}
