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
// repair has failed and a majority of the voters runs without it. That majority holds
// every committed entry.

const (
	repairCallTimeout = pinTimeout + 3*time.Second
	maxRepairDelay    = 5 * time.Second
	// minRepairAttempts outlasts a peer's restart of its own replica.
	minRepairAttempts = 3
)

// The values of the label of the metric of repairs.
const (
	repairFromParity     = "parity"
	repairStateFromPeers = "state"
	repairLogFromPeers   = "log"
)

// errNotRepaired marks the failure of a repair that a later attempt may complete.
var errNotRepaired = errors.New("not repaired")

type repairHandler = func(ctx context.Context, request []byte) ([]byte, error)

// repairState is the part of a Group that repairs use.
type repairState struct {
	// openDamage is what Open has found.
	openDamage      error
	handlers        map[transport.Kind]repairHandler
	filesRepairedAt atomic.Pointer[time.Time]

	logMutex sync.RWMutex
	// logRuns is the open log, or the runs of a damaged one.
	logRuns []*raftlog.Log
}

func (g *Group) registerRepairHandlers() {
	g.repair.handlers = map[transport.Kind]repairHandler{
		transport.KindPinState:     newRepairHandler(g.pinState),
		transport.KindFetchRange:   newRepairHandler(g.readPinnedRange),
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

func newRepairHandler[Request, Response proto.Message](handle func(context.Context, Request) (Response, error)) repairHandler {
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

func (g *Group) callSource(ctx context.Context, source network.Identity, kind transport.Kind, request, response proto.Message) (err error) {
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
	isDispensable := mayGiveUp && g.waitForOtherMajority(ctx)
	if s.log == nil {
		err := g.repairLog(ctx, s.logRuns[len(s.logRuns)-1])
		if errors.Is(err, errNotRepaired) && isDispensable && ctx.Err() == nil {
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
	}
	return err
}

// waitForOtherMajority reports whether a majority of the voters runs under its Raft IDs. A
// replica sends no status while it repairs its files, so two cannot count on each other.
func (g *Group) waitForOtherMajority(ctx context.Context) bool {
	for range len(g.inbox) {
		<-g.inbox
	}
	var newest *peerpb.ReplicationMembership
	runningIDs, timeout := map[uint64]bool{}, time.After(peerTimeout)
	for {
		select {
		case <-ctx.Done():
			return false
		case <-timeout:
			voters := listVoters(newest)
			voterCount := len(voters)
			running := slices.DeleteFunc(voters, func(voter *peerpb.ReplicationMember) bool { return !runningIDs[voter.GetRaftId()] })
			return len(running) > voterCount/2
		case message := <-g.inbox:
			runningIDs[message.status.GetRaftId()] = true
			if message.status.GetMembership().GetVersion() > newest.GetVersion() {
				newest = message.status.GetMembership()
			}
		}
	}
}

// replaceRaftID starts an empty log under a new Raft ID. It keeps a readable state, which is valid but old.
func (g *Group) replaceRaftID() error {
	if g.readApplied() == nil {
		return g.setAside(currentName)
	}
	metadata := raftlog.Metadata{RaftID: newRandomID(), StateGeneration: g.store.state.generation}
	if err := g.setAside(currentName, logName); err != nil {
		return err
	}
	if err := raftlog.Create(g.config.Directory.FS, g.getPath(currentName, logName), metadata); err != nil {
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
