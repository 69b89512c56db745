package replication

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// A replica that cannot run because of damage repairs its files from parity (scrub.go), from its log (replay.go), or
// from its peers' states (fetchstate.go) and logs (fetchlog.go). Meanwhile it serves
// what it can still read to the others, which may be damaged too.
//
// Invariant: a replica gives up a Raft ID or a state that it can partly read only if the
// repair has failed and either a majority of the voters runs without it, which holds every
// committed entry, or all other voters run, so that no further copy can appear.
// Files whose reads fail may be intact, so each attempt reads them again, and without that majority only an operator gives them up.

const (
	repairCallTimeout = pinTimeout + 3*time.Second
	maxRepairDelay    = 5 * time.Second
	// minRepairAttempts outlasts a peer's restart of its own replica.
	minRepairAttempts = 3
	// A log entry has no copy left if none is found for this long with all voters up.
	// A read error is taken for permanent after the same time, unless it may hide the end of the log.
	lossTimeout = 30 * time.Second
)

// The values of the label of the metric of repairs.
const (
	repairFromParity     = "parity"
	repairStateFromLog   = "replay"
	repairStateFromPeers = "state"
	repairLogFromPeers   = "log"
	repairStateBySalvage = "salvage"
)

// errNotRepaired marks the failure of a repair that a later attempt may complete.
var errNotRepaired = errors.New("not repaired")

// repairedGroup is what a repairer needs to know of its Group.
type repairedGroup interface {
	GetStatus() Status
	ListReplicas() []network.Identity
	getDesiredMembers() (members []Member, rosterVersion uint64)
	observeVoters(ctx context.Context) (hasMajority, areAllUp bool)
	publishStatus(Status, route)
}

// repairer finds and repairs the damage in a store. Like the store, it outlives the replicas.
type repairer struct {
	store     *store
	group     repairedGroup
	mesh      Mesh
	self      network.Identity
	chunkSize int
	maxFormat uint32
	log       *slog.Logger
	metrics   *metrics
	// handlers serve the local store, which is a source like any peer's.
	handlers map[transport.Kind]repairHandler

	// lastAbsenceAt is when a repair last could not see every other voter.
	lastAbsenceAt time.Time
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

func newRepairer(config *Config, group repairedGroup, store *store, chunkSize int) *repairer {
	return &repairer{
		store: store, group: group, mesh: config.Mesh, self: config.Self, chunkSize: chunkSize, maxFormat: config.MaxFormat,
		log: store.logger, metrics: store.metrics, handlers: repairServer{store, chunkSize}.listHandlers(),
		salvageRequests: make(chan *salvageRequest), unreadableLogDiscards: make(chan struct{}),
	}
}

func (r *repairer) callSource(
	ctx context.Context, source network.Identity, kind transport.Kind, request, response proto.Message,
) (err error) {
	ctx, cancel := context.WithTimeout(ctx, repairCallTimeout)
	defer cancel()
	var data []byte
	if source == r.self {
		data, err = r.handlers[kind](ctx, marshalMessage(request))
	} else {
		data, err = r.mesh.Call(ctx, source, kind, marshalMessage(request))
	}
	if err != nil {
		return err
	}
	return proto.Unmarshal(data, response)
}

// repairStore returns nil once the store is open and worth running again.
func (r *repairer) repairStore(ctx context.Context, damage error) error {
	r.log.Error("the replica's files are damaged; repairing them", "error", damage)
	damage = r.store.reopenFiles(math.MaxInt64)
	if damage == nil && r.store.hasJustRepairedFiles() {
		return nil
	}
	startedAt := time.Now()
	connectedSince := startedAt
	defer r.isLogUnreadable.Store(false)
	for attemptCount := 1; damage == nil || isDamage(damage); attemptCount++ {
		err := r.tryRepair(ctx, attemptCount >= minRepairAttempts, time.Since(startedAt) > lossTimeout)
		switch {
		case err == nil:
			if damage = r.store.reopenFiles(maxCheckedFileSize); damage == nil {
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
		if !wakeup.Sleep(ctx, min(time.Duration(attemptCount)*maintenanceInterval, maxRepairDelay)) {
			return errShutdown
		}
		// Without a read error an open state stays open, because a peer may be fetching it.
		if s := r.store; s.state == nil || s.hasReadError {
			if damage = s.reopenFiles(maxCheckedFileSize); damage == nil {
				return nil
			}
		}
	}
	return damage
}

// tryRepair returns nil if it has changed the files or they open again. Otherwise it changes nothing.
func (r *repairer) tryRepair(ctx context.Context, mayGiveUp, isReadErrorPermanent bool) error {
	s := r.store
	if s.log == nil && len(s.logRuns) == 0 && !s.hasReadError {
		return r.store.replaceRaftID() // Nothing is left of the log.
	}
	// This comes before the attempt, so that the attempt can reach the voters that it has seen.
	var isDispensable, areAllUp bool
	if mayGiveUp {
		isDispensable, areAllUp = r.group.observeVoters(ctx)
	}
	// A read error may have ended during the observation.
	if isDispensable && s.hasReadError {
		if damage := s.reopenFiles(maxCheckedFileSize); !isDamage(damage) {
			return damage
		}
	}
	if !areAllUp {
		r.lastAbsenceAt = time.Now()
	}
	if s.log == nil {
		err := fmt.Errorf("%w: reads of the files fail", errNotRepaired)
		// A rewrite drops the end of the log if that was unreadable.
		if len(s.logRuns) > 0 && (!s.hasReadError || isReadErrorPermanent && !s.isLogEndUnreadable() || isDispensable) {
			err = r.repairLog(ctx, s.logRuns[len(s.logRuns)-1])
		}
		// Only a running replica can take part in the rebuild that the group then needs.
		isLost := time.Since(r.lastAbsenceAt) > lossTimeout && areAllUp
		switch {
		case !errors.Is(err, errNotRepaired) || ctx.Err() != nil:
		case isDispensable:
			return r.store.replaceRaftID()
		case isLost && (!s.hasReadError || r.pollLogDiscard()):
			return r.store.replaceOnlyLog()
		}
		return err
	}
	base, _ := s.log.GetBounds()
	applied, err := r.fetchState(ctx, s.log.GetMetadata().RaftID, base.Index, r.store.readApplied().GetIndex())
	switch r.hasFailedFetch.Store(err != nil); {
	case err == nil:
		return r.store.switchToFetchedState(applied, repairStateFromPeers)
	case errors.Is(err, errNoStateSource) && isDispensable && ctx.Err() == nil:
		return r.store.quarantineFiles(currentName)
	case errors.Is(err, errNotRepaired) && mayGiveUp && ctx.Err() == nil && s.prepareReplay():
		return s.finishReplay()
	case errors.Is(err, errNotRepaired) && mayGiveUp:
		if finishSalvage := r.prepareRequestedSalvage(ctx); finishSalvage != nil {
			return finishSalvage()
		}
	}
	return err
}
