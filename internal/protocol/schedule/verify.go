package schedule

import (
	"fmt"
	"slices"

	"github.com/tuvalo-exchange/tuvalo/internal/wire/convert"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// VerifyEntry checks the signatures of a schedule entry and of its epoch.
func VerifyEntry(chain *network.Chain, message *peerpb.ScheduleEntry) (*network.ScheduleEntry, error) {
	var reader convert.Reader
	signed, endorsed := reader.ReadAssignment(message.GetAssignment()), reader.ReadEpoch(message.GetEpoch())
	if reader.Err != nil {
		return nil, reader.Err
	}
	epoch, err := chain.VerifyEpoch(endorsed)
	if err != nil {
		return nil, err
	}
	return chain.VerifyAssignment(signed, epoch)
}

// NormalizeAssignment lowers the roster version to the one that last added or removed a registry node.
// Schedule heads have the hash of that form.
func NormalizeAssignment(chain *network.Chain, assignment network.Assignment) network.Assignment {
	signers, err := chain.GetRoster(assignment.RosterVersion)
	if err != nil {
		return assignment
	}
	isRemoved := func(member network.Member) bool {
		_, found := signers.FindMember(network.RoleRegistry, member.Identity)
		return !found
	}
	for ; assignment.RosterVersion > 0; assignment.RosterVersion-- {
		previous, err := chain.GetRoster(assignment.RosterVersion - 1)
		if err != nil || len(previous.Registries) != len(signers.Registries) || slices.ContainsFunc(previous.Registries, isRemoved) {
			break
		}
	}
	return assignment
}

// CheckEntryOrder refuses an entry that contradicts a known one. In particular, the
// registry nodes of a retired roster cannot sign after those of a later one.
func CheckEntryOrder(known, entry *network.ScheduleEntry) error {
	earlier, later := known.Assignment.Assignment, entry.Assignment.Assignment
	if earlier.Index > later.Index {
		earlier, later = later, earlier
	}
	isAdjacent := later.Index == earlier.Index+1
	if earlier != later &&
		(earlier.Index == later.Index || earlier.LastRound >= later.FirstRound || earlier.Epoch > later.Epoch ||
			earlier.RosterVersion > later.RosterVersion || isAdjacent != (later.FirstRound == earlier.LastRound+1)) {
		return fmt.Errorf(
			"assignment %+v contradicts the known assignment %+v",
			entry.Assignment.Assignment,
			known.Assignment.Assignment,
		)
	}
	return nil
}
