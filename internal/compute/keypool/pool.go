// Package keypool computes bid keys on a fixed number of threads, live rounds first.
// Gateways, openers and the SDK all work through it.
//
// A task takes a few milliseconds at most and never waits, so a more urgent job gets every
// thread almost at once, and a caller that stalls holds none.
package keypool

import (
	"cmp"
	"context"
	"log/slog"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/internal/compute/priority"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// Levels of a Priority.
const (
	// levelSpare is for a client's own pairings of a replayed round.
	levelSpare = iota
	levelReplay
	// levelShort is for work that would otherwise wait behind replayed rounds for far longer than it takes.
	levelShort
	// levelLive plus the round is the level of a live round, so that a large round does not delay the next.
	levelLive
)

// Priority orders jobs: the highest level first, within it the lowest sequence, and then the earliest request.
type Priority struct {
	level       uint64
	sequence    uint32
	requestedAt time.Time
}

// NewPriority returns the priority of a request for keyCount keys of round. isLive is set if the round is due now.
func NewPriority(round network.Round, isLive bool, keyCount int, requestedAt time.Time) Priority {
	switch {
	case isLive:
		return Priority{level: levelLive + uint64(round), requestedAt: requestedAt}
	case keyCount <= bid.BatchSize:
		return Priority{level: levelShort, requestedAt: requestedAt}
	}
	return Priority{level: levelReplay, requestedAt: requestedAt}
}

// WithSequence orders the requests of a live round as their client has planned them. It sends them concurrently, so
// they arrive in any order. Replayed rounds share one level, in which the sequences of different rounds are not comparable.
func (p Priority) WithSequence(sequence uint32) Priority {
	if p.level >= levelLive {
		p.sequence = sequence
	}
	return p
}

// forDecoding keeps the decoding for a future round behind the pairings of the current one.
func (p Priority) forDecoding() Priority {
	return Priority{level: min(p.level, levelShort), requestedAt: p.requestedAt}
}

// ForOwnPairings returns the priority of the pairings that a client computes beside its workers, in a round whose check has p.
// Only the client can check, so they go behind the checks of later rounds too. Those of a live round stay ahead of any decoding for a later one.
func (p Priority) ForOwnPairings(sequence uint32) Priority {
	own := Priority{level: levelSpare, requestedAt: p.requestedAt.Add(1 + time.Duration(sequence))}
	if p.level >= levelLive {
		own.level = levelShort
	}
	return own
}

func (p Priority) compare(other Priority) int {
	return cmp.Or(cmp.Compare(other.level, p.level), cmp.Compare(p.sequence, other.sequence), p.requestedAt.Compare(other.requestedAt))
}

// Pool is safe for concurrent use.
type Pool struct {
	threadCount int
	stagedKeys  *semaphore.Weighted
	// invalidPointTime is when a point outside G1 was last found, or nil.
	invalidPointTime atomic.Pointer[time.Time]

	mutex     sync.Mutex
	jobQueued sync.Cond
	// queue holds the jobs that have tasks left to start, the most urgent first.
	queue        []*Job
	runningCount int
	// threadLimit bounds runningCount. It is threadCount unless the threads have a low priority.
	threadLimit int
}

// Job is a numbered set of tasks.
type Job struct {
	ctx      context.Context
	priority Priority
	runTask  func(index int)
	done     chan struct{}
	// The counts are guarded by the pool's mutex.
	taskCount, startedCount, finishedCount int
}

// New returns a pool of threadCount threads. Its owner calls Run.
func New(threadCount int) *Pool {
	p := &Pool{threadCount: threadCount, threadLimit: threadCount}
	p.stagedKeys = semaphore.NewWeighted(maxStagedKeys)
	p.jobQueued.L = &p.mutex
	return p
}

// ReserveCores returns the number of cores, for a pool that uses them all, and adds Ps for all other
// goroutines. If the pool held every P, the runtime would poll the network only every 10 ms.
var ReserveCores = sync.OnceValue(func() int {
	coreCount := runtime.GOMAXPROCS(0)
	runtime.GOMAXPROCS(coreCount + max(2, min(coreCount, 8), coreCount/2))
	reservedCoreCount.Store(int64(coreCount))
	return coreCount
})

var reservedCoreCount atomic.Int64

// CountClientThreads returns the size of the SDK's pool. A library must not change GOMAXPROCS, so unless the program
// has called ReserveCores, this leaves a quarter of the Ps to it and to receiving the other workers' keys.
// Below four Ps it leaves none, because one thread cannot keep up with the load that two can.
func CountClientThreads() int {
	return cmp.Or(int(reservedCoreCount.Load()), runtime.GOMAXPROCS(0)-runtime.GOMAXPROCS(0)/4)
}

// Run runs tasks until ctx ends. The contexts of all jobs must end with ctx.
//
// Beside processes that wake often, Linux keeps two busy threads on one core while another core is half idle. So if the
// pool has a thread for each core, each returns to its own between two tasks. See journal/shared-cores.md.
func (p *Pool) Run(ctx context.Context) {
	p.runThreads(ctx, func(threadIndex int) {
		p.runTasks(ctx, func(task func()) bool { task(); return false }, func() { priority.MoveToCore(threadIndex, p.threadCount) })
	})
}

// RunAtLowPriority is Run for a process whose other work is more urgent. The threads
// also yield to every other process on their cores. See journal/bugs/starved-pairings.md.
//
// A preempted thread delays its task, and every garbage collection of the process has to wait for it. So each task that
// was starved takes a thread out of use, and each other one returns a thread. See journal/frequent-rounds.md.
func (p *Pool) RunAtLowPriority(ctx context.Context, logger *slog.Logger) {
	p.runThreads(ctx, func(int) { priority.RunLow(logger, func() { p.runTasks(ctx, priority.DetectStarvation, nil) }) })
}

func (p *Pool) runThreads(ctx context.Context, runThread func(threadIndex int)) {
	var threads sync.WaitGroup
	for threadIndex := range p.threadCount {
		threads.Go(func() { runThread(threadIndex) })
	}
	<-ctx.Done()
	p.mutex.Lock()
	p.jobQueued.Broadcast()
	p.mutex.Unlock()
	threads.Wait()
}

// runTasks calls moveThread, if it is set, only while it holds no task, because that call may block.
func (p *Pool) runTasks(ctx context.Context, runTask func(task func()) (isStarved bool), moveThread func()) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for ctx.Err() == nil {
		if len(p.queue) == 0 || p.runningCount >= p.threadLimit {
			p.jobQueued.Wait()
			continue
		}
		job := p.queue[0]
		index, isCancelled := job.startedCount, job.ctx.Err() != nil
		if job.startedCount++; isCancelled || job.startedCount == job.taskCount {
			p.queue[0], p.queue = nil, p.queue[1:]
		}
		if isCancelled {
			continue
		}
		if p.runningCount++; len(p.queue) > 0 && p.runningCount < p.threadLimit {
			p.jobQueued.Signal() // The limit may have risen since StartJob woke the other threads.
		}
		p.mutex.Unlock()
		isStarved := runTask(func() { job.runTask(index) })
		p.mutex.Lock()
		if isStarved {
			p.threadLimit = max(p.threadLimit-1, 1)
		} else {
			p.threadLimit = min(p.threadLimit+1, p.threadCount)
		}
		p.runningCount--
		if job.finishedCount++; job.finishedCount == job.taskCount {
			close(job.done)
		}
		if moveThread != nil && len(p.queue) > 0 {
			p.jobQueued.Signal() // An idle thread takes the next task in the meantime.
			p.mutex.Unlock()
			moveThread()
			p.mutex.Lock()
		}
	}
}

