package client

import (
	"slices"
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const (
	// An outage has begun once the oldest round has been overdue, and without a key, for outageDelay.
	outageDelay = time.Second
	// Suspended rounds keep their sealed bids up to maxKeptBytes, which is a part of maxPrefetchBytes.
	// With Go's default garbage of as much again, that fits in 4 GiB.
	maxKeptBytes = 3 << 29
	// All else that they keep takes at most maxPreparedBytes. That is half an hour of 10 rounds and 10,000 bids a second.
	maxPreparedBytes = 256 << 20
	// These are upper bounds on the memory of a preparedRound, and on that of a bid's hash, size and time in its ranges.
	preparedBytesPerRound = 4 << 10
	preparedBytesPerBid   = 10
	keptBytesPerBid       = 48
)

// roundWindow decides which rounds of OpenRounds run, and what each may do. One goroutine owns it.
//
// During an outage, each round whose turn is not near is prepared once it has closed, and is then suspended:
// it has no goroutine and no request until it is resumed. That makes room for the next one.
type roundWindow struct {
	genesis *network.Genesis
	// startOpening opens pending on a new goroutine, which calls finish at its end.
	startOpening func(round network.Round, pending *pendingRound, finish func())
	// suspended is signalled when a round has set hasSuspended.
	suspended chan struct{}

	// pending holds the rounds from the oldest to before next. running is those that are not suspended, in any order.
	pending, running []*pendingRound
	next             network.Round
	// size starts small, for a caller that wants only a round or two.
	size        int
	hasWaited   bool
	oldestSince time.Time
	// The suspended rounds have suspendedBytes of sealed bids, and keep keptBytes of them.
	suspendedBytes, keptBytes, preparedBytes uint64
}

func newRoundWindow(genesis *network.Genesis, first network.Round, startOpening func(network.Round, *pendingRound, func())) *roundWindow {
	return &roundWindow{genesis: genesis, startOpening: startOpening, suspended: make(chan struct{}, 1), next: first, size: 2, oldestSince: time.Now()}
}

// updateRounds reads the local clock only to select the window, so a wrong one changes no result.
func (w *roundWindow) updateRounds() {
	w.running = slices.DeleteFunc(w.running, func(round *pendingRound) bool {
		if round.hasSuspended.Swap(false) {
			w.addSuspended(round)
		}
		return round.isSuspended
	})
	for len(w.pending) < w.size {
		w.addRound()
	}
	now, oldest := time.Now(), w.pending[0]
	isWaiting, dueRound := w.hasWaited && !oldest.isKeySet.Load(), w.genesis.GetDueRound(now)
	isOutage := isWaiting && now.Sub(w.oldestSince) >= outageDelay && oldest.round <= w.genesis.GetDueRound(now.Add(-outageDelay))
	mayGrow := isWaiting && (oldest.isLive.Load() || isOutage) && w.preparedBytes < maxPreparedBytes
	last := min(w.genesis.GetDueRound(now.Add(watchHorizon)), w.next+workingRoundCount)
	for mayGrow && len(w.running) < maxWatchedRoundCount && w.next <= last {
		w.addRound()
	}
	// The suspended rounds behind these cannot be near their turn.
	rounds := slices.Clone(w.pending[:min(len(w.pending), maxWatchedRoundCount)])
	for _, round := range w.running {
		if round.maySuspend = isOutage && round.round <= dueRound; round.round >= oldest.round+maxWatchedRoundCount {
			rounds = append(rounds, round)
		}
	}
	divideAllowances(rounds, w.keptBytes)
	for _, round := range rounds {
		if round.isSuspended && round.isTurnNear() {
			w.resumeRound(round)
		}
	}
}

func (w *roundWindow) addRound() {
	added := &pendingRound{throttle: newThrottle(allowance{}), done: make(chan struct{}), round: w.next}
	added.isPipelined, w.pending, w.next = true, append(w.pending, added), w.next+1
	w.startRound(added)
}

func (w *roundWindow) startRound(started *pendingRound) {
	w.running = append(w.running, started)
	w.startOpening(started.round, started, func() {
		if started.prepared != nil && started.err == nil {
			started.hasSuspended.Store(true)
			wakeup.Signal(w.suspended)
		}
	})
}

// measurePrepared returns the memory of a suspended round's sealed bids, whether they are kept or not, and that of the rest.
func (r *pendingRound) measurePrepared() (sealedBytes, preparedBytes uint64) {
	return r.prepared.byteCount + r.prepared.set.BidCount*keptBytesPerBid, preparedBytesPerRound + r.prepared.set.BidCount*preparedBytesPerBid
}

// addSuspended keeps no sealed bids behind a round that has dropped its own, which leaves that one the memory to fetch them again.
func (w *roundWindow) addSuspended(round *pendingRound) {
	sealedBytes, preparedBytes := round.measurePrepared()
	round.isSuspended, w.suspendedBytes, w.preparedBytes = true, w.suspendedBytes+sealedBytes, w.preparedBytes+preparedBytes
	if w.suspendedBytes > maxKeptBytes {
		round.prepared.ranges = nil
	} else if round.prepared.ranges != nil {
		w.keptBytes += sealedBytes
	}
}

func (w *roundWindow) resumeRound(round *pendingRound) {
	sealedBytes, preparedBytes := round.measurePrepared()
	round.isSuspended, round.isResumed = false, true
	if w.suspendedBytes, w.preparedBytes = w.suspendedBytes-sealedBytes, w.preparedBytes-preparedBytes; round.prepared.ranges != nil {
		w.keptBytes -= sealedBytes
	}
	w.startRound(round)
}

func (w *roundWindow) removeOldest() *pendingRound {
	oldest := w.pending[0]
	w.pending[0], w.pending, w.size = nil, w.pending[1:], min(w.size+1, workingRoundCount)
	w.running = slices.DeleteFunc(w.running, func(round *pendingRound) bool { return round == oldest })
	return oldest
}

// divideAllowances lets the oldest round do anything, and gives the later ones the budget in order. Suspended rounds hold keptBytes of it.
func divideAllowances(pending []*pendingRound, keptBytes uint64) {
	pending[0].setAllowance(unlimited)
	var usedBytes uint64
	for index, round := range pending[1:] {
		budget := uint64(maxReplayBytes)
		if round.isLive.Load() || round.maySuspend || round.isResumed {
			// A large oldest round takes up to half of the budget, which bounds the total at 3 GiB.
			budget = maxPrefetchBytes - min(min(pending[0].byteCount.Load(), maxPrefetchBytes/2)+keptBytes, maxPrefetchBytes)
		}
		// A round gets only a little more than it has, so that the growth of earlier ones does not wake it.
		size := round.byteCount.Load()
		neededBytes := (size/maxReplayBytes + 2) * maxReplayBytes
		// Decoding the points of a large round takes longer than workingRoundCount short periods.
		mayDeriveKeys := (index+1 < workingRoundCount || size >= maxWorkingBytes) && usedBytes < maxWorkingBytes
		round.setAllowance(allowance{min(budget-min(usedBytes, budget), neededBytes), mayDeriveKeys, round.maySuspend})
		if !round.isSuspended || mayDeriveKeys {
			usedBytes += size
		}
	}
}
