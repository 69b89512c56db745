package replication

import (
	"cmp"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
	"google.golang.org/protobuf/proto"

	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// Each change adds, promotes, demotes or removes one Raft ID, and its log entry
// carries the whole resulting membership. While a node replaces its Raft ID, its
// identity appears twice: as the old voter and as the new learner.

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

func getIdentity(member *peerpb.ReplicationMember) network.Identity {
	return network.Identity(member.GetIdentity())
}

func isWellFormed(membership *peerpb.ReplicationMembership) bool {
	return !slices.ContainsFunc(membership.GetMembers(), func(member *peerpb.ReplicationMember) bool {
		return len(member.GetIdentity()) != len(network.Identity{})
	})
}

func findReplica(membership *peerpb.ReplicationMembership, raftID uint64) *peerpb.ReplicationMember {
	for _, member := range membership.GetMembers() {
		if member.GetRaftId() == raftID {
			return member
		}
	}
	return nil
}

func hasIdentity(membership *peerpb.ReplicationMembership, identity network.Identity) bool {
	return slices.ContainsFunc(membership.GetMembers(), func(member *peerpb.ReplicationMember) bool { return getIdentity(member) == identity })
}

func isVoter(membership *peerpb.ReplicationMembership, raftID uint64) bool {
	return findReplica(membership, raftID).GetIsVoter()
}

func listVoters(membership *peerpb.ReplicationMembership) []*peerpb.ReplicationMember {
	return slices.DeleteFunc(slices.Clone(membership.GetMembers()), func(member *peerpb.ReplicationMember) bool { return !member.GetIsVoter() })
}

func isSuccessor(current, next *peerpb.ReplicationMembership) bool {
	return next.GetVersion() == current.GetVersion()+1
}

func newConfState(membership *peerpb.ReplicationMembership) *raftpb.ConfState {
	state := raftpb.EnsureConfState(nil)
	for _, member := range membership.GetMembers() {
		if member.GetIsVoter() {
			state.Voters = append(state.Voters, member.GetRaftId())
		} else {
			state.Learners = append(state.Learners, member.GetRaftId())
		}
	}
	return state
}

// parseMembershipChange returns nil values for any other entry.
func parseMembershipChange(entry *raftpb.Entry) (*raftpb.ConfChange, *peerpb.ReplicationMembership) {
	if entry.GetType() != raftpb.EntryConfChange {
		return nil, nil
	}
	change, next := &raftpb.ConfChange{}, &peerpb.ReplicationMembership{}
	if proto.Unmarshal(entry.GetData(), change) != nil || proto.Unmarshal(change.GetContext(), next) != nil || !isWellFormed(next) {
		return nil, nil
	}
	return change, next
}

func isNewer(membership, other *peerpb.ReplicationMembership) bool {
	return cmp.Or(cmp.Compare(membership.GetGeneration(), other.GetGeneration()), cmp.Compare(membership.GetVersion(), other.GetVersion())) > 0
}

func (r *replica) getNewestMembership() *peerpb.ReplicationMembership {
	if isNewer(r.peerMembership, r.membership) {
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
		if _, next := parseMembershipChange(entry); next != nil {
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
	change, next := parseMembershipChange(entry)
	if !isSuccessor(r.membership, next) {
		return
	}
	r.membership = next
	r.node.ApplyConfChange(change)
	// Store the commit index, so that a restart does not wait for a removed voter.
	r.storage.storeCommitIndex()
	r.log.Info("membership changed", "change", change.GetType().String(), "version", next.GetVersion(),
		"voter_count", len(listVoters(next)), "member_count", len(next.GetMembers()))
}

// reconcileMembership makes the leader's next step towards the desired members.
func (r *replica) reconcileMembership() {
	r.group.metrics.voters.Set(float64(len(listVoters(r.membership))))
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
	change, isLeaderObsolete := r.newMembershipPlanner(desired, rosterVersion).planChange()
	switch {
	case change != nil && !r.requestMembershipConfirmation():
	case change != nil && r.node.ProposeConfChange(change) == nil:
	case isLeaderObsolete && r.transferLeadership():
	default:
		r.proposeReports(desired, rosterVersion)
	}
}

// newMembershipPlanner collects what the leader knows of its current and desired members.
func (r *replica) newMembershipPlanner(desired []Member, rosterVersion uint64) *membershipPlanner {
	planner := &membershipPlanner{
		current: r.membership, desired: desired, rosterVersion: rosterVersion, leaderID: r.id,
		states: map[uint64]memberState{}, isLost: r.isLost, isHistoryHeld: r.group.store.history.IsHeldByMajority,
	}
	for _, member := range desired {
		p := r.peers.FindByIdentity(member.Identity)
		if r.peers.IsLive(p) && p.Status.GetIsVerified() && findReplica(r.membership, p.Status.GetRaftId()) == nil {
			joining := &peerpb.ReplicationMember{RaftId: p.Status.GetRaftId(), Identity: member.Identity[:]}
			planner.joining = append(planner.joining, joining)
		}
	}
	progress := r.getProgress()
	for _, member := range slices.Concat(r.membership.GetMembers(), planner.joining) {
		id := member.GetRaftId()
		p := r.peers.FindByRaftID(id)
		hasLog := progress[id].State == tracker.StateReplicate && progress[id].Match >= r.promotionIndex
		planner.states[id] = memberState{
			isActive:     id == r.id || r.peers.IsLive(p) && p.Status.GetIsVerified(),
			isCaughtUp:   hasLog && r.peers.IsLive(p) && p.Status.GetIsCaughtUp(),
			isSuperseded: r.isSuperseded(member),
			settings:     r.getMemberReport(member).Settings,
		}
	}
	return planner
}

// isSuperseded reports whether member's node now has another Raft ID, or a disk of an older generation.
func (r *replica) isSuperseded(member *peerpb.ReplicationMember) bool {
	if getIdentity(member) == r.group.config.Self {
		return member.GetRaftId() != r.id
	}
	if p := r.peers.FindForeign(getIdentity(member)); r.peers.IsLive(p) {
		return getPeerGeneration(p).Compare(getGeneration(r.getNewestMembership())) < 0
	}
	p := r.peers.FindByIdentity(getIdentity(member))
	return r.peers.IsLive(p) && p.Status.GetRaftId() != member.GetRaftId()
}

// newSuccessor returns the membership that results from one change to current, which may be nil.
func newSuccessor(current *peerpb.ReplicationMembership, change raftpb.ConfChangeType, member *peerpb.ReplicationMember) *peerpb.ReplicationMembership {
	next := &peerpb.ReplicationMembership{}
	proto.Merge(next, current)
	next.Version++
	if change == raftpb.ConfChangeRemoveNode {
		keepFormerSettings(next, member.GetRaftId())
	}
	next.Members = slices.DeleteFunc(next.Members, func(other *peerpb.ReplicationMember) bool { return other.GetRaftId() == member.GetRaftId() })
	if change != raftpb.ConfChangeRemoveNode {
		added := proto.CloneOf(member)
		added.IsVoter = change == raftpb.ConfChangeAddNode
		next.Members = append(next.Members, added)
	}
	return next
}

func newConfChange(change raftpb.ConfChangeType, member *peerpb.ReplicationMember, next *peerpb.ReplicationMembership) *raftpb.ConfChange {
	return &raftpb.ConfChange{Type: change.Enum(), NodeId: new(member.GetRaftId()), Context: marshalMessage(next)}
}
