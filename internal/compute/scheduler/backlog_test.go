package scheduler

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// backlogPartSizes are the parts that the SDK cuts from 5,000 keys for five workers.
var backlogPartSizes = slices.Concat([]int{320}, slices.Repeat([]int{256}, 4), slices.Repeat([]int{192}, 5),
	slices.Repeat([]int{128}, 7), slices.Repeat([]int{64}, 28), []int{8})

const (
	backlogJobSize    = 5000
	backlogJobCount   = 200
	backlogWindowSize = 12
	backlogMinGain    = 100 * time.Millisecond
)

type backlogJob struct {
	scheduler  *Scheduler
	isAnswered map[int]bool
}

type backlogRequest struct {
	job *backlogJob
	simulatedRequest
}

// simulateBacklog returns the time to the last answer of backlogJobCount jobs that share
// the workers. A job starts once the one backlogWindowSize before it, and all earlier ones, have ended.
func simulateBacklog(t *testing.T, random *rand.Rand, workers []*simulatedWorker, profiles []*Profile) (now time.Duration) {
	origin := time.Unix(1, 0)
	queues, answers := make([][]backlogRequest, len(workers)), make([][]backlogRequest, len(workers))
	var window []*backlogJob
	for startedCount := 0; startedCount < backlogJobCount || len(window) > 0; now += simulationStep {
		require.Less(t, now, time.Minute, "the backlog does not end")
		for ; len(window) < backlogWindowSize && startedCount < backlogJobCount; startedCount++ {
			job := &backlogJob{New(Config{Profiles: profiles, MaxRequestCount: 256, RotatingCount: len(workers)}), map[int]bool{}}
			for _, size := range backlogPartSizes {
				job.scheduler.AddPart(size)
			}
			job.scheduler.Start(origin.Add(now))
			job.scheduler.JoinSharedQueues()
			window = append(window, job)
		}
		for _, job := range window {
			assignments := job.scheduler.Plan(origin.Add(now), backlogMinGain)
			// Concurrent requests arrive in any order.
			random.Shuffle(len(assignments), func(i, j int) { assignments[i], assignments[j] = assignments[j], assignments[i] })
			for _, a := range assignments {
				request := simulatedRequest{a.Part, now + workers[a.Worker].oneWayDelay, float64(backlogPartSizes[a.Part])}
				queues[a.Worker] = append(queues[a.Worker], backlogRequest{job, request})
			}
		}
		for index, w := range workers {
			queue := slices.DeleteFunc(queues[index], func(r backlogRequest) bool { return r.job.isAnswered[r.part] })
			for capacity := w.speed * simulationStep.Seconds(); len(queue) > 0 && now >= queue[0].arrivesAt && now < w.stallsAt; {
				if queue[0].remainingSize -= capacity; queue[0].remainingSize > 0 {
					break
				}
				capacity, queue[0].arrivesAt = -queue[0].remainingSize, now+w.oneWayDelay
				answers[index], queue = append(answers[index], queue[0]), queue[1:]
			}
			queues[index] = queue
			for ; len(answers[index]) > 0 && answers[index][0].arrivesAt <= now; answers[index] = answers[index][1:] {
				r := answers[index][0]
				r.job.scheduler.HandleAnswer(origin.Add(now), Assignment{r.part, index})
				r.job.isAnswered[r.part] = true
			}
		}
		for ; len(window) > 0 && window[0].scheduler.HasAllAnswers(); window = window[1:] {
			window[0].scheduler.Finish()
			window[0].scheduler.LeaveSharedQueues()
		}
	}
	return now
}

func TestBacklogEndsNearTheLowerBound(t *testing.T) {
	for name, test := range map[string]struct {
		editWorkers func([]*simulatedWorker)
		maxRatio    float64
	}{
		"similar speeds": {func([]*simulatedWorker) {}, 1.1},
		"one at a third": {func(workers []*simulatedWorker) { workers[0].speed /= 3 }, 1.1},
		"one stall":      {func(workers []*simulatedWorker) { workers[0].stallsAt = time.Second }, 1.1},
		"four regions": {func(workers []*simulatedWorker) {
			for _, w := range workers[:3] {
				w.oneWayDelay = 40 * time.Millisecond
			}
		}, 1.1},
	} {
		t.Run(name, func(t *testing.T) {
			var largestRatio float64
			for seed := range uint64(3) {
				random := rand.New(rand.NewPCG(seed, 2))
				workers, profiles := newSimulatedWorkers(random, 5)
				test.editWorkers(workers)
				end := simulateBacklog(t, random, workers, profiles)
				largestRatio = max(largestRatio, end.Seconds()/computeLowerBound(workers, backlogJobCount*backlogJobSize).Seconds())
			}
			t.Logf("the largest ratio to the lower bound is %.2f", largestRatio)
			require.LessOrEqual(t, largestRatio, test.maxRatio)
		})
	}
}

func TestAbandonedJobLeavesTheSharedQueues(t *testing.T) {
	now, config := time.Unix(1, 0), Config{Profiles: []*Profile{NewProfile(1100), NewProfile(1000)}, MaxRequestCount: 1}
	startJob := func(expectedWorker int) *Scheduler {
		s := New(config)
		s.AddPart(1000)
		s.Start(now)
		s.JoinSharedQueues()
		require.Equal(t, []Assignment{{0, expectedWorker}}, s.Plan(now, backlogMinGain))
		return s
	}
	first, second := startJob(0), startJob(1)
	second.LeaveSharedQueues()
	startJob(1).LeaveSharedQueues()
	first.LeaveSharedQueues()
	startJob(0)
}
