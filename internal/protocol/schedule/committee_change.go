package schedule

import (
	"slices"

	"github.com/tuvalo-exchange/tuvalo/network"
)

// ChangesCommittee reports whether a threshold of next need not contain one of previous. That includes additions and a new threshold.
func ChangesCommittee(previous, next *network.Roster) bool {
	if previous.Version == next.Version {
		return false
	}
	return len(previous.Keypers) != len(next.Keypers) || previous.Threshold != next.Threshold ||
		slices.ContainsFunc(previous.Keypers, func(member network.Member) bool {
			_, found := next.FindMember(network.RoleKeyper, member.Identity)
			return !found
		})
}
