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
//     and its time is never before the moment at which the node held that release.
//   - A release is served as soon as it is verified. It is unique, so losing it
//     in a power failure delays a later answer but cannot change it.
package releasedriver

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	goruntime "runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/node"
	"github.com/tuvalo-exchange/tuvalo/internal/node/priority"
	"github.com/tuvalo-exchange/tuvalo/internal/node/registrysync"
	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/release"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/roundset"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// backlogYieldTime is how long other work stays paused after a backlog's latest progress.
// Clients verify its last releases in that time.
const backlogYieldTime = 600 * time.Millisecond

// Releaser is safe for concurrent use.
type Releaser struct {
	runtime  *node.Runtime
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

// view is what readers may see. It is immutable.
type view struct {
	held            roundset.Set
	releasedThrough network.Round
	// keys holds the verified keys of unfinished rounds.
	keys map[network.Round]network.G2
	// replaced is closed by the next view; releasesChanged, by the next view
	// that differs in held or releasedThrough.
	replaced, releasesChanged chan struct{}
}

// NewObserver returns the Releaser of a node that holds no secret share.
func NewObserver(runtime *node.Runtime, source *registrysync.Follower) (*Releaser, error) {
	return New(runtime, source, nil)
}

// New opens the node's logs and registers its handlers and tasks. secrets is nil
// for an observer.
func New(runtime *node.Runtime, source *registrysync.Follower, secrets release.Secrets) (*Releaser, error) {
	r := &Releaser{runtime: runtime, follower: source, backend: release.NewCurveBackend(runtime.Chain, secrets), timer: time.NewTimer(time.Hour)}
	loggedShares, err := r.openStore()
	if err != nil {
		return nil, err
	}
	r.machine = release.New(release.Config{
		Self: runtime.Self, Genesis: runtime.Chain.Genesis, Backend: r.backend, Held: r.store.getDurable(),
		GetEntry: func(round network.Round) *network.ScheduleEntry {
			entry, _ := source.GetEntry(round) // The machine asks again for a missing entry.
			return entry
		},
		// Two workers at least, so that a job in an fsync does not stop the combining.
		WorkerCount: max(goruntime.GOMAXPROCS(0), 2),
		Seed:        rand.Uint64(),
	})
	r.machine.HandleSchedule(source.GetScheduledRange())
	for _, share := range loggedShares {
		r.machine.HandleLoggedShare(share)
	}
	r.view.Store(&view{held: r.machine.GetHeld(), releasedThrough: r.machine.GetReleasedThrough(), replaced: make(chan struct{}), releasesChanged: make(chan struct{})})

	runtime.Mesh.Handle(transport.KindRelease, r.receiveMessage)
	runtime.Mesh.HandleConnect(r.updateConnection)
	runtime.Mesh.HandleDisconnect(r.updateConnection)
	if runtime.Role == network.RoleKeyper {
		runtime.Mesh.PaceDials(r.isNetworkReleasing)
		runtime.Go("release timestamps", r.runTimestamper)
	}
	r.registerMetrics()
	r.registerSync()
	r.registerAttestations()
	r.registerService()
	runtime.OnStatus(r.fillStatus)
	changes := source.Subscribe()
	runtime.Go("release", func(ctx context.Context) error { return r.run(ctx, changes) })
	runtime.Go("round log writer", r.runWriter)
	runtime.Go("round log scrubber", r.runScrubber)
	return r, nil
}

func (r *Releaser) run(ctx context.Context, changes <-chan struct{}) error {
	r.mutex.Lock()
	r.ctx, r.running = ctx, true
	r.mutex.Unlock()
	r.followRegistry()
	for _, peer := range r.follower.ListPeers(network.RoleKeyper, network.RoleGateway) {
		r.updateConnection(peer)
	}
	for {
		select {
		case <-changes:
			r.followRegistry()
		case <-r.timer.C:
			r.update(func(time.Time) { r.deadline = time.Time{} })
		case <-ctx.Done():
			r.mutex.Lock()
			r.running = false
			r.mutex.Unlock()
			r.workers.Wait()
			return nil
		}
	}
}

// isNetworkReleasing is true while no round waits for the node's connections.
func (r *Releaser) isNetworkReleasing() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return !r.machine.IsNetworkStalled()
}

