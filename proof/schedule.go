package proof

import (
	"fmt"
	"reflect"

	"github.com/tuvalo-exchange/tuvalo/network"
)

// ScheduleRecords are the signed records between the genesis and a round. With
// them, saved evidence can be verified from the network file alone.
type ScheduleRecords struct {
	RosterChanges []network.RosterChange   `json:"roster_changes,omitempty"`
	Epoch         network.EndorsedEpoch    `json:"epoch"`
	Assignment    network.SignedAssignment `json:"assignment"`
}

// NewScheduleRecords returns the records of entry and of every roster of chain.
func NewScheduleRecords(chain *network.Chain, entry *network.ScheduleEntry) *ScheduleRecords {
	return &ScheduleRecords{RosterChanges: chain.GetChangesAfter(0), Epoch: entry.Epoch.EndorsedEpoch, Assignment: entry.Assignment}
}

// Verify returns chain with the roster changes that it lacked, and the schedule entry.
func (s *ScheduleRecords) Verify(chain *network.Chain) (_ *network.Chain, _ *network.ScheduleEntry, err error) {
	if chain, err = s.extendChain(chain); err != nil {
		return nil, nil, err
	}
	epoch, err := chain.VerifyEpoch(s.Epoch)
	if err != nil {
		return nil, nil, err
	}
	entry, err := chain.VerifyAssignment(s.Assignment, epoch)
	return chain, entry, err
}

func (s *ScheduleRecords) extendChain(chain *network.Chain) (*network.Chain, error) {
	chain, err := pinMarket(chain)
	if err != nil {
		return nil, err
	}
	known := chain.GetChangesAfter(0)
	sharedCount := min(len(known), len(s.RosterChanges))
	// The records' copy of a known change may have other approvals, but these must be valid too.
	if shared := s.RosterChanges[:sharedCount]; sharedCount > 0 && !reflect.DeepEqual(shared, known[:sharedCount]) {
		if _, err := applyChanges(chain.Rewind(), shared); err != nil {
			return nil, err
		}
		if shared[sharedCount-1].Roster.ComputeHash() != known[sharedCount-1].Roster.ComputeHash() {
			return nil, fmt.Errorf("roster version %d of the schedule records differs from the known one", sharedCount)
		}
	}
	return applyChanges(chain, s.RosterChanges[sharedCount:])
}

func applyChanges(chain *network.Chain, changes []network.RosterChange) (_ *network.Chain, err error) {
	for index := 0; index < len(changes) && err == nil; index++ {
		chain, err = chain.Extend(changes[index])
	}
	return chain, err
}
