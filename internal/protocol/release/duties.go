package release

import (
	"cmp"
	"slices"
	"time"

	"github.com/tuvalo-exchange/tuvalo/network"
)

// This file orders a member's work on a long backlog, so that the live members together do little more than a threshold
// needs. It changes only the order: a member that has finished its part goes on to every round that is still unfinished,
// so a slow, silent or lying member costs spareWorkDelay. See journal/backlog-of-short-rounds.md.

const (
	// A backlog below minSharedBacklog rounds takes about as long as spareWorkDelay.
	minSharedBacklog = 1024
	// spareWorkDelay lets the other members finish their parts, perhaps on the same cores.
	spareWorkDelay = 150 * time.Millisecond
	// A job below minPriorityBatch rounds postpones nothing, because live rounds cause such jobs without end.
	minPriorityBatch = 32
	// A value that is takeOverDelay later than its neighbours gets a second combiner.
	takeOverDelay = 300 * time.Millisecond
	// keyChunkRounds consecutive key shares are computed in one job, and share an fsync.
	keyChunkRounds = 128
	// urgentChunkCount chunks keep the other members busy while the node signs a batch.
	urgentChunkCount = 12
)

// duty tells whether the node is among the threshold of members that sign a round first.
type duty uint8

const (
	dutyUndecided duty = iota
	dutySigner
	dutySpare
)

// isSpareSigner ranks the members that are live now. More are live than at the round's confirmation if many return together.
// A member that hears fewer of them gives itself a lower rank, so different views leave no round short of signers.
func (m *Machine) isSpareSigner(now time.Time, state *roundState) bool {
	if state.duty == dutyUndecided {
		state.duty = dutySigner
		if state.divided && len(m.rounds) >= minSharedBacklog && state.computeRank(now) >= state.committee.threshold {
			state.duty = dutySpare
		}
	}
	return state.duty == dutySpare
}

// trackPriorityJob makes spare work wait for a job on batch, if isPriority. The job's end must call the result.
func (m *Machine) trackPriorityJob(batch []*roundState, isPriority bool) func(now time.Time) {
	if !isPriority || len(batch) < minPriorityBatch || len(m.rounds) < minSharedBacklog {
		return func(time.Time) {}
	}
	m.backlog.priorityJobCount++
	return func(now time.Time) {
		m.backlog.priorityJobCount--
		// The releases that would show the backlog's progress have not been verified meanwhile.
		m.backlog.spareWorkAt, m.backlog.stallAt = now.Add(spareWorkDelay), now.Add(stallDelay)
	}
}

// mayDoSpareWork reports whether the node may sign beyond its duty, and verify its own copies of a backlog's releases.
// A full window advances only through the latter.
func (m *Machine) mayDoSpareWork(now time.Time) bool {
	return m.backlog.isWindowFull || m.backlog.priorityJobCount == 0 && m.isDue(now, m.backlog.spareWorkAt)
}

// computeKeyShares starts jobs that compute the key shares of a long backlog that loadKeyShares has not found.
// With n live members beyond the threshold, one of any n+1 returning members suffices for a key.
// So each starts with every (n+1)th chunk, and passes over the keys that have arrived since.
func (m *Machine) computeKeyShares(now time.Time, isSelected func(*roundState) bool) {
	if len(m.rounds) < minSharedBacklog || !m.hasIdleWorker() {
		return
	}
	var chunks [][]*roundState
	for _, state := range m.rounds {
		isMissing := state.confirmed && state.divided && state.key == nil && !state.stages[StageKey].ownRetryAt.IsZero()
		if !isMissing || state.hasClaims() || !m.needsOwnShare(now, state, StageKey) || !isSelected(state) {
			continue
		}
		if last := len(chunks) - 1; last >= 0 && chunks[last][0].round/keyChunkRounds == state.round/keyChunkRounds {
			chunks[last] = append(chunks[last], state)
		} else {
			chunks = append(chunks, []*roundState{state})
		}
	}
	// The later passes follow at a distance, in case the keys need more than one of the returning members.
	getOrder := func(chunk []*roundState) network.Round {
		return chunk[0].round/keyChunkRounds + chunk[0].computeKeyPass()*urgentChunkCount
	}
	slices.SortStableFunc(chunks, func(a, b []*roundState) int { return cmp.Compare(getOrder(a), getOrder(b)) })
	for ; len(chunks) > 0 && m.hasIdleWorker(); chunks = chunks[1:] {
		m.startLoad(chunks[0], true)
	}
}

// isKeyShareUrgent selects the key shares that precede the node's signing. The
// others follow it, so that the oldest rounds are released while the newest have no key yet.
func (m *Machine) isKeyShareUrgent(state *roundState) bool {
	return state.round/keyChunkRounds <= m.signableThrough/keyChunkRounds+urgentChunkCount && state.computeKeyPass() == 0
}

// computeKeyPass returns the pass over the backlog, from 0, in which the node reaches the chunk of the round.
func (s *roundState) computeKeyPass() network.Round {
	position := 0
	for _, member := range s.committee.members[:s.committee.self] {
		if member.live {
			position++
		}
	}
	passCount := max(s.committee.countLive()-s.committee.threshold, 0) + 1
	return (s.round/keyChunkRounds + network.Round(position)) % network.Round(passCount)
}

// takeOverLateRound makes the member of rank 1 a combiner of a round whose neighbours have long had the value that it lacks.
// Every later round waits for it, and a stall would show only once all other work were done.
func (m *Machine) takeOverLateRound(now time.Time, state *roundState) {
	if !state.divided || state.rank != 1 || state.hasClaims() || len(m.rounds) < minSharedBacklog {
		return
	}
	delay := takeOverDelay
	if state.key != nil {
		delay += longBacklogReleaseDelay
	}
	for _, neighbour := range [...]network.Round{state.round - 2*blockRounds, state.round - blockRounds, state.round + blockRounds} {
		// Only the shares of one chunk are produced together.
		if neighbour/keyChunkRounds != state.round/keyChunkRounds {
			continue
		}
		if valueAt := m.findValueTime(neighbour, state.getStage()); !valueAt.IsZero() && m.isDue(now, valueAt.Add(delay)) {
			state.rank, state.requestAt, state.requestCount = 0, now, 0
		}
	}
}

// findValueTime returns when the node had the key of an unfinished round, or any round's perhaps unverified release. It is zero for neither.
func (m *Machine) findValueTime(round network.Round, stage Stage) time.Time {
	index, found := m.findRound(round)
	switch release := &m.recent[round%backlogWindow]; {
	case release.Round == round && stage == StageSignature:
		return release.receivedAt
	case found && stage == StageKey:
		return m.rounds[index].keyVerifiedAt
	case found:
		for _, candidate := range m.rounds[index].claims {
			if candidate.Stage == StageSignature {
				return candidate.receivedAt
			}
		}
	}
	return time.Time{}
}
