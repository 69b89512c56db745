package registry

import (
	"context"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/tuvalo-exchange/tuvalo/internal/node"
	"github.com/tuvalo-exchange/tuvalo/internal/node/registrysync"
	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/trigger"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const (
	// maxSleep bounds how long a step of the wall clock goes unnoticed.
	maxSleep = 250 * time.Millisecond
	// spinDuration is spent polling before a tick, because a Go timer can fire a millisecond late.
	spinDuration = 1200 * time.Microsecond
)

// clock ticks, samples the peers' clocks and answers probes.
type clock struct {
	runtime            *node.Runtime
	follower           *registrysync.Follower
	getAssignmentCount func() uint64
	startedAt          time.Time
	lateness           prometheus.Histogram
	// isFenced is true of a gateway whose generation is obsolete, and whose probes and offers are refused.
	isFenced func(network.Identity) bool
	// lastTick is the encoded highest tick, or nil.
	lastTick                atomic.Pointer[[]byte]
	wakeTicker, wakeSampler chan struct{}

	mutex  sync.Mutex
	ticker *trigger.Ticker
}

func newClock(
	runtime *node.Runtime, source *registrysync.Follower, getAssignmentCount func() uint64, isFenced func(network.Identity) bool,
) *clock {
	c := &clock{
		runtime: runtime, follower: source, getAssignmentCount: getAssignmentCount, isFenced: isFenced,
		startedAt: time.Now(), ticker: trigger.NewTicker(source.GetChain(), runtime.Self),
		wakeTicker: make(chan struct{}, 1), wakeSampler: make(chan struct{}, 1),
	}
	factory := promauto.With(runtime.Metrics)
	c.lateness = factory.NewHistogram(prometheus.HistogramOpts{
		Name: "tuvalo_tick_lateness_seconds", Help: "Time from a round's trigger time until this node has queued its tick for every peer.", Buckets: registrysync.LatencyBuckets,
	})
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "tuvalo_clock_offset_seconds", Help: "How far this node's wall clock is ahead of the registry's agreed time."}, func() float64 {
		if agreed, ok := c.getAgreedTime(); ok {
			return runtime.Env.Now().Sub(agreed).Seconds()
		}
		return 0
	})
	runtime.Mesh.Handle(transport.KindProbe, c.answerProbe)
	runtime.Mesh.HandleCall(transport.KindClockSample, c.serveSample)
	runtime.Mesh.HandleCall(transport.KindClockRequest, c.serveClock)
	runtime.Mesh.HandleConnect(func(peer network.Identity) {
		if tick := c.lastTick.Load(); tick != nil {
			runtime.Mesh.Send(peer, transport.KindTicks, *tick)
		}
		if slices.Contains(source.ListPeers(network.RoleRegistry), peer) {
			wakeup.Signal(c.wakeSampler)
		}
	})
	runtime.Go("ticker", c.runTicker)
	runtime.Go("clock sampler", c.runSampler)
	return c
}

func (c *clock) getUptime() time.Duration { return time.Since(c.startedAt) }

// useTicker runs use with the latest roster and a reading taken under the mutex.
// A probe's answer therefore covers every tick that was decided before it.
func (c *clock) useTicker(use func(chain *network.Chain, now trigger.Reading)) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	chain := c.follower.GetChain()
	c.ticker.SetChain(chain)
	c.ticker.SetSettledVersion(c.follower.GetOldestRosterVersion())
	use(chain, trigger.Reading{Uptime: c.getUptime(), Wall: c.runtime.Env.Now()})
}

func (c *clock) getAgreedTime() (agreed time.Time, ok bool) {
	c.useTicker(func(_ *network.Chain, now trigger.Reading) { agreed, ok = c.ticker.GetAgreedTime(now) })
	return agreed, ok
}

// readTimeAndRound returns the agreed time, and the round with which the node would answer a probe.
func (c *clock) readTimeAndRound() (agreed time.Time, round network.Round, ok bool) {
	c.useTicker(func(_ *network.Chain, now trigger.Reading) {
		agreed, _ = c.ticker.GetAgreedTime(now)
		round, ok = c.ticker.AnswerProbe(now)
	})
	return agreed, round, ok
}

func (c *clock) answerProbe(from network.Identity, payload []byte) {
	probe, err := trigger.ParseProbe(payload)
	if err != nil || c.isFenced(from) {
		return
	}
	answer, ok := trigger.Answer{Probe: probe, AssignmentCount: trigger.UnknownAssignmentCount}, false
	if c.follower.IsAuthoritative() {
		answer.AssignmentCount = max(c.getAssignmentCount(), c.follower.GetEntryCount())
	}
	c.useTicker(func(chain *network.Chain, now trigger.Reading) {
		answer.RosterVersion = chain.GetLatestRoster().Version
		answer.Round, ok = c.ticker.AnswerProbe(now)
	})
	if ok {
		c.runtime.Mesh.Send(from, transport.KindProbeAnswer, answer.Encode())
	}
}

func (c *clock) runTicker(ctx context.Context) error {
	var sent network.Round
	// prepared is signed ahead of its time, but stays in this function until the ticker allows it.
	var prepared trigger.Tick
	var peers []network.Identity
	prepare := func(round network.Round) {
		prepared = trigger.SignTick(c.runtime.Keys.Identity, c.runtime.Chain.ID, round)
		// Keypers come first: the release starts with them.
		peers = append(c.follower.ListPeers(network.RoleKeyper, network.RoleGateway, network.RoleRegistry), c.runtime.Self)
	}
	for ctx.Err() == nil {
		var round network.Round
		var wait time.Duration
		c.useTicker(func(_ *network.Chain, now trigger.Reading) { round, wait = c.ticker.Advance(now) })
		switch {
		case round > sent:
			if prepared.Round != round {
				prepare(round)
			}
			encoded := trigger.EncodeTicks(prepared)
			c.lastTick.Store(&encoded)
			for _, peer := range peers {
				c.runtime.Mesh.Send(peer, transport.KindTicks, encoded)
			}
			if agreed, ok := c.getAgreedTime(); ok && sent != 0 {
				c.lateness.Observe(agreed.Sub(c.runtime.Chain.Genesis.GetTriggerTime(sent + 1)).Seconds())
			}
			sent = round
		case wait > spinDuration:
			wakeup.Wait(ctx, c.wakeTicker, min(wait-spinDuration, maxSleep))
		case prepared.Round != round+1:
			prepare(round + 1)
		default:
			runtime.Gosched()
		}
	}
	return nil
}
