package replication

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/raftlog"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// A replica that cannot run because of damage repairs its files from parity (scrub.go), or
// from its peers' states (fetchstate.go) and logs (fetchlog.go). Meanwhile it serves
// what it can still read to the others, which may be damaged too.
//
// Invariant: a replica gives up a Raft ID or a state that it can partly read only if the
// repair has failed and either a majority of the voters runs without it, which holds every
// committed entry, or all other voters run, so that no further copy can appear.

const (
	repairCallTimeout = pinTimeout + 3*time.Second
	maxRepairDelay    = 5 * time.Second
	// minRepairAttempts outlasts a peer's restart of its own replica.
	minRepairAttempts = 3
	// A log entry has no copy left if none is found for this long with all voters up.
	lossTimeout = 30 * time.Second
)

// The values of the label of the metric of repairs.
const (
	repairFromParity     = "parity"
	repairFromChecksum   = "checksum"
	repairStateFromPeers = "state"
	repairLogFromPeers   = "log"
)

// errNotRepaired marks the failure of a repair that a later attempt may complete.
var errNotRepaired = errors.New("not repaired")

type repairHandler = func(ctx context.Context, request []byte) ([]byte, error)

// repairState is the part of a Group that repairs use.
type repairState struct {
	// openDamage is what Open has found.
	openDamage error
	// lastAbsenceAt is when a repair last could not see every other voter.
	lastAbsenceAt time.Time
	handlers      map[transport.Kind]repairHandler
	// isStateChecked is true once this replica does not hold back a new format.
	isStateChecked  atomic.Bool
	filesRepairedAt atomic.Pointer[time.Time]

	logMutex sync.RWMutex
	// logRuns is the open log, or the runs of a damaged one.
	logRuns []*raftlog.Log
}

func (g *Group) registerRepairHandlers() {
	g.repair.handlers = map[transport.Kind]repairHandler{
		transport.KindPinState:     newRepairHandler(g.pinState),
		transport.KindFetchRange:   newRepairHandler(g.readPinnedRange),
		transport.KindFetchValues:  newRepairHandler(g.readValues),
		transport.KindFetchEntries: newRepairHandler(g.readEntries),
	}
	for kind, handler := range g.repair.handlers {
		g.config.Mesh.HandleCall(kind, func(ctx context.Context, from network.Identity, request []byte) ([]byte, error) {
			if err := g.checkSender(from); err != nil {
				return nil, err
			}
			return handler(ctx, request)
		})
	}
}

func newRepairHandler[Request, Response proto.Message](
	handle func(context.Context, Request) (Response, error),
) repairHandler {
	return func(ctx context.Context, data []byte) ([]byte, error) {
		var request Request
		request = request.ProtoReflect().New().Interface().(Request)
		if err := proto.Unmarshal(data, request); err != nil {
			return nil, err
		}
		response, err := handle(ctx, request)
		if err != nil {
			return nil, err
		}
		return marshalMessage(response), nil
	}
}

// ListReplicas returns every node that may hold a replica, this one first.
func (g *Group) ListReplicas() []network.Identity {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	sources := []network.Identity{g.config.Self}
	addSource := func(identity network.Identity) {
		if !slices.Contains(sources, identity) {
			sources = append(sources, identity)
		}
	}
	for _, member := range g.desired {
		addSource(member.Identity)
	}
	for _, membership := range g.memberships {
		for _, member := range membership.GetMembers() {
			addSource(getIdentity(member))
		}
	}
	return sources
}

func (g *Group) callSource(
	ctx context.Context, source network.Identity, kind transport.Kind, request, response proto.Message,
) (err error) {
	ctx, cancel := context.WithTimeout(ctx, repairCallTimeout)
	defer cancel()
	var data []byte
	if source == g.config.Self {
		data, err = g.repair.handlers[kind](ctx, marshalMessage(request))
	} else {
		data, err = g.config.Mesh.Call(ctx, source, kind, marshalMessage(request))
	}
	if err != nil {
		return err
	}
	return proto.Unmarshal(data, response)
}

// repairStore returns nil once the store is open and worth running again.
func (g *Group) repairStore(ctx context.Context, damage error) error {
	g.log.Error("the replica's files are damaged; repairing them", "error", damage)
	damage = g.reopenStore(math.MaxInt64)
	if damage == nil && g.hasJustRepairedFiles() {
		return nil
	}
	for attemptCount := 1; damage == nil || isDamage(damage); attemptCount++ {
		g.publishStatus(Status{Waiting: "repairing damaged files; start the other members, which hold the copies"}, route{})
		err := g.tryRepair(ctx, attemptCount >= minRepairAttempts)
		switch {
		case err == nil:
			if damage = g.reopenStore(maxCheckedFileSize); damage == nil {
				return nil
			}
		case !errors.Is(err, errNotRepaired):
			return err
		case damage == nil && attemptCount >= minRepairAttempts:
			return nil // The store opens, and the replica may not meet the damage again.
		case attemptCount&(attemptCount-1) == 0:
			g.log.Warn("repair the replica's files", "attempt_count", attemptCount, "error", err)
		}
		if !wakeup.Sleep(ctx, min(time.Duration(attemptCount)*maintenanceInterval, maxRepairDelay)) {
			return errShutdown
		}
	}
	return damage
}

