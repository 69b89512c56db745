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
	// rosterVersion is the version of the desired members that are being reconciled.
	rosterVersion uint64
	hasQuarantine bool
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
	var desired []Member
	// A leader with a stale roster would undo the changes that followed a newer one.
	if desired, r.rosterVersion = r.group.getDesiredMembers(); r.rosterVersion < r.membership.GetRosterVersion() {
		return
	}
	_ = r.removeObsoleteLearner(desired) || r.addLearner(desired) || r.promoteLearner(desired) ||
		r.removeObsoleteVoter(desired) || r.proposeReports(desired)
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

// isActive reports whether member can acknowledge entries now.
func (r *replica) isActive(member *peerpb.ReplicationMember) bool {
	p := r.peers.FindByRaftID(member.GetRaftId())
	return member.GetRaftId() == r.id || r.peers.IsLive(p) && p.Status.GetIsVerified()
}

func (r *replica) removeObsoleteLearner(desired []Member) bool {
	for _, member := range r.membership.GetMembers() {
		_, isDesired := findMember(desired, getIdentity(member))
		if !member.GetIsVoter() && (!isDesired || r.isSuperseded(member) || r.isLost(getIdentity(member))) {
			return r.proposeChange(raftpb.ConfChangeRemoveNode, member)
		}
	}
	return false
}

func (r *replica) addLearner(desired []Member) bool {
	for _, member := range desired {
		if p := r.peers.FindByIdentity(member.Identity); r.peers.IsLive(p) && p.Status.GetIsVerified() && findReplica(r.membership, p.Status.GetRaftId()) == nil {
			return r.proposeChange(raftpb.ConfChangeAddLearnerNode, &peerpb.ReplicationMember{RaftId: p.Status.GetRaftId(), Identity: member.Identity[:]})
		}
	}
	return false
}

func (r *replica) promoteLearner(desired []Member) bool {
	for _, learner := range r.membership.GetMembers() {
		if member, isDesired := findMember(desired, getIdentity(learner)); learner.GetIsVoter() || !isDesired || member.NonVoting || !r.isActive(learner) {
			continue
		}
		progress := r.getProgress()[learner.GetRaftId()]
		if progress.State != tracker.StateReplicate || progress.Match < r.promotionIndex || !r.peers.FindByRaftID(learner.GetRaftId()).Status.GetIsCaughtUp() {
			continue
		}
		// The old Raft ID stays until now, so that the quorum does not shrink for
		// the length of a snapshot transfer.
		for _, voter := range listVoters(r.membership) {
			if getIdentity(voter) == getIdentity(learner) {
				return r.proposeChange(raftpb.ConfChangeRemoveNode, voter)
			}
		}
		return r.proposeChange(raftpb.ConfChangeAddNode, learner)
	}
	return false
}

// removeObsoleteVoter keeps an undesired voter that works until every desired
// voter has been promoted, and any voter that has its data until the others hold the history.
func (r *replica) removeObsoleteVoter(desired []Member) bool {
	voters := &peerpb.ReplicationMembership{Members: listVoters(r.membership)}
	isComplete := !slices.ContainsFunc(desired, func(member Member) bool {
		return !member.NonVoting && !hasIdentity(voters, member.Identity) && !r.isLost(member.Identity)
	})
	isSelfObsolete := false
	for _, voter := range voters.GetMembers() {
		member, isDesired := findMember(desired, getIdentity(voter))
		change := raftpb.ConfChangeRemoveNode
		switch {
		case r.isLost(getIdentity(voter)):
		case isDesired && !member.NonVoting, !isComplete && r.isActive(voter):
			continue
		case !r.isSuperseded(voter) && !r.group.store.history.IsHeldByMajority(listVoterIdentities(r.membership, voter.GetRaftId())):
			continue
		case voter.GetRaftId() == r.id:
			isSelfObsolete = true
			continue
		case isDesired && !r.isSuperseded(voter):
			change = raftpb.ConfChangeAddLearnerNode
		}
		if r.proposeChange(change, voter) {
			return true
		}
	}
	return isSelfObsolete && r.transferLeadership()
}

// proposeChange proposes a change unless it would leave no active majority.
func (r *replica) proposeChange(change raftpb.ConfChangeType, member *peerpb.ReplicationMember) bool {
	next := newSuccessor(r.membership, change, &peerpb.ReplicationMember{
		RaftId: member.GetRaftId(), Identity: member.GetIdentity(), Settings: r.getMemberReport(member).Settings,
	})
	desired, _ := r.group.getDesiredMembers()
	next.RosterVersion, next.IsRebuilding = r.rosterVersion, next.GetIsRebuilding() && !hasDesiredMajority(next, desired)
	voters := listVoters(next)
	voterCount := len(voters)
	if inactive := slices.DeleteFunc(voters, r.isActive); voterCount-len(inactive) <= voterCount/2 {
		return false
	}
	return r.node.ProposeConfChange(newConfChange(change, member, next)) == nil
}

// newSuccessor returns the membership that results from one change to current, which may be nil.
func newSuccessor(current *peerpb.ReplicationMembership, change raftpb.ConfChangeType, member *peerpb.ReplicationMember) *peerpb.ReplicationMembership {
	next := &peerpb.ReplicationMembership{}
	proto.Merge(next, current)
	next.Version++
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
