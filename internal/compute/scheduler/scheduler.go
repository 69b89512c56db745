// Package scheduler assigns the parts of a job to workers of different speed and distance,
// any of which may slow down, stall or fail. The SDK runs two jobs per round: fetching the
// sealed bids from the gateways, and computing their pairing values.
//
// A part goes to the worker that is predicted to answer it first. That rule
// places new parts, and it moves the part that would be answered last to a worker that is
// about to be idle. A move withdraws no request, so a wrong prediction only wastes work.
//
// An urgent job also requests a distant worker's part again if its answer may have been lost.
//
// The package performs no I/O and reads no clock. The caller sends the requests that Plan
// returns, reports their outcomes, and cancels a part's other requests at its first answer.
//
// Invariant: every unanswered part is either pending or owned by exactly one worker.
package scheduler

import (
	"cmp"
	"slices"
	"time"
)

// minRoundTrip is presumed even if a worker's delay is 0, as is that of one which starts before the client does.
const minRoundTrip = 5 * time.Millisecond

// A worker may have moved parts queued for 1/remainingTimePerLead of the time until the job is predicted to end.
const remainingTimePerLead = 3

// An answer is presumed lost once maxOvertakenCount later ones have passed it. Fewer can do so between a worker's threads.
const maxOvertakenCount = 3

// Config describes the workers of a job.
type Config struct {
	// Profiles has one element per worker. A worker is named by its index.
	Profiles []*Profile
	// MaxRequestCount bounds the unanswered requests of one worker.
	MaxRequestCount int
	// Where it costs little, the parts rotate over the first RotatingCount workers. That spreads their
	// load evenly, and a worker that caches its results answers a second client's equal part for free.
	RotatingCount int
}

// Assignment tells the caller to request a part from a worker.
type Assignment struct{ Part, Worker int }

type part struct {
	size int
	// holders are the workers that have a request for the part.
	holders []int
}

// Scheduler schedules one job. It is not safe for concurrent use.
type Scheduler struct {
	config  Config
	workers []worker
	parts   []part
	// pending lists the parts that no worker owns, in ascending order.
	pending         []int
	unansweredCount int
	// startedAt is zero while the workers cannot begin.
	startedAt time.Time
	// sharesQueues is set between JoinSharedQueues and LeaveSharedQueues.
	sharesQueues bool
	slack        time.Duration
	isUrgent     bool
}

// New returns a scheduler without parts.
func New(config Config) *Scheduler {
	s := &Scheduler{config: config}
	for _, profile := range config.Profiles {
		s.workers = append(s.workers, worker{profile: profile})
	}
	return s
}

// AddPart adds a part of a positive size. Parts are numbered from 0.
func (s *Scheduler) AddPart(size int) {
	s.pending, s.parts = append(s.pending, len(s.parts)), append(s.parts, part{size: size})
	s.unansweredCount++
}

// Start notes that the workers can begin. Until then their silence means nothing. Only the first call counts.
func (s *Scheduler) Start(now time.Time) {
	if s.startedAt.IsZero() {
		s.startedAt = now
	}
}

// SetEnabled decides whether worker may get further parts of this job. All workers start enabled.
func (s *Scheduler) SetEnabled(worker int, isEnabled bool) { s.workers[worker].isDisabled = !isEnabled }

// SetSlack declares that answers may come later by slack at no cost, which lets the rotation include slower workers.
func (s *Scheduler) SetSlack(slack time.Duration) { s.slack = slack }

// SetUrgent declares that the job may spend work to avoid waiting for a distant worker's retransmission. Each worker
// must compute its requests in the order in which Plan has returned them, and a minimum delay must be that of one way.
func (s *Scheduler) SetUrgent() { s.isUrgent = true }

// isDistant is false in a job that is not urgent.
func (s *Scheduler) isDistant(w *worker) bool { return s.isUrgent && w.minDelay > 0 }

// JoinSharedQueues declares that the workers serve this job and the others that have joined in the order of their
// requests. Their predictions then include each other's requests. The caller must call LeaveSharedQueues in the end.
func (s *Scheduler) JoinSharedQueues() { s.sharesQueues = true }

// LeaveSharedQueues removes the job's requests from the predictions of other jobs.
func (s *Scheduler) LeaveSharedQueues() {
	s.sharesQueues = false
	s.updateSharedQueues()
}