// tryRepair changes the files and returns nil, or changes nothing.
func (g *Group) tryRepair(ctx context.Context, mayGiveUp bool) error {
	s := g.store
	if s.log == nil && len(s.logRuns) == 0 {
		return g.replaceRaftID() // Nothing is left of the log.
	}
	// This comes before the attempt, so that the attempt can reach the voters that it has seen.
	var isDispensable, areAllUp bool
	if mayGiveUp {
		isDispensable, areAllUp = g.observeVoters(ctx)
	}
	if !areAllUp {
		g.repair.lastAbsenceAt = time.Now()
	}
	if s.log == nil {
		err := g.repairLog(ctx, s.logRuns[len(s.logRuns)-1])
		// Only a running replica can take part in the rebuild that the group then needs.
		isLost := time.Since(g.repair.lastAbsenceAt) > lossTimeout && areAllUp
		if errors.Is(err, errNotRepaired) && (isDispensable || isLost) && ctx.Err() == nil {
			return g.replaceRaftID()
		}
		return err
	}
	base, _ := s.log.GetBounds()
	applied, err := g.fetchState(ctx, s.log.GetMetadata().RaftID, base.Index, g.readApplied().GetIndex())
	switch {
	case err == nil:
		return g.switchToFetchedState(applied)
	case errors.Is(err, errNoStateSource) && isDispensable && ctx.Err() == nil:
		return g.setAside(currentName)
	case errors.Is(err, errNotRepaired) && mayGiveUp && ctx.Err() == nil:
		if isCorrected, err := g.correctBitFlips(); isCorrected || err != nil {
			return err
		}
	}
	return err
}

// observeVoters reports whether a majority of the voters runs under its Raft IDs, and whether all other voters
// run at all. A replica sends no status while it repairs its files, so two cannot count on each other.
func (g *Group) observeVoters(ctx context.Context) (hasMajority, areAllUp bool) {
	for range len(g.inbox) {
		<-g.inbox
	}
	var newest *peerpb.ReplicationMembership
	runningNodes := map[network.Identity]bool{g.config.Self: true}
	runningIDs, timeout := map[uint64]bool{}, time.After(peerTimeout)
	for {
		select {
		case <-ctx.Done():
			return false, false
		case <-timeout:
			voters := listVoters(newest)
			voterCount := len(voters)
			isAnyDown := slices.ContainsFunc(voters, func(voter *peerpb.ReplicationMember) bool {
				return !runningNodes[getIdentity(voter)]
			})
			running := slices.DeleteFunc(voters, func(voter *peerpb.ReplicationMember) bool {
				return !runningIDs[voter.GetRaftId()]
			})
			return len(running) > voterCount/2, voterCount > 1 && !isAnyDown
		case message := <-g.inbox:
			runningIDs[message.status.GetRaftId()], runningNodes[message.from] = true, true
			if message.status.GetMembership().GetVersion() > newest.GetVersion() {
				newest = message.status.GetMembership()
			}
		}
	}
}

// replaceRaftID keeps a readable state and the intact entries that follow it, which are valid but old.
func (g *Group) replaceRaftID() (err error) {
	applied := g.readApplied()
	if applied == nil {
		return g.setAside(currentName)
	}
	base := raftlog.Position{Term: applied.GetTerm(), Index: applied.GetIndex()}
	metadata := raftlog.Metadata{Term: base.Term}
	var entries []*raftpb.Entry
	for _, run := range g.store.logRuns {
		if _, last := run.GetBounds(); hasEntry(run, base.Index, base.Term) {
			if entries, err = run.Entries(base.Index+1, last.Index+1, math.MaxUint64); err != nil {
				return err
			}
			metadata = run.GetMetadata()
		}
	}
	metadata.RaftID, metadata.StateGeneration = newRandomID(), g.store.state.generation
	if err := g.setAside(currentName, logName); err != nil {
		return err
	}
	if err := raftlog.Replace(g.config.Directory.FS, g.getPath(currentName, logName), metadata, base, entries); err != nil {
		return err
	}
	g.isTrusted = true
	return g.config.Directory.SyncDirectory(rootName + "/" + currentName)
}

// setAside closes the store and renames a directory of it. The maintenance worker deletes that later.
func (g *Group) setAside(names ...string) error {
	g.log.Error("setting damaged files aside and rejoining as a learner", "path", g.getPath(names...))
	g.metrics.rejoins.WithLabelValues("damaged").Inc()
	if err := g.closeStore(); err != nil {
		g.log.Warn("close damaged replica", "error", err)
	}
	directory, path := g.config.Directory, g.getPath(fmt.Sprintf("%s%016x", damagedPrefix, newRandomID()))
	err := directory.FS.Rename(g.getPath(names...), path)
	if errors.Is(err, fs.ErrNotExist) {
		err = directory.FS.MkdirAll(path, 0o700) // It keeps the replica from counting as empty.
	}
	if err != nil {
		return fmt.Errorf("set damaged files aside: %w", err)
	}
	return directory.SyncDirectory(rootName)
}
