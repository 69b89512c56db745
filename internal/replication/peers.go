package replication

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/raftlog"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/relay"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// Replicas exchange statuses beside Raft. A status maps an authenticated
// identity to a Raft ID, measures the round trip, and carries the facts that
// elections, recovery and bootstrap decide on.

// envelope holds a Raft message, a status, or the index of a command that a follower requests.
type envelope struct {
	from           network.Identity
	raft           *raftpb.Message
	status         *peerpb.ReplicationStatus
	requestedIndex uint64
}

type peer struct {
	identity   network.Identity
	status     *peerpb.ReplicationStatus
	receivedAt time.Time
	isReplyDue bool
	// fenceRequestedAt is when status.FenceTerm took its value.
	fenceRequestedAt time.Time
	// roundTrips holds recent samples. Their minimum excludes pauses.
	roundTrips []time.Duration
	// lastLargeAppend is the leader's term and the preceding index of the last large append that the peer was sent.
	lastLargeAppend raftlog.Position
	// transfer is set while a snapshot is being sent to the peer.
	transfer *snapshotTransfer
}

type peerTable struct {
	peers          map[network.Identity]*peer
	tickCount      int
	isBroadcastDue bool
	lastSummary    statusSummary
	// foreignPeers holds the replicas of other generations, which take no part in Raft.
	foreignPeers map[network.Identity]*peer
}

// statusSummary holds the values whose change is sent at once.
type statusSummary struct {
	term, durableTerm, leaderID, fenceTerm, membershipVersion uint64
	isAdmitted, isVerified, isLeaderReady, isCaughtUp         bool
}

func (p *peer) getLast() raftlog.Position {
	return raftlog.Position{Term: p.status.GetLastTerm(), Index: p.status.GetLastIndex()}
}

// getRoundTrip returns 0 until the peer has answered a status.
func (p *peer) getRoundTrip() time.Duration {
	if len(p.roundTrips) == 0 {
		return 0
	}
	return slices.Min(p.roundTrips)
}

func (p *peer) claimsLeadership() bool { return p.status.GetLeaderId() == p.status.GetRaftId() }

func (g *Group) handleRaftMessage(from network.Identity, payload []byte) {
	message := &raftpb.Message{}
	if g.checkSender(from) != nil || proto.Unmarshal(payload, message) != nil {
		return
	}
	switch message.GetType() {
	case raftpb.MsgApp:
		// Only appends wait for missing commands, so a miss never looks like a silent leader.
		g.useAssembler(func(assembler *relay.Assembler, now time.Time) { assembler.AddAppend(now, from, message) })
	case raftpb.MsgAppResp, raftpb.MsgHeartbeat, raftpb.MsgHeartbeatResp, raftpb.MsgTimeoutNow,
		raftpb.MsgVote, raftpb.MsgVoteResp, raftpb.MsgPreVote, raftpb.MsgPreVoteResp:
		g.enqueueEnvelope(envelope{from: from, raft: message})
	}
}

func (g *Group) handleStatus(from network.Identity, payload []byte) {
	status := &peerpb.ReplicationStatus{}
	if g.checkSender(from) == nil && proto.Unmarshal(payload, status) == nil && status.GetRaftId() != 0 && from != g.config.Self &&
		isWellFormed(status.GetMembership()) && isWellFormed(status.GetPendingMembership()) {
		g.enqueueEnvelope(envelope{from: from, status: status})
	}
}

func (g *Group) enqueueEnvelope(message envelope) {
	select {
	case g.inbox <- message:
	default:
		g.metrics.droppedMessages.Inc()
	}
}

func (r *replica) sendRaftMessage(message *raftpb.Message) {
	p, mesh := r.findPeer(message.GetTo()), r.group.config.Mesh
	switch {
	case message.GetType() == raftpb.MsgApp:
		if p == nil || !r.sendAppend(p, message) {
			r.node.ReportUnreachable(message.GetTo())
		}
	case p == nil:
	default:
		// Behind commands, heartbeats would look like a silent leader, and votes and acknowledgements would come late.
		mesh.SendUrgent(p.identity, transport.KindRaftMessage, marshalMessage(message))
	}
}

// findPeer returns the peer that currently has a Raft ID, or nil.
func (r *replica) findPeer(raftID uint64) *peer {
	for _, p := range r.peers {
		if p.status.GetRaftId() == raftID {
			return p
		}
	}
	return nil
}

// findAnyPeer returns the peer with identity, of whatever generation, or nil.
func (r *replica) findAnyPeer(identity network.Identity) *peer {
	return cmp.Or(r.peers[identity], r.foreignPeers[identity])
}

// isLive reports whether p is reachable and its status was built after this
// replica started. p may be nil.
func (r *replica) isLive(p *peer) bool {
	return p != nil && p.status.GetEchoIncarnation() == r.incarnation &&
		time.Since(p.receivedAt) < peerTimeout && r.group.config.Mesh.IsConnected(p.identity)
}

func (r *replica) listLivePeers() []*peer {
	return slices.DeleteFunc(slices.Collect(maps.Values(r.peers)), func(p *peer) bool { return !r.isLive(p) })
}

