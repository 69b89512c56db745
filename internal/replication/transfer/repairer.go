package transfer

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"google.golang.org/protobuf/proto"

	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/membership"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/store"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// A replica that cannot run because of damage repairs its files from parity, from its log (store/replay.go), or
// from its peers' states (fetchstate.go) and logs (fetchlog.go). Meanwhile it serves
// what it can still read to the others, which may be damaged too.

const (
	// transferRetryInterval separates two attempts, and two checks for reported damage.
	transferRetryInterval = 250 * time.Millisecond
	// A chunk of several MiB must cross the slowest usable link within snapshotChunkTimeout.
	snapshotChunkTimeout = time.Minute
	// RepairCallTimeout bounds a call to a peer, which may first wait for an index.
	RepairCallTimeout = store.PinTimeout + 3*time.Second
	MaxRepairDelay    = 5 * time.Second
	// minRepairAttempts outlasts a peer's restart of its own replica.
	minRepairAttempts = 3
	// A log entry has no copy left if none is found for this long with all voters up.
	// A read error is taken for permanent after the same time, unless it may hide the end of the log.
	LossTimeout = 30 * time.Second
)

// ErrStopped reports that the context of a repair has ended.
var ErrStopped = errors.New("repair is stopped")

// errNotRepaired marks the failure of a repair that a later attempt may complete.
var errNotRepaired = errors.New("not repaired")

// Mesh is the part of *transport.Mesh that this package uses.
type Mesh interface {
	Call(ctx context.Context, to network.Identity, kind transport.Kind, request []byte) ([]byte, error)
	IsConnected(peer network.Identity) bool
}

// Group is what a Repairer needs of its replication group.
type Group interface {
	// ListReplicas returns every node that may hold a replica, this one first.
	ListReplicas() []network.Identity
	GetRoster() membership.Roster
	// GetProgress returns the applied index, and whether the replica is caught up and has a leader.
	GetProgress() (appliedIndex uint64, isCurrent bool)
	// ObserveVoters reports whether a majority of the voters runs under its Raft IDs, and whether all other voters run at all or are among stalled.
	ObserveVoters(ctx context.Context, stalled []network.Identity) (hasMajority, areAllUp bool)
	// SetWaiting tells the operator why no replica runs.
	SetWaiting(reason string)
}

// RepairerConfig describes a Repairer.
type RepairerConfig struct {
	Store *store.Store
	// Machine may implement KeyLister and LaterWriteLister.
	Machine       store.StateMachine
	Group         Group
	Mesh          Mesh
	Self          network.Identity
	ChunkSize     int
	MaxFormat     uint32
	Log           *slog.Logger
	ScrubbedBytes prometheus.Counter
}

// Repairer finds and repairs the damage in a store. Like the store, it outlives the replicas.
type Repairer struct {
	store         *store.Store
	group         Group
	mesh          Mesh
	machine       store.StateMachine
	self          network.Identity
	chunkSize     int
	maxFormat     uint32
	log           *slog.Logger
	scrubbedBytes prometheus.Counter
	// handlers serve the local store, which is a source like any peer's.
	handlers map[transport.Kind]Handler

	// lastAbsenceAt is when a repair last could not see every other voter.
	lastAbsenceAt time.Time
	// isStalled is true while the repair keeps failing without a read error.
	isStalled atomic.Bool
	// isStateChecked is true once this replica does not hold back a new format.
	isStateChecked atomic.Bool
	// hasFailedFetch is true if the last attempt to replace a damaged state has failed.
	hasFailedFetch  atomic.Bool
	salvageRequests chan *salvageRequest
	// isLogUnreadable is true while only an operator can end the repair, by a send on unreadableLogDiscards.
	isLogUnreadable       atomic.Bool
	unreadableLogDiscards chan struct{}
	// pendingSalvage outlasts a replica that stops during the salvage.
	pendingSalvage *salvageRequest
}

// NewRepairer returns a Repairer that does nothing until it is called.
func NewRepairer(config RepairerConfig) *Repairer {
	r := &Repairer{
		store: config.Store, machine: config.Machine, group: config.Group, mesh: config.Mesh, self: config.Self,
		chunkSize: config.ChunkSize, maxFormat: config.MaxFormat, log: config.Log, scrubbedBytes: config.ScrubbedBytes,
		salvageRequests: make(chan *salvageRequest), unreadableLogDiscards: make(chan struct{}),
	}
	r.handlers = repairServer{config.Store, config.ChunkSize, &r.isStalled}.listHandlers()
	return r
}

// ListHandlers returns the handlers of the peers' repair requests. The caller checks the senders.
func (r *Repairer) ListHandlers() map[transport.Kind]Handler { return r.handlers }

// IsStateChecked reports whether this replica no longer delays the activation of a format.
func (r *Repairer) IsStateChecked() bool { return r.isStateChecked.Load() }

