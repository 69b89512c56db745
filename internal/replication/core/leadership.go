package core

import (
	"log/slog"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"github.com/tuvalo-exchange/tuvalo/internal/replication/election"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/membership"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/peertable"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/recovery"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// maxSuccessorLag bounds the age of a successor's log, because proposals wait while it catches up.
const maxSuccessorLag = 300 * time.Millisecond

// leadership connects package election, which has the rules and their reasons, to the replica's view.
type leadership struct {
	*election.Machine
	view *recovery.View
	log  *slog.Logger
	// canCampaign reports whether this replica could lead now.
	canCampaign func() bool

	// wakeupSum and wakeupCount cover the timer's expiries since the last tick.
	wakeupSum   time.Duration
	wakeupCount int
	placement   election.Placement
	// commitIndexes holds the commit index at each of the last ticks, oldest first.
	commitIndexes [maxSuccessorLag / tickInterval]uint64
}

func (l *leadership) recordTick(farthestRoundTrip time.Duration, delays election.Delays) {
	l.Tick(l.view.Now, farthestRoundTrip)
	l.recordDelays(delays)
	l.recordLateness(farthestRoundTrip)
}

// getFarthestRoundTrip returns the round trip to the farthest voter.
func (l *leadership) getFarthestRoundTrip() (roundTrip time.Duration) {
	for p := range l.view.Peers.All() {
		if l.view.Members.IsVoter(p.Status.GetRaftId()) {
			roundTrip = max(roundTrip, p.GetRoundTrip())
		}
	}
	return roundTrip
}

func (l *leadership) recordDelays(sample election.Delays) {
	v := l.view
	voters := v.Members.ListVoters()
	sample.Wakeup, l.wakeupSum, l.wakeupCount = l.wakeupSum/time.Duration(max(1, l.wakeupCount)), 0, 0
	var peerDelays []election.PeerDelays
	for _, voter := range voters {
		// A voter that lags is idle, which would pass for fast.
		if p := v.Peers.FindByRaftID(voter.GetRaftId()); v.Peers.IsLive(p) && p.Status.GetCanCampaign() &&
			p.Status.GetLastIndex() >= min(v.Applied.GetIndex(), l.commitIndexes[0]) {
			peerDelays = append(peerDelays, l.getPeerDelays(p))
		}
	}
	l.RecordDelays(v.Now, sample, peerDelays, len(voters), v.IsLeader())
	if v.IsLeader() {
		l.RecordLeaderWakeup(v.Now, l.GetMeanDelays().Wakeup, true)
	} else if leader := v.Peers.FindByRaftID(v.LeaderID); leader != nil {
		l.RecordLeaderWakeup(v.Now, time.Duration(leader.Status.GetWakeupDelay()), false)
	}
}

// getPeerDelays assumes that a peer which reports no wake-up delay has this replica's.
func (l *leadership) getPeerDelays(p *peertable.Peer) election.PeerDelays {
	delays := election.PeerDelays{Storage: time.Duration(p.Status.GetDelay()), Wakeup: l.GetMeanDelays().Wakeup}
	if p.Status.WakeupDelay != nil {
		delays.Wakeup = time.Duration(p.Status.GetWakeupDelay())
	}
	return delays
}

func (l *leadership) recordLateness(farthestRoundTrip time.Duration) {
	v := l.view
	samples := map[uint64]time.Duration{}
	for p := range v.Peers.All() {
		if v.Members.IsVoter(p.Status.GetRaftId()) {
			samples[p.Status.GetRaftId()] = max(0, p.GetSilence()-StatusInterval-tickInterval)
		}
	}
	l.RecordLateness(samples, farthestRoundTrip)
	isSelfReported := l.hasLossyLinks(v.RaftID)
	for raftID := range samples {
		if isSelfReported || l.hasLossyLinks(raftID) {
			l.ResetGapCount(raftID)
		}
	}
}

// detectLeaderFailure counts one tick of silence, and reports whether the follower must forget its leader.
func (l *leadership) detectLeaderFailure() bool {
	v := l.view
	if !v.HasLeader() {
		return false
	}
	incarnation, isConnected := uint64(0), false
	if leader := v.Peers.FindByRaftID(v.LeaderID); leader != nil {
		incarnation, isConnected = leader.Status.GetIncarnation(), v.Peers.IsConnected(leader.Identity)
	}
	if silence, hasFailed := l.CheckLeader(incarnation, isConnected); hasFailed {
		l.log.Warn("leader is not responding", "silence", silence, "is_disconnected", !isConnected)
		l.placement.RecordLeaderFailure()
		return true
	}
	if l.hasLossyLinks(v.LeaderID) {
		l.log.Warn("the leader's links to a majority lose packets")
		return true
	}
	return false
}

// detectLeaderDisconnect reports whether the follower must forget its leader, because its connection to peer has closed.
// That spares a failover the wait for a missing heartbeat. If the leader is running, its next heartbeat undoes it.
func (l *leadership) detectLeaderDisconnect(peer network.Identity) bool {
	v := l.view
	if leader := v.Peers.FindByRaftID(v.LeaderID); !v.HasLeader() || leader == nil || leader.Identity != peer || v.Peers.IsConnected(peer) {
		return false
	}
	l.log.Warn("leader is not responding", "is_disconnected", true)
	l.placement.RecordLeaderFailure()
	return true
}

// hasLossyLinks reports whether a majority of the voters has lossy links to raftID, and could elect one of its own.
func (l *leadership) hasLossyLinks(raftID uint64) bool {
	v := l.view
	return membership.HasQuorum(v.Members.ListVoters(), func(voter *peerpb.ReplicationMember) bool {
		if voter.GetRaftId() == v.RaftID {
			return slices.Contains(l.ListLossyPeers(), raftID) && l.canCampaign()
		}
		p := v.Peers.FindByRaftID(voter.GetRaftId())
		return p != nil && slices.Contains(p.Status.GetLossyRaftIds(), raftID) && p.Status.GetCanCampaign() && v.Peers.IsLive(p)
	})
}

// decideOnCampaign reports whether a replica that has no leader, and could be one, must campaign now.
func (l *leadership) decideOnCampaign() bool {
	v := l.view
	voters := v.Members.ListVoters()
	view := election.View{Last: v.Last, VoterCount: len(voters)}
	// An absent voter may complete the majority that has diverged from this replica, whose election would end their history.
	isVoterAbsent := slices.ContainsFunc(voters, func(voter *peerpb.ReplicationMember) bool {
		return voter.GetRaftId() != v.RaftID && !v.Peers.IsRunning(membership.GetIdentity(voter)) && !v.IsLost(membership.GetIdentity(voter))
	})
	for _, voter := range voters {
		p := v.Peers.FindByRaftID(voter.GetRaftId())
		if v.Peers.IsLive(p) && p.Status.GetIsAdmitted() && (!isVoterAbsent || !v.HasDiverged(p)) {
			view.Voters = append(view.Voters, election.Voter{
				RaftID: voter.GetRaftId(), Last: p.GetLast(),
				HasLeader: p.Status.GetLeaderId() != raft.None, CanCampaign: p.Status.GetCanCampaign() && !l.hasLossyLinks(voter.GetRaftId()),
			})
		}
	}
	return l.TryCampaign(v.Now, view)
}

// isEligibleSuccessor reports whether p, which may be nil, can lead and will remain a voter.
func (l *leadership) isEligibleSuccessor(p *peertable.Peer) bool {
	v := l.view
	return v.Peers.IsLive(p) && p.Status.GetCanCampaign() && v.Members.IsVoter(p.Status.GetRaftId()) &&
		v.Roster.HasVoter(p.Identity) && !l.hasLossyLinks(p.Status.GetRaftId())
}

// selectSuccessor returns the eligible voter with the longest log, or raft.None.
func (l *leadership) selectSuccessor(progress progressMap) (successorID uint64) {
	for id, follower := range progress {
		if l.isEligibleSuccessor(l.view.Peers.FindByRaftID(id)) && follower.Match >= progress[successorID].Match {
			successorID = id
		}
	}
	return successorID
}

// selectNearerVoter returns raft.None, or the voter to which the leader must now hand over.
func (l *leadership) selectNearerVoter(progress progressMap) uint64 {
	v := l.view
	successorID := l.placement.GetSuccessor(v.Now)
	successor, follower := v.Peers.FindByRaftID(successorID), progress[successorID]
	if !v.Peers.IsLive(successor) || follower.State != tracker.StateReplicate || follower.Match < l.commitIndexes[0] {
		return raft.None
	}
	l.log.Info("transferring leadership to a voter nearer to the traffic", "peer", successor.Identity,
		"latency", l.computeEstimate().Latency, "expected_latency", time.Duration(successor.Status.GetLeaderLatency()))
	l.placement.RecordTransfer(v.Now)
	return successorID
}

func (l *leadership) computeEstimate() election.Estimate {
	v := l.view
	links := []election.Link{{ProposalRate: l.placement.GetProposalRate(), IsVoter: true}}
	for _, p := range v.Peers.ListLive() {
		links = append(links, election.Link{
			RoundTrip: p.GetRoundTrip(), ProposalRate: p.Status.GetProposalRate(),
			IsVoter: v.Members.IsVoter(p.Status.GetRaftId()),
		})
	}
	return election.ComputeEstimate(links, len(v.Members.ListVoters()))
}

// updatePlacement runs on every tick.
func (l *leadership) updatePlacement(proposedBytes uint64) {
	v := l.view
	l.placement.RecordProposals(proposedBytes)
	indexes := l.commitIndexes[:]
	indexes[copy(indexes, indexes[1:])] = v.CommitIndex
	// Retransmissions would pass for distance.
	if !v.IsLeaderReady() || l.IsEveryMajorityLossy() {
		l.placement.Compare(v.Now, election.Estimate{}, nil)
		return
	}
	candidates := map[uint64]election.Estimate{}
	for p := range v.Peers.All() {
		if l.isEligibleSuccessor(p) {
			candidates[p.Status.GetRaftId()] = election.Estimate{
				Latency: time.Duration(p.Status.GetLeaderLatency()), ReachableRate: p.Status.GetReachableRate(),
			}
		}
	}
	l.placement.Compare(v.Now, l.computeEstimate(), candidates)
}