// isKeyperOrGateway consults the chain, which lists a new member before the mesh connects to it.
func (r *Releaser) isKeyperOrGateway(peer network.Identity) bool {
	chain := r.follower.GetChain()
	for roster, err := chain.GetLatestRoster(), error(nil); err == nil; roster, err = chain.GetRoster(roster.Version - 1) {
		for _, role := range network.Roles {
			if _, found := roster.FindMember(role, peer); found {
				return role != network.RoleRegistry
			}
		}
	}
	return false
}

func (r *Releaser) followRegistry() {
	due, receivedAt := r.follower.GetTrigger()
	first, last := r.follower.GetScheduledRange()
	r.update(func(time.Time) {
		r.reports.addTrigger(due.GetRound(), receivedAt)
		r.machine.HandleSchedule(first, last)
		r.machine.HandleErasure(r.follower.GetErasure().LastRound)
		r.machine.HandleTrigger(due.GetRound(), receivedAt)
	})
}

// updateConnection reads the connection's state under the mutex, so that the
// machine ends up right in whatever order the callers run.
func (r *Releaser) updateConnection(peer network.Identity) {
	isReleasePeer := r.isKeyperOrGateway(peer)
	r.update(func(time.Time) {
		if isReleasePeer && r.runtime.Mesh.IsConnected(peer) {
			r.machine.HandleConnect(peer)
		} else {
			r.machine.HandleDisconnect(peer)
		}
	})
}

func (r *Releaser) receiveMessage(from network.Identity, payload []byte) {
	message, err := release.ParseMessage(payload)
	if err != nil {
		r.metrics.malformedMessages.Inc()
		r.runtime.Log.Debug("malformed release message", "peer", from, "error", err)
		return
	}
	r.update(func(now time.Time) { r.machine.HandleMessage(now, from, message) })
	for _, share := range message.Shares {
		r.reports.addArrival(share.Round, from, Arrival(1)<<share.Stage)
	}
}

// update applies one event to the machine and carries out its output.
func (r *Releaser) update(apply func(now time.Time)) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if !r.running {
		return
	}
	now := time.Now()
	apply(now)
	output := r.machine.Flush(now)
	for _, job := range output.Jobs {
		r.workers.Go(func() {
			if job.IsBackground {
				priority.RunLow(r.runtime.Log, job.Run)
			} else {
				job.Run()
			}
			r.update(func(now time.Time) { r.machine.HandleJob(now, job) })
		})
	}
	r.store.enqueue(output.Records, output.Shares)
	if output.BacklogAdvanced {
		r.noteBacklogProgress(now)
	}
	r.publish(output.Keys)
	for _, envelope := range output.Messages {
		if !r.runtime.Mesh.Send(envelope.To, transport.KindRelease, envelope.Message.Encode()) {
			r.metrics.droppedMessages.Inc()
		}
	}
	for _, request := range output.Fetches {
		r.workers.Go(func() { r.fetchRange(r.ctx, request) })
	}
	for _, record := range output.Records {
		if latency, isLive := r.reports.addRelease(record.Release.Round, now); isLive {
			r.metrics.releaseLatency.Observe(latency.Seconds())
		}
	}
	// Postponing the timer is far cheaper than waking an idle process for nothing.
	if !output.Deadline.IsZero() && !output.Deadline.Equal(r.deadline) {
		r.deadline = output.Deadline
		r.timer.Reset(time.Until(output.Deadline))
	}
}

