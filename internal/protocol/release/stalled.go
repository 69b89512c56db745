package release

import (
	"time"

	"github.com/tuvalo-exchange/tuvalo/network"
)

// stallDuration is the age from which a live round's shares are worth an fsync.
const stallDuration = 900 * time.Millisecond

// LoggedShare is a share of an unfinished round, the node's own or a received one.
type LoggedShare struct {
	RoundShare
	Epoch  network.Epoch
	Keyper network.KeyperIndex
}

// logStalledRounds outputs, once, the shares of each live round that has stalled.
// A round that finishes in time causes no write.
func (m *Machine) logStalledRounds(now time.Time) {
	for _, state := range m.rounds {
		if !state.live || state.logged || now.Sub(state.activatedAt) < stallDuration {
			continue
		}
		state.logged = true
		for stage := range stageCount {
			for index, source := range state.stages[stage].slots {
				if source.share != nil && source.verdict != invalid {
					m.output.Shares = append(m.output.Shares, LoggedShare{RoundShare{state.round, stage, source.share}, state.entry.Epoch.Record.Epoch, network.KeyperIndex(index)})
				}
			}
		}
	}
}

// HandleLoggedShare restores a share from Output.Shares. It is treated like a
// received share: unverified, and never sent.
func (m *Machine) HandleLoggedShare(share LoggedShare) {
	if _, found := m.findRound(share.Round); !found && len(m.rounds) >= backlogWindow {
		return
	}
	state := m.createRound(share.Round)
	if state != nil && state.entry.Epoch.Record.Epoch == share.Epoch && share.Stage < stageCount && int(share.Keyper) < len(state.committee.members) {
		state.putShare(share.Stage, share.Keyper, share.Share)
	}
}
