package membership

import (
	"cmp"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// GetIdentity returns the node of a member of a well-formed membership.
func GetIdentity(member *peerpb.ReplicationMember) network.Identity {
	return network.Identity(member.GetIdentity())
}

// IsWellFormed reports whether every identity has the right size.
func IsWellFormed(membership *peerpb.ReplicationMembership) bool {
	return !slices.ContainsFunc(membership.GetMembers(), func(member *peerpb.ReplicationMember) bool {
		return len(member.GetIdentity()) != len(network.Identity{})
	})
}

// FindReplica returns the member with raftID, or nil.
func FindReplica(membership *peerpb.ReplicationMembership, raftID uint64) *peerpb.ReplicationMember {
	for _, member := range membership.GetMembers() {
		if member.GetRaftId() == raftID {
			return member
		}
	}
	return nil
}

// HasIdentity reports whether any member is on the node with identity.
func HasIdentity(membership *peerpb.ReplicationMembership, identity network.Identity) bool {
	return slices.ContainsFunc(membership.GetMembers(), func(member *peerpb.ReplicationMember) bool { return GetIdentity(member) == identity })
}

// IsVoter reports whether raftID is a voting member.
func IsVoter(membership *peerpb.ReplicationMembership, raftID uint64) bool {
	return FindReplica(membership, raftID).GetIsVoter()
}

// ListVoters returns the voting members in a new slice.
func ListVoters(membership *peerpb.ReplicationMembership) []*peerpb.ReplicationMember {
	return slices.DeleteFunc(slices.Clone(membership.GetMembers()), func(member *peerpb.ReplicationMember) bool { return !member.GetIsVoter() })
}

// ListVoterIdentities returns the voters of membership, except the one with excludedRaftID.
func ListVoterIdentities(membership *peerpb.ReplicationMembership, excludedRaftID uint64) (voters []network.Identity) {
	for _, voter := range ListVoters(membership) {
		if voter.GetRaftId() != excludedRaftID && !slices.Contains(voters, GetIdentity(voter)) {
			voters = append(voters, GetIdentity(voter))
		}
	}
	return voters
}

// IsNewer orders memberships, which may be nil, by generation and version.
func IsNewer(membership, other *peerpb.ReplicationMembership) bool {
	return cmp.Or(cmp.Compare(membership.GetGeneration(), other.GetGeneration()), cmp.Compare(membership.GetVersion(), other.GetVersion())) > 0
}

// NewConfState returns membership in Raft's form.
func NewConfState(membership *peerpb.ReplicationMembership) *raftpb.ConfState {
	state := raftpb.EnsureConfState(nil)
	for _, member := range membership.GetMembers() {
		if member.GetIsVoter() {
			state.Voters = append(state.Voters, member.GetRaftId())
		} else {
			state.Learners = append(state.Learners, member.GetRaftId())
		}
	}
	return state
}

// ListIdentities returns the node of each member.
func ListIdentities(membership *peerpb.ReplicationMembership) (identities []network.Identity) {
	for _, member := range membership.GetMembers() {
		identities = append(identities, GetIdentity(member))
	}
	return identities
}

// NewSnapshot describes a state to Raft.
func NewSnapshot(applied *peerpb.ReplicationAppliedState) *raftpb.Snapshot {
	return &raftpb.Snapshot{
		Data: peerpb.MustMarshal(applied),
		Metadata: &raftpb.SnapshotMetadata{Index: new(applied.GetIndex()), Term: new(applied.GetTerm()),
			ConfState: NewConfState(applied.GetMembership())},
	}
}
