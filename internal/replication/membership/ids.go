package membership

import (
	"math/rand/v2"

	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
)

// NewRandomID returns a value that is neither raft.None nor a local Raft target.
func NewRandomID() uint64 { return rand.Uint64()>>1 | 1 }

// groupTagMask selects the bits that the result of NewRejoinID shares with a group ID. The lowest is 1 in every ID.
const groupTagMask = 1<<24 - 1

// NewRejoinID returns the new Raft ID of a replica that keeps its log. No state lists that ID until a leader
// adds it, so its low bits show a repair that the log is of the generation of membership, which may be nil.
func NewRejoinID(membership *peerpb.ReplicationMembership) uint64 {
	if membership == nil {
		return NewRandomID()
	}
	return NewRandomID()&^groupTagMask | membership.GetGroupId()&groupTagMask | 1
}

// IsRejoinID reports whether raftID can be a result of NewRejoinID for the generation of membership.
func IsRejoinID(raftID uint64, membership *peerpb.ReplicationMembership) bool {
	return membership != nil && (raftID^membership.GetGroupId())&groupTagMask == 0
}
