package registry

import (
	"slices"
	"sync"

	"github.com/tuvalo-exchange/tuvalo/network"
)

// keyperMarks holds the last confirmed round that each keyper has stated while it held this node's schedule.
// It is safe for concurrent use, and its zero value is empty.
type keyperMarks struct {
	// rounds maps a network.Identity to a network.Round.
	rounds sync.Map
}

func (m *keyperMarks) recordRound(keyper network.Identity, round network.Round) {
	m.rounds.Store(keyper, round)
}

// findSupportedRound returns the highest round that more keypers of committee have stated than may lie, or 0.
func (m *keyperMarks) findSupportedRound(committee *network.Roster) network.Round {
	rounds := make([]network.Round, len(committee.Keypers))
	for index, keyper := range committee.Keypers {
		if round, found := m.rounds.Load(keyper.Identity); found {
			rounds[index] = round.(network.Round)
		}
	}
	slices.Sort(rounds)
	return rounds[committee.Threshold-1]
}
