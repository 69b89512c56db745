package admission

import (
	"container/list"
	"context"
	"math"
	"sync"
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// A close commits behind every earlier bid, so whatever is queued in the log delays the round. The window
// therefore bounds this gateway's uncommitted bytes by what the log commits within a target latency. The
// excess waits in the fair queue, where it can be refused. See docs/design/slow-links.md.

const (
	// minWindowBytes is what an idle TCP connection carries in its first two round trips.
	minWindowBytes = 32 << 10
	maxWindowBytes = 16 << 20
	// fairnessBytes is added to each estimate. That favours a small window, so gateways that share a link converge to equal parts.
	fairnessBytes = 8 << 10
	// growthPerByte lets the window triple in a round trip, which keeps it ahead of TCP's slow start.
	growthPerByte = 2
	// decayTime is the time constant with which an unused window shrinks, because TCP forgets its rate too.
	decayTime = 15 * time.Second

	// maxQueueDelay is the part of the target latency that distance does not explain. It
	// exceeds two retransmissions between regions, or packet loss would pass for a full link.
	maxQueueDelay = 250 * time.Millisecond
	// minQueueDelay applies at a cutoff, unless the margin has room for more.
	minQueueDelay = 40 * time.Millisecond
	// maxRoundTrip bounds a measured round trip, which a queue in the network would otherwise raise without end.
	maxRoundTrip = 160 * time.Millisecond

	// Nothing is proposed while a proposal has taken overdueFactor times the usual latency, and minOverdueAge. When
	// a link suddenly slows tenfold, each millisecond until the window reacts costs ten of backlog.
	overdueFactor = 4
	minOverdueAge = 50 * time.Millisecond
	// usualLatencyTime is the time constant of the usual latency.
	usualLatencyTime = time.Second

	// stallTimeout without a commit means that the log has stopped, and is not merely slow.
	stallTimeout = time.Second
	// fullDuration is how long the window counts as full after it has held a proposal back.
	fullDuration = time.Second
)

// Timing is what a gateway knows of the next cutoff and of the distances that a commit covers.
type Timing struct {
	// CutoffRound is the highest round that is past its cutoff.
	CutoffRound network.Round
	// UntilCutoff stays 0 from a cutoff until its close is applied, so that no burst overtakes the close.
	UntilCutoff, Margin time.Duration
	// NextCutoffIn is the time until the cutoff of the round after CutoffRound, or less if that is distant. It is 0 if unknown.
	NextCutoffIn time.Duration
	// LeaderRoundTrip is 0 at the leader.
	LeaderRoundTrip, MajorityRoundTrip time.Duration
	// IsLagging is set while the group commits without this gateway.
	IsLagging bool
}

func (t Timing) getBaseLatency() time.Duration {
	return min(t.LeaderRoundTrip, maxRoundTrip) + min(t.MajorityRoundTrip, maxRoundTrip)
}

func (t Timing) getTargetLatency() time.Duration { return t.getBaseLatency() + maxQueueDelay }

// getOpenShare returns the part of the window that may be in use. It falls toward a cutoff, so that the
// queue has drained when the close joins it.
func (t Timing) getOpenShare() float64 {
	// The rest of the margin is for hashing the bid set and offering it to the registry.
	delayAtCutoff := max(t.Margin*3/5-t.MajorityRoundTrip, minQueueDelay)
	allowedLatency := t.getBaseLatency() + min(delayAtCutoff+t.UntilCutoff, maxQueueDelay)
	return float64(allowedLatency) / float64(t.getTargetLatency())
}

// window is safe for concurrent use.
type window struct {
	measureTiming func() Timing
	// turn is full while a proposal waits for room. A channel serves its senders in order.
	turn     chan struct{}
	released wakeup.Broadcast

	mutex        sync.Mutex
	size         float64
	decayedAt    time.Time
	chargedBytes int
	// startTimes has the time.Time of each charge, oldest first.
	startTimes                list.List
	usualLatency, lastLatency time.Duration
	// commitRate is the recent bytes per second.
	commitRate float64
	// sampledAt is when those three were last updated.
	sampledAt time.Time
	// committedBytes only grows.
	committedBytes int
	// advancedAt is the time of the last release, or of the first charge since the window was empty.
	advancedAt time.Time
	heldBackAt time.Time
	// timing is the last result of updateTiming.
	timing Timing
}

// charge is one proposal's part of the window.
type charge struct {
	byteCount int
	// aheadBytes were uncommitted when the proposal left, its own included.
	aheadBytes int
	// committedBytes is the window's value at the start.
	committedBytes int
	start          *list.Element
}

func newWindow(measureTiming func() Timing) *window {
	return &window{measureTiming: measureTiming, turn: make(chan struct{}, 1), size: minWindowBytes, decayedAt: time.Now()}
}

// updateTiming keeps a longer round trip out of the target while this window may be its cause: control
// messages have their own connection, but share the network's queues with the bids.
func (w *window) updateTiming() Timing {
	timing := w.measureTiming()
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if time.Since(w.heldBackAt) < fullDuration && w.size > 2*minWindowBytes {
		timing.MajorityRoundTrip = min(timing.MajorityRoundTrip, w.timing.MajorityRoundTrip)
	}
	w.timing = timing
	return timing
}

// applyDecay requires the mutex.
func (w *window) applyDecay(now time.Time) {
	w.size = max(w.size*math.Exp(-float64(now.Sub(w.decayedAt))/float64(decayTime)), minWindowBytes)
	w.decayedAt = now
}

func (w *window) getSize() int {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.applyDecay(time.Now())
	return int(w.size)
}

// estimateCommittedBytes returns how much of a full window the log commits within duration.
func (w *window) estimateCommittedBytes(duration time.Duration) int {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return int(w.size * float64(duration) / float64(max(w.lastLatency, duration)))
}

func (w *window) isFull() bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return time.Since(w.heldBackAt) < fullDuration
}

