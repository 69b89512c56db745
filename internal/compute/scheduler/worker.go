package scheduler

import (
	"slices"
	"time"
)

// request is a part that a worker has been asked for and has not answered.
type request struct {
	part, size int
	sentAt     time.Time
	// queueTime is the work of other jobs that was unanswered at sentAt.
	queueTime time.Duration
	// isMoved is set if the answer is now expected from another worker.
	isMoved bool
	// overtakenCount later requests of the worker have been answered.
	overtakenCount int
}

// worker predicts when one worker answers its requests, which it is presumed to do in order.
type worker struct {
	profile *Profile
	// estimate is a copy of the profile's, so that one decision sees one value.
	estimate
	requests []request
	// ownedSize is the total size of the requests that have not moved.
	ownedSize    int
	lastAnswerAt time.Time
	isUsed       bool
	isDisabled   bool
	// sharedSize is this job's contribution to the profile's shared queue, and otherJobsSize the remainder.
	sharedSize, otherJobsSize int
}

func (w *worker) updateSharedQueue(isShared bool) {
	if !isShared {
		w.profile.addQueuedSize(-w.sharedSize)
		w.sharedSize, w.otherJobsSize = 0, 0
		return
	}
	totalSize := w.profile.addQueuedSize(w.ownedSize - w.sharedSize)
	w.sharedSize, w.otherJobsSize = w.ownedSize, totalSize-w.ownedSize
}

func (w *worker) findRequest(part int) int {
	return slices.IndexFunc(w.requests, func(r request) bool { return r.part == part })
}

// findLastOwned returns the index of the last request that has not moved. ownedSize must be positive.
func (w *worker) findLastOwned() int {
	index := len(w.requests) - 1
	for w.requests[index].isMoved {
		index--
	}
	return index
}

func (w *worker) addRequest(r request) {
	w.requests, w.ownedSize, w.isUsed = append(w.requests, r), w.ownedSize+r.size, true
}

func (w *worker) setMoved(index int, isMoved bool) {
	switch r := &w.requests[index]; {
	case isMoved && !r.isMoved:
		w.ownedSize -= r.size
	case !isMoved && r.isMoved:
		w.ownedSize += r.size
	}
	w.requests[index].isMoved = isMoved
}

func (w *worker) removeRequest(index int) {
	w.setMoved(index, true)
	w.requests = slices.Delete(w.requests, index, index+1)
}

// getWorkStart returns the time from which the work on the oldest request counts.
func (w *worker) getWorkStart(startedAt time.Time) time.Time {
	return getLater(w.lastAnswerAt, getLater(startedAt, w.requests[0].sentAt).Add(max(w.delay, w.requests[0].queueTime)))
}

// getLateness returns for how long the next answer has been overdue.
func (w *worker) getLateness(now, startedAt time.Time) time.Duration {
	return max(now.Sub(w.getWorkStart(startedAt))-w.getWorkTime(w.requests[0].size), 0)
}

// predictEnd returns the time of the last answer that is expected from the worker.
func (w *worker) predictEnd(now, startedAt time.Time) time.Time {
	if len(w.requests) == 0 {
		return now
	}
	// Lateness counts twice: a worker that has been silent for some time is expected to stay silent
	// for as long again. A stalled worker therefore loses its parts without any timeout.
	return w.getWorkStart(startedAt).Add(w.getWorkTime(w.ownedSize) + 2*w.getLateness(now, startedAt))
}

// recordAnswer updates the profile. An answer that had to queue behind the
// preceding one measures the speed, and any other measures the delay.
func (w *worker) recordAnswer(now, startedAt time.Time, r request) {
	readyAt := getLater(startedAt, r.sentAt)
	switch delay := now.Sub(readyAt) - w.getWorkTime(r.size); {
	case readyAt.Add(w.delay).Before(w.lastAnswerAt):
		w.profile.addSpeedSample(r.size, now.Sub(w.lastAnswerAt))
	case delay < 0 && now.After(readyAt):
		// A worker that gets one part at a time could otherwise never show that it is faster than presumed.
		w.profile.addSpeedSample(r.size, now.Sub(readyAt))
		w.profile.addDelaySample(0)
	case (!readyAt.Before(w.lastAnswerAt) && r.queueTime == 0) || delay < w.delay:
		// An answer that may have queued only lowers the delay. A longer delay makes
		// parts move earlier, so that they queue for longer, and it would grow without end.
		w.profile.addDelaySample(delay)
	}
	w.profile.resetRetryDelay()
	w.lastAnswerAt = now
}

func getLater(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}
