package membership

import (
	"slices"

	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// The membership records the group's format and each member's settings. They change by a configuration entry
// that changes no vote, so they are committed, snapshotted and known after a restart like the members themselves.
//
// A replica that cannot read a format must never apply an entry of it. So the leader activates a format only
// while every member reports it, a replica marks its data directory before it stores the activation, and
// from then on it ignores any peer that reports a lower one.

const (
	// FirstFormat is the format of a group that has activated none.
	FirstFormat = 1
	// MinPeerFormat is supported by every version that can connect, so its activation waits for no absent member.
	MinPeerFormat = 2
	// ConfirmingFormat changes no stored data. It shows that no member, even an absent one, answers without its witness.
	ConfirmingFormat = 4
)

// CurrentFormat is the highest format of this version. The registry has no use for format 4.
const CurrentFormat = 6

// GetFormat returns the data format that membership has activated.
func GetFormat(membership *peerpb.ReplicationMembership) uint32 {
	return max(FirstFormat, membership.GetFormat())
}

// FindFormerSettings returns the settings that a node had when it was last removed, or nil.
func FindFormerSettings(membership *peerpb.ReplicationMembership, identity network.Identity) []byte {
	for _, former := range membership.GetFormerMembers() {
		if GetIdentity(former) == identity {
			return former.GetSettings()
		}
	}
	return nil
}

// keepFormerSettings precedes the removal of the member with raftID.
func keepFormerSettings(membership *peerpb.ReplicationMembership, raftID uint64) {
	for _, member := range membership.GetMembers() {
		if member.GetRaftId() != raftID || len(member.GetSettings()) == 0 {
			continue
		}
		others := slices.DeleteFunc(membership.FormerMembers, func(former *peerpb.ReplicationMember) bool {
			return GetIdentity(former) == GetIdentity(member)
		})
		membership.FormerMembers = append(others, &peerpb.ReplicationMember{Identity: member.GetIdentity(), Settings: member.GetSettings()})
	}
}
