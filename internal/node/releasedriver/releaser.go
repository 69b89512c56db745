// Package releasedriver drives the release machine with real I/O, in keypers and, as
// an observer, in gateways. It owns the round log, range sync, the delivery of
// attestations and RoundService.
//
// Invariants:
//   - The machine runs under one mutex, on the goroutine that delivers an event.
//     No curve operation or fsync happens under that mutex.
//   - Readers use an immutable view and never take that mutex on the way to a
//     release, so no number of clients can delay a round.
//   - An attestation is sent only for a release that is read back from the synced round log,
//     and its time is never before the moment at which the node served that release.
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
	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/release"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// Releaser is safe for concurrent use.
type Releaser struct {
	config   Config
	follower *registrysync.Follower
	backend  *release.CurveBackend
	store    *store
	metrics  *metrics
	reports  reportLog
	view     atomic.Pointer[view]
	// busyUntil is in the future while a large backlog is advancing.
	busyUntil atomic.Pointer[time.Time]
	// backlogStart is the first round that was not released when that backlog began to advance.
	backlogStart atomic.Uint64

	attestations attestationState
	syncServer   syncServer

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
	source := config.Follower
	r := &Releaser{
		config:   config,
		follower: source,
		backend:  release.NewCurveBackend(config.Chain, config.Secrets),
		timer:    time.NewTimer(time.Hour),
	}
	loggedShares, err := r.openStore()
	if err != nil {
		return nil, err
	}
	r.machine = release.New(release.Config{
		Self: config.Self, Genesis: config.Chain.Genesis, Backend: r.backend, Held: r.store.getDurable(),
		GetEntry: func(round network.Round) *network.ScheduleEntry {
			entry, _ := source.GetEntry(round) // The machine asks again for a missing entry.
			return entry
		},
		IsGateway: func(node network.Identity) bool {
			_, found := source.GetChain().GetLatestRoster().FindMember(network.RoleGateway, node)
			return found
		},
		IsInNamedMarket: r.isInNamedMarket,
		// Two workers at least, so that a job in an fsync does not stop the combining.
		WorkerCount: max(runtime.GOMAXPROCS(0), 2),
		Seed:        rand.Uint64(),
	})
	r.machine.HandleSchedule(source.GetScheduledRange())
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

	config.Mesh.Handle(transport.KindRelease, r.receiveMessage)
	config.Mesh.HandleConnect(r.updateConnection)
	config.Mesh.HandleDisconnect(r.updateConnection)
	if config.Role == network.RoleKeyper {
		config.Mesh.PaceDials(r.isNetworkReleasing)
		config.Go("release timestamps", r.runTimestamper)
	}
	r.registerMetrics()
	r.registerSync()
	r.registerAttestations()
	r.registerService()
	config.OnStatus(r.fillStatus)
	changes := source.Subscribe()
	config.Go("release", func(ctx context.Context) error { return r.run(ctx, changes) })
	config.Go("round log writer", r.runWriter)
	config.Go("round log scrubber", r.runScrubber)
	return r, nil
}
