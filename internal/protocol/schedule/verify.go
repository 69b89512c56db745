package schedule

import (
	"fmt"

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

// CheckEntryOrder refuses an entry that contradicts a known one. In particular, the
// registry nodes of a retired roster cannot sign after those of a later one.
func CheckEntryOrder(known, entry *network.ScheduleEntry) error {
	earlier, later := &known.Assignment.Assignment, &entry.Assignment.Assignment
	if earlier.Index > later.Index {
		earlier, later = later, earlier
	}
	isAdjacent := later.Index == earlier.Index+1
	if *earlier != *later &&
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
