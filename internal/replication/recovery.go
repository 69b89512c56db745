package replication

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tuvalo-exchange/tuvalo/internal/replication/membership"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/raftlog"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/recovery"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/store"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// This file connects package recovery, which has the rules and their reasons, to the replica.

type recoveryState struct {
	recovery   *recovery.Machine
	isCaughtUp bool
}

func (r *replica) getHorizon() uint64 { return max(r.term, r.storage.metadata.Horizon) }

// admitMessage reports whether Raft may see message, which it may modify.
func (r *replica) admitMessage(message *raftpb.Message) bool {
	if !r.recovery.IsAdmitted() || r.isReplaying() || r.isFenced() || r.rejoinIfDiverged(message) {
		return false
	}
	switch message.GetType() {
	case raftpb.MsgVote, raftpb.MsgPreVote:
		last := raftlog.Position{Term: message.GetLogTerm(), Index: message.GetIndex()}
		return r.recovery.MayVote(message.GetTerm(), last) && r.mayLead(last)
	case raftpb.MsgTimeoutNow:
		return r.canCampaign()
	case raftpb.MsgHeartbeat:
		// Raft commits a heartbeat's index unchecked, and panics if the log is
		// shorter. An entry of the leader's term proves that the logs match.
		if term, err := r.raftLog.Term(message.GetCommit()); err != nil || term != message.GetTerm() {
			message.Commit = nil
		}
	}
	return true
}

func (r *replica) advanceRecovery() {
	wasVerified := r.recovery.IsVerified()
	decision := r.recovery.Step(r.buildRecoveryView())
	r.advanceTerm(decision.Term)
	if decision.Rejoin == recovery.RejoinDiverged {
		r.discardDivergedFiles()
	} else if decision.Rejoin != "" {
		r.rejoinAsLearner(decision.Rejoin)
	} else if !wasVerified && r.recovery.IsVerified() {
		r.log.Info("log is verified against the peers", "last_index", r.last.Index, "term", r.term)
	}
}

func (r *replica) rejoinAsLearner(reason recovery.RejoinReason) {
	r.log.Warn("rejoining as a learner under a new Raft ID", "reason", reason, "last_index", r.last.Index)
	r.group.metrics.rejoins.WithLabelValues(string(reason)).Inc()
	r.stop(&store.RestartError{Change: r.group.store.RenewRaftID})
}

func (r *replica) buildRecoveryView() recovery.View {
	view := recovery.View{
		RaftID: r.id, Term: r.term, Horizon: r.getHorizon(), Last: r.last, Now: time.Now(),
		HasLeader: r.leaderID != raft.None, IsLeader: r.isLeader(), Uptime: time.Since(r.startedAt), External: r.viewWitness(),
	}
	desired, _ := r.group.getDesiredMembers()
	view.HasSilentJoiningVoter = !view.HasLeader && slices.ContainsFunc(desired, r.isSilentJoiningVoter)
	for _, m := range r.listPossibleMemberships() {
		var voters []recovery.Voter
		for _, voter := range membership.ListVoters(m) {
			isGone := r.isSuperseded(voter) || r.isLost(membership.GetIdentity(voter))
			isLeaving := !slices.Contains(desired, Member{Identity: membership.GetIdentity(voter)})
			voters = append(voters, recovery.Voter{RaftID: voter.GetRaftId(), IsGone: isGone, IsLeaving: isLeaving})
		}
		view.Memberships = append(view.Memberships, voters)
	}
	for _, p := range r.peers.ListLive() {
		status := p.Status
		view.Peers = append(view.Peers, recovery.Peer{
			RaftID: status.GetRaftId(), Term: status.GetTerm(), DurableTerm: status.GetDurableTerm(),
			Horizon: status.GetHorizon(), Last: p.GetLast(), IsVerified: status.GetIsVerified(),
			KnowsPromotion: membership.IsVoter(status.GetMembership(), status.GetRaftId()), ClaimsLeadership: p.ClaimsLeadership(),
			IsDiskStalled: status.GetIsDiskStalled(),
			FenceTerm:     status.GetFenceTerm(), FenceAge: p.GetFenceAge(), Leader: r.readLeaderReport(status),
		})
	}
	return view
}

func (r *replica) isSilentJoiningVoter(member Member) bool {
	return !member.NonVoting && !slices.Contains(membership.ListVoterIdentities(r.getNewestMembership(), 0), member.Identity) &&
		r.listRunningReplicas()[member.Identity] == nil && !r.isLost(member.Identity)
}

// listAwaitedJoiningVoters returns the roster's voters that an admission may wait for, although no membership has to list them.
func (r *replica) listAwaitedJoiningVoters() (awaited []network.Identity) {
	desired, _ := r.group.getDesiredMembers()
	for _, member := range desired {
		if r.leaderID == raft.None && r.membership != nil && !r.viewWitness().IsRequired() && r.isSilentJoiningVoter(member) {
			awaited = append(awaited, member.Identity)
		}
	}
	return awaited
}

// readLeaderReport returns nil unless status is that of a ready leader.
func (r *replica) readLeaderReport(status *peerpb.ReplicationStatus) *recovery.LeaderReport {
	if status.GetCommitIndex() == 0 {
		return nil
	}
	isMember := membership.FindReplica(status.GetMembership(), r.id) != nil || membership.FindReplica(status.GetPendingMembership(), r.id) != nil
	// A compacted entry, here or at the leader, has no term to compare.
	term, err := r.raftLog.Term(status.GetMatchIndex())
	hasOtherTerm := err == nil && status.GetMatchTerm() != 0 && term != status.GetMatchTerm()
	return &recovery.LeaderReport{
		CommitIndex:    status.GetCommitIndex(),
		IsRemoved:      !isMember && status.GetMembership().GetVersion() >= r.getNewestMembership().GetVersion(),
		IsMatchMissing: errors.Is(err, raft.ErrUnavailable) || hasOtherTerm,
	}
}

func (r *replica) updateCaughtUp() {
	if r.isCaughtUp || !r.recovery.IsVerified() || membership.FindReplica(r.applied.GetMembership(), r.id) == nil {
		return
	}
	r.isCaughtUp = r.isLeaderReady() || r.recovery.HasCaughtUp(r.applied.GetIndex())
}

func (r *replica) declareLost(identity network.Identity) error {
	switch {
	case identity == r.group.config.Self || r.peers.IsRunning(identity):
		return fmt.Errorf("declare %s lost: the node is running", identity)
	case slices.Contains(r.listAwaitedJoiningVoters(), identity):
	case !slices.ContainsFunc(r.listPossibleMemberships(), func(m *peerpb.ReplicationMembership) bool { return membership.HasIdentity(m, identity) }):
		return fmt.Errorf("declare %s lost: not a member of the %s group", identity, r.group.config.Name)
	}
	r.log.Warn("peer is declared lost", "peer", identity)
	r.peers.DeclareLost(identity)
	r.isBroadcastDue = true
	return nil
}

// IsLost reports whether identity is unreachable and declared lost at any node.
func (r *replica) isLost(identity network.Identity) bool {
	return identity != r.group.config.Self && r.peers.IsLost(identity)
}
