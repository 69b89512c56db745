package replication

import (
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tuvalo-exchange/tuvalo/internal/replication/election"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/membership"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
)

// This file connects package election, which has the rules and their reasons, to the replica.

// getFarthestRoundTrip returns the round trip to the farthest voter.
func (r *replica) getFarthestRoundTrip() (roundTrip time.Duration) {
	for p := range r.peers.All() {
		if membership.IsVoter(r.membership, p.Status.GetRaftId()) {
			roundTrip = max(roundTrip, p.GetRoundTrip())
		}
	}
	return roundTrip
}

func (r *replica) checkLeaderTimeout() {
	if r.leaderID == raft.None {
		return
	}
	incarnation, isConnected := uint64(0), false
	if leader := r.peers.FindByRaftID(r.leaderID); leader != nil {
		incarnation, isConnected = leader.Status.GetIncarnation(), r.group.config.Mesh.IsConnected(leader.Identity)
	}
	if silence, hasFailed := r.election.CheckLeader(incarnation, isConnected); hasFailed {
		r.log.Warn("leader is not responding", "silence", silence, "is_disconnected", !isConnected)
		r.placement.RecordLeaderFailure()
		r.forgetLeader()
	} else if r.hasLossyLinks(r.leaderID) {
		r.log.Warn("the leader's links to a majority lose packets")
		r.forgetLeader()
	}
}

// tickRaft sends the heartbeats. Under packet loss it advances Raft's clock at half the rate, which doubles checkQuorumTimeout.
func (r *replica) tickRaft() {
	if r.election.IsEveryMajorityLossy() && r.tickCount%2 == 0 {
		r.stepMessage(&raftpb.Message{Type: raftpb.MsgBeat.Enum(), From: new(raft.LocalAppendThread)})
		return
	}
	r.node.Tick()
}

// recordLateness runs on every tick.
func (r *replica) recordLateness() {
	samples := map[uint64]time.Duration{}
	for p := range r.peers.All() {
		if membership.IsVoter(r.membership, p.Status.GetRaftId()) {
			samples[p.Status.GetRaftId()] = max(0, p.GetSilence()-statusInterval-tickInterval)
		}
	}
	r.election.RecordLateness(samples)
	isSelfReported := r.hasLossyLinks(r.id)
	for raftID := range samples {
		if isSelfReported || r.hasLossyLinks(raftID) {
			r.election.ResetGapCount(raftID)
		}
	}
}

// hasLossyLinks reports whether a majority of the voters has lossy links to raftID, and could elect one of its own.
func (r *replica) hasLossyLinks(raftID uint64) bool {
	reporterCount := 0
	if slices.Contains(r.election.ListLossyPeers(), raftID) && r.canCampaign() {
		reporterCount++
	}
	for p := range r.peers.All() {
		if slices.Contains(p.Status.GetLossyRaftIds(), raftID) && p.Status.GetCanCampaign() && r.peers.IsLive(p) &&
			membership.IsVoter(r.membership, p.Status.GetRaftId()) {
			reporterCount++
		}
	}
	return reporterCount > 0 && reporterCount > len(membership.ListVoters(r.membership))/2
}

// handleLeaderStepDown forgets a leader whose status shows that it has restarted or stepped down.
func (r *replica) handleLeaderStepDown(previous, status *peerpb.ReplicationStatus) {
	wasLeader := r.leaderID != raft.None && previous.GetRaftId() == r.leaderID && previous.GetLeaderId() == r.leaderID
	if wasLeader && status.GetLeaderId() != r.leaderID {
		r.forgetLeader()
	}
}

func (r *replica) forgetLeader() {
	_ = r.node.ForgetLeader() // Fails only with lease-based reads.
}

// isDiskStalled needs a timeout only for a slow disk. A full one says so itself.
func (r *replica) isDiskStalled() bool {
	return r.storage.getAppendDuration() > diskStallTimeout || r.group.config.Directory.IsBlocked()
}

// checkLeaderProgress deposes a leader that still sends heartbeats but holds up the group.
func (r *replica) checkLeaderProgress() {
	switch {
	case r.isDiskStalled() && len(membership.ListVoters(r.membership)) > 1:
		r.log.Error("stepping down: the Raft log write is stalled", "duration", r.storage.getAppendDuration())
	case r.election.IsYielding(time.Now()):
		r.log.Warn("stepping down: other voters are far faster", "mean_delays", fmt.Sprintf("%+v", r.election.GetMeanDelays()))
	default:
		return
	}
	r.advanceTerm(r.term + 1)
	// The followers may commit them, but this replica applies only what it has stored.
	r.pending.abandonProposals()
}

// recordDelays runs on every tick.
func (r *replica) recordDelays() {
	voters := membership.ListVoters(r.membership)
	var peerDelays []time.Duration
	for _, voter := range voters {
		// A voter that lags is idle, which would pass for fast.
		if p := r.peers.FindByRaftID(voter.GetRaftId()); r.peers.IsLive(p) && p.Status.GetCanCampaign() &&
			p.Status.GetLastIndex() >= min(r.applied.GetIndex(), r.placement.commitIndexes[0]) {
			peerDelays = append(peerDelays, time.Duration(p.Status.GetDelay()))
		}
	}
	sample := election.Delays{Append: r.storage.getAppendDuration(), Apply: getJobAge(r.storage.applyStartedAt)}
	r.election.RecordDelays(time.Now(), sample, peerDelays, len(voters))
}

func (r *replica) canCampaign() bool {
	return r.recovery.IsVerified() && membership.IsVoter(r.membership, r.id) && r.mayLead(r.last) &&
		r.shutdownAt.IsZero() && !r.isDiskStalled() && !r.election.IsYielding(time.Now())
}

// getSupportedTerm returns the term whose election an outgoing message supports, or 0.
// Package recovery relies on that term being in the durable horizon before the message leaves.
func getSupportedTerm(message *raftpb.Message) uint64 {
	switch message.GetType() {
	case raftpb.MsgTimeoutNow:
		return message.GetTerm() + 1
	case raftpb.MsgPreVoteResp, raftpb.MsgVoteResp:
		if !message.GetReject() {
			return message.GetTerm()
		}
	}
	return 0
}

func (r *replica) tryCampaign() {
	if r.leaderID != raft.None || !r.canCampaign() {
		return
	}
	voters := membership.ListVoters(r.membership)
	view := election.View{Last: r.last, VoterCount: len(voters)}
	// An absent voter may complete the majority that has diverged from this replica, whose election would end their history.
	isVoterAbsent := slices.ContainsFunc(voters, func(voter *peerpb.ReplicationMember) bool {
		return voter.GetRaftId() != r.id && !r.peers.IsRunning(membership.GetIdentity(voter)) && !r.isLost(membership.GetIdentity(voter))
	})
	for _, voter := range voters {
		p := r.peers.FindByRaftID(voter.GetRaftId())
		if r.peers.IsLive(p) && p.Status.GetIsAdmitted() && (!isVoterAbsent || !r.hasDiverged(p)) {
			view.Voters = append(view.Voters, election.Voter{
				RaftID: voter.GetRaftId(), Last: p.GetLast(),
				HasLeader: p.Status.GetLeaderId() != raft.None, CanCampaign: p.Status.GetCanCampaign() && !r.hasLossyLinks(voter.GetRaftId()),
			})
		}
	}
	if r.election.TryCampaign(time.Now(), view) {
		r.group.metrics.campaigns.Inc()
		_ = r.node.Campaign() // Never fails.
	}
}
