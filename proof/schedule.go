package proof

import "github.com/tuvalo-exchange/tuvalo/network"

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
	for _, change := range s.RosterChanges[min(chain.GetLatestRoster().Version, uint64(len(s.RosterChanges))):] {
		if chain, err = chain.Extend(change); err != nil {
			return nil, nil, err
		}
	}
	epoch, err := chain.VerifyEpoch(s.Epoch)
	if err != nil {
		return nil, nil, err
	}
	entry, err := chain.VerifyAssignment(s.Assignment, epoch)
	return chain, entry, err
}
