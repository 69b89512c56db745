package replication

import (
	"slices"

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
// roster nor membership has to list them. membership is the newest that any reachable replica has, or nil. newest has the newest reachable log.
func (r *replica) listPossibleSurvivors(membership *peerpb.ReplicationMembership, newest *peertable.Peer) []network.Identity {
	voters := r.witnessed.listVoters()
	if membership != nil && len(voters) > 0 && !r.witnessed.IsAheadOf(getPeerGeneration(newest), newest.GetLast()) {
		return voters
	}
	// Either committed entries are missing, or the voters are unknown: the registry has no witness, and the keypers' copy of a record has no voters.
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

// listRemovedMembersAheadOfLog returns the removed members that may have the newest log, while the replica has no leader and lacks the witness's checkpoint.
func (r *replica) listRemovedMembersAheadOfLog() []network.Identity {
	if !r.isLeaderlessBehindWitness() {
		return nil
	}
	return r.listMembersRemovedAfter(r.getNewestMembership())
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
	return !slices.ContainsFunc(r.peers.ListLive(), (*peertable.Peer).ClaimsLeadership) && isDesiredMajority(desired, func(identity network.Identity) bool {
		p := running[identity]
		return p != nil && r.witnessed.IsAheadOf(getPeerGeneration(p), p.GetLast())
	})
}
