package replication

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tuvalo-exchange/tuvalo/internal/replication/raftlog"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// Recovery from a possibly rolled-back disk.
//
// An old copy of a disk has valid checksums, so every restarted replica assumes
// that it has forgotten entries that it acknowledged, votes that it cast and terms
// that it saw, and that messages about them are still in flight. It drops all Raft
// messages until it is admitted. It then votes only for logs that reach its floor,
// and is verified, and may campaign, once its own log does.
//
// A witness is another voter, with its Raft ID intact, whose status was built
// after this replica started. Enough witnesses (3 of the other 4; 2 of 2) share a
// node with every majority that included this replica. A vote in term t follows a
// majority's pre-votes for t, or a leader's MsgTimeoutNow, and both raise the
// sender's durable horizon to t first.
//
// With a leader: enough verified witnesses, the leader among them, are in its term
// T with no higher horizon. So this replica never acted after T, and in T it
// acknowledged only entries of the leader's log, whose end is the floor. It does
// not vote in T.
//
// Without one: let H be the highest horizon of enough witnesses. This replica
// never acted after H+1, because only the MsgTimeoutNow of an absent leader can be
// unseen. It asks all to advance to the fence H+2. Once enough witnesses have done
// so durably, no forgotten vote or acknowledgement can complete a majority, and
// every committed entry is in the best of their logs, whose end is the floor.

const (
	// settleTime is how long a replica waits for all voters before it fences.
	settleTime = 300 * time.Millisecond
	// leaderFenceDelay is how long a leader lets a replica try the first way.
	leaderFenceDelay = 500 * time.Millisecond
)

type recoveryState struct {
	isAdmitted, isVerified, isCaughtUp bool
	floor                              raftlog.Position
	minVoteTerm                        uint64
	// fenceTerm is fixed by the first sufficient set of witnesses.
	fenceTerm, requestedFenceTerm uint64
	// catchUpIndex is the first commit index that a leader reported.
	catchUpIndex uint64
	// lost holds the identities that this node's operator has declared lost.
	lost map[network.Identity]bool
}

func (r *replica) getHorizon() uint64 { return max(r.term, r.metadata.Horizon) }

