package client

import (
	"slices"
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const (
	// OpenRounds works on workingRoundCount rounds at once, which it watches at every gateway.
	workingRoundCount = 32
	// Beyond maxWorkingBytes they would only queue at the workers.
	maxWorkingBytes = 24 << 20
	// A round of a backlog passes through four queues: for its release, its bids, its worker and its check. So more of them run at once.
	backlogRoundCount = 128
	maxBacklogBytes   = 64 << 20
	// While the oldest of them waits for a slow worker, this many finished ones may wait behind it without taking their room.
	maxFinishedRoundCount = 384
	maxFinishedBytes      = 192 << 20
	// While the oldest round is not released, each gateway also reports farRoundsPerGateway later ones, whose sealed bids
	// are fetched: those of a large round to come, or of an outage. With five gateways and a period of 100 ms, that is 19 s ahead.
	// Each watch takes up to two connections of a proxy at its gateway, and Debian's nginx has 768.
	farRoundsPerGateway = 32
	// The sealed bids of all rounds but the oldest take at most maxPrefetchBytes, which holds the largest round.
	maxPrefetchBytes = 2 << 30
	// For rounds that were released before they were asked for, holding more than maxReplayBytes gains nothing.
	maxReplayBytes = 96 << 20
	allowanceStep  = 32 << 20

	// An outage has begun once the oldest round has been overdue, and without a key, for outageDelay.
	outageDelay = time.Second
	// Besides their sealed bids, suspended rounds take at most maxPreparedBytes. That is half an hour of 10 rounds and 10,000 bids a second.
	maxPreparedBytes = 256 << 20
	// These are upper bounds on the memory of a preparedRound.
	preparedBytesPerRound = 4 << 10
	preparedBytesPerBid   = 10
)

// roundWindow decides which rounds of OpenRounds run, and what each may do. One goroutine owns it.
//
// During an outage, each round whose turn is not near is prepared once it has closed, and is then suspended:
// it has no goroutine and no request until it is resumed. That makes room for the next one.
type roundWindow struct {
	genesis *network.Genesis
	// startOpening opens pending on a new goroutine, which calls finish at its end.
	startOpening func(round network.Round, pending *pendingRound, finish func())
	// finished is signalled at the end of a round's goroutine.
	finished chan struct{}

	// pending holds the rounds from the oldest to before next. running is those that are not suspended, in any order.
	pending, running []*pendingRound
	next             network.Round
	// size starts small, for a caller that wants only a round or two.
	size        int
	hasWaited   bool
	oldestSince time.Time
	// lastScheduled is the channel scheduled of the round before next.
	lastScheduled chan struct{}
	// largestBytes is the size of the largest round since none was suspended.
	preparedBytes, largestBytes uint64
	kept                        keptRounds
}

func newRoundWindow(genesis *network.Genesis, first network.Round, startOpening func(network.Round, *pendingRound, func())) *roundWindow {
	w := &roundWindow{
		genesis: genesis, startOpening: startOpening, finished: make(chan struct{}, 1),
		next: first, size: 2, oldestSince: time.Now(), lastScheduled: make(chan struct{}),
	}
	close(w.lastScheduled)
	return w
}

// updateRounds reads the local clock only to select the window, so a wrong one changes no result.
func (w *roundWindow) updateRounds() {
	w.running = slices.DeleteFunc(w.running, func(round *pendingRound) bool {
		if round.hasSuspended.Swap(false) {
			w.addSuspended(round)
		}
		return round.isSuspended
	})
	now := time.Now()
	dueRound, overdueRound := w.genesis.GetDueRound(now), w.genesis.GetDueRound(now.Add(-outageDelay))
	finishedCount := w.markFinished(overdueRound)
	for len(w.pending)-finishedCount < w.size && (len(w.pending) < workingRoundCount || w.next <= overdueRound) {
		w.addRound()
	}
	oldest := w.pending[0]
	isWaiting := w.hasWaited && !oldest.isKeySet.Load()
	isOutage := isWaiting && now.Sub(w.oldestSince) >= outageDelay && oldest.round <= overdueRound
	mayGrow := isWaiting && (oldest.isLive.Load() || isOutage) && w.preparedBytes < maxPreparedBytes
	last := min(w.genesis.GetDueRound(now.Add(watchHorizon)), w.next+workingRoundCount)
	for mayGrow && len(w.running) < w.getRunningLimit(dueRound) && w.next <= last {
		w.addRound()
	}
	// The suspended rounds behind these cannot be near their turn.
	nearCount := min(len(w.pending), backlogRoundCount+finishedCount)
	rounds := slices.DeleteFunc(slices.Clone(w.pending[:nearCount]), func(round *pendingRound) bool { return round.takesNoRoom })
	for _, round := range w.running {
		if round.round >= oldest.round+network.Round(nearCount) {
			rounds = append(rounds, round)
		}
	}
	for _, round := range rounds {
		round.maySuspend = isOutage && round.round <= dueRound
		round.isLate = !isOutage && round.round <= overdueRound
	}
	w.evictBids()
	divideAllowances(rounds)
	for _, round := range rounds {
		if round.isSuspended && round.isTurnNear() {
			w.resumeRound(round)
		}
	}
}

// markFinished sets takesNoRoom, and returns the number of those rounds. If the oldest round is finished too, the caller is slow, and there are none.
func (w *roundWindow) markFinished(overdueRound network.Round) (count int) {
	var byteCount uint64
	isOldestFinished := len(w.pending) == 0 || w.pending[0].isDone()
	for index, round := range w.pending[:min(len(w.pending), backlogRoundCount+maxFinishedRoundCount)] {
		round.takesNoRoom = index > 0 && !isOldestFinished && round.round <= overdueRound && round.isDone() &&
			count < maxFinishedRoundCount && byteCount+round.byteCount.Load() <= maxFinishedBytes
		if round.takesNoRoom {
			count, byteCount = count+1, byteCount+round.byteCount.Load()
		}
	}
	return count
}

// getRunningLimit is lower if the next round is due, because it is then watched at every gateway.
func (w *roundWindow) getRunningLimit(dueRound network.Round) int {
	// The working rounds cannot be suspended, and are more if an outage has interrupted a backlog.
	nearCount := 0
	for _, round := range w.running {
		if round.isTurnNear() {
			nearCount++
		}
	}
	if nearCount = max(nearCount, workingRoundCount); w.next <= dueRound {
		return nearCount + farRoundsPerGateway
	}
	return nearCount + farRoundsPerGateway*len(w.genesis.Roster.Gateways)
}

func (w *roundWindow) addRound() {
	added := &pendingRound{throttle: newThrottle(allowance{}), done: make(chan struct{}), round: w.next}
	added.previousScheduled, added.scheduled = w.lastScheduled, make(chan struct{})
	w.lastScheduled = added.scheduled
	added.isPipelined, w.pending, w.next = true, append(w.pending, added), w.next+1
	w.startRound(added)
}

func (w *roundWindow) startRound(started *pendingRound) {
	w.running = append(w.running, started)
	w.startOpening(started.round, started, func() {
		if started.prepared != nil && started.err == nil {
			started.hasSuspended.Store(true)
		}
		wakeup.Signal(w.finished)
	})
}

func (r *preparedRound) estimateMemory() uint64 {
	return preparedBytesPerRound + r.set.BidCount*preparedBytesPerBid
}

func (w *roundWindow) addSuspended(round *pendingRound) {
	round.isSuspended, w.preparedBytes = true, w.preparedBytes+round.prepared.estimateMemory()
	w.largestBytes = max(w.largestBytes, round.byteCount.Load())
	w.kept.addRound(round.prepared)
}

func (w *roundWindow) resumeRound(round *pendingRound) {
	round.isSuspended, round.isResumed = false, true
	if w.preparedBytes -= round.prepared.estimateMemory(); w.preparedBytes == 0 {
		w.largestBytes = 0
	}
	w.kept.removeRound(round.prepared)
	w.startRound(round)
}

// evictBids leaves the heap room for the running rounds, and for opening the largest suspended one, each with as much garbage.
func (w *roundWindow) evictBids() {
	var runningBytes uint64
	for _, round := range w.running {
		runningBytes += round.byteCount.Load()
	}
	heapBytes := 2 * (max(runningBytes, w.largestBytes, maxReplayBytes) - maxReplayBytes)
	w.kept.evictRounds(maxKeptBytes - min(heapBytes, maxKeptBytes))
}

// freeBids follows the end of all goroutines.
func (w *roundWindow) freeBids() {
	for _, round := range w.pending {
		round.prepared.freeBids()
	}
}

func (w *roundWindow) removeOldest() *pendingRound {
	oldest := w.pending[0]
	w.pending[0], w.pending, w.size = nil, w.pending[1:], min(w.size+1, backlogRoundCount)
	w.running = slices.DeleteFunc(w.running, func(round *pendingRound) bool { return round == oldest })
	return oldest
}

// divideAllowances lets the oldest round do anything, and gives the later ones the budget in order.
func divideAllowances(pending []*pendingRound) {
	pending[0].setAllowance(unlimited)
	var usedBytes uint64
	for index, round := range pending[1:] {
		budget := uint64(maxReplayBytes)
		if round.isLive.Load() || round.maySuspend || round.isResumed {
			// A large oldest round takes up to half of the budget, which bounds the total at 3 GiB.
			budget = maxPrefetchBytes - min(pending[0].byteCount.Load(), maxPrefetchBytes/2)
		}
		// A round gets only a little more than it has, so that the growth of earlier ones does not wake it.
		size := round.byteCount.Load()
		neededBytes := (size/allowanceStep + 2) * allowanceStep
		// Decoding the points of a large round takes longer than workingRoundCount short periods.
		mayDeriveKeys := (index+1 < workingRoundCount || size >= maxWorkingBytes) && usedBytes < maxWorkingBytes ||
			round.isLate && index+1 < backlogRoundCount && usedBytes < maxBacklogBytes
		round.setAllowance(allowance{min(budget-min(usedBytes, budget), neededBytes), mayDeriveKeys, round.maySuspend})
		if !round.isSuspended || mayDeriveKeys {
			usedBytes += size
		}
	}
}
