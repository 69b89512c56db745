package replication

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/tuvalo-exchange/tuvalo/internal/replication/membership"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
)

type membershipState struct {
	// pendingMembership results from the last unapplied change in the log.
	pendingMembership *peerpb.ReplicationMembership
	pendingIndex      uint64
	// peerMembership is the newest that any peer has applied.
	peerMembership *peerpb.ReplicationMembership
	// promotionIndex is a recent commit index. A learner that has it is caught up.
	promotionIndex uint64
	hasQuarantine  bool
}

func (r *replica) getNewestMembership() *peerpb.ReplicationMembership {
	if membership.IsNewer(r.peerMembership, r.membership) {
		return r.peerMembership
	}
	return r.membership
}

// listPossibleMemberships returns the newest applied membership and every newer
// one that may be committed without anyone reachable knowing it.
func (r *replica) listPossibleMemberships() []*peerpb.ReplicationMembership {
	newest := r.getNewestMembership()
	if newest == nil {
		return nil
	}
	pending := []*peerpb.ReplicationMembership{r.pendingMembership}
	for _, p := range r.peers.ListLive() {
		pending = append(pending, p.Status.GetPendingMembership())
	}
	return append(slices.DeleteFunc(pending, func(m *peerpb.ReplicationMembership) bool { return m.GetVersion() <= newest.GetVersion() }), newest)
}

// trackPendingMembership scans entries, which replace the log from their first
// index on.
func (r *replica) trackPendingMembership(entries []*raftpb.Entry) {
	if entries[0].GetIndex() <= r.pendingIndex {
		r.pendingMembership = nil
	}
	for _, entry := range entries {
		if _, next := membership.ParseChange(entry); next != nil {
			r.pendingMembership, r.pendingIndex = next, entry.GetIndex()
		}
	}
}

// applyMembershipChange tells Raft of an applied entry, unless a snapshot has
// overtaken it.
func (r *replica) applyMembershipChange(entry *raftpb.Entry) {
	if entry.GetIndex() == r.pendingIndex {
		r.pendingMembership = nil
	}
	change, next := membership.ParseChange(entry)
	if !membership.IsSuccessor(r.membership, next) {
		return
	}
	r.membership = next
	r.node.ApplyConfChange(change)
	// Store the commit index, so that a restart does not wait for a removed voter.
	r.storage.storeCommitIndex()
	r.log.Info("membership changed", "change", change.GetType().String(), "version", next.GetVersion(),
		"voter_count", len(membership.ListVoters(next)), "member_count", len(next.GetMembers()))
}

// reconcileMembership makes the leader's next step towards the desired members.
func (r *replica) reconcileMembership() {
	r.group.metrics.voters.Set(float64(len(membership.ListVoters(r.membership))))
	if !r.isLeaderReady() || r.pendingMembership != nil || r.node.BasicStatus().LeadTransferee != raft.None {
		return
	}
	if r.promotionIndex == 0 || r.tickCount%int(checkQuorumTimeout/tickInterval) == 0 {
		r.promotionIndex = r.commitIndex
	}
	desired, rosterVersion := r.group.getDesiredMembers()
	// A leader with a stale roster would undo the changes that followed a newer one.
	if rosterVersion < r.membership.GetRosterVersion() {
		return
	}
	change, isLeaderObsolete := r.newMembershipPlanner(desired, rosterVersion).PlanChange()
	switch {
	case change != nil && !r.requestMembershipConfirmation():
	case change != nil && r.node.ProposeConfChange(change) == nil:
	case isLeaderObsolete && r.transferLeadership():
	default:
		r.proposeReports(desired, rosterVersion)
	}
}

// newMembershipPlanner collects what the leader knows of its current and desired members.
func (r *replica) newMembershipPlanner(desired []Member, rosterVersion uint64) *membership.Planner {
	planner := &membership.Planner{
		Current: r.membership, Desired: desired, RosterVersion: rosterVersion, LeaderID: r.id,
		States: map[uint64]membership.MemberState{}, IsLost: r.isLost, IsHistoryHeld: r.group.config.History.IsHeldByMajority,
	}
	for _, member := range desired {
		p := r.peers.FindByIdentity(member.Identity)
		if r.peers.IsLive(p) && p.Status.GetIsVerified() && membership.FindReplica(r.membership, p.Status.GetRaftId()) == nil {
			joining := &peerpb.ReplicationMember{RaftId: p.Status.GetRaftId(), Identity: member.Identity[:]}
			planner.Joining = append(planner.Joining, joining)
		}
	}
	progress := r.getProgress()
	for _, member := range slices.Concat(r.membership.GetMembers(), planner.Joining) {
		id := member.GetRaftId()
		p := r.peers.FindByRaftID(id)
		hasLog := progress[id].State == tracker.StateReplicate && progress[id].Match >= r.promotionIndex
		planner.States[id] = membership.MemberState{
			IsActive:     id == r.id || r.peers.IsLive(p) && p.Status.GetIsVerified(),
			IsCaughtUp:   hasLog && r.peers.IsLive(p) && p.Status.GetIsCaughtUp(),
			IsSuperseded: r.isSuperseded(member),
			Settings:     r.getMemberReport(member).Settings,
		}
	}
	return planner
}

// IsSuperseded reports whether member's node now has another Raft ID, or a disk of an older generation.
func (r *replica) isSuperseded(member *peerpb.ReplicationMember) bool {
	if membership.GetIdentity(member) == r.group.config.Self {
		return member.GetRaftId() != r.id
	}
	if p := r.peers.FindForeign(membership.GetIdentity(member)); r.peers.IsLive(p) {
		return getPeerGeneration(p).Compare(membership.GetGeneration(r.getNewestMembership())) < 0
	}
	p := r.peers.FindByIdentity(membership.GetIdentity(member))
	return r.peers.IsLive(p) && p.Status.GetRaftId() != member.GetRaftId()
}
