package registrysync

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/trigger"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const (
	// relayAfter is how late a tick may be before the node asks its peers for a relay.
	relayAfter = 250 * time.Millisecond
	// negligibleDelay is below the 200 ms by which the SDKs let a node understate the time before they take their own clocks for fast.
	negligibleDelay = 150 * time.Millisecond
	// timeBoundInterval separates the queries of the registry's clocks while the wall clock shows late triggers.
	timeBoundInterval = 5 * time.Second
)

// timeBound states that the true time was not after bound at instant, a reading of the monotonic clock.
type timeBound struct{ bound, instant time.Time }

func (b *timeBound) isRecent() bool { return b != nil && time.Since(b.instant) < timeBoundInterval }

type receivedTrigger struct {
	trigger    trigger.Trigger
	receivedAt time.Time
	// delay is the estimated time from the trigger time to receivedAt.
	delay time.Duration
}

func (r *receivedTrigger) getAge() time.Duration { return r.delay + time.Since(r.receivedAt) }

// estimateDelay returns how late the trigger of round is, which arrives now. isReportable is false if that may be an error of the wall clock.
func (t *triggers) estimateDelay(round network.Round) (delay time.Duration, isReportable bool) {
	config, previous, measured := &t.follower.config, t.latest.Load(), t.timeBound.Load()
	period, triggerTime := config.Chain.Genesis.GetPeriod(), config.Chain.Genesis.GetTriggerTime(round)
	// A longer delay comes from a stopped registry or from a fast wall clock. The limit bounds the error of that clock.
	// It exceeds the SDKs' tolerance, so they take the trigger for stale, and do not set their own clocks back to it.
	delay = min(max(config.Now().Sub(triggerTime), 0), period+relayAfter)
	if delay > negligibleDelay && !measured.isRecent() {
		wakeup.Signal(t.delayed)
	}
	// After a pause, the queued triggers arrive together, so a short interval says nothing.
	if interval := time.Since(previous.receivedAt); round != previous.trigger.GetRound()+1 || interval < period/2 || interval >= period+relayAfter {
		return delay, delay <= relayAfter
	}
	// Triggers that are all equally late also follow each other in time. Only the registry's clocks tell them from a fast wall clock.
	if measured != nil {
		delay = min(delay, measured.bound.Add(time.Since(measured.instant)).Sub(triggerTime))
	}
	if delay <= negligibleDelay {
		return 0, true
	}
	return delay, measured != nil
}

// runDelayCorrection reports a late trigger once its estimate, which may come from a fast wall clock, is lowered to what
// the registry's clocks allow. Clients would otherwise take the next rounds for due, and withhold their bids.
func (t *triggers) runDelayCorrection(ctx context.Context) error {
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-t.delayed:
		}
		for !t.correctDelay(ctx) && wakeup.Sleep(ctx, clockRetryInterval) {
		}
	}
}

// correctDelay returns false if too few of the registry's clocks have answered.
func (t *triggers) correctDelay(ctx context.Context) bool {
	corrected := *t.latest.Load()
	round := corrected.trigger.GetRound()
	if t.reported.Load().trigger.GetRound() >= round && t.timeBound.Load().isRecent() {
		return true
	}
	now := time.Now()
	bound, ok := t.boundTrueTime(ctx, now)
	if ok {
		t.timeBound.Store(&timeBound{bound, now})
	}
	bound = bound.Add(corrected.receivedAt.Sub(now))
	corrected.delay = min(corrected.delay, max(bound.Sub(t.follower.config.Chain.Genesis.GetTriggerTime(round)), 0))
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if ok && t.reported.Load().trigger.GetRound() < round {
		t.reported.Store(&corrected)
	}
	return ok
}

// boundTrueTime returns a time that is not before the true time at instant, an earlier reading of the monotonic clock.
// A query's bound is too high by up to its duration, so a slow one, which may have waited for an outage to end, is repeated once.
func (t *triggers) boundTrueTime(ctx context.Context, instant time.Time) (bound time.Time, ok bool) {
	for range 2 {
		startedAt := time.Now()
		bound, ok = t.follower.QueryClocks(ctx).GetUpperBound()
		if bound = bound.Add(instant.Sub(startedAt)); !ok || time.Since(startedAt) <= relayAfter {
			break
		}
	}
	return bound, ok
}

// triggers receives ticks and relays triggers. It never touches the disk.
type triggers struct {
	follower *Follower
	latest   atomic.Pointer[receivedTrigger]
	// reported is the highest trigger whose age does not rest on this node's wall clock. The status has only that one,
	// so it is that of a node whose later triggers are still in transit. Writers hold the mutex.
	reported atomic.Pointer[receivedTrigger]
	// timeBound is the result of the last successful query of the registry's clocks, or nil.
	timeBound atomic.Pointer[timeBound]
	lateness  prometheus.Histogram
	// delayed is signalled after a trigger whose estimated delay needs such a query.
	delayed chan struct{}

	mutex   sync.Mutex
	tracker *trigger.Tracker
	// heardAt is when each registry node last delivered a current tick itself.
	heardAt map[network.Identity]time.Time
}

