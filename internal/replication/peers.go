package replication

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/election"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/membership"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/relay"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// This file receives peers' messages, and connects package peertable to the replica.

// envelope holds a Raft message, a status, or the index of a command that a follower requests.
type envelope struct {
	from           network.Identity
	raft           *raftpb.Message
	status         *peerpb.ReplicationStatus
	requestedIndex uint64
	// isSurveyOnly marks the status of a sender that checkSender refuses.
	isSurveyOnly bool
}

// statusSchedule decides when every peer gets a status.
type statusSchedule struct {
	tickCount      int
	isBroadcastDue bool
	lastSummary    statusSummary
	// logLag is lagDetector for the log. laggingTickCount is for how many ticks it has reported a lag.
	logLag           lagDetector
	laggingTickCount int
}

// statusSummary holds the values whose change is sent at once.
type statusSummary struct {
	term, durableTerm, leaderID, fenceTerm, membershipVersion uint64
	lossyPeerCount                                            int
	isAdmitted, isVerified, isLeaderReady, isCaughtUp         bool
	isFetchingCommands                                        bool
}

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
	isSurveyOnly := g.checkSender(from) != nil
	if (!isSurveyOnly || g.isSurveyedMember(from)) && proto.Unmarshal(payload, status) == nil && status.GetRaftId() != 0 && from != g.config.Self &&
		membership.IsWellFormed(status.GetMembership()) && membership.IsWellFormed(status.GetPendingMembership()) {
		g.enqueueEnvelope(envelope{from: from, status: status, isSurveyOnly: isSurveyOnly})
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
	p, mesh := r.peers.FindByRaftID(message.GetTo()), r.group.config.Mesh
	switch {
	case message.GetType() == raftpb.MsgApp:
		if p == nil || !r.sendAppend(p, message) {
			r.node.ReportUnreachable(message.GetTo())
		}
	case p == nil:
	default:
		// Behind commands, heartbeats would look like a silent leader, and votes and acknowledgements would come late.
		mesh.SendUrgent(p.Identity, transport.KindRaftMessage, peerpb.MustMarshal(message))
	}
}

func (r *replica) receiveStatus(from network.Identity, status *peerpb.ReplicationStatus, isSurveyOnly bool) {
	if isSurveyOnly {
		// A foreign peer takes no part in Raft, and its membership is not adopted.
		r.peers.RecordStatus(from, status, true)
		return
	}
	isForeign := r.isForeign(status.GetMembership())
	if !isForeign && r.rejectIncompatiblePeer(from, status) {
		return
	}
	if isForeign && r.peers.FindForeign(from) == nil {
		r.log.Warn("a peer's data belongs to another bootstrap or rebuild of the group", "peer", from)
	}
	p, previous := r.peers.RecordStatus(from, status, isForeign)
	if p == nil {
		return
	}
	if isForeign {
		r.handleForeignPeer(p)
		return
	}
	if membership.IsNewer(status.GetMembership(), r.peerMembership) {
		r.peerMembership = status.GetMembership()
	}
	r.handleLeaderStepDown(previous, status)
	r.election.RecordStatus(time.Now(), status.GetIncarnation())
	r.election.RecordOutgoingLateness(status.GetRaftId(), election.Lateness{Mean: time.Duration(status.GetMeanLateness()), GapCount: status.GetGapCount()})
}

func (r *replica) sendStatuses() {
	if r.isReplaying() {
		return
	}
	summary := statusSummary{r.term, r.storage.durableTerm, r.leaderID, r.recovery.GetRequestedFenceTerm(), r.membership.GetVersion(), len(r.election.ListLossyPeers()), r.recovery.IsAdmitted(), r.recovery.IsVerified(), r.isLeaderReady(), r.isCaughtUp, r.isFetchingCommands()}
	if !r.isBroadcastDue && summary == r.lastSummary {
		for p := range r.peers.AllWithForeign() {
			if p.IsReplyDue() {
				r.sendStatus(p.Identity)
			}
		}
		return
	}
	r.isBroadcastDue, r.lastSummary = false, summary
	for identity := range r.listRecipients() {
		r.sendStatus(identity)
	}
}

// listRecipients returns everyone who may need this replica's status. That includes
// the non-voting members and the peers of other generations, because any of them may have the newest log in a survey.
func (r *replica) listRecipients() map[network.Identity]bool {
	desired, _ := r.group.getDesiredMembers()
	recipients := make(map[network.Identity]bool)
	for _, member := range desired {
		recipients[member.Identity] = true
	}
	for _, member := range r.getNewestMembership().GetMembers() {
		recipients[membership.GetIdentity(member)] = true
	}
	for _, voter := range r.listVotersAheadOfLog() {
		recipients[voter] = true
	}
	for _, member := range r.listRemovedMembersAheadOfLog() {
		recipients[member] = true
	}
	for p := range r.peers.AllWithForeign() {
		if p.GetSilence() < peerTimeout {
			recipients[p.Identity] = true
		}
	}
	delete(recipients, r.group.config.Self)
	return recipients
}

func (r *replica) sendStatus(to network.Identity) {
	estimate := r.computeEstimate()
	status := &peerpb.ReplicationStatus{
		RaftId:             r.id,
		Term:               r.term,
		DurableTerm:        r.storage.durableTerm,
		Horizon:            r.getHorizon(),
		LastTerm:           r.last.Term,
		LastIndex:          r.last.Index,
		AppliedTerm:        r.applied.GetTerm(),
		AppliedIndex:       r.applied.GetIndex(),
		LeaderId:           r.leaderID,
		IsAdmitted:         r.recovery.IsAdmitted(),
		IsVerified:         r.recovery.IsVerified(),
		CanCampaign:        r.canCampaign(),
		IsCaughtUp:         r.isCaughtUp,
		IsLowOnSpace:       r.maintainer.isLowOnSpace.Load(),
		FenceTerm:          r.recovery.GetRequestedFenceTerm(),
		IsEmpty:            r.isEmpty(),
		MayBootstrap:       r.group.config.Bootstrap,
		Membership:         r.membership,
		PendingMembership:  r.pendingMembership,
		ProposalRate:       r.placement.GetProposalRate(),
		LeaderLatency:      int64(estimate.Latency),
		ReachableRate:      estimate.ReachableRate,
		Delay:              int64(r.election.GetDelay()),
		LossyRaftIds:       r.election.ListLossyPeers(),
		IsFetchingCommands: r.isFetchingCommands(),
		IsDiskStalled:      r.isDiskStalled(),
		IsCheckingState:    !r.group.repairer.IsStateChecked(),
		MaxFormat:          r.group.config.MaxFormat,
		Settings:           r.group.config.Settings,
	}
	r.peers.FillStatus(to, status)
	p := r.peers.FindByIdentity(to)
	if p != nil {
		lateness := r.election.GetIncomingLateness(p.Status.GetRaftId())
		status.MeanLateness, status.GapCount = int64(lateness.Mean), lateness.GapCount
	}
	if p != nil && r.isLeaderReady() {
		status.CommitIndex = r.commitIndex
		status.MatchIndex = r.getProgress()[p.Status.GetRaftId()].Match
		status.MatchTerm = r.getLeaderEntryTerm(status.MatchIndex)
	}
	r.group.config.Mesh.Send(to, transport.KindReplicaStatus, peerpb.MustMarshal(status))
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