// StartJob queues runTask for each index below taskCount. No further task starts once ctx has ended.
func (p *Pool) StartJob(ctx context.Context, priority Priority, taskCount int, runTask func(index int)) *Job {
	job := &Job{ctx: ctx, priority: priority, runTask: runTask, done: make(chan struct{}), taskCount: taskCount}
	if taskCount == 0 {
		close(job.done)
		return job
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	position, _ := slices.BinarySearchFunc(p.queue, job, func(a, b *Job) int { return a.priority.compare(b.priority) })
	p.queue = slices.Insert(p.queue, position, job)
	for range min(taskCount, p.threadLimit-p.runningCount) {
		p.jobQueued.Signal()
	}
	return job
}

// StartPreparation queues a task that needs no round key, behind the work of live rounds.
func (p *Pool) StartPreparation(ctx context.Context, priority Priority, runTask func()) {
	p.StartJob(ctx, priority.forDecoding(), 1, func(int) { runTask() })
}

// Wait waits for all tasks, or for the end of the job's context. In that case some may still be running.
func (j *Job) Wait() error {
	select {
	case <-j.done:
		return nil
	case <-j.ctx.Done():
		return context.Cause(j.ctx)
	}
}

// HasTasksBefore reports whether a task of a higher level than priority waits for a thread.
func (p *Pool) HasTasksBefore(priority Priority) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return len(p.queue) > 0 && p.queue[0].priority.level > priority.level
}

// CountQueuedTasks returns the number of tasks that wait for a thread.
func (p *Pool) CountQueuedTasks() (count int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, job := range p.queue {
		count += job.taskCount - job.startedCount
	}
	return count
}
