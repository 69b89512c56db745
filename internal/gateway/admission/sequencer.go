package admission

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidlog"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/setkey"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const (
	// holdTimeout bounds a bid's wait for its predecessor. It outlasts a hedge of the predecessor between regions.
	holdTimeout = time.Second
	// holdCheckInterval is how often the log is read for predecessors that another gateway has stored.
	holdCheckInterval = 5 * time.Millisecond
	// sessionIdleTimeout is how long a session without bids is remembered at least.
	sessionIdleTimeout = 2 * batchTimeout
	// maxRefusalCount bounds the refusals that are remembered. Each trader has reservedRefusalCount beyond that,
	// so that neither another trader nor shed bids, which anyone can forge, make its bids wait for holdTimeout.
	maxRefusalCount      = 1 << 18
	reservedRefusalCount = 1 << 10
)

// sequencer proposes each session's bids in their order, without waiting for commits. Requests and batches overtake each
// other, so it holds a bid until its predecessor is proposed, stored or refused. The log alone guarantees the order:
// a mistake of the sequencer costs the client a retry. It is safe for concurrent use.
type sequencer struct {
	// changed is signalled when a bid is held, or a held one may have become ready.
	changed chan struct{}

	mutex sync.Mutex
	// waiting is the subset of sessions that has held bids.
	sessions, waiting map[bidlog.SessionKey]*sessionState
	refusalCount      int
	// verifiedCounts has each trader's part of refusalCount, without the shed bids.
	verifiedCounts map[network.Identity]int
	// loadCount is that of the log for which the sessions' numbers hold.
	loadCount uint64
}

type refusal struct {
	// predecessor is inherited by the refused bid's successor.
	predecessor uint64
	isVerified  bool
}

type sessionState struct {
	// proposedNumber is the last bid that is expected to be stored, and storedNumber the last that is known to be.
	proposedNumber, storedNumber uint64
	// refused has the number of each bid that this gateway has refused as a key.
	refused map[uint64]refusal
	// held ascends by number. Its bids have passed their probe and have their budgets reserved.
	held []*Outcome
	// isTaken is set while a batch has bids of the session that it has not proposed yet.
	isTaken bool
	usedAt  time.Time
}

func newSequencer() *sequencer {
	return &sequencer{
		changed:  make(chan struct{}, 1),
		sessions: map[bidlog.SessionKey]*sessionState{}, waiting: map[bidlog.SessionKey]*sessionState{},
		verifiedCounts: map[network.Identity]int{},
	}
}

// resetOutdatedNumbers forgets which bids are stored, if a discard or a recovery may have taken them back.
func (s *sequencer) resetOutdatedNumbers(loadCount uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if loadCount > s.loadCount {
		s.loadCount = loadCount
		for _, state := range s.sessions {
			state.proposedNumber, state.storedNumber = 0, 0
		}
	}
}

// getSession requires the mutex.
func (s *sequencer) getSession(key bidlog.SessionKey) *sessionState {
	state := s.sessions[key]
	if state == nil {
		state = &sessionState{refused: map[uint64]refusal{}}
		s.sessions[key] = state
	}
	state.usedAt = time.Now()
	return state
}

// resolvePredecessor skips the refused bids from number down, and returns 0 if no earlier bid is outstanding.
// It compresses the path, because the sender chooses the length of a chain, and every batch waits for the mutex.
func (s *sessionState) resolvePredecessor(number uint64) (resolved uint64) {
	for resolved = number; resolved > s.storedNumber; {
		refused, isRefused := s.refused[resolved]
		if !isRefused {
			break
		}
		resolved = refused.predecessor
	}
	for number != resolved {
		refused := s.refused[number]
		s.refused[number], number = refusal{resolved, refused.isVerified}, refused.predecessor
	}
	if resolved <= s.storedNumber {
		return 0
	}
	return resolved
}

// takeReady removes the first held bids that can be proposed in one entry.
func (s *sessionState) takeReady() []*Outcome {
	count := 0
	for ; !s.isTaken && count < len(s.held); count++ {
		position := &s.held[count].Position
		if position.Predecessor = s.resolvePredecessor(position.Predecessor); position.Predecessor > s.proposedNumber {
			break
		}
		s.proposedNumber = max(s.proposedNumber, position.Number)
	}
	ready := s.held[:count]
	s.held, s.isTaken = s.held[count:], s.isTaken || count > 0
	return ready
}

