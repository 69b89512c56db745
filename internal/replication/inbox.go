package replication

import (
	"encoding/binary"
	"sync"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/core"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/membership"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/relay"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// inbox parses the peers' messages on the connections' read goroutines, and queues them for the replica. It also
// connects package relay, which has the protocol and its invariants, to the mesh. It is safe for concurrent use.
type inbox struct {
	self      network.Identity
	mesh      Mesh
	access    *membership.AccessList
	metrics   *metrics
	envelopes chan core.Envelope

	mutex     sync.Mutex
	assembler relay.Assembler
}

func (i *inbox) registerHandlers() {
	i.assembler.Deliver = func(leader network.Identity, message *raftpb.Message) {
		i.enqueueEnvelope(core.Envelope{From: leader, Raft: message})
	}
	i.assembler.Request = func(source network.Identity, index uint64) {
		i.metrics.relayMisses.Inc()
		i.mesh.Send(source, transport.KindCommandRequest, binary.BigEndian.AppendUint64(nil, index))
	}
	i.mesh.Handle(transport.KindReplicaStatus, i.handleStatus)
	i.mesh.Handle(transport.KindRaftMessage, i.handleRaftMessage)
	i.mesh.Handle(transport.KindCompactAppend, i.handleRaftMessage)
	i.mesh.Handle(transport.KindCommand, i.handleCommand)
	i.mesh.Handle(transport.KindCommandRequest, i.handleCommandRequest)
	i.mesh.HandleDisconnect(func(peer network.Identity) {
		if i.access.MayParticipate(peer) {
			i.enqueueEnvelope(core.Envelope{From: peer, IsDisconnect: true})
		}
	})
}

func (i *inbox) useAssembler(use func(assembler *relay.Assembler, now time.Time)) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	use(&i.assembler, time.Now())
}

func (i *inbox) handleRaftMessage(from network.Identity, payload []byte) {
	message := &raftpb.Message{}
	if !i.access.MayParticipate(from) || proto.Unmarshal(payload, message) != nil {
		return
	}
	switch message.GetType() {
	case raftpb.MsgApp:
		// Only appends wait for missing commands, so a miss never looks like a silent leader.
		i.useAssembler(func(assembler *relay.Assembler, now time.Time) { assembler.AddAppend(now, from, message) })
	case raftpb.MsgAppResp, raftpb.MsgHeartbeat, raftpb.MsgHeartbeatResp, raftpb.MsgTimeoutNow,
		raftpb.MsgVote, raftpb.MsgVoteResp, raftpb.MsgPreVote, raftpb.MsgPreVoteResp:
		i.enqueueEnvelope(core.Envelope{From: from, Raft: message})
	}
}

func (i *inbox) handleStatus(from network.Identity, payload []byte) {
	status := &peerpb.ReplicationStatus{}
	if i.access.MaySendStatus(from) && proto.Unmarshal(payload, status) == nil && status.GetRaftId() != 0 && from != i.self &&
		membership.IsWellFormed(status.GetMembership()) && membership.IsWellFormed(status.GetPendingMembership()) {
		i.enqueueEnvelope(core.Envelope{From: from, Status: status, IsCandidateOnly: !i.access.MayParticipate(from)})
	}
}

func (i *inbox) enqueueEnvelope(message core.Envelope) {
	select {
	case i.envelopes <- message:
	default:
		i.metrics.droppedMessages.Inc()
	}
}

// relayCommand sends command to every follower, this replica included.
func (i *inbox) relayCommand(members []MemberReport, leader network.Identity, command []byte) {
	for _, member := range members {
		// A member that sends no status would only accumulate a backlog of expired commands.
		if member.Identity != leader && member.Identity != i.self && member.MaxFormat != 0 && !member.IsFetchingCommands {
			i.mesh.Send(member.Identity, transport.KindCommand, command)
		}
	}
	i.handleCommand(i.self, command)
}

func (i *inbox) handleCommand(from network.Identity, command []byte) {
	if i.access.MayParticipate(from) {
		reference := relay.NewReference(from, command)
		i.useAssembler(func(assembler *relay.Assembler, now time.Time) { assembler.AddCommand(now, reference, command) })
	}
}

func (i *inbox) handleCommandRequest(from network.Identity, payload []byte) {
	if i.access.MayParticipate(from) && len(payload) == 8 {
		i.enqueueEnvelope(core.Envelope{From: from, RequestedIndex: binary.BigEndian.Uint64(payload)})
	}
}
