package opening

import (
	"context"
	"log/slog"
	"sync"

	"github.com/tuvalo-exchange/tuvalo/internal/node/priority"
)

// maxQueuedTasks is above what the streams' limits let them queue in normal use. Beyond it, a stream waits.
const maxQueuedTasks = 4096

// pool runs the pairings of all streams on a fixed number of goroutines. A task
// never waits for a stream, so a stalled reader holds no worker.
type pool struct {
	workerCount int
	tasks       chan func()
	stopped     chan struct{}
}

func newPool(workerCount int) *pool {
	return &pool{workerCount, make(chan func(), maxQueuedTasks), make(chan struct{})}
}

// submitTask queues task. It runs unless the node stops first.
func (p *pool) submitTask(task func()) {
	select {
	case p.tasks <- task:
	case <-p.stopped:
	}
}

func (p *pool) runWorkers(ctx context.Context, logger *slog.Logger) {
	defer close(p.stopped)
	var workers sync.WaitGroup
	for range p.workerCount {
		workers.Go(func() {
			priority.RunLow(logger, func() {
				for {
					select {
					case task := <-p.tasks:
						task()
					case <-ctx.Done():
						return
					}
				}
			})
		})
	}
	workers.Wait()
}