func newTriggers(f *Follower) *triggers {
	t := &triggers{follower: f, tracker: trigger.NewTracker(f.GetChain()), heardAt: map[network.Identity]time.Time{}, delayed: make(chan struct{}, 1)}
	t.latest.Store(&receivedTrigger{})
	t.reported.Store(&receivedTrigger{})
	f.config.Mesh.Handle(transport.KindTicks, t.handleTicks)

	factory := promauto.With(f.config.Metrics)
	t.lateness = factory.NewHistogram(prometheus.HistogramOpts{
		Name:    "tuvalo_trigger_lateness_seconds",
		Help:    "Time from a round's trigger time to its trigger, by this node's wall clock.",
		Buckets: LatencyBuckets,
	})
	factory.NewCounterFunc(
		prometheus.CounterOpts{
			Name: "tuvalo_ticks_dropped_total",
			Help: "Replayed or surplus ticks dropped without a signature check.",
		},
		func() float64 { return float64(t.getCounts().Dropped) },
	)
	factory.NewCounterFunc(prometheus.CounterOpts{Name: "tuvalo_ticks_verified_total", Help: "Signature checks of ticks."},
		func() float64 { return float64(t.getCounts().Verified) })
	return t
}

// LatencyBuckets spans 125 µs to 4 s.
var LatencyBuckets = prometheus.ExponentialBuckets(0.000125, 2, 16)

// GetTrigger returns the highest trigger and the monotonic time of its arrival.
// Both are zero before the first trigger.
func (f *Follower) GetTrigger() (latest trigger.Trigger, receivedAt time.Time) {
	received := f.triggers.latest.Load()
	return received.trigger, received.receivedAt
}

func (f *Follower) getTriggeredRound() network.Round {
	return f.triggers.latest.Load().trigger.GetRound()
}

func (t *triggers) getCounts() trigger.Counts {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.tracker.GetCounts()
}

func (t *triggers) handleTicks(from network.Identity, payload []byte) {
	ticks, err := trigger.ParseTicks(payload)
	if err == nil {
		t.update(func() (advanced bool) {
			if len(ticks) == 1 && ticks[0].Node == from && ticks[0].Round >= t.tracker.GetTrigger().GetRound() {
				t.heardAt[from] = time.Now()
			}
			advanced, err = t.tracker.Add(ticks...)
			return advanced
		})
	}
	if err != nil {
		t.follower.config.Log.Debug("ticks refused", "peer", from, "error", err)
	}
}

func (t *triggers) setChain(chain *network.Chain) {
	t.update(func() bool { return t.tracker.SetChain(chain) })
}

// update runs change under the mutex and publishes the trigger if it advanced.
func (t *triggers) update(change func() (advanced bool)) {
	t.mutex.Lock()
	advanced := change()
	latest := t.tracker.GetTrigger()
	if advanced {
		delay, isReportable := t.estimateDelay(latest.GetRound())
		received := &receivedTrigger{latest, time.Now(), delay}
		if t.latest.Store(received); !isReportable {
			wakeup.Signal(t.delayed)
		} else {
			t.reported.Store(received)
		}
	}
	t.mutex.Unlock()
	if !advanced {
		return
	}
	f := t.follower
	f.subscribers.Notify()
	if peers := f.heads.listRelayTargets(); len(peers) > 0 {
		encoded := latest.Encode()
		for _, peer := range peers {
			f.config.Mesh.Send(peer, transport.KindTicks, encoded)
		}
	}
	t.lateness.Observe(f.config.Now().Sub(f.config.Chain.Genesis.GetTriggerTime(latest.GetRound())).Seconds())
}

// needsRelay reports whether the node has stopped getting triggers from the
// registry nodes themselves. It uses only the monotonic clock.
func (t *triggers) needsRelay() bool {
	chain := t.follower.GetChain()
	roster, timeout := chain.GetLatestRoster(), chain.Genesis.GetPeriod()+relayAfter
	t.mutex.Lock()
	defer t.mutex.Unlock()
	heardCount := 0
	for _, member := range roster.Registries {
		if time.Since(t.heardAt[member.Identity]) < timeout && t.follower.config.Mesh.IsConnected(member.Identity) {
			heardCount++
		}
	}
	return heardCount < roster.GetRegistryMajority() || time.Since(t.latest.Load().receivedAt) >= timeout
}
