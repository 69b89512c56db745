package release

import (
	"slices"
	"sort"
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/protocol/roundset"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// scanInterval bounds the rate at which peers can cause a scan.
const scanInterval = 10 * time.Millisecond

type backlogState struct {
	needsScan bool
	scanAt    time.Time
	// isBehind is set if loading, signing and verifying took all workers in this pass.
	isBehind bool
	// stallAt is the time from which the divided rounds count as stalled.
	stallAt time.Time
	// sweepAt is the earliest time for the next sweep of a long backlog.
	sweepAt time.Time
	// isWindowFull is set if the last scan left rounds waiting for the window.
	isWindowFull bool
	// priorityJobCount counts the running jobs of trackPriorityJob. Spare work waits for them, and until spareWorkAt.
	priorityJobCount int
	spareWorkAt      time.Time
	// partialBatchAt is the earliest time for the next small batch of claims.
	partialBatchAt [stageCount]time.Time
}

// requestScan notes that the missing rounds or the peers' ranges have changed.
func (m *Machine) requestScan() { m.backlog.needsScan, m.sync.needsPlan = true, true }

// scanBacklog confirms the oldest missing rounds that the network has not finished.
//
// A round is confirmed if a threshold of its committee is live and does not
// advertise it. With a threshold of honest members up, either one of them holds
// the round, and range sync fetches it, or none does, and it is confirmed.
// Liars can prevent neither.
func (m *Machine) scanBacklog(now time.Time) {
	if !m.backlog.needsScan || !m.isDue(now, m.backlog.scanAt) {
		return
	}
	m.backlog.needsScan, m.backlog.scanAt = false, now.Add(max(scanInterval, m.getPassInterval()))
	m.backlog.isWindowFull = false
	var confirmed []network.Round
	for _, state := range m.rounds {
		if state.confirmed {
			confirmed = append(confirmed, state.round)
		}
	}
	unfinished := m.findUnfinished(m.getMissing(m.trigger).Subtract(roundset.New(1, m.erasedThrough)).Subtract(roundset.CollectRounds(confirmed)))
	capacity := backlogWindow - len(confirmed)
	if capacity > 0 && len(unfinished) > 0 {
		m.backlog.sweepAt = now
	}
	for _, rounds := range unfinished {
		for round := rounds.First; round <= rounds.Last; round++ {
			// Later rounds wait for the older ones, so a full window must yield to them.
			if capacity <= 0 && !m.unconfirmNewest(round) {
				m.backlog.isWindowFull = true
				return
			}
			if state := m.createRound(round); state != nil {
				state.confirmed = true
				state.activate(now, now)
				if !state.isPushed(now) || capacity <= backlogWindow-largeBacklog {
					m.divideRound(now, state)
				}
			}
			capacity--
		}
	}
}

// unconfirmNewest frees the window entry of the newest confirmed round above round.
func (m *Machine) unconfirmNewest(round network.Round) bool {
	for _, state := range slices.Backward(m.rounds) {
		if state.round <= round {
			break
		}
		if state.confirmed {
			state.confirmed = false
			return true
		}
	}
	return false
}

// findUnfinished returns the candidates that a threshold of their committee lacks.
func (m *Machine) findUnfinished(candidates roundset.Set) (unfinished roundset.Set) {
	for len(candidates) > 0 {
		entry := m.getEntry(candidates.GetHighest())
		if entry == nil {
			break
		}
		committee, first := m.getCommittee(entry), entry.Assignment.FirstRound
		if candidates[0].First < first && !m.config.IsLocks {
			first = m.findFirstRound(entry)
		}
		span := candidates.Intersect(roundset.New(first, roundset.MaxRound))
		candidates = candidates.Subtract(span)
		spareCount := committee.countLive() - committee.threshold
		if spareCount < 0 {
			continue
		}
		var advertised []roundset.Set
		for _, member := range committee.members {
			advertised = append(advertised, span.Intersect(member.advertised))
		}
		unfinished = unfinished.Union(span.Subtract(roundset.FindCovered(advertised, spareCount+1)))
	}
	return unfinished
}

// findFirstRound returns the first round under the committee of entry. Roster
// versions never decrease along the schedule, so a binary search finds it and
// a scan costs the same for any length of history.
func (m *Machine) findFirstRound(entry *network.ScheduleEntry) network.Round {
	committee := m.getCommittee(entry)
	if committee.firstRound == 0 || committee.firstRound > entry.Assignment.FirstRound {
		start := min(m.scheduled[0].First, entry.Assignment.FirstRound)
		committee.firstRound = start + network.Round(sort.Search(int(entry.Assignment.FirstRound-start), func(offset int) bool {
			earlier := m.config.GetEntry(start + network.Round(offset))
			return earlier != nil && earlier.Epoch.Roster.Version >= entry.Epoch.Roster.Version
		}))
	}
	return committee.firstRound
}
