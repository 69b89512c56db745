package scheduler

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const (
	simulationStep = 250 * time.Microsecond
	presumedSpeed  = 48_000
	never          = time.Hour
)

// simulatedWorker computes its requests in order. Requests, answers and cancellations take oneWayDelay.
type simulatedWorker struct {
	speed              float64
	oneWayDelay        time.Duration
	stallsAt, failsAt  time.Duration
	queue, answersSent []simulatedRequest
}

type simulatedRequest struct {
	part          int
	arrivesAt     time.Duration
	remainingSize float64
}

func newSimulatedWorkers(random *rand.Rand, count int) (workers []*simulatedWorker, profiles []*Profile) {
	for range count {
		speed := presumedSpeed * (0.7 + 0.7*random.Float64())
		workers = append(workers, &simulatedWorker{speed: speed, oneWayDelay: time.Millisecond, stallsAt: never, failsAt: never})
		profiles = append(profiles, NewProfile(presumedSpeed))
	}
	return workers, profiles
}

// simulateJob returns the time from the start to the last answer.
func simulateJob(t *testing.T, workers []*simulatedWorker, profiles []*Profile, partCount, partSize int) time.Duration {
	origin, s := time.Unix(1, 0), New(Config{Profiles: profiles, MaxRequestCount: 256})
	answeredAt := map[int]time.Duration{}
	sendRequests := func(now time.Duration) {
		for _, assignment := range s.Plan(origin.Add(now), 2*time.Millisecond) {
			w := workers[assignment.Worker]
			w.queue = append(w.queue, simulatedRequest{assignment.Part, now + w.oneWayDelay, float64(partSize)})
		}
	}
	for range partCount {
		s.AddPart(partSize)
	}
	for _, w := range workers {
		w.queue, w.answersSent = nil, nil
	}
	sendRequests(-time.Second)
	s.Start(origin)
	var now time.Duration
	for ; !s.HasAllAnswers(); now += simulationStep {
		require.Less(t, now, 10*time.Second, "the job does not end")
		for index, w := range workers {
			w.queue = slices.DeleteFunc(w.queue, func(r simulatedRequest) bool {
				if now >= w.failsAt {
					s.HandleFailure(origin.Add(now), Assignment{r.part, index})
				}
				at, isAnswered := answeredAt[r.part]
				return now >= w.failsAt || (isAnswered && now >= at+w.oneWayDelay)
			})
			if len(w.queue) > 0 && now >= w.queue[0].arrivesAt && now < w.stallsAt {
				if w.queue[0].remainingSize -= w.speed * simulationStep.Seconds(); w.queue[0].remainingSize <= 0 {
					w.answersSent = append(w.answersSent, simulatedRequest{part: w.queue[0].part, arrivesAt: now + w.oneWayDelay})
					if len(w.queue) > 1 {
						w.queue[1].remainingSize += w.queue[0].remainingSize
					}
					w.queue = w.queue[1:]
				}
			}
			for ; len(w.answersSent) > 0 && w.answersSent[0].arrivesAt <= now; w.answersSent = w.answersSent[1:] {
				part := w.answersSent[0].part
				_, wasAnswered := answeredAt[part]
				require.Equal(t, !wasAnswered, s.HandleAnswer(origin.Add(now), Assignment{part, index}))
				if !wasAnswered {
					answeredAt[part] = now
				}
			}
		}
		sendRequests(now)
	}
	require.Len(t, answeredAt, partCount)
	return now
}

// computeLowerBound returns when the job would end if it were divided perfectly, with knowledge of the future.
func computeLowerBound(workers []*simulatedWorker, size int) (end time.Duration) {
	for finished := 0.0; finished < float64(size); end += simulationStep {
		finished = 0
		for _, w := range workers {
			finished += w.speed * min(max(end-w.oneWayDelay, 0), w.stallsAt, w.failsAt).Seconds()
		}
	}
	return end
}

func TestJobsEndNearTheLowerBound(t *testing.T) {
	for name, test := range map[string]struct {
		workerCount, partCount, partSize int
		// warmUpCount equal jobs precede the measured one, and the fault.
		warmUpCount int
		farCount    int
		addFault    func(w *simulatedWorker, at time.Duration)
		maxExcess   time.Duration
	}{
		"ordinary round":         {6, 150, 96, 5, 0, nil, 6 * time.Millisecond},
		"four regions":           {6, 150, 96, 10, 3, nil, 12 * time.Millisecond},
		"four regions, unknown":  {16, 220, 64, 0, 3, nil, 12 * time.Millisecond},
		"large round, unknown":   {20, 400, 768, 0, 0, nil, 30 * time.Millisecond},
		"large round, one stall": {20, 400, 768, 0, 0, func(w *simulatedWorker, at time.Duration) { w.stallsAt = at }, 60 * time.Millisecond},
		"large round, one crash": {20, 400, 768, 0, 0, func(w *simulatedWorker, at time.Duration) { w.failsAt = at }, 60 * time.Millisecond},
		"one at a tenth":         {6, 150, 96, 5, 0, func(w *simulatedWorker, _ time.Duration) { w.speed /= 10 }, 12 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			var largestExcess time.Duration
			for seed := range uint64(10) {
				random := rand.New(rand.NewPCG(seed, 0))
				workers, profiles := newSimulatedWorkers(random, test.workerCount)
				for _, w := range workers[:test.farCount] {
					w.oneWayDelay = 40 * time.Millisecond
				}
				for range test.warmUpCount {
					simulateJob(t, workers, profiles, test.partCount, test.partSize)
				}
				if test.addFault != nil {
					test.addFault(workers[0], time.Duration(random.Int64N(int64(computeLowerBound(workers, test.partCount*test.partSize)))))
				}
				end := simulateJob(t, workers, profiles, test.partCount, test.partSize)
				largestExcess = max(largestExcess, end-computeLowerBound(workers, test.partCount*test.partSize))
			}
			t.Logf("the largest excess is %s", largestExcess)
			require.LessOrEqual(t, largestExcess, test.maxExcess)
		})
	}
}

func TestOneWorkingWorkerFinishesAnyJob(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 1))
		workers, profiles := newSimulatedWorkers(random, 1+random.IntN(6))
		survivor := random.IntN(len(workers))
		for index, w := range workers {
			if w.oneWayDelay = time.Duration(random.IntN(50)) * time.Millisecond; index != survivor {
				w.stallsAt, w.failsAt = time.Duration(random.IntN(50))*time.Millisecond, time.Duration(random.IntN(400))*time.Millisecond
			}
		}
		simulateJob(t, workers, profiles, 1+random.IntN(40), 64)
	}
}
