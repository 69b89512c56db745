package replication

import (
	"slices"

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
// roster nor membership has to list them. membership is the newest that any reachable replica has, or nil.
func (r *replica) listPossibleSurvivors(membership *peerpb.ReplicationMembership) []network.Identity {
	survivors := r.witnessed.listVoters()
	if r.group.listRemovedMembers == nil || membership != nil && len(survivors) > 0 {
		return survivors
	}
	// Either every copy counts, or the voters are unknown: the registry has no witness, and the keypers' copy of a record has no voters.
	for _, removed := range r.group.listRemovedMembers() {
		// A node that had left the roster before the last change of membership cannot have joined after that change.
		if removed.LastRosterVersion >= membership.GetRosterVersion() && !slices.Contains(survivors, removed.Identity) {
			survivors = append(survivors, removed.Identity)
		}
	}
	return survivors
}
