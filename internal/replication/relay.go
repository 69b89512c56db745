package replication

import (
	"encoding/binary"
	"math"
	"sync"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/peertable"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/relay"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// This file connects package relay, which has the protocol and its invariants, to the mesh.

const (
	// After a proposal has taken slowCommitLatency, its node relays small commands too for slowCommitDuration. Small
	// commands are most of the bytes under a full window, and the leader's links would carry those of all proposers.
	slowCommitLatency  = 75 * time.Millisecond
	slowCommitDuration = 5 * time.Second
	// After its log has lagged for maxRelayedLagDuration, a follower takes no relayed commands until it is current.
	// They would expire before their appends arrive, and fill the links that it needs for the older ones.
	maxRelayedLagDuration = 2 * time.Second
)

// lockedAssembler is shared by the connections' read goroutines, which hash in parallel.
type lockedAssembler struct {
	sync.Mutex
	relay.Assembler
}

func (g *Group) useAssembler(use func(assembler *relay.Assembler, now time.Time)) {
	g.assembler.Lock()
	defer g.assembler.Unlock()
	use(&g.assembler.Assembler, time.Now())
}

func (g *Group) registerRelayHandlers() {
	mesh := g.config.Mesh
	g.assembler.Deliver = func(leader network.Identity, message *raftpb.Message) {
		g.enqueueEnvelope(envelope{from: leader, raft: message})
	}
	g.assembler.Request = func(source network.Identity, index uint64) {
		g.metrics.relayMisses.Inc()
		mesh.Send(source, transport.KindCommandRequest, binary.BigEndian.AppendUint64(nil, index))
	}
	mesh.Handle(transport.KindCompactAppend, g.handleRaftMessage)
	mesh.Handle(transport.KindCommand, g.handleCommand)
	mesh.Handle(transport.KindCommandRequest, g.handleCommandRequest)
}

// selectForwardedKind replaces kind if command is relayed only because commits are slow.
func (g *Group) selectForwardedKind(kind transport.Kind, command []byte) transport.Kind {
	slowCommitAt := g.slowCommitAt.Load()
	if len(command) > transport.MaxControlCommandSize && slowCommitAt != nil && time.Since(*slowCommitAt) < slowCommitDuration {
		return transport.KindProposeRelayed
	}
	return kind
}

// isRelayed reports whether a command that is forwarded as kind also goes straight to the followers.
func (g *Group) isRelayed(kind transport.Kind, command []byte) bool {
	return kind == transport.KindProposeRelayed || len(command) >= g.limits.minRelayedSize
}

// relayCommand sends command to every follower, this replica included.
func (g *Group) relayCommand(leader network.Identity, command []byte) {
	for _, member := range g.GetMemberReports() {
		// A member that sends no status would only accumulate a backlog of expired commands.
		if member.Identity != leader && member.Identity != g.config.Self && member.MaxFormat != 0 && !member.isFetchingCommands {
			g.config.Mesh.Send(member.Identity, transport.KindCommand, command)
		}
	}
	g.handleCommand(g.config.Self, command)
}

func (g *Group) handleCommand(from network.Identity, command []byte) {
	if g.checkSender(from) == nil {
		reference := relay.NewReference(from, command)
		g.useAssembler(func(assembler *relay.Assembler, now time.Time) { assembler.AddCommand(now, reference, command) })
	}
}

func (g *Group) handleCommandRequest(from network.Identity, payload []byte) {
	if g.checkSender(from) == nil && len(payload) == 8 {
		g.enqueueEnvelope(envelope{from: from, requestedIndex: binary.BigEndian.Uint64(payload)})
	}
}

// sendRequestedCommand serves a follower's miss. The follower checks the hash.
func (r *replica) sendRequestedCommand(follower network.Identity, index uint64) {
	if index > r.last.Index || !r.compactor.RecordRequest(follower, index) {
		return
	}
	// An entry that is not in the log yet has not been applied, so its proposal is pending.
	command := r.pending.findCommand(index)
	if command == nil {
		entries, err := r.raftLog.Entries(index, index+1, 0)
		if err != nil {
			return
		}
		command = entries[0].GetData()
	}
	r.group.config.Mesh.Send(follower, transport.KindCommand, command)
}

// sendAppend sends a MsgApp in its compact form if possible, and reports whether it is queued.
func (r *replica) sendAppend(p *peertable.Peer, message *raftpb.Message) bool {
	mesh := r.group.config.Mesh
	r.trimRepeatedProbe(p.Identity, message)
	lastFetchedIndex := r.commitIndex // A current follower gets an entry before its commit.
	if p.Status.GetIsFetchingCommands() {
		lastFetchedIndex = math.MaxUint64
	}
	if compact := r.compactor.CompactForFetching(time.Now(), message, lastFetchedIndex); compact != nil {
		return mesh.Send(p.Identity, transport.KindCompactAppend, peerpb.MustMarshal(compact))
	}
	return mesh.Send(p.Identity, transport.KindRaftMessage, peerpb.MustMarshal(message))
}

func (r *replica) isFetchingCommands() bool {
	return time.Duration(r.laggingTickCount)*tickInterval >= maxRelayedLagDuration
}

// tickAssembler runs on every tick.
func (r *replica) tickAssembler() {
	var leaderCommitIndex uint64
	if leader := r.peers.FindByRaftID(r.leaderID); leader != nil {
		leaderCommitIndex = leader.Status.GetCommitIndex()
	}
	if r.laggingTickCount++; !r.logLag.checkLag(leaderCommitIndex, r.last.Index) {
		r.laggingTickCount = 0
	}
	roundTrip, lastIndexes := r.getFarthestRoundTrip(), map[network.Identity]uint64{}
	for _, p := range r.peers.ListLive() {
		if p.Status.GetLastTerm() == r.term && !p.Status.GetIsDiskStalled() {
			lastIndexes[p.Identity] = p.Status.GetLastIndex()
		}
	}
	r.group.useAssembler(func(assembler *relay.Assembler, now time.Time) {
		assembler.SetSources(lastIndexes)
		assembler.Tick(now, roundTrip)
	})
}