// publish replaces the view if the machine's state has changed.
func (r *Releaser) publish(keys []release.RoundKey) {
	previous := r.view.Load()
	held, releasedThrough := r.machine.GetHeld(), r.machine.GetReleasedThrough()
	releasesChanged := releasedThrough != previous.releasedThrough || !slices.Equal(held, previous.held)
	if !releasesChanged && len(keys) == 0 {
		return
	}
	next := &view{held: held, releasedThrough: releasedThrough, keys: map[network.Round]network.G2{}, replaced: make(chan struct{}), releasesChanged: previous.releasesChanged}
	maps.Copy(next.keys, previous.keys)
	for _, key := range keys {
		next.keys[key.Round] = key.Key
	}
	maps.DeleteFunc(next.keys, func(round network.Round, _ network.G2) bool { return held.Contains(round) })
	if releasesChanged {
		next.releasesChanged = make(chan struct{})
		defer close(previous.releasesChanged)
	}
	r.view.Store(next)
	close(previous.replaced)
}

// GetReleasedThrough returns the highest round that the node serves. The network
// has released every round up to it, but the node may still be fetching some.
func (r *Releaser) GetReleasedThrough() network.Round { return r.view.Load().releasedThrough }

// GetDurableThrough returns the round up to which every release since the first
// scheduled round is synced in the round log, or 0.
func (r *Releaser) GetDurableThrough() network.Round {
	first, _ := r.follower.GetScheduledRange()
	if durable := r.store.getDurable(); first > 0 && durable.Contains(first) {
		return durable.Intersect(roundset.New(first, roundset.MaxRound))[0].Last
	}
	return 0
}

func (r *Releaser) noteBacklogProgress(now time.Time) {
	if until := r.busyUntil.Load(); until == nil || now.After(*until) {
		r.backlogStart.Store(uint64(r.view.Load().releasedThrough) + 1)
	}
	r.busyUntil.Store(new(now.Add(backlogYieldTime)))
}

// YieldToBacklog waits while a large backlog is advancing. Its releases are due
// within 3 s, so work without a deadline should leave them the cores.
func (r *Releaser) YieldToBacklog(ctx context.Context) {
	for until := r.busyUntil.Load(); until != nil && time.Until(*until) > 0 && wakeup.Sleep(ctx, time.Until(*until)); {
		until = r.busyUntil.Load()
	}
}

// WaitKey returns the verified key of round as soon as the node has it, which
// may be before its signature and before the keys of earlier rounds. Since a key
// starts the pairings of its bids, WaitKey also yields to a backlog that round is part of.
func (r *Releaser) WaitKey(ctx context.Context, round network.Round) (network.G2, error) {
	key, err := r.waitKey(ctx, round)
	if uint64(round) >= r.backlogStart.Load() {
		r.YieldToBacklog(ctx)
	}
	return key, err
}

func (r *Releaser) waitKey(ctx context.Context, round network.Round) (network.G2, error) {
	for {
		current := r.view.Load()
		if key, found := current.keys[round]; found {
			return key, nil
		}
		if current.held.Contains(round) {
			if releases, err := r.readReleases(round, 1); err != nil {
				return network.G2{}, err
			} else if len(releases) == 1 {
				return releases[0].Key, nil
			}
		}
		select {
		case <-current.replaced:
		case <-ctx.Done():
			return network.G2{}, fmt.Errorf("wait for the key of round %d: %w", round, ctx.Err())
		}
	}
}

// WaitRelease returns the release of round once GetReleasedThrough has reached it.
func (r *Releaser) WaitRelease(ctx context.Context, round network.Round) (network.Release, error) {
	releases, err := r.waitReleases(ctx, round, 1)
	if err != nil {
		return network.Release{}, err
	}
	return releases[0], nil
}

// waitReleases returns between 1 and maxCount consecutive releases from first.
func (r *Releaser) waitReleases(ctx context.Context, first network.Round, maxCount int) ([]network.Release, error) {
	for {
		current := r.view.Load()
		if first <= current.releasedThrough && current.held.Contains(first) {
			releases, err := r.readReleases(first, min(maxCount, int(current.releasedThrough-first)+1))
			if err != nil || len(releases) > 0 {
				return releases, err
			}
		}
		select {
		case <-current.releasesChanged:
		case <-ctx.Done():
			return nil, fmt.Errorf("wait for round %d: %w", first, ctx.Err())
		}
	}
}