func (r *replica) receiveStatus(from network.Identity, status *peerpb.ReplicationStatus) {
	isForeign := r.isForeign(status.GetMembership())
	if !isForeign && r.rejectIncompatiblePeer(from, status) {
		return
	}
	p := cmp.Or(r.findAnyPeer(from), &peer{identity: from})
	previous := p.status
	if status.GetIncarnation() == previous.GetIncarnation() && status.GetSentAt() < previous.GetSentAt() {
		return
	}
	p.status, p.receivedAt = status, time.Now()
	if status.GetIncarnation() != previous.GetIncarnation() || status.GetEchoIncarnation() != previous.GetEchoIncarnation() {
		p.isReplyDue = true
	}
	if status.GetFenceTerm() != previous.GetFenceTerm() {
		p.fenceRequestedAt = p.receivedAt
	}
	if status.GetEchoIncarnation() == r.incarnation {
		const sampleCount = 16
		p.roundTrips = append(p.roundTrips[max(0, len(p.roundTrips)-sampleCount+1):], max(0, time.Since(r.startedAt)-time.Duration(status.GetEchoSentAt())))
	}
	delete(r.lost, from)
	if isForeign {
		r.handleForeignPeer(p)
		return
	}
	r.peers[from] = p
	delete(r.foreignPeers, from)
	if isNewer(status.GetMembership(), r.peerMembership) {
		r.peerMembership = status.GetMembership()
	}
	r.handleLeaderStepDown(previous, status)
	r.election.RecordStatus(p.receivedAt, status.GetIncarnation())
}

func (r *replica) sendStatuses() {
	if r.isReplaying() {
		return
	}
	summary := statusSummary{r.term, r.storage.durableTerm, r.leaderID, r.recovery.GetRequestedFenceTerm(), r.membership.GetVersion(), r.recovery.IsAdmitted(), r.recovery.IsVerified(), r.isLeaderReady(), r.isCaughtUp}
	if !r.isBroadcastDue && summary == r.lastSummary {
		for _, p := range r.peers {
			if p.isReplyDue {
				r.sendStatus(p.identity)
			}
		}
		return
	}
	r.isBroadcastDue, r.lastSummary = false, summary
	for identity := range r.listRecipients() {
		r.sendStatus(identity)
	}
}

// listRecipients returns everyone who may need this replica's status. Two
// non-voting members do not need each other's.
func (r *replica) listRecipients() map[network.Identity]bool {
	self := r.group.config.Self
	desired, _ := r.group.getDesiredMembers()
	own, _ := findMember(desired, self)
	recipients := make(map[network.Identity]bool)
	for _, member := range desired {
		if !own.NonVoting || !member.NonVoting || r.membership == nil {
			recipients[member.Identity] = true
		}
	}
	for _, member := range r.getNewestMembership().GetMembers() {
		if !own.NonVoting || member.GetIsVoter() {
			recipients[getIdentity(member)] = true
		}
	}
	for identity, p := range r.peers {
		isRecent := time.Since(p.receivedAt) < peerTimeout
		if isRecent && (!own.NonVoting || p.status.GetMembership() == nil || isVoter(r.membership, r.id)) {
			recipients[identity] = true
		}
	}
	delete(recipients, self)
	return recipients
}

func (r *replica) sendStatus(to network.Identity) {
	estimate := r.computeEstimate()
	status := &peerpb.ReplicationStatus{
		Incarnation:       r.incarnation,
		RaftId:            r.id,
		SentAt:            int64(time.Since(r.startedAt)),
		Term:              r.term,
		DurableTerm:       r.storage.durableTerm,
		Horizon:           r.getHorizon(),
		LastTerm:          r.last.Term,
		LastIndex:         r.last.Index,
		LeaderId:          r.leaderID,
		IsAdmitted:        r.recovery.IsAdmitted(),
		IsVerified:        r.recovery.IsVerified(),
		CanCampaign:       r.canCampaign(),
		IsCaughtUp:        r.isCaughtUp,
		IsLowOnSpace:      r.isLowOnSpace.Load(),
		FenceTerm:         r.recovery.GetRequestedFenceTerm(),
		IsEmpty:           r.isEmpty(),
		MayBootstrap:      r.group.config.Bootstrap,
		Membership:        r.membership,
		PendingMembership: r.pendingMembership,
		ProposalRate:      r.placement.GetProposalRate(),
		LeaderLatency:     int64(estimate.Latency),
		ReachableRate:     estimate.ReachableRate,
		IsCheckingState:   !r.group.repairer.isStateChecked.Load(),
		MaxFormat:         r.group.config.MaxFormat,
		Settings:          r.group.config.Settings,
	}
	for identity := range r.lost {
		status.Lost = append(status.Lost, identity[:])
	}
	if p := r.findAnyPeer(to); p != nil {
		p.isReplyDue = false
		status.EchoIncarnation = p.status.GetIncarnation()
		status.EchoSentAt = p.status.GetSentAt() + int64(time.Since(p.receivedAt))
		if r.isLeaderReady() && r.peers[to] == p {
			status.CommitIndex = r.commitIndex
			status.MatchIndex = r.getProgress()[p.status.GetRaftId()].Match
			status.MatchTerm = r.getLeaderEntryTerm(status.MatchIndex)
		}
	}
	r.group.config.Mesh.Send(to, transport.KindReplicaStatus, marshalMessage(status))
}

// getLeaderEntryTerm returns the term of a ready leader's entry, or 0 if the
// entry is compacted. Entries after the applied one are of the leader's term.
func (r *replica) getLeaderEntryTerm(index uint64) uint64 {
	if index >= r.applied.GetIndex() {
		return r.term
	}
	term, _ := r.raftLog.Term(index)
	return term
}
