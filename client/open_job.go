package client

import (
	"context"
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/compute/scheduler"
)

// replayMinGain is the gain for which a part of a round that is not urgent is requested again. Its
// workers also serve other rounds, so a shorter silence more often means a queue than a stall.
const replayMinGain = 100 * time.Millisecond

// partRequest asks a worker for one part and verifies the answer. It runs on a goroutine
// of its own. The goroutine of the opening calls accept for the part's first answer.
// sequence counts the job's earlier requests, and so is the order in which the scheduler expects a worker's answers.
type partRequest func(ctx context.Context, worker int, sequence uint32) (accept func(), err error)

// job sends the requests that a scheduler plans, and reports their outcomes to it.
type job struct {
	opening   *opening
	scheduler *scheduler.Scheduler
	// urgentMinGain is the gain for which a part of an urgent round is requested again.
	urgentMinGain time.Duration
	handleError   func(worker int, err error) error
	parts         []jobPart
	requestCount  uint32
}

type jobPart struct {
	request partRequest
	// ctx ends at the first answer, which cancels the part's other requests.
	ctx    context.Context
	cancel context.CancelFunc
}

func (j *job) addPart(ctx context.Context, size int, request partRequest) {
	ctx, cancel := context.WithCancel(ctx)
	j.parts = append(j.parts, jobPart{request, ctx, cancel})
	j.scheduler.AddPart(size)
}

// sendRequests returns the time after which to call it again without an event.
func (j *job) sendRequests() time.Duration {
	minGain := replayMinGain
	if j.opening.isUrgent() {
		minGain = j.urgentMinGain
	}
	for _, assignment := range j.scheduler.Plan(time.Now(), minGain) {
		part, sequence := j.parts[assignment.Part], j.requestCount
		j.requestCount++
		j.opening.tasks.Go(func() { j.sendRequest(part, assignment, sequence) })
	}
	if j.scheduler.NeedsTimer() {
		return minGain / 2
	}
	return time.Hour
}

func (j *job) sendRequest(part jobPart, assignment scheduler.Assignment, sequence uint32) {
	accept, err := part.request(part.ctx, assignment.Worker, sequence)
	if err != nil && isExpired(part.ctx) {
		return
	}
	now := time.Now()
	j.opening.sendEvent(part.ctx, func() error {
		if err != nil {
			j.scheduler.HandleFailure(now, assignment)
			return j.handleError(assignment.Worker, err)
		}
		if j.scheduler.HandleAnswer(now, assignment) {
			part.cancel()
			accept()
		}
		return nil
	})
}