func (w *window) isStalled() bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.chargedBytes > 0 && time.Since(w.advancedAt) > stallTimeout
}

// acquireBytes waits until byteCount more bytes may be proposed. The caller passes the charge to
// releaseCharge once the log has decided them, or their leader is gone.
func (w *window) acquireBytes(ctx context.Context, byteCount int) (charge, error) {
	if ctx.Err() != nil {
		return charge{}, ctx.Err()
	}
	select {
	case w.turn <- struct{}{}:
		defer func() { <-w.turn }()
	case <-ctx.Done():
		return charge{}, ctx.Err()
	}
	for {
		released, timing := w.released.GetChannel(), w.updateTiming()
		if added, hasRoom := w.tryCharge(byteCount, timing); hasRoom {
			return added, nil
		}
		// The window also opens when a close is applied.
		if !wakeup.Wait(ctx, released, batchSpacing) {
			return charge{}, ctx.Err()
		}
	}
}

func (w *window) tryCharge(byteCount int, timing Timing) (_ charge, hasRoom bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	now := time.Now()
	w.applyDecay(now)
	if w.startTimes.Len() == 0 {
		w.advancedAt = now
	} else if float64(w.chargedBytes+byteCount) > w.size*timing.getOpenShare() || w.isOldestOverdue(now, timing) {
		w.heldBackAt = now
		return charge{}, false
	}
	w.chargedBytes += byteCount
	return charge{byteCount: byteCount, aheadBytes: w.chargedBytes, committedBytes: w.committedBytes, start: w.startTimes.PushBack(now)}, true
}

// isOldestOverdue requires the mutex and a charge.
func (w *window) isOldestOverdue(now time.Time, timing Timing) bool {
	return now.Sub(w.startTimes.Front().Value.(time.Time)) > w.getOverdueAge(timing)
}

// getOverdueAge requires the mutex.
func (w *window) getOverdueAge(timing Timing) time.Duration {
	expectedLatency := max(w.usualLatency, timing.getBaseLatency())
	return min(max(overdueFactor*expectedLatency, minOverdueAge), 2*timing.getTargetLatency())
}

// reduceCharge returns the bytes of acquired beyond byteCount to the window.
func (w *window) reduceCharge(acquired *charge, byteCount int) {
	defer w.released.Notify()
	w.mutex.Lock()
	defer w.mutex.Unlock()
	excess := acquired.byteCount - byteCount
	w.chargedBytes, acquired.aheadBytes, acquired.byteCount = w.chargedBytes-excess, acquired.aheadBytes-excess, byteCount
}

// releaseCharge adapts the size to the latency of a proposal that was committed.
func (w *window) releaseCharge(released charge, isCommitted bool) {
	defer w.released.Notify()
	timing := w.updateTiming()
	target := timing.getTargetLatency()
	w.mutex.Lock()
	defer w.mutex.Unlock()
	now := time.Now()
	latency := max(now.Sub(w.startTimes.Remove(released.start).(time.Time)), time.Microsecond)
	sampleTime := min(now.Sub(w.advancedAt), usualLatencyTime)
	w.chargedBytes, w.advancedAt = w.chargedBytes-released.byteCount, now
	if !isCommitted {
		return
	}
	wasOverdue := latency > w.getOverdueAge(timing)
	w.lastLatency = latency
	w.committedBytes += released.byteCount
	if latency < w.usualLatency {
		// A fast log is mostly idle, and would recall an earlier slow phase for many times usualLatencyTime.
		sampleTime = min(now.Sub(w.sampledAt), usualLatencyTime)
	}
	w.usualLatency += time.Duration(float64(latency-w.usualLatency) * float64(sampleTime) / float64(usualLatencyTime))
	w.commitRate = w.commitRate*math.Exp(-now.Sub(w.sampledAt).Seconds()) + float64(released.byteCount)
	w.sampledAt = now
	// A log that commits byteCount within latency commits the result within the target.
	estimateSize := func(byteCount int) float64 {
		return float64(byteCount)*float64(target)/float64(latency) + fairnessBytes
	}
	// Proposals may overtake each other, so only bytes that were seen to commit justify growth.
	proven := estimateSize(min(released.aheadBytes, w.committedBytes-released.committedBytes))
	if wasOverdue {
		// A burst may have proven far more than the load needs, and the bids that have waited meanwhile would all leave at once.
		// What it needs stays, because the cause may be a pause or a longer round trip.
		w.size = min(w.size, max(estimateSize(released.aheadBytes), w.commitRate*target.Seconds()))
	}
	if excess := w.size - estimateSize(released.aheadBytes); latency > target && excess > 0 {
		// Each proposal counts by its part of the bytes, so one round trip removes most of the excess.
		// A later one counts for more: after a tenfold drop, a tenth of the excess would be a second backlog.
		weight := float64(released.byteCount) / float64(released.aheadBytes) * float64(latency) / float64(target)
		w.size -= excess * min(weight, 1)
	} else if proven > w.size {
		w.size = min(proven, w.size+float64(growthPerByte*released.byteCount), maxWindowBytes)
	}
}
