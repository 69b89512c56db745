package membership

import (
	"errors"
	"fmt"
	"slices"

	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// Member is a node that should hold a replica.
type Member struct {
	Identity  network.Identity
	NonVoting bool
}

// RemovedMember is a node that the roster no longer lists, and that is not retired.
type RemovedMember struct {
	Identity network.Identity
	// LastRosterVersion is that of the newest roster that lists the node.
	LastRosterVersion uint64
}

// Roster holds the members that the operator desires. It is immutable.
type Roster struct {
	Version uint64
	Members []Member
}

// HasMember reports whether identity should hold a replica.
func (r Roster) HasMember(identity network.Identity) bool {
	return slices.ContainsFunc(r.Members, func(member Member) bool { return member.Identity == identity })
}

// HasVoter reports whether identity should vote.
func (r Roster) HasVoter(identity network.Identity) bool {
	return slices.Contains(r.Members, Member{Identity: identity})
}

// ListVoters returns the members that should vote, in a new slice.
func (r Roster) ListVoters() (voters []network.Identity) {
	for _, member := range r.Members {
		if !member.NonVoting {
			voters = append(voters, member.Identity)
		}
	}
	return voters
}

// ListJoiningVoters returns the members that should vote, but have no vote in membership.
func (r Roster) ListJoiningVoters(membership *peerpb.ReplicationMembership) []network.Identity {
	return slices.DeleteFunc(r.ListVoters(), func(voter network.Identity) bool { return hasVote(membership, voter) })
}

// HasQuorum reports whether isIncluded holds for a majority of the members that should vote.
func (r Roster) HasQuorum(isIncluded func(network.Identity) bool) bool {
	return HasQuorum(r.ListVoters(), isIncluded)
}

// HasQuorumIn reports whether a majority of the members that should vote has a vote in membership.
func (r Roster) HasQuorumIn(membership *peerpb.ReplicationMembership) bool {
	return r.HasQuorum(func(voter network.Identity) bool { return hasVote(membership, voter) })
}

func hasVote(membership *peerpb.ReplicationMembership, identity network.Identity) bool {
	return slices.ContainsFunc(membership.GetMembers(), func(member *peerpb.ReplicationMember) bool {
		return member.GetIsVoter() && GetIdentity(member) == identity
	})
}

// CheckMembers fails unless members has a voter and no duplicate.
func CheckMembers(members []Member) error {
	if len(Roster{Members: members}.ListVoters()) == 0 {
		return errors.New("no voting member")
	}
	for index, member := range members {
		if (Roster{Members: members[:index]}).HasMember(member.Identity) {
			return fmt.Errorf("identity %s appears twice", member.Identity)
		}
	}
	return nil
}
