package replication

import (
	"bytes"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/tuvalo-exchange/tuvalo/internal/replication/membership"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// MemberReport is what a member of the group has said about itself.
type MemberReport struct {
	Identity network.Identity
	IsVoter  bool
	// MaxFormat is 0 while the member is not reachable.
	MaxFormat uint32
	// Settings is the member's Config.Settings: current if it is reachable, and otherwise as last
	// committed. It is empty if the member has never reported any.
	Settings []byte
	// isFetchingCommands is set while the member takes no relayed commands.
	isFetchingCommands bool
}

// GetActiveFormat returns Status.ActiveFormat.
func (g *Group) GetActiveFormat() uint32 { return g.GetStatus().ActiveFormat }

// GetMemberReports returns a report for each member of the applied membership. The caller must not modify them.
func (g *Group) GetMemberReports() []MemberReport {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.memberReports
}

// GetFormerSettings returns the settings that a node had reported when it was last removed from the
// applied membership, or nil. They still count while the roster lists a voter that was declared lost or left out of a rebuild.
func (g *Group) GetFormerSettings(identity network.Identity) []byte {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return membership.FindFormerSettings(g.memberships[0], identity)
}

// getRequiredFormat includes an activation that is in the log but not applied yet.
func (r *replica) getRequiredFormat() uint32 {
	return max(membership.GetFormat(r.membership), membership.GetFormat(r.pendingMembership))
}

func (r *replica) getMemberReport(member *peerpb.ReplicationMember) MemberReport {
	report := MemberReport{Identity: membership.GetIdentity(member), IsVoter: member.GetIsVoter(), Settings: member.GetSettings()}
	if config := &r.group.config; report.Identity == config.Self {
		report.MaxFormat, report.Settings = max(membership.FirstFormat, config.MaxFormat), config.Settings
	} else if p := r.peers.FindByIdentity(report.Identity); r.peers.IsLive(p) {
		report.MaxFormat, report.Settings = max(membership.FirstFormat, p.Status.GetMaxFormat()), p.Status.GetSettings()
		report.isFetchingCommands = p.Status.GetIsFetchingCommands()
	}
	return report
}

func (r *replica) publishMemberReports() {
	reports := make([]MemberReport, 0, len(r.membership.GetMembers()))
	for _, member := range r.membership.GetMembers() {
		reports = append(reports, r.getMemberReport(member))
	}
	r.group.mutex.Lock()
	defer r.group.mutex.Unlock()
	r.group.memberReports = reports
}

// recordReports writes the members' settings, and the highest format that all of them support, into membership.
func (r *replica) recordReports(m *peerpb.ReplicationMembership) (isChanged bool) {
	commonFormat := r.group.config.MaxFormat
	for _, member := range m.GetMembers() {
		report := r.getMemberReport(member)
		commonFormat = min(commonFormat, max(membership.MinPeerFormat, report.MaxFormat))
		if !bytes.Equal(member.GetSettings(), report.Settings) {
			member.Settings, isChanged = report.Settings, true
		}
	}
	if commonFormat > membership.GetFormat(m) && !r.isAnyStateUnchecked() {
		m.Format, isChanged = commonFormat, true
	}
	return isChanged
}

// proposeReports makes the leader commit an activation, changed settings or the removal of a node that never joined.
func (r *replica) proposeReports(desired []Member, rosterVersion uint64) {
	next := proto.CloneOf(r.membership)
	isChanged := r.recordReports(next)
	if r.hasUnrecordedRemoval(desired, rosterVersion) {
		next.RosterVersion, isChanged = rosterVersion, true
	}
	if !isChanged {
		return
	}
	// A change of the roster alone is no reason for an entry, because readers ignore the members that it does not list.
	next.FormerMembers = slices.DeleteFunc(next.FormerMembers, func(former *peerpb.ReplicationMember) bool {
		_, isDesired := membership.FindMember(desired, membership.GetIdentity(former))
		return !isDesired
	})
	isJoiningWithOldVersion := func(member Member) bool {
		p := r.peers.FindByIdentity(member.Identity)
		return r.peers.IsLive(p) && max(membership.FirstFormat, p.Status.GetMaxFormat()) < membership.GetFormat(next)
	}
	if slices.ContainsFunc(desired, isJoiningWithOldVersion) {
		return
	}
	next.Version++
	change := &raftpb.ConfChange{Type: raftpb.ConfChangeUpdateNode.Enum(), NodeId: new(r.id), Context: peerpb.MustMarshal(next)}
	_ = r.node.ProposeConfChange(change) // The next tick repeats a dropped proposal.
}

// rejectIncompatiblePeer reports whether the sender of status cannot read the group's data. Such a peer takes no part in Raft,
// but its statuses are echoed. Otherwise it would report this replica as unreachable, and advise a recovery from older data.
func (r *replica) rejectIncompatiblePeer(from network.Identity, status *peerpb.ReplicationStatus) bool {
	format := r.getRequiredFormat()
	if max(membership.FirstFormat, status.GetMaxFormat()) >= format {
		return false
	}
	r.group.oldVersionWarning.Do(func() {
		r.log.Error("ignoring a peer whose version cannot read the group's format; upgrade it", "peer", from, "format", format)
	})
	r.peers.RecordStatus(from, status, true)
	return true
}
