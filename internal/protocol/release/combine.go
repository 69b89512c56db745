package release

import (
	"slices"
	"time"

	"github.com/tuvalo-exchange/tuvalo/network"
)

const (
	// suspectDelay is how long a round waits for other shares before it checks
	// those of members whose last checked share was invalid.
	suspectDelay = 50 * time.Millisecond
	// backlogCheckInterval separates the checks of a suspect's shares in a backlog. One valid share ends the suspicion.
	backlogCheckInterval = 200 * time.Millisecond
	// combineRetryDelay applies if valid shares combine to an invalid value,
	// which only an inconsistent epoch record or a hardware fault can cause.
	combineRetryDelay = time.Second
	// maxCombineBatch rounds are verified in the lanes of the vector kernel too. A round waits up to combineBatchDelay for others.
	maxCombineBatch   = 32
	combineBatchDelay = 50 * time.Millisecond
	// Each batch is a message to every peer. No member waits for the releases of a long backlog, and its last batch does not wait.
	longBacklogReleaseDelay = 250 * time.Millisecond
)

// selection is a set of shares that a job owns.
type selection struct {
	indexes  []network.KeyperIndex
	shares   []*Share
	verdicts []verdict
}

func (s *selection) add(index int, source slot) {
	s.indexes, s.shares, s.verdicts = append(s.indexes, network.KeyperIndex(index)), append(s.shares, source.share), append(s.verdicts, source.verdict)
}

func (s *selection) checkShares(statement Statement) {
	for position, share := range s.shares {
		if s.verdicts[position] == unchecked {
			s.verdicts[position] = invalid
			if statement.VerifyShare(s.indexes[position], share) {
				s.verdicts[position] = valid
			}
		}
	}
}

// applyVerdicts records the results of checkShares and reports whether any share was invalid.
func (m *Machine) applyVerdicts(state *roundState, stage Stage, s selection) (foundInvalid bool) {
	for position, index := range s.indexes {
		result := s.verdicts[position]
		state.committee.members[index].suspect = result == invalid
		foundInvalid = foundInvalid || result == invalid
		if target := state.getSlot(stage, index); target.verdict == unchecked {
			target.verdict = result
			if result == invalid {
				state.stages[stage].usableCount--
				m.counts.InvalidItems++
			}
		}
	}
	return foundInvalid
}

// combination is a threshold of shares for one stage of a round, and a job's result for them.
type combination struct {
	selection
	state     *roundState
	stage     Stage
	statement Statement

	value            network.G2
	isTried, isValid bool
}

// combineShares combines a threshold of shares and verifies only the result.
func (m *Machine) combineShares(now time.Time, state *roundState) {
	if selected := m.selectShares(now, state); selected != nil {
		m.startCombine([]*combination{selected})
	}
}

func (s *roundState) isOwnBacklogRound() bool { return s.divided && s.rank == 0 }

// combineOwnRounds combines the node's part of a backlog, in jobs of several rounds.
func (m *Machine) combineOwnRounds(now time.Time) {
	var batches [stageCount][]*combination
	var awaitsShares [stageCount]bool
	for _, state := range m.rounds {
		if !m.hasIdleWorker() {
			return
		}
		if !state.isOwnBacklogRound() {
			continue
		}
		selected, stage := m.selectShares(now, state), state.getStage()
		if selected == nil {
			// A round that has just fallen due must not hold up the last batch of those before it.
			awaitsShares[stage] = awaitsShares[stage] || !state.stages[stage].combining && !state.isPushed(now)
		} else if batches[stage] = append(batches[stage], selected); len(batches[stage]) == maxCombineBatch {
			m.startCombine(batches[stage])
			batches[stage] = nil
		}
	}
	for stage, batch := range batches {
		delay := combineBatchDelay
		if Stage(stage) == StageSignature && !m.mayDoSpareWork(now) {
			delay = longBacklogReleaseDelay
		}
		if len(batch) > 0 && m.hasIdleWorker() && (!awaitsShares[stage] || m.isDue(now, batch[0].state.stages[stage].combineAt.Add(delay))) {
			m.startCombine(batch)
		}
	}
}

