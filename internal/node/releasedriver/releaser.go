// Package releasedriver drives the release machine with real I/O, in keypers and, as
// an observer, in gateways. It owns the round log, range sync, the delivery of
// attestations and RoundService. A node has one Releaser for each series of package releaseseries.
//
// Invariants:
//   - The machine runs under one mutex, on the goroutine that delivers an event.
//     No curve operation or fsync happens under that mutex.
//   - Readers use an immutable view and never take that mutex on the way to a
//     release, so no number of clients can delay a round.
//   - An attestation is sent only for a release that is read back from the synced round log,
//     and its time is never before the moment at which the node served that release, or had it and knew that a gateway serves it.
//     handover.go has the one exception.
//   - A release is served as soon as it is verified. It is unique, so losing it
//     in a power failure delays a later answer but cannot change it.
package releasedriver

import (
	"context"
	"math/rand/v2"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/node/registrysync"
	"github.com/tuvalo-exchange/tuvalo/internal/node/releaseseries"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/release"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/roundset"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// Releaser is safe for concurrent use.
type Releaser struct {
	config   Config
	follower *registrysync.Follower
	series   *releaseseries.Series
	backend  *release.CurveBackend
	store    *store
	metrics  *metrics
	reports  reportLog
	view     atomic.Pointer[view]
	// earlyKeys maps each unfinished network.Round whose key is verified to that network.G2.
	earlyKeys sync.Map
	calls     *rangeCalls
	writer    *writer
	attestationReceiver
	backlogGate

	mutex   sync.Mutex
	machine *release.Machine
	// ctx is the context of run. It ends the range requests.
	ctx context.Context
	// running is true between the start of run and its shutdown. Events outside
	// that time are dropped.
	running  bool
	timer    *time.Timer
	deadline time.Time
	workers  sync.WaitGroup
}

// New opens the node's logs and registers its handlers and tasks.
func New(config Config) (*Releaser, error) {
	source, series := config.Follower, config.Series
	releases, loggedShares, err := openStore(config)
	if err != nil {
		return nil, err
	}
	r := &Releaser{
		store:    releases,
		config:   config,
		follower: source,
		series:   series,
		backend:  release.NewCurveBackend(series.Domain, config.Secrets),
		timer:    time.NewTimer(time.Hour),
	}
	r.machine = release.New(release.Config{
		Self: config.Self, Genesis: config.Chain.Genesis, Backend: r.backend, Held: r.store.getDurable(),
		GetEntry: func(round network.Round) *network.ScheduleEntry {
			entry, _ := series.GetEntry(round) // The machine asks again for a missing entry.
			return entry
		},
		IsGateway: func(node network.Identity) bool {
			_, found := source.GetChain().GetLatestRoster().FindMember(network.RoleGateway, node)
			return found
		},
		IsInNamedMarket: r.isInNamedMarket,
		// Jobs that share a core would undo the machine's order, which puts first what other nodes wait for.
		WorkerCount: runtime.GOMAXPROCS(0),
		Seed:        rand.Uint64(),
		IsLocks:     series.IsLocks,
	})
	r.machine.HandleSchedule(series.GetScheduledRange())
	r.followErasures()
	for _, share := range loggedShares {
		r.machine.HandleLoggedShare(share)
	}
	r.view.Store(
		&view{
			held:            r.machine.GetHeld(),
			releasedThrough: r.machine.GetReleasedThrough(),
			replaced:        make(chan struct{}),
			releasesChanged: make(chan struct{}),
		},
	)

	config.Mesh.Handle(series.Kinds.Release, r.receiveMessage)
	config.Mesh.HandleConnect(r.updateConnection)
	config.Mesh.HandleDisconnect(r.updateConnection)
	r.registerMetrics()
	r.calls = &rangeCalls{mesh: config.Mesh, kinds: series.Kinds, genesis: config.Chain.Genesis, metrics: r.metrics}
	r.attestationReceiver = attestationReceiver{calls: r.calls, reports: &r.reports}
	r.writer = &writer{
		store: releases, log: config.Log, metrics: r.metrics, getReleasedThrough: r.GetReleasedThrough,
		attester: &attester{key: config.AttestationKey, series: series, store: releases, period: config.Chain.Genesis.GetPeriod()},
	}
	if config.Role == network.RoleKeyper {
		r.registerAttestations()
	} else {
		config.Mesh.Handle(series.Kinds.Attestations, r.receiveAttestations)
		r.registerRelay()
	}
	r.registerSync()
	if series.IsLocks {
		r.registerLockMetrics()
		config.Go("lost releases", r.runLossCheck)
		if config.Role == network.RoleKeyper {
			r.registerLockService()
		}
	} else {
		r.registerRoundDuties()
	}
	changes := series.Subscribe()
	config.Go("release", func(ctx context.Context) error { return r.run(ctx, changes) })
	config.Go("round log writer", r.writer.run)
	config.Go("round log scrubber", r.runScrubber)
	return r, nil
}

// registerRoundDuties adds what has no counterpart for locks.
func (r *Releaser) registerRoundDuties() {
	r.follower.SetReleaseSource(r.GetReleasedThrough)
	r.registerService()
	r.config.OnStatus(r.fillStatus)
	if r.config.Role == network.RoleKeyper {
		r.config.Mesh.PaceDials(r.isNetworkReleasing)
	}
}

// registerAttestations makes a keyper date its releases, and push and serve its attestations.
func (r *Releaser) registerAttestations() {
	config, encode := r.config, r.writer.attester.encodeAttestations
	clock := &timestamper{store: r.store, period: config.Chain.Genesis.GetPeriod(), log: config.Log, getServed: func() roundset.Set {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		return r.machine.GetServed()
	}}
	clock.queryClocks = func(ctx context.Context) (time.Time, bool) { return r.follower.QueryClocks(ctx).GetUpperBound() }
	config.Go("release timestamps", clock.run)
	r.writer.sender = &attestationSender{mesh: config.Mesh, kind: r.series.Kinds.Attestations, follower: r.follower, encode: encode, wake: make(chan struct{}, 1)}
	config.Go("attestation pusher", r.writer.sender.run)
	config.Mesh.HandleCall(r.series.Kinds.FetchAttestations, func(_ context.Context, from network.Identity, payload []byte) ([]byte, error) {
		first, count, err := r.calls.admitRangeRequest(from, payload, MaxAttestationBatch)
		if err != nil {
			return nil, err
		}
		return encode(first, count)
	})
}