func (s *Scheduler) updateSharedQueues() {
	for index := range s.workers {
		s.workers[index].updateSharedQueue(s.sharesQueues)
	}
}

// Finish ends the job, after its last answer.
func (s *Scheduler) Finish() {
	for index := range s.workers {
		if w := &s.workers[index]; !w.isUsed {
			w.profile.relaxEstimate()
		}
	}
}

// HasAllAnswers reports whether every part so far has been answered.
func (s *Scheduler) HasAllAnswers() bool { return s.unansweredCount == 0 }

// NeedsTimer reports whether the passing of time alone can make Plan return an assignment.
func (s *Scheduler) NeedsTimer() bool {
	return len(s.pending) > 0 || (s.unansweredCount > 0 && !s.startedAt.IsZero())
}

// HandleAnswer notes that a request has succeeded, and reports whether it is the first answer for its part.
func (s *Scheduler) HandleAnswer(now time.Time, answered Assignment) bool {
	holders := s.parts[answered.Part].holders
	if !slices.Contains(holders, answered.Worker) {
		return false
	}
	s.Start(now)
	for _, holder := range holders {
		w := &s.workers[holder]
		index := w.findRequest(answered.Part)
		if holder == answered.Worker {
			w.recordAnswer(now, s.startedAt, w.requests[index])
			if s.isDistant(w) {
				s.handleOvertaken(w, index)
			}
		} else if lateness := w.getLateness(now, s.startedAt); len(w.requests) == 1 && lateness > 0 {
			// Its last request is cancelled, so this lower bound is all that the job learns of it.
			w.profile.addDelaySample(w.delay + lateness)
		}
		w.removeRequest(index)
	}
	s.parts[answered.Part].holders = nil
	if position, isPending := slices.BinarySearch(s.pending, answered.Part); isPending {
		s.pending = slices.Delete(s.pending, position, position+1)
	}
	s.unansweredCount--
	return true
}

// handleOvertaken notes that an answer has passed the first requestCount requests of w. A distant worker's retransmission
// takes longer than the job, and while its other answers arrive, the missing one would not look late until the end.
func (s *Scheduler) handleOvertaken(w *worker, requestCount int) {
	for index := range requestCount {
		r := &w.requests[index]
		if r.overtakenCount++; r.overtakenCount == maxOvertakenCount && !r.isMoved {
			w.setMoved(index, true)
			s.addPending(r.part)
		}
	}
}

func (s *Scheduler) addPending(part int) {
	position, _ := slices.BinarySearch(s.pending, part)
	s.pending = slices.Insert(s.pending, position, part)
}

// HandleFailure notes that a request has failed. Its worker gets no part for a while.
func (s *Scheduler) HandleFailure(now time.Time, failed Assignment) {
	w, p := &s.workers[failed.Worker], &s.parts[failed.Part]
	index := w.findRequest(failed.Part)
	if index < 0 {
		return
	}
	wasOwner := !w.requests[index].isMoved
	w.removeRequest(index)
	w.profile.addFailure(now)
	p.holders = slices.DeleteFunc(p.holders, func(holder int) bool { return holder == failed.Worker })
	switch {
	case !wasOwner:
	case len(p.holders) > 0:
		previous := &s.workers[p.holders[len(p.holders)-1]]
		previous.setMoved(previous.findRequest(failed.Part), false)
	default:
		s.addPending(failed.Part)
	}
}

// Plan returns the requests to send now. A part moves only if that is predicted to gain more than minGain.
func (s *Scheduler) Plan(now time.Time, minGain time.Duration) (assignments []Assignment) {
	if s.sharesQueues {
		s.updateSharedQueues()
		defer s.updateSharedQueues()
	}
	if !s.NeedsTimer() {
		return nil
	}
	for index := range s.workers {
		w := &s.workers[index]
		// So short a delay may be a queue of other jobs. If each job avoided it, all would crowd on the same workers.
		if w.estimate = w.profile.getEstimate(); w.delay < minGain {
			w.delay = 0
		}
	}
	for ; len(s.pending) > 0; s.pending = s.pending[1:] {
		chosen, found := s.chooseWorker(now, s.pending[0])
		if !found {
			break
		}
		assignments = append(assignments, s.assignPart(now, s.preferRotation(now, chosen)))
	}
	for !s.startedAt.IsZero() {
		moved, found := s.movePart(now, minGain+s.slack)
		if !found {
			break
		}
		assignments = append(assignments, moved)
	}
	return assignments
}