// selectReady takes over the ordered bids of outcomes. In their order of arrival, it returns the others and each session's bids that can be
// proposed now, which may include some of other batches. Later bids of those sessions wait for the call of handOver.
func (s *sequencer) selectReady(outcomes []*Outcome) (ready []*Outcome, handOver func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	added, now := map[bidlog.SessionKey]*sessionState{}, time.Now()
	var keys []bidlog.SessionKey
	for _, outcome := range outcomes {
		if outcome.Position.Number == 0 {
			continue
		}
		key := outcome.GetSessionKey()
		if added[key] == nil {
			added[key], keys = s.getSession(key), append(keys, key)
		}
		outcome.heldAt, added[key].held = now, append(added[key].held, outcome)
	}
	for key, state := range added {
		slices.SortStableFunc(state.held, func(a, b *Outcome) int { return cmp.Compare(a.Position.Number, b.Position.Number) })
		s.waiting[key] = state
	}
	if ready, handOver = s.takeSessions(keys); len(s.waiting) > 0 {
		wakeup.Signal(s.changed)
	}
	return mergeInArrivalOrder(outcomes, ready), handOver
}

// mergeInArrivalOrder returns the unordered bids of arrived, and taken, which has each session's bids together and in their order.
// Each of taken has its position in arrived, unless it must precede an earlier one of its session. The remaining ones follow.
func mergeInArrivalOrder(arrived, taken []*Outcome) []*Outcome {
	remaining := map[bidlog.SessionKey][]*Outcome{}
	for _, outcome := range taken {
		key := outcome.GetSessionKey()
		remaining[key] = append(remaining[key], outcome)
	}
	merged := make([]*Outcome, 0, len(arrived))
	moveThrough := func(last *Outcome) {
		key := last.GetSessionKey()
		session, count := remaining[key], 0
		if len(session) > 0 && last.Position.Number <= session[len(session)-1].Position.Number {
			for count < len(session) && session[count].Position.Number <= last.Position.Number {
				count++
			}
			merged, remaining[key] = append(merged, session[:count]...), session[count:]
		}
	}
	for _, outcome := range arrived {
		if outcome.Position.Number == 0 {
			merged = append(merged, outcome)
		} else {
			moveThrough(outcome)
		}
	}
	for _, outcome := range taken {
		moveThrough(outcome)
	}
	return merged
}

// takeSessions requires the mutex, and keys that are waiting. handOver is nil if ready is empty.
func (s *sequencer) takeSessions(keys []bidlog.SessionKey) (ready []*Outcome, handOver func()) {
	var taken []*sessionState
	for _, key := range keys {
		state := s.waiting[key]
		if outcomes := state.takeReady(); len(outcomes) > 0 {
			ready, taken = append(ready, outcomes...), append(taken, state)
		}
		if len(state.held) == 0 {
			state.held = nil
			delete(s.waiting, key)
		}
	}
	if len(taken) == 0 {
		return nil, nil
	}
	return ready, sync.OnceFunc(func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		for _, state := range taken {
			state.isTaken = false
			s.signalIfWaiting(state)
		}
	})
}

func (s *sequencer) signalIfWaiting(state *sessionState) {
	if len(state.held) > 0 {
		wakeup.Signal(s.changed)
	}
}

