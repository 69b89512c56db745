package core

import (
	"bytes"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
	"google.golang.org/protobuf/proto"

	"github.com/tuvalo-exchange/tuvalo/internal/replication/membership"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/recovery"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// MembershipConfig holds what this node contributes to the group's membership.
type MembershipConfig struct {
	// InitialMembers found the group, at the request of one that has Bootstrap.
	InitialMembers []membership.Member
	Bootstrap      bool
	// MayFound, unless nil, must accept the coordinator's Raft ID first. Empty members cannot tell a new group from a wiped one.
	MayFound func(raftID uint64) bool
	// HasSetFilesAside is true if the node has had data, even if the replica has none.
	HasSetFilesAside bool
	// MaxFormat and Settings are this node's MemberReport.
	MaxFormat uint32
	Settings  []byte

	ListRemovedMembers func() []membership.RemovedMember
	// IsHistoryHeld is that of membership.Planner.
	IsHistoryHeld func(voters []network.Identity) bool
}

// MemberReport is what a member of the group has said about itself.
type MemberReport struct {
	Identity network.Identity
	IsVoter  bool
	// MaxFormat is 0 while the member is not reachable.
	MaxFormat uint32
	// Settings is the member's Config.Settings: current if it is reachable, and otherwise as last
	// committed. It is empty if the member has never reported any.
	Settings []byte
	// IsFetchingCommands is set while the member takes no relayed commands.
	IsFetchingCommands bool
}

// reconciler proposes memberships: the first one, and as a leader the next one towards the roster.
type reconciler struct {
	MembershipConfig
	view *recovery.View
	// promotionIndex is a recent commit index. A learner that has it is caught up.
	promotionIndex uint64
}

func (r *reconciler) updatePromotionIndex(tickCount int) {
	if r.promotionIndex == 0 || tickCount%int(checkQuorumTimeout/tickInterval) == 0 {
		r.promotionIndex = r.view.CommitIndex
	}
}

// isConfirmed reports whether the leader may already make change, given the checkpoint that the witness has confirmed.
func (r *reconciler) isConfirmed(change *raftpb.ConfChange, confirmed recovery.Checkpoint) bool {
	v := r.view
	if !v.Witness.IsRequired && !r.removesVoter(change) {
		return true
	}
	return !v.Witness.RecordsMemberships || confirmed.Generation == v.Members.GetGeneration() &&
		confirmed.Committed.Term == v.Term && confirmed.MembershipVersion == v.Members.GetCurrent().GetVersion()
}

// removesVoter ignores the old Raft ID of a wiped node that the roster lets vote again.
func (r *reconciler) removesVoter(change *raftpb.ConfChange) bool {
	v := r.view
	voter := membership.FindReplica(v.Members.GetCurrent(), change.GetNodeId())
	return voter.GetIsVoter() && (!v.Roster.HasVoter(membership.GetIdentity(voter)) || !v.IsSuperseded(voter))
}

// newPlanner collects what the leader knows of its current and desired members.
func (r *reconciler) newPlanner(progress progressMap) *membership.Planner {
	v := r.view
	planner := &membership.Planner{
		Current: v.Members.GetCurrent(), Roster: v.Roster, LeaderID: v.RaftID,
		States: map[uint64]membership.MemberState{}, IsLost: v.IsLost, IsHistoryHeld: r.IsHistoryHeld,
	}
	for _, member := range v.Roster.Members {
		p := v.Peers.FindByIdentity(member.Identity)
		if v.Peers.IsLive(p) && p.Status.GetIsVerified() && membership.FindReplica(v.Members.GetCurrent(), p.Status.GetRaftId()) == nil {
			joining := &peerpb.ReplicationMember{RaftId: p.Status.GetRaftId(), Identity: member.Identity[:]}
			planner.Joining = append(planner.Joining, joining)
		}
	}
	for _, member := range slices.Concat(v.Members.GetCurrent().GetMembers(), planner.Joining) {
		id := member.GetRaftId()
		p := v.Peers.FindByRaftID(id)
		hasLog := progress[id].State == tracker.StateReplicate && progress[id].Match >= r.promotionIndex
		planner.States[id] = membership.MemberState{
			IsActive:     id == v.RaftID || v.Peers.IsLive(p) && p.Status.GetIsVerified(),
			IsCaughtUp:   hasLog && v.Peers.IsLive(p) && p.Status.GetIsCaughtUp(),
			IsSuperseded: v.IsSuperseded(member),
			Settings:     r.getMemberReport(member).Settings,
		}
	}
	return planner
}

func (r *reconciler) getMemberReport(member *peerpb.ReplicationMember) MemberReport {
	v := r.view
	report := MemberReport{Identity: membership.GetIdentity(member), IsVoter: member.GetIsVoter(), Settings: member.GetSettings()}
	if report.Identity == v.Self {
		report.MaxFormat, report.Settings = max(membership.FirstFormat, r.MaxFormat), r.Settings
	} else if p := v.Peers.FindByIdentity(report.Identity); v.Peers.IsLive(p) {
		report.MaxFormat, report.Settings = max(membership.FirstFormat, p.Status.GetMaxFormat()), p.Status.GetSettings()
		report.IsFetchingCommands = p.Status.GetIsFetchingCommands()
	}
	return report
}

func (r *reconciler) listReports() []MemberReport {
	reports := []MemberReport{}
	for _, member := range r.view.Members.GetCurrent().GetMembers() {
		reports = append(reports, r.getMemberReport(member))
	}
	return reports
}

// recordReports writes the members' settings, and the highest format that all of them support, into next.
func (r *reconciler) recordReports(next *peerpb.ReplicationMembership, isStateChecked bool) (isChanged bool) {
	commonFormat := r.MaxFormat
	for _, member := range next.GetMembers() {
		report := r.getMemberReport(member)
		commonFormat = min(commonFormat, max(membership.MinPeerFormat, report.MaxFormat))
		if !bytes.Equal(member.GetSettings(), report.Settings) {
			member.Settings, isChanged = report.Settings, true
		}
	}
	isCheckingState := func(member *peerpb.ReplicationMember) bool {
		p := r.view.Peers.FindByIdentity(membership.GetIdentity(member))
		return !isStateChecked || p != nil && p.Status.GetIsCheckingState()
	}
	if commonFormat > membership.GetFormat(next) && !slices.ContainsFunc(r.view.Members.GetCurrent().GetMembers(), isCheckingState) {
		next.Format, isChanged = commonFormat, true
	}
	return isChanged
}

// planUpdate returns nil, or the change that commits an activation, changed settings or the removal of a node that never joined.
func (r *reconciler) planUpdate(isStateChecked bool) *raftpb.ConfChange {
	v := r.view
	next := proto.CloneOf(v.Members.GetCurrent())
	isChanged := r.recordReports(next, isStateChecked)
	if r.hasUnrecordedRemoval() {
		next.RosterVersion, isChanged = v.Roster.Version, true
	}
	isJoiningWithOldVersion := func(member membership.Member) bool {
		p := v.Peers.FindByIdentity(member.Identity)
		return v.Peers.IsLive(p) && max(membership.FirstFormat, p.Status.GetMaxFormat()) < membership.GetFormat(next)
	}
	if !isChanged || slices.ContainsFunc(v.Roster.Members, isJoiningWithOldVersion) {
		return nil
	}
	// A change of the roster alone is no reason for an entry, because readers ignore the members that it does not list.
	next.FormerMembers = slices.DeleteFunc(next.FormerMembers, r.isLeaving)
	next.Version++
	return &raftpb.ConfChange{Type: raftpb.ConfChangeUpdateNode.Enum(), NodeId: new(v.RaftID), Context: peerpb.MustMarshal(next)}
}

func (r *reconciler) isLeaving(member *peerpb.ReplicationMember) bool {
	return !r.view.Roster.HasMember(membership.GetIdentity(member))
}

// hasUnrecordedRemoval reports whether the roster has removed a node that never joined, and has no other removal pending.
// Until the membership records the roster's version, a recovery takes the node for one that may have joined later.
func (r *reconciler) hasUnrecordedRemoval() bool {
	v := r.view
	current := v.Members.GetCurrent()
	if !v.IsUnwitnessed() || v.Roster.Version <= current.GetRosterVersion() || slices.ContainsFunc(current.GetMembers(), r.isLeaving) {
		return false
	}
	return slices.ContainsFunc(r.ListRemovedMembers(), func(removed membership.RemovedMember) bool {
		return current.GetRosterVersion() <= removed.LastRosterVersion && removed.LastRosterVersion < v.Roster.Version
	})
}