// movePart moves the part that is predicted to be answered last.
func (s *Scheduler) movePart(now time.Time, minGain time.Duration) (moved Assignment, found bool) {
	var slowest *worker
	var latestEnd time.Time
	for index := range s.workers {
		if w := &s.workers[index]; w.ownedSize > 0 {
			if end := w.predictEnd(now, s.startedAt); end.After(latestEnd) {
				slowest, latestEnd = w, end
			}
		}
	}
	if slowest == nil {
		return moved, false
	}
	index := slowest.findLastOwned()
	if moved, found = s.chooseWorker(now, slowest.requests[index].part); !found {
		return moved, false
	}
	// Nothing overtakes a distant worker's last answers, so an idle near worker does not wait to learn that one is lost.
	target := &s.workers[moved.Worker]
	coversLoss := s.isDistant(slowest) && !s.isDistant(target) && len(target.requests) == 0
	if !coversLoss && latestEnd.Sub(s.predictAnswer(now, moved)) <= minGain {
		return moved, false
	}
	// Predictions improve with every answer, so a move waits until its target would have one part of work left at its
	// arrival. That is too little to fill a worker with many threads, so far from the job's end a move comes earlier.
	lead := max(2*target.delay, minRoundTrip, latestEnd.Sub(now)/remainingTimePerLead)
	if target.predictEnd(now, s.startedAt).Sub(now) > lead+target.getWorkTime(s.parts[moved.Part].size) {
		return moved, false
	}
	slowest.setMoved(index, true)
	return s.assignPart(now, moved), true
}

func (s *Scheduler) assignPart(now time.Time, a Assignment) Assignment {
	p := &s.parts[a.Part]
	p.holders = append(p.holders, a.Worker)
	w := &s.workers[a.Worker]
	w.addRequest(request{part: a.Part, size: p.size, sentAt: now, queueTime: w.getWorkTime(w.otherJobsSize)})
	return a
}

// chooseWorker returns the allowed assignment of part with the earliest answer.
func (s *Scheduler) chooseWorker(now time.Time, part int) (chosen Assignment, found bool) {
	var earliest time.Time
	for index := range s.workers {
		if candidate := (Assignment{part, index}); s.isAllowed(now, candidate) {
			if answerAt := s.predictAnswer(now, candidate); !found || answerAt.Before(earliest) {
				chosen, earliest, found = candidate, answerAt, true
			}
		}
	}
	return chosen, found
}

// preferRotation replaces a rotating worker by the one whose turn it is. The turns of a worker that would
// answer later by more than the slack and the time of one part rotate over the others.
func (s *Scheduler) preferRotation(now time.Time, best Assignment) Assignment {
	count := s.config.RotatingCount
	if best.Worker >= count {
		return best
	}
	deadline := s.predictAnswer(now, best).Add(s.slack)
	isInTime := func(worker int, deadline time.Time) bool {
		candidate := Assignment{best.Part, worker}
		return s.isAllowed(now, candidate) && !s.predictAnswer(now, candidate).After(deadline)
	}
	if turn := best.Part % count; isInTime(turn, deadline.Add(s.workers[best.Worker].getWorkTime(s.parts[best.Part].size))) {
		return Assignment{best.Part, turn}
	}
	var substitutes []int
	for worker := range count {
		if isInTime(worker, deadline) {
			substitutes = append(substitutes, worker)
		}
	}
	return Assignment{best.Part, substitutes[best.Part%len(substitutes)]}
}

func (s *Scheduler) isAllowed(now time.Time, a Assignment) bool {
	w := &s.workers[a.Worker]
	return !w.isDisabled && !now.Before(w.retryAt) && len(w.requests) < s.config.MaxRequestCount &&
		!slices.Contains(s.parts[a.Part].holders, a.Worker)
}

// predictAnswer returns when a would be answered if it were requested now.
func (s *Scheduler) predictAnswer(now time.Time, a Assignment) time.Time {
	w := &s.workers[a.Worker]
	startedAt := cmp.Or(s.startedAt, now)
	delay := w.delay
	if s.isDistant(w) {
		delay += w.minDelay // The request has to get there, unlike those that waited for the start.
	}
	return getLater(w.predictEnd(now, startedAt), now.Add(max(delay, w.getWorkTime(w.otherJobsSize)))).Add(w.getWorkTime(s.parts[a.Part].size))
}
