package core

import (
	"bytes"
	"slices"

	"github.com/tuvalo-exchange/tuvalo/internal/replication/membership"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/peertable"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
)

// Every empty replica stores a random Raft ID before it sends anything. One
// coordinator turns the initial members' IDs into the first membership, and the
// others adopt it from any peer's status. A crash at any point resumes, because
// the IDs are stored. A node wiped later has another ID, so it adopts nothing and
// joins as a learner.

func (r *reconciler) isEmpty() bool { return r.view.Members.GetCurrent() == nil && !r.HasSetFilesAside }

// findGenesis returns the first membership that a replica without one must store, or nil.
func (r *reconciler) findGenesis(isStateChecked bool) *peerpb.ReplicationMembership {
	v := r.view
	if v.Members.GetCurrent() != nil {
		return nil
	}
	genesis := v.Members.GetNewest()
	if genesis == nil {
		genesis = r.proposeGenesis(isStateChecked)
	}
	if genesis.GetVersion() != 1 || membership.FindReplica(genesis, v.RaftID) == nil {
		return nil
	}
	return genesis
}

// proposeGenesis returns the first membership if this node is the coordinator,
// the lowest identity that may bootstrap, and no known node has any data.
func (r *reconciler) proposeGenesis(isStateChecked bool) *peerpb.ReplicationMembership {
	v := r.view
	if !r.Bootstrap || !r.isEmpty() || v.Record.Generation.GroupID != 0 ||
		slices.ContainsFunc(v.Peers.ListLive(), func(p *peertable.Peer) bool { return !p.Status.GetIsEmpty() }) {
		return nil
	}
	genesis := &peerpb.ReplicationMembership{GroupId: membership.NewRandomID(), Version: 1}
	for _, member := range r.listFounders() {
		raftID := v.RaftID
		if p := v.Peers.FindByIdentity(member.Identity); member.Identity != v.Self {
			if !v.Peers.IsLive(p) || p.Status.GetMayBootstrap() && bytes.Compare(member.Identity[:], v.Self[:]) < 0 {
				return nil
			}
			raftID = p.Status.GetRaftId()
		}
		genesis.Members = append(genesis.Members, &peerpb.ReplicationMember{RaftId: raftID, Identity: member.Identity[:], IsVoter: !member.NonVoting})
	}
	if r.MayFound != nil && !r.MayFound(v.RaftID) {
		return nil
	}
	r.recordReports(genesis, isStateChecked)
	return genesis
}

// listFounders returns the initial members, or the roster's once an initial member is removed and may never start.
// Only MayFound can then tell that the initial members have not founded the group.
func (r *reconciler) listFounders() []membership.Member {
	isRemoved := func(initial membership.Member) bool { return !r.view.Roster.HasMember(initial.Identity) }
	if r.MayFound != nil && slices.ContainsFunc(r.InitialMembers, isRemoved) {
		return r.view.Roster.Members
	}
	return r.InitialMembers
}
