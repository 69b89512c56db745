package recovery

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/tuvalo-exchange/tuvalo/internal/replication/membership"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/peertable"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/raftlog"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// Log is the part of *raftlog.Log that answers from memory.
type Log interface {
	Term(index uint64) (uint64, error)
	HasEntry(index, term uint64) bool
	GetBounds() (base, last raftlog.Position)
}

// View is what a replica knows at one instant. Its owner keeps it current, and nothing in this package modifies it.
type View struct {
	Self   network.Identity
	RaftID uint64
	// MaxFormat is the highest data format that this node supports.
	MaxFormat uint32
	// Now includes the wall clock, which may be wrong.
	StartedAt, Now time.Time

	// LeaderID is raft.None while no leader is known.
	Term, CommitIndex, LeaderID uint64
	// Horizon is the highest term whose election the replica remembers having joined or enabled. It is at least Term.
	Horizon uint64
	// Last is the end of the log, including the entries that Log does not have yet.
	Last    raftlog.Position
	Log     Log
	Applied *peerpb.ReplicationAppliedState

	Members membership.Tracker
	Peers   *peertable.Table
	Roster  membership.Roster
	// ListRemovedMembers must not block.
	ListRemovedMembers func() []membership.RemovedMember

	Witness Witness
	// Record is zero unless Witness.IsRequired.
	Record WitnessRecord
}

// HasLeader reports whether the replica follows a leader or is one.
func (v *View) HasLeader() bool { return v.LeaderID != raft.None }

// IsLeader reports whether the replica leads.
func (v *View) IsLeader() bool { return v.LeaderID == v.RaftID }

// IsLeaderReady reports whether the replica leads and has applied all entries of earlier terms.
func (v *View) IsLeaderReady() bool { return v.IsLeader() && v.Applied.GetTerm() == v.Term }

// IsLost reports whether identity is unreachable and declared lost at any node.
func (v *View) IsLost(identity network.Identity) bool {
	return identity != v.Self && v.Peers.IsLost(identity)
}

// IsSuperseded reports whether member's node now has another Raft ID, or a disk of an older generation.
func (v *View) IsSuperseded(member *peerpb.ReplicationMember) bool {
	identity := membership.GetIdentity(member)
	if identity == v.Self {
		return member.GetRaftId() != v.RaftID
	}
	if p := v.Peers.FindForeign(identity); v.Peers.IsLive(p) {
		return p.GetGeneration().Compare(v.getNewestGeneration()) < 0
	}
	p := v.Peers.FindByIdentity(identity)
	return v.Peers.IsLive(p) && p.Status.GetRaftId() != member.GetRaftId()
}

func (v *View) getNewestGeneration() membership.Generation {
	return membership.GetGeneration(v.Members.GetNewest())
}

func (v *View) isAnyPeerLeading() bool {
	return slices.ContainsFunc(v.Peers.ListLive(), (*peertable.Peer).ClaimsLeadership)
}

// listPossibleMemberships returns the newest applied membership and every newer
// one that may be committed without anyone reachable knowing it.
func (v *View) listPossibleMemberships() []*peerpb.ReplicationMembership {
	newest := v.Members.GetNewest()
	if newest == nil {
		return nil
	}
	pending := []*peerpb.ReplicationMembership{v.Members.GetPending()}
	for _, p := range v.Peers.ListLive() {
		pending = append(pending, p.Status.GetPendingMembership())
	}
	return append(slices.DeleteFunc(pending, func(m *peerpb.ReplicationMembership) bool { return m.GetVersion() <= newest.GetVersion() }), newest)
}

// ListPossibleMembers returns the nodes for which the replica may wait: the members of every membership that
// may be in effect, and the roster's voters that a forgotten one may have added. It may repeat an identity.
func (v *View) ListPossibleMembers() (members []network.Identity) {
	if v.Members.GetCurrent() != nil && !v.Witness.IsRequired {
		members = v.listSilentJoiningVoters()
	}
	for _, possible := range v.listPossibleMemberships() {
		members = append(members, membership.ListIdentities(possible)...)
	}
	return members
}

// listSilentJoiningVoters returns the roster's voters that have no vote and do not answer. It returns nil while there is a leader.
func (v *View) listSilentJoiningVoters() []network.Identity {
	if v.HasLeader() {
		return nil
	}
	return slices.DeleteFunc(v.Roster.ListJoiningVoters(v.Members.GetNewest()), func(voter network.Identity) bool {
		return v.isRunning(voter) || v.IsLost(voter)
	})
}

func (v *View) isRunning(identity network.Identity) bool {
	return identity == v.Self || v.Peers.IsRunning(identity)
}

// listRunningReplicas returns the live peers of every generation, and this replica as they see it.
func (v *View) listRunningReplicas() map[network.Identity]*peertable.Peer {
	running := map[network.Identity]*peertable.Peer{v.Self: {Identity: v.Self, Status: &peerpb.ReplicationStatus{
		RaftId: v.RaftID, LeaderId: v.LeaderID, LastTerm: v.Last.Term, LastIndex: v.Last.Index,
		Membership: v.Members.GetCurrent(), MaxFormat: v.MaxFormat,
	}}}
	for _, p := range v.Peers.ListRunning() {
		running[p.Identity] = p
	}
	return running
}
