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

// Roster is the membership that the operator desires. The leader moves the group towards it.
type Roster struct {
	Version uint64
	Members []Member
}

// ListVoters returns the members that should vote.
func (r Roster) ListVoters() (voters []network.Identity) {
	for _, member := range r.Members {
		if !member.NonVoting {
			voters = append(voters, member.Identity)
		}
	}
	return voters
}

// CheckMembers fails unless members has a voter and no duplicate.
func CheckMembers(members []Member) error {
	if !slices.ContainsFunc(members, func(member Member) bool { return !member.NonVoting }) {
		return errors.New("no voting member")
	}
	for index, member := range members {
		if _, isDuplicate := FindMember(members[:index], member.Identity); isDuplicate {
			return fmt.Errorf("identity %s appears twice", member.Identity)
		}
	}
	return nil
}

func FindMember(members []Member, identity network.Identity) (Member, bool) {
	index := slices.IndexFunc(members, func(member Member) bool { return member.Identity == identity })
	if index < 0 {
		return Member{}, false
	}
	return members[index], true
}

// IsDesiredMajority reports whether isIncluded holds for a majority of the desired voters.
func IsDesiredMajority(desired []Member, isIncluded func(network.Identity) bool) bool {
	voterCount, includedCount := 0, 0
	for _, member := range desired {
		if member.NonVoting {
			continue
		}
		if voterCount++; isIncluded(member.Identity) {
			includedCount++
		}
	}
	return includedCount > voterCount/2
}

func HasDesiredMajority(membership *peerpb.ReplicationMembership, desired []Member) bool {
	voters := ListVoterIdentities(membership, 0)
	return IsDesiredMajority(desired, func(identity network.Identity) bool { return slices.Contains(voters, identity) })
}
