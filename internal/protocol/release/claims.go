package release

import (
	"slices"
	"time"

	"github.com/tuvalo-exchange/tuvalo/network"
)

const (
	// partialBatchInterval separates the smaller batches of a large backlog.
	partialBatchInterval = 50 * time.Millisecond
	// claimPenalty is how long a peer's combined values are ignored after an
	// invalid one. Its shares still count, so this never blocks a round.
	claimPenalty = time.Minute
)

// claim is a combined value from a committee member or a gateway that has not been verified.
type claim struct {
	Value
	sender     *peer
	receivedAt time.Time
}

// addClaim keeps each member's or gateway's first combined value of a round and stage.
func (m *Machine) addClaim(now time.Time, sender *peer, value Value) {
	state := m.admitRound(value.Round)
	if state == nil || value.Stage < state.getStage() || sender.ignoreClaimsUntil.After(now) {
		return
	}
	if index, isMember := state.committee.indexes[sender.identity]; isMember && !state.getSlot(value.Stage, index).claimed {
		state.getSlot(value.Stage, index).claimed = true
	} else if isMember || !m.admitRelay(&state.stages[value.Stage], sender) {
		return
	}
	state.claims = append(state.claims, claim{Value: value, sender: sender, receivedAt: now})
	m.output.HasUnverifiedReleases = m.output.HasUnverifiedReleases || state.divided && value.Stage == StageSignature
}

// verification is the statements and values that prove one claim or release.
type verification struct {
	statements []Statement
	values     []network.G2
	sender     *peer
	isValid    bool
}

func (v *verification) add(statement Statement, value network.G2) {
	v.statements, v.values = append(v.statements, statement), append(v.values, value)
}

// verifyBatch verifies items of one epoch at once, and gives them all the result.
func verifyBatch(backend Backend, items []*verification) bool {
	var all verification
	for _, item := range items {
		all.statements, all.values = append(all.statements, item.statements...), append(all.values, item.values...)
	}
	allValid := backend.Verify(all.statements, all.values)
	for _, item := range items {
		item.isValid = allValid
	}
	return allValid
}

// verifyAll verifies items of one epoch in one batch. If that fails, it verifies a batch for each sender, so that a
// liar does not cost a pairing check for every honest item. A sender's items after its first invalid one are skipped.
func verifyAll(backend Backend, items []*verification) {
	if verifyBatch(backend, items) {
		return
	}
	var senders []*peer
	itemsBySender := map[*peer][]*verification{}
	for _, item := range items {
		if itemsBySender[item.sender] == nil {
			senders = append(senders, item.sender)
		}
		itemsBySender[item.sender] = append(itemsBySender[item.sender], item)
	}
	for _, sender := range senders {
		own := itemsBySender[sender]
		if isValid := len(senders) > 1 && verifyBatch(backend, own); isValid || len(own) == 1 {
			continue
		}
		for len(own) > 0 && verifyBatch(backend, own[:1]) {
			own = own[1:]
		}
	}
}

// isReleaseDeferrable reports whether the round is in a backlog and only a member's own copy
// of its release is missing. Clients read the gateways' copies, so it waits until the node is
// idle. A low priority would not do: such a thread keeps its share of a busy core.
// A combiner does not wait, because a false claim would hold up its combination.
func (s *roundState) isReleaseDeferrable() bool {
	return s.divided && s.key != nil && s.committee.isMember && !s.requestedAll
}

// verifyClaims starts jobs that verify one claim for each round at stage, oldest first.
func (m *Machine) verifyClaims(now time.Time, stage Stage) {
	var batch []*roundState
	mayDoSpareWork := stage == StageSignature && m.mayDoSpareWork(now)
	for _, state := range m.rounds {
		if state.round > m.trigger || !m.hasIdleWorker() {
			break
		}
		if len(state.claims) == 0 || state.verifyingClaim || state.getStage() != stage {
			continue
		}
		if len(batch) == m.getBatchLimit() || (len(batch) > 0 && !batch[0].hasSameEpoch(state)) {
			m.startClaimBatch(batch)
			batch = nil
		}
		if !m.hasIdleWorker() {
			break
		}
		if state.isReleaseDeferrable() && (m.runningJobCount > 0 || !mayDoSpareWork) {
			continue
		}
		state.claims = slices.DeleteFunc(state.claims, func(candidate claim) bool {
			return candidate.sender.ignoreClaimsUntil.After(now) || state.key != nil && candidate.Key != *state.key
		})
		if len(state.claims) > 0 {
			batch = append(batch, state)
		}
	}
	if len(batch) == 0 {
		return
	}
	// A full batch costs a quarter as much per value, so a large backlog's claims accumulate.
	isDeferrable := len(m.rounds) >= largeBacklog && len(batch) < m.getBatchLimit() && batch[len(batch)-1].divided
	if !isDeferrable || m.isDue(now, m.backlog.partialBatchAt[stage]) {
		m.startClaimBatch(batch)
		m.backlog.partialBatchAt[stage] = now.Add(partialBatchInterval)
	}
}

func (m *Machine) startClaimBatch(batch []*roundState) {
	claims, items := make([]claim, len(batch)), make([]*verification, len(batch))
	for index, state := range batch {
		// A release makes the claims of its key unnecessary.
		position := max(slices.IndexFunc(state.claims, func(candidate claim) bool { return candidate.Stage == StageSignature }), 0)
		chosen := state.claims[position]
		state.claims, state.verifyingClaim = slices.Delete(state.claims, position, position+1), true
		item := &verification{sender: chosen.sender}
		statement := state.stages[StageSignature].statement
		if state.key == nil {
			item.add(state.stages[StageKey].statement, chosen.Key)
			statement = m.config.Backend.NewStatement(state.entry.Epoch, state.round, &chosen.Key)
		}
		if chosen.Stage == StageSignature {
			item.add(statement, chosen.Signature)
		}
		claims[index], items[index] = chosen, item
	}
	finishPriorityJob := m.trackPriorityJob(batch, batch[0].key == nil)
	m.startJob(func() { verifyAll(m.config.Backend, items) }, func(now time.Time) {
		finishPriorityJob(now)
		for index, state := range batch {
			state.verifyingClaim = false
			m.recordProgress(now, state)
			switch chosen := claims[index]; {
			case !items[index].isValid:
				m.counts.InvalidItems++
				m.ignoreClaims(now, chosen.sender)
			case chosen.Stage == StageKey:
				m.forwardClaim(now, state, chosen.Value)
				m.setKey(now, state, chosen.Key)
			default:
				m.forwardClaim(now, state, chosen.Value)
				m.finishRound(state.newRelease(chosen.Key, chosen.Signature), chosen.receivedAt)
			}
		}
	})
}

// forwardClaim announces a verified value of a backlog's round for which this node has become a combiner.
// Its sender may be a liar that serves only the combiners, so that they leave the other members waiting.
func (m *Machine) forwardClaim(now time.Time, state *roundState, value Value) {
	if state.divided && state.requestedAll && !state.finished {
		m.announceValue(now, state, value)
	}
}
