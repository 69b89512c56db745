package recovery

import (
	"slices"

	"go.etcd.io/raft/v3"

	"github.com/tuvalo-exchange/tuvalo/internal/replication/membership"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/peertable"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// An old disk does not list a node that has joined since, and the roster does not list one that was removed since.
// A node that did both may hold the newest log. It is a candidate: a recovery must ask it before it gives up any data.

// listRecoveryCandidates returns the nodes that may have newer data than the running replicas, of which newest has the newest log.
func (v *View) listRecoveryCandidates(running map[network.Identity]*peertable.Peer, newest *peertable.Peer) []network.Identity {
	// An adopted membership may be that of a removed member that has stopped since.
	known := findNewestMembership(running)
	if v.IsUnwitnessed() {
		return v.listMembersRemovedAfter(known)
	}
	voters := v.Record.ListVoters()
	if known != nil && len(voters) > 0 && !v.Record.IsAheadOf(newest.GetGeneration(), newest.GetLast()) {
		return voters
	}
	// Either committed entries are missing, or the voters are unknown: the keypers' copy of a record has none.
	return append(voters, v.listMembersRemovedAfter(known)...)
}

// listMembersRemovedAfter returns the removed members that may have been in the group after the change to known, which may be nil.
func (v *View) listMembersRemovedAfter(known *peerpb.ReplicationMembership) (members []network.Identity) {
	for _, removed := range v.ListRemovedMembers() {
		// A node that had left the roster before the last change of membership cannot have joined after that change.
		if removed.LastRosterVersion >= known.GetRosterVersion() {
			members = append(members, removed.Identity)
		}
	}
	return members
}

// findNewestMembership returns the newest membership that one of replicas has applied, or nil.
func findNewestMembership(replicas map[network.Identity]*peertable.Peer) (newest *peerpb.ReplicationMembership) {
	for _, p := range replicas {
		if membership.IsNewer(p.Status.GetMembership(), newest) {
			newest = p.Status.GetMembership()
		}
	}
	return newest
}

// ComputeAccess returns whom the replica must hear. Its candidates include every node that listRecoveryCandidates may expect.
func (v *View) ComputeAccess() membership.Access {
	access := membership.Access{Current: v.Members.GetCurrent(), Pending: v.Members.GetPending(), Newest: v.Members.GetNewest()}
	access.IsSeekingData = access.Current == nil && !v.isAnyPeerLeading()
	switch {
	case v.HasLeader():
		return access
	case v.IsUnwitnessed():
		access.Candidates = v.listCandidatesAfterLoss()
		access.UnlistedVoters = slices.DeleteFunc(slices.Clone(access.Candidates), func(node network.Identity) bool { return !v.mayCandidateParticipate(node) })
	case v.Record.IsAheadOf(v.Members.GetGeneration(), v.Last):
		// The membership may omit a voter that has the newest log, and that the roster has replaced.
		access.UnlistedVoters = v.Record.ListVoters()
		access.Candidates = slices.Concat(access.UnlistedVoters, v.listMembersRemovedAfter(nil))
	default:
		access.Candidates = v.Record.ListVoters()
	}
	access.MayCandidatesRead = len(access.Candidates) > 0 && (v.IsUnwitnessed() || v.isMajorityBehindWitness())
	access.RecoverySources = v.listMembersRemovedAfter(nil)
	return access
}

// listCandidatesAfterLoss returns the removed members that may have joined after the data of the roster's members.
// It returns nil unless a majority of the roster's voters runs without a leader, and no majority of that data's voters runs.
func (v *View) listCandidatesAfterLoss() []network.Identity {
	if v.Members.GetCurrent() == nil || !v.Roster.HasQuorum(v.isRunning) {
		return nil
	}
	running, runningInRoster := v.listRunningReplicas(), map[network.Identity]*peertable.Peer{}
	for _, member := range v.Roster.Members {
		switch p := running[member.Identity]; {
		case p == nil || p.GetGeneration().GroupID != v.Members.GetGeneration().GroupID:
			// It may already follow a removed member that has rebuilt the group, and that needs this replica too.
		case p.Status.GetLeaderId() != raft.None:
			return nil
		default:
			runningInRoster[member.Identity] = p
		}
	}
	known := findNewestMembership(runningInRoster)
	isIntact := func(voter *peerpb.ReplicationMember) bool {
		p := running[membership.GetIdentity(voter)]
		return p != nil && p.Status.GetRaftId() == voter.GetRaftId() && !hasAppliedOwnRemoval(p, known)
	}
	if membership.HasQuorum(membership.ListVoters(known), isIntact) {
		return nil
	}
	return v.listMembersRemovedAfter(known)
}

// hasAppliedOwnRemoval reports whether p has applied a successor of known that omits p.
func hasAppliedOwnRemoval(p *peertable.Peer, known *peerpb.ReplicationMembership) bool {
	return membership.IsNewer(p.Status.GetMembership(), known) && !membership.HasIdentity(p.Status.GetMembership(), p.Identity)
}

// mayCandidateParticipate reports whether one of listCandidatesAfterLoss may take part in Raft. A stopped voter of the roster may have the
// newest log, and the candidate's membership need not list it. So until it runs, only a candidate that has rebuilt the group may.
func (v *View) mayCandidateParticipate(candidate network.Identity) bool {
	if !slices.ContainsFunc(v.Roster.ListVoters(), func(voter network.Identity) bool { return !v.isRunning(voter) }) {
		return true
	}
	p := v.listRunningReplicas()[candidate]
	return p != nil && p.GetGeneration().Compare(v.Members.GetGeneration()) > 0
}

// isMajorityBehindWitness reports whether no leader is reachable, and a majority of the roster's voters runs without the witness's checkpoint.
func (v *View) isMajorityBehindWitness() bool {
	running := v.listRunningReplicas()
	return !v.isAnyPeerLeading() && v.Roster.HasQuorum(func(voter network.Identity) bool {
		p := running[voter]
		return p != nil && v.Record.IsAheadOf(p.GetGeneration(), p.GetLast())
	})
}