func (r *Repairer) callSource(
	ctx context.Context, source network.Identity, kind transport.Kind, request, response proto.Message,
) (err error) {
	ctx, cancel := context.WithTimeout(ctx, RepairCallTimeout)
	defer cancel()
	var data []byte
	if source == r.self {
		data, err = r.handlers[kind](ctx, peerpb.MustMarshal(request))
	} else {
		data, err = r.mesh.Call(ctx, source, kind, peerpb.MustMarshal(request))
	}
	if err != nil {
		return err
	}
	return proto.Unmarshal(data, response)
}

// RepairStore returns nil once the store is open and worth running again.
func (r *Repairer) RepairStore(ctx context.Context, damage error) error {
	r.group.SetWaiting(WaitingForCopies)
	r.log.Error("the replica's files are damaged; repairing them", "error", damage)
	damage = r.store.ReopenFromParity()
	if damage == nil && r.store.HasJustRepairedFiles() {
		return nil
	}
	startedAt := time.Now()
	connectedSince := startedAt
	defer r.isLogUnreadable.Store(false)
	defer r.isStalled.Store(false)
	for attemptCount := 1; damage == nil || store.IsDamage(damage); attemptCount++ {
		err := r.tryRepair(ctx, attemptCount >= minRepairAttempts, time.Since(startedAt) > LossTimeout)
		r.isStalled.Store(err != nil && attemptCount >= minRepairAttempts && !r.store.HasReadError())
		switch {
		case err == nil:
			if damage = r.store.Reopen(); damage == nil {
				return nil
			}
		case !errors.Is(err, errNotRepaired):
			return err
		case damage == nil && attemptCount >= minRepairAttempts:
			return nil // The store opens, and the replica may not meet the damage again.
		case attemptCount&(attemptCount-1) == 0:
			r.log.Warn("repair the replica's files", "attempt_count", attemptCount, "damage", damage, "error", err)
		}
		connectedSince = r.publishRepairAdvice(connectedSince)
		if !wakeup.Sleep(ctx, min(time.Duration(attemptCount)*transferRetryInterval, MaxRepairDelay)) {
			return ErrStopped
		}
		// Without a read error an open state stays open, because a peer may be fetching it.
		if s := r.store; s.GetState() == nil || s.HasReadError() {
			if damage = s.Reopen(); damage == nil {
				return nil
			}
		}
	}
	return damage
}

// tryRepair returns nil if it has changed the files or they open again. Otherwise it changes nothing.
func (r *Repairer) tryRepair(ctx context.Context, mayGiveUp, isReadErrorPermanent bool) error {
	s := r.store
	if s.GetLog() == nil && s.GetLogTail() == nil && !s.HasReadError() {
		return r.store.ReplaceRaftID() // Nothing is left of the log.
	}
	// This comes before the attempt, so that the attempt can reach the voters that it has seen.
	var isDispensable, areAllUp bool
	if mayGiveUp {
		isDispensable, areAllUp = r.group.ObserveVoters(ctx, r.listStalledPeers(ctx))
	}
	// A read error may have ended during the observation.
	if isDispensable && s.HasReadError() {
		if damage := s.Reopen(); !store.IsDamage(damage) {
			return damage
		}
	}
	if !areAllUp {
		r.lastAbsenceAt = time.Now()
	}
	if s.GetLog() == nil {
		err := fmt.Errorf("%w: reads of the files fail", errNotRepaired)
		// A rewrite drops the end of the log if that was unreadable.
		if tail := s.GetLogTail(); tail != nil && (!s.HasReadError() || isReadErrorPermanent && !tail.IsEndUnreadable() || isDispensable) {
			err = r.repairLog(ctx, tail)
		}
		// Only a running replica can take part in the rebuild that the group then needs.
		isLost := time.Since(r.lastAbsenceAt) > LossTimeout && areAllUp
		switch {
		case !errors.Is(err, errNotRepaired) || ctx.Err() != nil:
		case isDispensable:
			return r.store.ReplaceRaftID()
		case isLost && (!s.HasReadError() || r.pollLogDiscard()):
			return r.store.ReplaceOnlyLog()
		}
		return err
	}
	base, _ := s.GetLog().GetBounds()
	applied, err := r.fetchState(ctx, s.GetLog().GetMetadata().RaftID, base.Index, r.store.ReadApplied().GetIndex())
	switch r.hasFailedFetch.Store(err != nil); {
	case err == nil:
		return r.store.SwitchToFetchedState(applied, store.RepairStateFromPeers)
	case errors.Is(err, errNoStateSource) && isDispensable && ctx.Err() == nil:
		return r.store.QuarantineReplica()
	case errors.Is(err, errNotRepaired) && mayGiveUp && ctx.Err() == nil && s.PrepareReplay():
		return s.FinishReplay()
	case errors.Is(err, errNotRepaired) && mayGiveUp:
		if finishSalvage := r.prepareRequestedSalvage(ctx); finishSalvage != nil {
			return finishSalvage()
		}
	}
	return err
}
