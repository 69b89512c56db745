package replication

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/tuvalo-exchange/tuvalo/internal/replication/membership"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/peertable"
)

func (r *replica) isLeader() bool { return r.leaderID == r.id }

// isLeaderReady reports whether this replica leads and has applied all entries
// of earlier terms.
func (r *replica) isLeaderReady() bool { return r.isLeader() && r.applied.GetTerm() == r.term }

// proposeBatch takes over arrived, which may be empty, and appends what the gate selects.
func (r *replica) proposeBatch(arrived []*request) {
	batch := r.gate.selectProposals(time.Now(), r.refuseWhileRebuilding(arrived))
	if len(batch) == 0 {
		return
	}
	message := &raftpb.Message{Type: raftpb.MsgProp.Enum(), From: new(r.id)}
	for _, proposal := range batch {
		message.Entries = append(message.Entries, &raftpb.Entry{Data: proposal.command})
	}
	if !r.isLeader() || r.node.Step(message) != nil {
		r.pending.answerAll(batch, outcomeNotLeader)
		return
	}
	// r.last is exact: the loop handles Raft's output after every event.
	r.pending.addProposals(batch, r.term, r.last.Index+1)
	r.gate.recordAppend(time.Now(), batch)
	r.pacer.recordAppend(len(r.pending.proposals))
	for _, proposal := range batch {
		if proposal.reference != nil {
			r.compactor.Add(time.Now(), proposal.term, proposal.index, *proposal.reference)
		}
	}
}

// appendHeldProposals runs after every event, because any may be a commit.
func (r *replica) appendHeldProposals() {
	if r.gate.isHolding() && r.pacer.intervalEnd == nil {
		r.proposeBatch(nil)
		r.handleReady()
	}
}

// resetGate makes the proposers of the held commands try the current leader.
func (r *replica) resetGate() { r.pending.answerAll(r.gate.reset(), outcomeNotLeader) }

func (r *replica) requestReadIndex(batch []*request) {
	if !r.isLeaderReady() {
		r.pending.answerAll(batch, outcomeNotLeader)
		return
	}
	r.node.ReadIndex(r.pending.addReads(batch))
}

func (r *replica) getProgress() map[uint64]tracker.Progress {
	progress := make(map[uint64]tracker.Progress)
	r.node.WithProgress(func(id uint64, _ raft.ProgressType, follower tracker.Progress) { progress[id] = follower })
	return progress
}

// isEligibleSuccessor reports whether p, which may be nil, can lead and will remain a voter.
func (r *replica) isEligibleSuccessor(p *peertable.Peer) bool {
	if !r.peers.IsLive(p) || !p.Status.GetCanCampaign() || !membership.IsVoter(r.membership, p.Status.GetRaftId()) ||
		r.hasLossyLinks(p.Status.GetRaftId()) {
		return false
	}
	desired, _ := r.group.getDesiredMembers()
	member, isDesired := membership.FindMember(desired, p.Identity)
	return isDesired && !member.NonVoting
}

// transferLeadership starts a transfer to the desired voter with the longest
// log, and reports whether there is one.
func (r *replica) transferLeadership() bool {
	var targetID, targetMatch uint64
	for id, progress := range r.getProgress() {
		if r.isEligibleSuccessor(r.peers.FindByRaftID(id)) && progress.Match >= targetMatch {
			targetID, targetMatch = id, progress.Match
		}
	}
	if targetID != raft.None {
		r.node.TransferLeader(targetID)
	}
	return targetID != raft.None
}

// isShutdownComplete reports whether a graceful shutdown has nothing left to
// wait for. A former leader stays to vote and to answer its proposals.
func (r *replica) isShutdownComplete() bool {
	if r.shutdownAt.IsZero() {
		return false
	}
	hasSuccessor := r.leaderID != raft.None && !r.isLeader()
	hasCandidate := slices.ContainsFunc(r.peers.ListLive(), func(p *peertable.Peer) bool { return p.Status.GetCanCampaign() })
	return hasSuccessor && len(r.pending.proposals) == 0 || !hasCandidate || time.Since(r.shutdownAt) > transferTimeout
}
