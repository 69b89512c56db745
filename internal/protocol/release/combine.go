package release

import (
	"time"

	"github.com/tuvalo-exchange/tuvalo/network"
)

const (
	// suspectDelay is how long a round waits for other shares before it checks
	// those of members whose last checked share was invalid.
	suspectDelay = 50 * time.Millisecond
	// combineRetryDelay applies if valid shares combine to an invalid value,
	// which only an inconsistent epoch record or a hardware fault can cause.
	combineRetryDelay = time.Second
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

// combineShares combines a threshold of shares and verifies only the result.
// Shares are checked singly after that has failed, and from then on a member
// that sent an invalid one is used only when the others do not suffice.
func (m *Machine) combineShares(now time.Time, state *roundState) {
	stage := state.getStage()
	progress, threshold := &state.stages[stage], state.committee.threshold
	if progress.usableCount < threshold || progress.combining || !m.mayCombine(now, state, progress) || !m.hasIdleWorker() {
		return
	}
	var trusted, suspects selection
	for index, candidate := range progress.slots {
		switch {
		case candidate.share == nil || candidate.verdict == invalid:
		case candidate.verdict == unchecked && state.committee.members[index].suspect:
			suspects.add(index, candidate)
		case len(trusted.indexes) < threshold:
			trusted.add(index, candidate)
		}
	}
	if len(trusted.indexes) == threshold {
		m.startCombine(state, stage, trusted)
		return
	}
	if progress.checkAt.IsZero() {
		progress.checkAt = now.Add(suspectDelay)
	}
	if !progress.checking && m.isDue(now, progress.checkAt) {
		progress.checking = true
		statement := progress.statement
		m.startJob(func() { suspects.checkShares(statement) }, func(time.Time) {
			progress.checking = false
			m.applyVerdicts(state, stage, suspects)
		})
	}
}

func (m *Machine) startCombine(state *roundState, stage Stage, selected selection) {
	progress := &state.stages[stage]
	progress.combining = true
	statement := progress.statement
	var value network.G2
	var isValid bool
	m.startJob(func() {
		if value, isValid = statement.Combine(selected.indexes, selected.shares); !isValid {
			selected.checkShares(statement)
		}
	}, func(now time.Time) {
		progress.combining = false
		m.recordProgress(now, state)
		switch {
		case !isValid:
			if !m.applyVerdicts(state, stage, selected) {
				progress.combineAt = now.Add(combineRetryDelay)
			}
		case stage == StageKey:
			m.announceValue(state, Value{Round: state.round, Stage: stage, Key: value})
			m.setKey(now, state, value)
		default:
			m.announceValue(state, Value{Round: state.round, Stage: stage, Key: *state.key, Signature: value})
			m.finishRound(state.newRelease(*state.key, value))
		}
	})
}
