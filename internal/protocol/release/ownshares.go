package release

import (
	"time"

	"github.com/tuvalo-exchange/tuvalo/network"
)

const (
	// maxLoadBatch bounds the key shares of one job, which share one fsync.
	maxLoadBatch = 512
	// ownShareRetryDelay is the pause of a member that lacks its secret share.
	ownShareRetryDelay = 200 * time.Millisecond
)

func (m *Machine) needsOwnShare(now time.Time, state *roundState, stage Stage) bool {
	progress := &state.stages[stage]
	return state.committee.isMember && state.round <= m.trigger && progress.own == nil && !progress.producingOwn && m.isDue(now, progress.ownRetryAt)
}

// loadKeyShares starts jobs that read the node's key shares, oldest round first.
// Outside a large backlog they also compute the missing ones.
func (m *Machine) loadKeyShares(now time.Time) {
	isLarge := len(m.rounds) >= minSharedBacklog
	mayCompute := func(state *roundState) bool { return state.confirmed && (!isLarge || !state.divided) }
	needsLoad := func(state *roundState) bool {
		progress := &state.stages[StageKey]
		// Any other round is looked up once; only a computation can add its share.
		isNeeded := mayCompute(state) && (state.key == nil || !state.divided) ||
			progress.ownRetryAt.IsZero() && (state.confirmed || state.live || len(progress.requesters) > 0)
		return isNeeded && m.needsOwnShare(now, state, StageKey)
	}
	var batch []*roundState
	for _, state := range m.rounds {
		if !m.hasIdleWorker() {
			return
		}
		if !needsLoad(state) {
			continue
		}
		if len(batch) == maxLoadBatch || len(batch) > 0 && mayCompute(batch[0]) != mayCompute(state) {
			m.startLoad(batch, mayCompute(batch[0]))
			batch = nil
		}
		batch = append(batch, state)
	}
	if len(batch) > 0 && m.hasIdleWorker() {
		m.startLoad(batch, mayCompute(batch[0]))
	}
}

// startLoad loads the key shares of batch in one job. Its rounds need not be consecutive:
// a peer asks for scattered ones, whose shares would otherwise leave in a message each.
func (m *Machine) startLoad(batch []*roundState, compute bool) {
	var retryDelay time.Duration
	if compute {
		retryDelay = ownShareRetryDelay
	}
	entries, statements := make([]*network.ScheduleEntry, len(batch)), make([]Statement, len(batch))
	for index, state := range batch {
		entries[index], statements[index] = state.entry, state.stages[StageKey].statement
	}
	// The job reads only the rounds and entries of batch, which never change.
	m.produceShares(batch, StageKey, retryDelay, func() (shares []*Share) {
		for end := 1; end <= len(batch); end++ {
			if end == len(batch) || batch[end].round != batch[end-1].round+1 || !batch[end].hasSameEpoch(batch[end-1]) {
				start := len(shares)
				run := m.config.Backend.LoadKeyShares(entries[start:end], batch[start].round, statements[start:end], compute)
				shares = append(shares, run...)
			}
		}
		return shares
	})
}

// advanceSignableThrough finds the highest round that may be signed: every key
// up to it is known or covered by a later release.
func (m *Machine) advanceSignableThrough() {
	if len(m.scheduled) == 0 {
		return
	}
	m.signableThrough = max(m.signableThrough, m.held.GetHighest(), m.scheduled[0].First-1)
	index, _ := m.findRound(m.signableThrough + 1)
	for ; index < len(m.rounds) && m.rounds[index].round == m.signableThrough+1 && m.rounds[index].key != nil; index++ {
		m.signableThrough++
	}
}

// signKeys starts jobs that sign verified keys: first those of the node's duty, and then the others that still lack a release.
func (m *Machine) signKeys(now time.Time) {
	m.advanceSignableThrough()
	m.signSelectedKeys(now, func(state *roundState) bool { return !m.isSpareSigner(now, state) })
	if m.mayDoSpareWork(now) {
		m.signSelectedKeys(now, func(state *roundState) bool { return !state.hasClaims() })
	}
}

// signSelectedKeys goes through the rounds oldest first.
func (m *Machine) signSelectedKeys(now time.Time, isSelected func(*roundState) bool) {
	var batch []*roundState
	var statements []Statement
	startBatch := func() {
		signed := statements
		m.produceShares(batch, StageSignature, ownShareRetryDelay, func() []*Share { return m.config.Backend.Sign(signed) })
		batch, statements = nil, nil
	}
	for _, state := range m.rounds {
		if len(batch) == m.getBatchLimit() || len(batch) > 0 && !batch[0].hasSameEpoch(state) {
			startBatch()
		}
		if state.round > m.signableThrough || !m.hasIdleWorker() {
			break
		}
		if state.key != nil && m.needsOwnShare(now, state, StageSignature) && isSelected(state) {
			batch, statements = append(batch, state), append(statements, state.stages[StageSignature].statement)
		}
	}
	if len(batch) > 0 {
		startBatch()
	}
}

// produceShares runs produce as a job that yields the node's share for each round of batch.
func (m *Machine) produceShares(batch []*roundState, stage Stage, retryDelay time.Duration, produce func() []*Share) {
	for _, state := range batch {
		state.stages[stage].producingOwn = true
	}
	var shares []*Share
	finishPriorityJob := m.trackPriorityJob(batch, batch[0].duty != dutySpare)
	m.startJob(func() { shares = produce() }, func(now time.Time) {
		finishPriorityJob(now)
		for index, state := range batch {
			progress := &state.stages[stage]
			progress.producingOwn, progress.own = false, shares[index]
			if progress.own == nil {
				progress.ownRetryAt = now.Add(retryDelay)
				if state.live && m.sync.joinUntil.IsZero() {
					m.sync.joinUntil = now.Add(joinTime)
				}
			} else {
				m.publishShare(now, state, stage)
			}
		}
	})
}

// publishShare sends the node's share, also if the round finished meanwhile:
// the peers may still need it.
func (m *Machine) publishShare(now time.Time, state *roundState, stage Stage) {
	progress := &state.stages[stage]
	state.putShare(stage, state.committee.self, progress.own)
	m.output.BacklogAdvanced = m.output.BacklogAdvanced || state.divided
	if stage == StageKey {
		m.counts.KeySharesSent++
	}
	if state.isPushed(now) && (stage == StageKey || !state.divided) {
		m.pushShare(now, state, stage)
	} else {
		for _, requester := range progress.requesters {
			state.sendOwnShare(stage, requester)
		}
	}
	progress.requesters = nil
}

func (s *roundState) sendOwnShare(stage Stage, recipient *peer) {
	outbox := recipient.getOutbox()
	outbox.Shares = append(outbox.Shares, RoundShare{Round: s.round, Stage: stage, Share: s.stages[stage].own})
}
