package membership

import (
	"cmp"

	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
)

// Generation identifies one history of a group. Number is 0 until the first rebuild.
type Generation struct{ Number, GroupID uint64 }

// Compare orders generations. The group ID decides between concurrent rebuilds, but not between
// two foundings: a stray disk of an abandoned founding must not supersede the working group.
func (g Generation) Compare(other Generation) int {
	if g.Number != other.Number || g.Number == 0 {
		return cmp.Compare(g.Number, other.Number)
	}
	return cmp.Compare(g.GroupID, other.GroupID)
}

// GetGeneration returns the zero Generation for a nil membership.
func GetGeneration(membership *peerpb.ReplicationMembership) Generation {
	return Generation{Number: membership.GetGeneration(), GroupID: membership.GetGroupId()}
}
