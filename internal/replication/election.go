package replication

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
)

// Failure detection and the order of campaigns. Nothing here affects safety.
//
// A follower forgets a leader that is silent or disconnected, and says so in its
// status. Once a majority has, the voter with the best log campaigns, and the
// others follow at intervals in case it fails.

// jitterFactor is the ratio of the leader timeout to the recent jitter.
const jitterFactor = 3

type electionState struct {
	lastLeaderID uint64
	leaderLostAt time.Time
	// silence is the time without a message from the leader, counted in ticks so
	// that this process's own pauses do not add to it.
	silence time.Duration
	// jitter is the decaying maximum of silences that ended and of late ticks.
	jitter     time.Duration
	lastTickAt time.Time
	// These describe the last timeout of a leader.
	suspectIncarnation uint64
	suspectedAt        time.Time
	suspectSilence     time.Duration
	// appendTime is the moving average of one synced append.
	appendTime time.Duration
	// timerStartedAt is the start of the wait before the next campaign.
	timerStartedAt       time.Time
	isElectionInProgress bool
	campaignCount        int
}

func (r *replica) recordLeaderContact(leaderID uint64) {
	if leaderID == r.leaderID {
		// One tick of silence is the interval between heartbeats.
		r.recordJitter(r.silence - tickInterval)
		r.silence = 0
	}
}

// noticeFalseSuspicion doubles the timeout if a suspected leader was only slow.
// Otherwise a message that takes longer than the timeout would depose every leader.
func (r *replica) noticeFalseSuspicion(status *peerpb.ReplicationStatus) {
	if status.GetIncarnation() == r.suspectIncarnation && time.Since(r.suspectedAt) < 2*maxLeaderTimeout {
		r.jitter = max(r.jitter, min(2*r.suspectSilence, maxLeaderTimeout)/jitterFactor)
		r.suspectIncarnation = 0
	}
}

// recordJitter ignores a delay that is too long to be scheduling noise.
func (r *replica) recordJitter(delay time.Duration) {
	if delay < maxLeaderTimeout/2 {
		r.jitter = max(r.jitter, delay)
	}
}

func (r *replica) measureStall() {
	now := time.Now()
	// The half-life is 100 ln 2 ticks, about 3.5 s.
	r.jitter -= r.jitter / 100
	r.recordJitter(now.Sub(r.lastTickAt) - tickInterval)
	r.lastTickAt = now
}

// getRoundTrip returns the round trip to the farthest voter.
func (r *replica) getRoundTrip() (roundTrip time.Duration) {
	for _, p := range r.peers {
		if len(p.roundTrips) > 0 && isVoter(r.membership, p.status.GetRaftId()) {
			roundTrip = max(roundTrip, slices.Min(p.roundTrips))
		}
	}
	return min(roundTrip, maxLeaderTimeout/4)
}

// getLeaderTimeout leaves room for a TCP retransmission and for recent jitter.
func (r *replica) getLeaderTimeout() time.Duration {
	return min(max(minLeaderTimeout, jitterFactor*r.jitter)+2*r.getRoundTrip(), maxLeaderTimeout)
}

func (r *replica) checkLeaderTimeout() {
	if r.leaderID == raft.None {
		return
	}
	r.silence += tickInterval
	leader := r.findPeer(r.leaderID)
	isDisconnected := leader == nil || !r.group.config.Mesh.IsConnected(leader.identity)
	if r.silence > r.getLeaderTimeout() || isDisconnected && r.silence > tickInterval {
		r.log.Warn("leader is not responding", "silence", r.silence, "is_disconnected", isDisconnected)
		if !isDisconnected {
			r.suspectIncarnation, r.suspectedAt, r.suspectSilence = leader.status.GetIncarnation(), time.Now(), r.silence
		}
		r.forgetLeader()
	}
}

// noticeResignation forgets a leader that has restarted or stepped down.
func (r *replica) noticeResignation(previous, status *peerpb.ReplicationStatus) {
	if r.leaderID != raft.None && previous.GetRaftId() == r.leaderID && previous.GetLeaderId() == r.leaderID && status.GetLeaderId() != r.leaderID {
		r.forgetLeader()
	}
}

func (r *replica) forgetLeader() {
	_ = r.node.ForgetLeader() // Fails only with lease-based reads.
}

func (r *replica) isDiskStalled() bool {
	return !r.appendStartedAt.IsZero() && time.Since(r.appendStartedAt) > diskStallTimeout
}

// checkDiskStall deposes a leader that still sends heartbeats but cannot apply.
func (r *replica) checkDiskStall() {
	if r.isDiskStalled() && len(listVoters(r.membership)) > 1 {
		r.log.Error("stepping down: the Raft log write is stalled", "duration", time.Since(r.appendStartedAt))
		r.advanceTerm(r.term + 1)
	}
}

func (r *replica) canCampaign() bool {
	return r.recovery.IsVerified() && isVoter(r.membership, r.id) && r.shutdownAt.IsZero() && !r.isDiskStalled()
}

// recordElectionMessage notes an outgoing message that supports a campaign, this
// node's own included. It raises the horizon and restarts the campaign timer.
func (r *replica) recordElectionMessage(message *raftpb.Message) {
	term := message.GetTerm()
	switch message.GetType() {
	case raftpb.MsgTimeoutNow:
		term++
	case raftpb.MsgPreVoteResp, raftpb.MsgVoteResp:
	default:
		return
	}
	if !message.GetReject() {
		r.metadata.Horizon = max(r.metadata.Horizon, term)
		r.timerStartedAt, r.isElectionInProgress = time.Now(), true
	}
}

func (r *replica) tryCampaign() {
	if r.leaderID != raft.None || !r.canCampaign() {
		return
	}
	voters := listVoters(r.membership)
	readyCount, rank, isAnyVoterPending := 1, 0, false
	for _, voter := range voters {
		p := r.findPeer(voter.GetRaftId())
		if !r.isLive(p) || !p.status.GetIsAdmitted() {
			continue
		}
		if p.status.GetLeaderId() != raft.None {
			isAnyVoterPending = isAnyVoterPending || voter.GetRaftId() != r.lastLeaderID
			continue
		}
		readyCount++
		if p.status.GetCanCampaign() && cmp.Or(p.getLast().Compare(r.last), cmp.Compare(voter.GetRaftId(), r.id)) > 0 {
			rank++
		}
	}
	if readyCount <= len(voters)/2 {
		r.timerStartedAt = time.Now()
		return
	}
	// One election takes a pre-vote and a vote, each a round trip and an fsync.
	electionTime := 2 * (retryInterval + r.getRoundTrip() + r.appendTime + r.jitter/2)
	delay := time.Duration(rank) * electionTime
	if r.isElectionInProgress {
		backoff := electionTime << min(r.campaignCount, 4)
		delay += electionTime + backoff/2 + rand.N(backoff)
	} else if isAnyVoterPending {
		delay += electionTime / 2 // That voter may have the best log.
	}
	if time.Since(r.timerStartedAt) >= delay {
		r.campaignCount++
		r.timerStartedAt, r.isElectionInProgress = time.Now(), true
		r.group.metrics.campaigns.Inc()
		_ = r.node.Campaign() // Never fails.
	}
}
