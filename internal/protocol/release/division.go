package release

import (
	"math/bits"
	"math/rand/v2"
	"time"

	"github.com/tuvalo-exchange/tuvalo/network"
)

// This file divides the combining of a backlog among the live members. Every
// fallback waits for a stall rather than for a fixed time: under overload a
// timeout would add work exactly when there is too much. See
// journal/release-backlog.md.

const (
	// largeBacklog is the number of confirmed rounds from which new rounds are divided too.
	largeBacklog = 64
	// blockRounds consecutive rounds have one combiner, so their shares fill a packet and the kernel's lanes.
	blockRounds = 8
	// One member requests a round's shares, because each further one costs as many packets again. After a stall
	// escalatedRanks members do, and each further stall doubles that number, at most once per escalationDelay.
	escalatedRanks  = 8
	escalationDelay = 500 * time.Millisecond
	// Members produce their shares oldest first, so a long run of rounds without a value points to a slow
	// member and not to bad combiners. More requests would only slow it further. These bound the length of such a run.
	minEscalatedBlocks, maxEscalatedBlocks = 2, 8
	// rankDelay is the wait before a combination for each doubling of the rank.
	rankDelay = 100 * time.Millisecond
	// Each key or release postpones the stall by progressCredit, to at most
	// stallDelay ahead. Liars that trickle their values gain only that credit.
	progressCredit = 4 * time.Millisecond
	stallDelay     = 200 * time.Millisecond
)

// queuePositions counts, for each stage, the consecutive rounds up to last that lack its value.
type queuePositions struct {
	last   network.Round
	counts [stageCount]int
}

// addRound takes the unfinished rounds in ascending order, and returns the count for the stage of each.
func (q *queuePositions) addRound(state *roundState) int {
	if state.round != q.last+1 {
		clear(q.counts[:])
	}
	q.last = state.round
	for stage := range stageCount {
		if q.counts[stage]++; stage < state.getStage() {
			q.counts[stage] = 0
		}
	}
	return q.counts[state.getStage()]
}

// getMaxEscalatedPosition returns the last queue position at which a stall adds requesters. Each of
// spareCount live members beyond the threshold may be a bad combiner of one more block in a row.
func getMaxEscalatedPosition(spareCount int) int {
	return min(minEscalatedBlocks+spareCount, maxEscalatedBlocks) * blockRounds
}

// divideRound makes a confirmed round part of a backlog. Its members are ranked
// by rendezvous hashing, which spreads the rounds evenly over any set of live
// members and moves few of them when nodes disagree about that set.
func (m *Machine) divideRound(now time.Time, state *roundState) {
	state.divided, state.rank, state.requestAt, state.requestCount = true, state.computeRank(now), now, 0
}

// computeRank passes over the members whose values the node ignores.
func (s *roundState) computeRank(now time.Time) (rank int) {
	computeScore := func(index int) uint64 {
		return rand.NewPCG(uint64(s.round/blockRounds), uint64(index)*0x9e3779b97f4a7c15).Uint64()
	}
	if !s.committee.isMember {
		return len(s.committee.members)
	}
	ownScore := computeScore(int(s.committee.self))
	for index, member := range s.committee.members {
		if member.live && !member.ignoreClaimsUntil.After(now) && computeScore(index) < ownScore {
			rank++
		}
	}
	return rank
}

// ignoreClaims penalizes the sender of an invalid value, and takes over its rounds of a backlog without a stall.
func (m *Machine) ignoreClaims(now time.Time, sender *peer) {
	wasIgnored := sender.ignoreClaimsUntil.After(now)
	if sender.ignoreClaimsUntil = now.Add(claimPenalty); wasIgnored {
		return
	}
	for _, state := range m.rounds {
		if state.divided && !state.requestedAll && state.computeRank(now) == 0 {
			m.divideRound(now, state)
		}
	}
}

// hasLargeBacklog reports whether the network is working on a large backlog.
func (m *Machine) hasLargeBacklog() bool {
	count := 0
	for _, state := range m.rounds {
		if state.confirmed && state.divided {
			count++
		}
	}
	return count >= largeBacklog
}

// recordProgress notes that the share exchange has yielded a key or release.
func (m *Machine) recordProgress(now time.Time, state *roundState) {
	if state.divided {
		m.output.BacklogAdvanced = true
		m.backlog.stallAt = now.Add(min(max(m.backlog.stallAt.Sub(now), 0)+progressCredit, stallDelay))
	}
}

// isStalled reports whether the backlog has stopped advancing. A node whose
// workers are all busy is behind itself and cannot tell.
func (m *Machine) isStalled(now time.Time) bool {
	return !m.backlog.isBehind && m.isDue(now, m.backlog.stallAt)
}

// mayCombine is called once the stage has a threshold of shares. In a backlog it
// leaves the members of lower rank time to announce the value.
func (m *Machine) mayCombine(now time.Time, state *roundState, progress *stageState) bool {
	if !state.divided {
		return m.isDue(now, progress.combineAt)
	}
	if progress.combineAt.IsZero() {
		progress.combineAt = now.Add(time.Duration(bits.Len(uint(state.rank))) * rankDelay)
	}
	if state.hasClaims() || !m.isDue(now, progress.combineAt) {
		return false
	}
	// The first combinations end the stall, which must not hold up the rest.
	progress.overdue = progress.overdue || state.rank == 0 || m.isStalled(now)
	return progress.overdue
}

// requestDivided requests the shares of a backlog's round if the node's rank has been reached.
// Otherwise it waits for a stall, and then asks one member, which may already have the value.
func (m *Machine) requestDivided(state *roundState) {
	members, stallCount := state.committee.members, state.requestCount
	if state.rank > 0 && stallCount == 0 {
		return
	}
	if state.rank == 0 || state.rank < escalatedRanks<<min(stallCount-1, 10) {
		m.requestFromAll(state)
		return
	}
	// Each draw is independent, because the member after a run of absent ones would otherwise get their requests too.
	for range 4 * len(members) {
		if member := members[m.random.IntN(len(members))]; member.live && member.connected {
			member.sendRequest(ShareRequest{Round: state.round, Stage: state.getStage()})
			m.counts.ShareRequests++
			return
		}
	}
}

func (m *Machine) requestFromAll(state *roundState) {
	state.requestedAll = true
	for index := range state.committee.members {
		m.requestFromMember(state, network.KeyperIndex(index))
	}
}
