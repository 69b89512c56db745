package replication

import (
	"slices"

	"go.etcd.io/raft/v3"

	"github.com/tuvalo-exchange/tuvalo/internal/replication/membership"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/peertable"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// RemovedMember is a node that the roster no longer lists, and that is not retired.
type RemovedMember struct {
	Identity network.Identity
	// LastRosterVersion is that of the newest roster that lists the node.
	LastRosterVersion uint64
}

// SetRemovedMemberSource sets the function, which must not block, from which a survey learns of removed members. Call it before Run.
func (g *Group) SetRemovedMemberSource(listRemovedMembers func() []RemovedMember) {
	g.listRemovedMembers = listRemovedMembers
}

// listPossibleSurvivors returns the nodes that may have newer data than the reachable replicas, although neither the
// roster nor a membership has to list them. newest has the newest reachable log.
func (r *replica) listPossibleSurvivors(newest *peertable.Peer) []network.Identity {
	// An adopted membership may be that of a removed member that has stopped since.
	membership := findNewestMembership(r.listRunningReplicas())
	if r.isUnwitnessed() {
		return r.listMembersRemovedAfter(membership)
	}
	voters := r.witnessed.listVoters()
	if membership != nil && len(voters) > 0 && !r.witnessed.IsAheadOf(getPeerGeneration(newest), newest.GetLast()) {
		return voters
	}
	// Either committed entries are missing, or the voters are unknown: the keypers' copy of a record has none.
	return append(voters, r.listMembersRemovedAfter(membership)...)
}

// listMembersRemovedAfter returns the removed members that may have been in the group after the change to membership, which may be nil.
func (r *replica) listMembersRemovedAfter(membership *peerpb.ReplicationMembership) (members []network.Identity) {
	if r.group.listRemovedMembers == nil {
		return nil
	}
	for _, removed := range r.group.listRemovedMembers() {
		// A node that had left the roster before the last change of membership cannot have joined after that change.
		if removed.LastRosterVersion >= membership.GetRosterVersion() {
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

// listRemovedMembersAfterLoss returns the removed members that may have joined after the data of the desired members.
// It returns nil unless a majority of the desired voters runs without a leader, and no majority of that data's voters runs.
func (r *replica) listRemovedMembersAfterLoss() []network.Identity {
	if r.leaderID != raft.None || r.membership == nil {
		return nil
	}
	desired, _ := r.group.getDesiredMembers()
	running, runningDesired := r.listRunningReplicas(), map[network.Identity]*peertable.Peer{}
	for _, member := range desired {
		switch p := running[member.Identity]; {
		case p == nil || p.Status.GetMembership().GetGroupId() != r.membership.GetGroupId():
			// It may already follow a removed member that has rebuilt the group, and that needs this replica too.
		case p.Status.GetLeaderId() != raft.None:
			return nil
		default:
			runningDesired[member.Identity] = p
		}
	}
	m := findNewestMembership(runningDesired)
	voters, intactCount := membership.ListVoters(m), 0
	for _, voter := range voters {
		if p := running[membership.GetIdentity(voter)]; p != nil && p.Status.GetRaftId() == voter.GetRaftId() && !hasAppliedOwnRemoval(p, m) {
			intactCount++
		}
	}
	if intactCount > len(voters)/2 || !membership.IsDesiredMajority(desired, func(identity network.Identity) bool { return running[identity] != nil }) {
		return nil
	}
	return r.listMembersRemovedAfter(m)
}

// listAdmittedMembersAfterLoss returns those of listRemovedMembersAfterLoss that may take part in Raft. A stopped desired voter may have the
// newest log, and a removed member's membership need not list it. So until it runs, only a member that has rebuilt the group is admitted.
func (r *replica) listAdmittedMembersAfterLoss() []network.Identity {
	removed := r.listRemovedMembersAfterLoss()
	if len(removed) == 0 {
		return nil
	}
	desired, _ := r.group.getDesiredMembers()
	running := r.listRunningReplicas()
	if !slices.ContainsFunc(desired, func(member Member) bool { return !member.NonVoting && running[member.Identity] == nil }) {
		return removed
	}
	return slices.DeleteFunc(removed, func(member network.Identity) bool {
		return running[member] == nil || getPeerGeneration(running[member]).Compare(membership.GetGeneration(r.membership)) <= 0
	})
}

// hasAppliedOwnRemoval reports whether p has applied a successor of membership that omits p.
func hasAppliedOwnRemoval(p *peertable.Peer, m *peerpb.ReplicationMembership) bool {
	return membership.IsNewer(p.Status.GetMembership(), m) && !membership.HasIdentity(p.Status.GetMembership(), p.Identity)
}

// hasUnrecordedRemoval reports whether the roster of RosterVersion has removed a node that never joined, and has no other removal pending.
// Until the membership records that version, a survey takes the node for one that may have joined later.
func (r *replica) hasUnrecordedRemoval(desired []Member, rosterVersion uint64) bool {
	isLeaving := func(member *peerpb.ReplicationMember) bool {
		_, isDesired := membership.FindMember(desired, membership.GetIdentity(member))
		return !isDesired
	}
	recordedVersion := r.membership.GetRosterVersion()
	if !r.isUnwitnessed() || r.group.listRemovedMembers == nil || rosterVersion <= recordedVersion ||
		slices.ContainsFunc(r.membership.GetMembers(), isLeaving) {
		return false
	}
	return slices.ContainsFunc(r.group.listRemovedMembers(), func(removed RemovedMember) bool {
		return recordedVersion <= removed.LastRosterVersion && removed.LastRosterVersion < rosterVersion
	})
}

// listRemovedMembersAheadOfLog returns every node that listPossibleSurvivors may expect while the replica has no leader:
// the witness's voters and, if the replica lacks the witness's checkpoint, the removed members.
func (r *replica) listRemovedMembersAheadOfLog() []network.Identity {
	switch {
	case r.leaderID != raft.None:
		return nil
	case r.isUnwitnessed():
		return r.listRemovedMembersAfterLoss()
	case r.isLeaderlessBehindWitness():
		return append(r.witnessed.listVoters(), r.listMembersRemovedAfter(nil)...)
	}
	return r.witnessed.listVoters()
}

// ListRecoverySources returns the removed members from which a recovery may copy history. It returns nil while the replica has a leader.
func (g *Group) ListRecoverySources() []network.Identity {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return slices.DeleteFunc(slices.Clone(g.recoverySources), func(source network.Identity) bool { return g.excluded[source] })
}

// isSurveyedMember reports whether identity is in the result of listRemovedMembersAheadOfLog and is not excluded.
// If checkSender refuses such a node, the replica records its statuses as a foreign peer's, so it takes no part in Raft.
func (g *Group) isSurveyedMember(identity network.Identity) bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return slices.Contains(g.surveyedMembers, identity) && !g.excluded[identity]
}

// isMajorityBehindWitness reports whether no leader is reachable, and a majority of the desired voters runs without the witness's checkpoint.
func (r *replica) isMajorityBehindWitness() bool {
	running := r.listRunningReplicas()
	desired, _ := r.group.getDesiredMembers()
	return !slices.ContainsFunc(r.peers.ListLive(), (*peertable.Peer).ClaimsLeadership) && membership.IsDesiredMajority(desired, func(identity network.Identity) bool {
		p := running[identity]
		return p != nil && r.witnessed.IsAheadOf(getPeerGeneration(p), p.GetLast())
	})
}