// recordVerdict takes each verdict on an ordered bid, and 0 for a bid whose request has failed.
func (s *sequencer) recordVerdict(outcome *Outcome, verdict bidlog.Verdict) {
	position, wasHeld := outcome.Position, !outcome.heldAt.IsZero()
	// A bid that has not reached the queue as an enrolled trader's has no successor that could be stored.
	isRefused := outcome.isEnrolled && !verdict.IsStored() &&
		verdict != 0 && verdict != bidlog.VerdictPredecessorMissing && verdict != bidlog.VerdictBadSignature
	if position.Number == 0 || !isRefused && !wasHeld && !verdict.IsStored() {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	key := outcome.GetSessionKey()
	if isRefused && s.refusalCount >= maxRefusalCount && (!outcome.isVerified || s.verifiedCounts[key.Trader] >= reservedRefusalCount) {
		if isRefused = false; !wasHeld {
			return
		}
	}
	state := s.getSession(key)
	defer s.signalIfWaiting(state)
	if verdict.IsStored() {
		state.storedNumber = max(state.storedNumber, position.Number)
		return
	}
	// The log will refuse the successors that are proposed already. Further ones must wait for the repetitions of those.
	if position.Number <= state.proposedNumber && wasHeld && verdict != bidlog.VerdictOvertaken {
		state.proposedNumber = position.Predecessor
	}
	if isRefused {
		added := refusal{state.resolvePredecessor(position.Predecessor), outcome.isVerified}
		if _, isKnown := state.refused[position.Number]; !isKnown {
			s.countRefusal(key.Trader, added)
		}
		state.refused[position.Number] = added
	}
}

// countRefusal requires the mutex.
func (s *sequencer) countRefusal(trader network.Identity, refused refusal) {
	if s.refusalCount++; refused.isVerified {
		s.verifiedCounts[trader]++
	}
}

func (s *sequencer) listWaiting() []bidlog.SessionKey {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Collect(maps.Keys(s.waiting))
}

// releaseHeld is selectReady for the held bids of keys, whose last stored bids have lastNumbers.
// It also removes those that have reached holdTimeout, or whose round is at most cutoffRound.
func (s *sequencer) releaseHeld(keys []bidlog.SessionKey, lastNumbers []uint64, cutoffRound network.Round) (ready, expired []*Outcome, handOver func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var waitingKeys []bidlog.SessionKey
	now := time.Now()
	for i, key := range keys {
		state := s.waiting[key]
		if state == nil {
			continue
		}
		state.storedNumber, waitingKeys = max(state.storedNumber, lastNumbers[i]), append(waitingKeys, key)
		state.held = slices.DeleteFunc(state.held, func(outcome *Outcome) bool {
			isExpired := setkey.GetRound(key.Round) <= cutoffRound || now.Sub(outcome.heldAt) >= holdTimeout
			if isExpired {
				expired = append(expired, outcome)
			}
			return isExpired
		})
	}
	ready, handOver = s.takeSessions(waitingKeys)
	return ready, expired, handOver
}

// pruneSessions forgets the idle sessions, and the refusals that a stored successor has made irrelevant.
func (s *sequencer) pruneSessions() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.refusalCount = 0
	clear(s.verifiedCounts)
	for key, state := range s.sessions {
		if len(state.held) == 0 && !state.isTaken && time.Since(state.usedAt) > sessionIdleTimeout {
			delete(s.sessions, key)
			continue
		}
		maps.DeleteFunc(state.refused, func(number uint64, _ refusal) bool { return number <= state.storedNumber })
		for _, refused := range state.refused {
			s.countRefusal(key.Trader, refused)
		}
	}
}

// releaseHeldBids proposes or refuses the held bids that no batch has taken along, until ctx ends.
func (a *Admitter) releaseHeldBids(ctx context.Context) {
	var batches sync.WaitGroup
	defer batches.Wait()
	prunedAt := time.Now()
	for delay := sessionIdleTimeout; wakeup.Wait(ctx, a.sequencer.changed, delay); {
		if time.Since(prunedAt) >= sessionIdleTimeout {
			a.sequencer.pruneSessions()
			prunedAt = time.Now()
		}
		keys := a.sequencer.listWaiting()
		if delay = sessionIdleTimeout; len(keys) == 0 {
			continue
		}
		delay = holdCheckInterval
		lastNumbers, _ := a.Log.ReadLastNumbers(keys) // A number that is not read is 0, which releases nothing.
		cutoffRound := a.GetTiming().CutoffRound
		ready, expired, handOver := a.sequencer.releaseHeld(keys, lastNumbers, cutoffRound)
		if len(ready)+len(expired) == 0 {
			continue
		}
		batches.Go(func() {
			b := &batch{Admitter: a, lifetime: ctx, endPreparation: func() {}}
			ctx, cancel := context.WithTimeout(ctx, batchTimeout)
			defer cancel()
			expired = b.refuseLate(ctx, expired, cutoffRound)
			b.settleBudgets(expired, nil)
			for _, outcome := range expired {
				outcome.decideByLog(bidlog.VerdictPredecessorMissing)
			}
			b.storeBids(ctx, ready, handOver)
			b.tasks.Wait()
		})
	}
}