// admitMessage reports whether Raft may see message, which it may modify.
func (r *replica) admitMessage(message *raftpb.Message) bool {
	if !r.isAdmitted || r.isReplaying() {
		return false
	}
	switch message.GetType() {
	case raftpb.MsgVote, raftpb.MsgPreVote:
		candidate := raftlog.Position{Term: message.GetLogTerm(), Index: message.GetIndex()}
		return message.GetTerm() >= r.minVoteTerm && (r.isVerified || candidate.Compare(r.floor) >= 0)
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
	r.requestedFenceTerm = 0
	if !r.isVerified && r.leaderID == raft.None {
		r.compareWithWitnesses()
	}
	if !r.isAdmitted {
		return
	}
	for _, p := range r.listLivePeers() {
		if p.status.GetCommitIndex() == 0 {
			continue
		}
		if reason := r.findRejoinReason(p.status); reason != "" {
			r.log.Warn("rejoining as a learner under a new Raft ID", "reason", reason, "last_index", r.last.Index, "acknowledged_index", p.status.GetMatchIndex())
			r.group.metrics.rejoins.WithLabelValues(reason).Inc()
			r.isAdmitted, r.isVerified = false, false
			r.stop(&restartError{})
			return
		}
		if r.catchUpIndex == 0 && p.status.GetTerm() >= r.term {
			r.catchUpIndex = p.status.GetCommitIndex()
		}
	}
	if !r.isVerified && r.last.Compare(r.floor) >= 0 {
		r.isVerified, r.requestedFenceTerm = true, 0
		r.log.Info("log is verified against the peers", "last_index", r.last.Index, "term", r.term)
	}
}

// findRejoinReason returns why the leader cannot use this Raft ID, or "".
func (r *replica) findRejoinReason(leader *peerpb.ReplicationStatus) string {
	// The terms do not matter here: no leader contacts a removed replica, whose
	// term may therefore stay above the leader's for good.
	isMember := findReplica(leader.GetMembership(), r.id) != nil || findReplica(leader.GetPendingMembership(), r.id) != nil
	if !r.isVerified && !isMember && leader.GetMembership().GetVersion() >= r.getNewestMembership().GetVersion() {
		return "removed"
	}
	if leader.GetTerm() < r.term {
		return ""
	}
	term, err := r.raftLog.Term(leader.GetMatchIndex())
	if errors.Is(err, raft.ErrUnavailable) || err == nil && leader.GetMatchTerm() != 0 && term != leader.GetMatchTerm() {
		return "rolled_back"
	}
	return ""
}

func (r *replica) compareWithWitnesses() {
	memberships := r.listPossibleMemberships()
	if len(memberships) == 0 {
		return
	}
	witnesses := slices.DeleteFunc(r.listLivePeers(), func(p *peer) bool {
		return !slices.ContainsFunc(memberships, func(m *peerpb.ReplicationMembership) bool { return isVoter(m, p.status.GetRaftId()) })
	})
	if !r.isAdmitted && r.tryLeaderAdmission(memberships, witnesses) {
		return
	}
	isComplete := r.hasAllAnswers(memberships)
	isSufficient := func(accept func(*peer) bool) bool {
		if isComplete && !slices.ContainsFunc(witnesses, func(p *peer) bool { return !accept(p) }) {
			// Every other log is gone, so waiting cannot reveal anything.
			return true
		}
		return r.hasEnoughWitnesses(memberships, witnesses, accept)
	}
	if !isSufficient(func(*peer) bool { return true }) {
		return
	}
	if r.fenceTerm == 0 {
		horizon := r.getHorizon()
		for _, p := range witnesses {
			horizon = max(horizon, p.status.GetHorizon())
		}
		r.fenceTerm = horizon + 2
	}
	if isComplete || time.Since(r.startedAt) >= settleTime {
		r.requestedFenceTerm = r.fenceTerm
	}
	if r.requestedFenceTerm == 0 || !isSufficient(func(p *peer) bool { return p.status.GetDurableTerm() >= r.fenceTerm }) {
		return
	}
	// Recomputed until the replica is verified: the holder of an uncommitted tail
	// may fail.
	r.floor = raftlog.Position{}
	for _, p := range witnesses {
		// A node that does not know of its promotion cannot campaign. With all
		// answers in, another witness has each committed entry too.
		if (!isComplete || isVoter(p.status.GetMembership(), p.status.GetRaftId())) && p.getLast().Compare(r.floor) > 0 {
			r.floor = p.getLast()
		}
	}
	r.isAdmitted, r.minVoteTerm = true, r.fenceTerm
	r.advanceTerm(r.fenceTerm)
}

func (r *replica) tryLeaderAdmission(memberships []*peerpb.ReplicationMembership, witnesses []*peer) bool {
	for _, leader := range witnesses {
		term := leader.status.GetTerm()
		isInTerm := func(p *peer) bool {
			return p.status.GetIsVerified() && p.status.GetTerm() == term && p.status.GetHorizon() == term
		}
		if leader.status.GetCommitIndex() != 0 && isInTerm(leader) && r.hasEnoughWitnesses(memberships, witnesses, isInTerm) {
			r.isAdmitted, r.floor, r.minVoteTerm = true, leader.getLast(), term+1
			r.advanceTerm(term)
			return true
		}
	}
	return false
}

// hasEnoughWitnesses reports whether, in each membership, the voters other than
// this replica and the accepted witnesses are too few to form a majority with it.
func (r *replica) hasEnoughWitnesses(memberships []*peerpb.ReplicationMembership, witnesses []*peer, accept func(*peer) bool) bool {
	for _, membership := range memberships {
		voterCount, acceptedCount := len(listVoters(membership)), 0
		for _, p := range witnesses {
			if isVoter(membership, p.status.GetRaftId()) && accept(p) {
				acceptedCount++
			}
		}
		if voterCount-acceptedCount > voterCount/2 {
			return false
		}
	}
	return true
}

// hasAllAnswers reports whether every voter is live or declared lost, and a
// majority still has its Raft ID.
func (r *replica) hasAllAnswers(memberships []*peerpb.ReplicationMembership) bool {
	for _, membership := range memberships {
		voters, intactCount := listVoters(membership), 0
		for _, voter := range voters {
			identity := getIdentity(voter)
			p := r.peers[identity]
			switch {
			case voter.GetRaftId() == r.id || r.isLive(p) && p.status.GetRaftId() == voter.GetRaftId():
				intactCount++
			case identity != r.group.config.Self && !r.isLive(p) && !r.isLost(identity):
				return false
			}
		}
		if intactCount <= len(voters)/2 {
			return false
		}
	}
	return true
}

// obeyFence advances to the highest requested term. While a leader exists only
// that leader does, and late, so that an ordinary restart causes no election.
func (r *replica) obeyFence() {
	term, hasLeader := r.requestedFenceTerm, r.leaderID != raft.None
	for _, p := range r.listLivePeers() {
		hasLeader = hasLeader || p.claimsLeadership()
		if !r.isLeader() || time.Since(p.fenceRequestedAt) >= leaderFenceDelay {
			term = max(term, p.status.GetFenceTerm())
		}
	}
	if r.isLeader() || !hasLeader {
		r.advanceTerm(term)
	}
}

func (r *replica) updateCaughtUp() {
	if r.isCaughtUp || !r.isVerified || findReplica(r.applied.GetMembership(), r.id) == nil {
		return
	}
	r.isCaughtUp = r.isLeaderReady() || r.catchUpIndex != 0 && r.applied.GetIndex() >= r.catchUpIndex
}

func (r *replica) declareLost(identity network.Identity) error {
	switch {
	case identity == r.group.config.Self || r.isLive(r.peers[identity]):
		return fmt.Errorf("declare %s lost: the node is running", identity)
	case !slices.ContainsFunc(r.listPossibleMemberships(), func(m *peerpb.ReplicationMembership) bool { return hasIdentity(m, identity) }):
		return fmt.Errorf("declare %s lost: not a member of the %s group", identity, r.group.config.Name)
	}
	r.log.Warn("peer is declared lost", "peer", identity)
	r.lost[identity], r.isBroadcastDue = true, true
	return nil
}

// isLost reports whether identity is unreachable and declared lost at any node.
func (r *replica) isLost(identity network.Identity) bool {
	if identity == r.group.config.Self || r.isLive(r.peers[identity]) {
		return false
	}
	return r.lost[identity] || slices.ContainsFunc(r.listLivePeers(), func(p *peer) bool {
		return slices.ContainsFunc(p.status.GetLost(), func(lost []byte) bool { return bytes.Equal(lost, identity[:]) })
	})
}
