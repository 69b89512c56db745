package release

import (
	"cmp"
	"slices"
	"time"

	"github.com/tuvalo-exchange/tuvalo/network"
)

// roundState is an unfinished round.
type roundState struct {
	round     network.Round
	entry     *network.ScheduleEntry
	committee *committee
	stages    [stageCount]stageState
	// key is nil until it has been verified.
	key           *network.G2
	keyVerifiedAt time.Time
	// isKeyRelayPostponed is set at a gateway that has combined the key, but has not sent it to the members.
	isKeyRelayPostponed bool
	// isReleasePrepared is set once a job has been started for Backend.Prepare of the release.
	isReleasePrepared bool
	// finished tells a job's result that the round has left Machine.rounds.
	finished bool

	// live is set if the node saw the round fall due. Its shares are then pushed
	// to the peers without a request.
	live bool
	// subscribed is set if the node has asked all members for their shares before the trigger.
	subscribed bool
	// confirmed is set once a threshold of the committee reported it unfinished.
	confirmed bool
	// active is set if the round is live or confirmed, since activatedAt.
	active      bool
	activatedAt time.Time

	// divided is set for a round of a backlog; rank orders its combiners, from 0.
	divided bool
	rank    int
	// duty is decided when the node could first sign the round.
	duty duty
	// logged is set once the shares have been passed on in Output.Shares.
	logged bool

	requestAt    time.Time
	requestCount int
	// requestedAll is set once all members have been asked.
	requestedAll bool

	// claims are combined values from peers that await verification.
	claims         []claim
	verifyingClaim bool
}

// stageState collects the shares of one threshold signature.
type stageState struct {
	// statement is nil at StageSignature until the key is known.
	statement Statement
	// slots has one element per committee member, or none before the first share.
	slots []slot
	// usableCount counts the shares that have not been found invalid.
	usableCount int

	own *Share
	// producingOwn is set while a job loads or signs the node's own share.
	producingOwn bool
	// ownRetryAt delays the next such job after one that yielded no share.
	ownRetryAt time.Time
	// requesters wait for the node's own share.
	requesters []*peer
	// skipped members get the share at fallbackAt, unless the combiners deliver.
	skipped    []*peer
	fallbackAt time.Time

	// relays are the gateways that have sent a combined value.
	relays []*peer

	combining, checking bool
	// overdue is set once a divided round is this node's to combine.
	overdue bool
	// combineAt delays the next combination; checkAt, the check of suspects' shares.
	combineAt, checkAt time.Time
}

type slot struct {
	share   *Share
	verdict verdict
	// claimed is set once the member has sent a combined value for the stage.
	claimed bool
}

type verdict uint8

const (
	unchecked verdict = iota
	valid
	invalid
)

func (s *roundState) getSlot(stage Stage, index network.KeyperIndex) *slot {
	if s.stages[stage].slots == nil {
		s.stages[stage].slots = make([]slot, len(s.committee.members))
	}
	return &s.stages[stage].slots[index]
}

func (s *roundState) hasShare(stage Stage, index network.KeyperIndex) bool {
	return s.stages[stage].slots != nil && s.stages[stage].slots[index].share != nil
}

// putShare keeps the first share of each member.
func (s *roundState) putShare(stage Stage, index network.KeyperIndex, share *Share) {
	if target := s.getSlot(stage, index); target.share == nil {
		target.share = share
		s.stages[stage].usableCount++
	}
}

// getStage returns the stage whose value the round lacks.
func (s *roundState) getStage() Stage {
	if s.key == nil {
		return StageKey
	}
	return StageSignature
}

func (s *roundState) hasSameEpoch(other *roundState) bool {
	return s.entry.Epoch.Hash == other.entry.Epoch.Hash
}

// hasClaims reports whether a peer's combined value is about to be verified.
func (s *roundState) hasClaims() bool { return len(s.claims) > 0 || s.verifyingClaim }

func (s *roundState) activate(now, requestAt time.Time) {
	if !s.active {
		s.active, s.activatedAt, s.requestAt = true, now, requestAt
	}
}

func (m *Machine) findRound(round network.Round) (index int, found bool) {
	return slices.BinarySearchFunc(m.rounds, round, func(state *roundState, round network.Round) int { return cmp.Compare(state.round, round) })
}

// createRound returns the state of round, or nil if it is finished or unscheduled.
func (m *Machine) createRound(round network.Round) *roundState {
	index, found := m.findRound(round)
	if found {
		return m.rounds[index]
	}
	if round <= m.erasedThrough || m.held.Contains(round) || !m.scheduled.Contains(round) {
		return nil
	}
	entry := m.getEntry(round)
	if entry == nil {
		return nil
	}
	state := &roundState{round: round, entry: entry, committee: m.getCommittee(entry)}
	state.stages[StageKey].statement = m.config.Backend.NewStatement(entry.Epoch, round, nil)
	m.rounds = slices.Insert(m.rounds, index, state)
	return state
}

