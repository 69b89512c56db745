package membership

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
)

// Each change adds, promotes, demotes or removes one Raft ID, and its log entry
// carries the whole resulting membership. While a node replaces its Raft ID, its
// identity appears twice: as the old voter and as the new learner.

// IsSuccessor reports whether next, which may be nil, is one change after current.
func IsSuccessor(current, next *peerpb.ReplicationMembership) bool {
	return next.GetVersion() == current.GetVersion()+1
}

// NewSuccessor returns the membership that results from one change to current, which may be nil.
func NewSuccessor(current *peerpb.ReplicationMembership, change raftpb.ConfChangeType, member *peerpb.ReplicationMember) *peerpb.ReplicationMembership {
	next := &peerpb.ReplicationMembership{}
	proto.Merge(next, current)
	next.Version++
	if change == raftpb.ConfChangeRemoveNode {
		keepFormerSettings(next, member.GetRaftId())
	}
	next.Members = slices.DeleteFunc(next.Members, func(other *peerpb.ReplicationMember) bool { return other.GetRaftId() == member.GetRaftId() })
	if change != raftpb.ConfChangeRemoveNode {
		added := proto.CloneOf(member)
		added.IsVoter = change == raftpb.ConfChangeAddNode
		next.Members = append(next.Members, added)
	}
	return next
}

// NewConfChange returns the change of member that results in next.
func NewConfChange(change raftpb.ConfChangeType, member *peerpb.ReplicationMember, next *peerpb.ReplicationMembership) *raftpb.ConfChange {
	return &raftpb.ConfChange{Type: change.Enum(), NodeId: new(member.GetRaftId()), Context: peerpb.MustMarshal(next)}
}

// ParseChange returns nil values for any other entry.
func ParseChange(entry *raftpb.Entry) (*raftpb.ConfChange, *peerpb.ReplicationMembership) {
	if entry.GetType() != raftpb.EntryConfChange {
		return nil, nil
	}
	change, next := &raftpb.ConfChange{}, &peerpb.ReplicationMembership{}
	if proto.Unmarshal(entry.GetData(), change) != nil || proto.Unmarshal(change.GetContext(), next) != nil || !IsWellFormed(next) {
		return nil, nil
	}
	return change, next
}