// selectShares returns the shares that a job may combine now, or nil. Shares are checked singly after a combination
// has failed, and from then on a member that sent an invalid one is used only when the others do not suffice.
func (m *Machine) selectShares(now time.Time, state *roundState) *combination {
	stage := state.getStage()
	progress, threshold := &state.stages[stage], state.committee.threshold
	if progress.usableCount < threshold || progress.combining || !m.mayCombine(now, state, progress) || !m.hasIdleWorker() {
		return nil
	}
	var trusted, suspects selection
	for index, candidate := range progress.slots {
		switch {
		case candidate.share == nil || candidate.verdict == invalid:
		case candidate.verdict == unchecked && state.committee.members[index].suspect:
			if !state.divided || m.isDue(now, state.committee.members[index].nextCheckAt) {
				suspects.add(index, candidate)
			}
		case len(trusted.indexes) < threshold:
			trusted.add(index, candidate)
		}
	}
	if len(trusted.indexes) == threshold {
		return &combination{selection: trusted, state: state, stage: stage, statement: progress.statement}
	}
	if progress.checkAt.IsZero() {
		progress.checkAt = now.Add(suspectDelay)
	}
	if len(suspects.indexes) > 0 && !progress.checking && m.isDue(now, progress.checkAt) {
		progress.checking = true
		for _, index := range suspects.indexes {
			state.committee.members[index].nextCheckAt = now.Add(backlogCheckInterval)
		}
		statement := progress.statement
		m.startJob(func() { suspects.checkShares(statement) }, func(time.Time) {
			progress.checking = false
			m.applyVerdicts(state, stage, suspects)
		})
	}
	return nil
}

// combineAll combines batch at once. If that fails, it combines singly up to the first failure and checks those shares.
// The rest stay untried, so that a liar in every round costs one such check.
func combineAll(backend Backend, batch []*combination) (areAllValid bool) {
	statements, shares := make([]Statement, len(batch)), make([][]*Share, len(batch))
	for index, c := range batch {
		statements[index], shares[index] = c.statement, c.shares
	}
	values, isValid := backend.Combine(statements, batch[0].indexes, shares)
	for index, c := range batch {
		switch c.isTried = true; {
		case isValid:
			c.value, c.isValid = values[index], true
		case len(batch) > 1:
			combineAll(backend, batch[index:index+1])
		default:
			c.checkShares(c.statement)
		}
		if !c.isValid {
			return false
		}
	}
	return true
}

// groupBySigners splits batch into the sets that Backend.Combine takes at once.
func groupBySigners(batch []*combination) (groups [][]*combination) {
	for _, c := range batch {
		index := slices.IndexFunc(groups, func(group []*combination) bool {
			return group[0].state.hasSameEpoch(c.state) && slices.Equal(group[0].indexes, c.indexes)
		})
		if index < 0 {
			index, groups = len(groups), append(groups, nil)
		}
		groups[index] = append(groups[index], c)
	}
	return groups
}

func (m *Machine) startCombine(batch []*combination) {
	for _, c := range batch {
		c.state.stages[c.stage].combining = true
	}
	groups := groupBySigners(batch)
	m.startJob(func() {
		for _, group := range groups {
			if !combineAll(m.config.Backend, group) {
				return
			}
		}
	}, func(now time.Time) {
		for _, c := range batch {
			if c.state.stages[c.stage].combining = false; c.isTried {
				m.applyCombination(now, c)
			}
		}
	})
}

func (m *Machine) applyCombination(now time.Time, c *combination) {
	state := c.state
	m.recordProgress(now, state)
	switch {
	case !c.isValid:
		if !m.applyVerdicts(state, c.stage, c.selection) {
			state.stages[c.stage].combineAt = now.Add(combineRetryDelay)
		}
	case c.stage == StageKey:
		m.announceValue(now, state, Value{Round: state.round, Stage: c.stage, Key: c.value})
		m.setKey(now, state, c.value)
	default:
		m.announceValue(now, state, Value{Round: state.round, Stage: c.stage, Key: *state.key, Signature: c.value})
		m.finishRound(state.newRelease(*state.key, c.value), now)
	}
}