// prepareNextRound hashes the next round off the live path: once the current
// round is finished, while the process is awake anyway, or after half a period.
func (m *Machine) prepareNextRound(now time.Time) {
	if m.preparedRound > m.trigger || !m.hasIdleWorker() {
		return
	}
	if !m.held.Contains(m.trigger) && !m.isDue(now, m.triggerReceivedAt.Add(m.config.Genesis.GetPeriod()/2)) {
		return
	}
	m.preparedRound = m.trigger + 1
	if state := m.createRound(m.preparedRound); state != nil {
		m.startPrepare(state.stages[StageKey].statement)
	}
}

// prepareRelease lets an observer hash a live round's release while the members sign it.
func (m *Machine) prepareRelease(state *roundState) {
	if state.key != nil && !state.isReleasePrepared && !state.divided && !state.committee.isMember && m.hasIdleWorker() {
		state.isReleasePrepared = true
		m.startPrepare(state.stages[StageSignature].statement)
	}
}

func (m *Machine) startPrepare(statement Statement) {
	m.startJob(func() { m.config.Backend.Prepare(statement) }, func(time.Time) {})
}

// admitRound is createRound on behalf of a peer, within the memory bounds.
func (m *Machine) admitRound(round network.Round) *roundState {
	if index, found := m.findRound(round); found {
		return m.rounds[index]
	}
	// The peers ask a starting node for a whole backlog as soon as they hear from
	// it, which may be before its first trigger.
	isTooEarly, isInHead := m.trigger > 0 && round > m.trigger+m.headWindow, round+m.headWindow > m.trigger && round <= m.trigger+m.headWindow
	if isTooEarly || (!isInHead && len(m.rounds) >= backlogWindow) {
		return nil
	}
	return m.createRound(round)
}

// evictRounds bounds the rounds that have left the head window unconfirmed. It
// keeps the oldest, which are the first to be needed after an outage. It also drops
// the far-future rounds that were admitted before the first trigger.
func (m *Machine) evictRounds() {
	keptCount := 0
	m.rounds = slices.DeleteFunc(m.rounds, func(state *roundState) bool {
		if state.confirmed || state.round+m.headWindow > m.trigger {
			state.finished = state.round > m.trigger+m.headWindow
			return state.finished
		}
		keptCount++
		state.finished = keptCount > backlogWindow || keptCount > maxIdleRounds && state.isIdle()
		return state.finished
	})
}

// isIdle reports whether no peer is known to work on the round. Peers that hear a returning
// keyper first begin before this node confirms the round, and repeat nothing until a stall.
func (s *roundState) isIdle() bool {
	return s.key == nil && !s.hasClaims() && len(s.stages[StageKey].requesters) == 0 && len(s.stages[StageSignature].requesters) == 0
}

func (m *Machine) addShare(from network.Identity, share RoundShare) {
	if state := m.admitRound(share.Round); state != nil && share.Stage >= state.getStage() {
		if index, isMember := state.committee.indexes[from]; isMember {
			state.putShare(share.Stage, index, share.Share)
		}
	}
}

// setKey records the verified key of a round.
func (m *Machine) setKey(now time.Time, state *roundState, key network.G2) {
	if state.key != nil || state.finished {
		return
	}
	state.key, state.keyVerifiedAt = &key, now
	if state.isPushed(now) && !state.divided {
		m.recordKeyLatency(state, now.Sub(state.activatedAt))
	}
	state.stages[StageSignature].statement = m.config.Backend.NewStatement(state.entry.Epoch, state.round, &key)
	state.stages[StageKey].slots = nil
	// A remaining claim then stands for the release, and keeps spare members from signing.
	state.claims = slices.DeleteFunc(state.claims, func(other claim) bool { return other.Stage == StageKey })
	if state.divided {
		// The node no longer computes its key share, for which these wait.
		for _, requester := range state.stages[StageKey].requesters {
			requester.sendValue(Value{Round: state.round, Stage: StageKey, Key: key})
		}
		state.stages[StageKey].requesters = nil
	}
	m.output.Keys = append(m.output.Keys, RoundKey{Round: state.round, Key: key})
}

func (s *roundState) newRelease(key, signature network.G2) network.Release {
	return network.Release{Round: s.round, Epoch: s.entry.Epoch.Record.Epoch, Key: key, Signature: signature}
}
