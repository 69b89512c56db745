package replication

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"

	"github.com/tuvalo-exchange/tuvalo/internal/replication/store"
)

// lifecycle joins a replica's loop and its workers: a failure of any of them stops all.
// Its methods are safe for concurrent use.
type lifecycle struct {
	ctx   context.Context
	stop  context.CancelCauseFunc
	tasks chan func()

	workers sync.WaitGroup
	// workerFailure takes precedence over any other reason to stop the replica.
	workerFailure atomic.Pointer[error]
}

func newLifecycle() *lifecycle {
	l := &lifecycle{tasks: make(chan func())}
	l.ctx, l.stop = context.WithCancelCause(context.Background())
	return l
}

func (l *lifecycle) startWorker(work func() error) {
	l.workers.Go(func() {
		// ErrUnavailable only reports that the replica has stopped.
		if err := work(); err != nil && !errors.Is(err, ErrUnavailable) {
			l.workerFailure.CompareAndSwap(nil, &err)
			l.stop(err)
		}
	})
}

// watchState stops the replica if state fails before it is closed.
func (l *lifecycle) watchState(state *store.State) {
	l.startWorker(func() error {
		select {
		case <-state.WatchFailure().Done():
			if err := state.GetFailure(); !errors.Is(err, store.ErrReplaced) {
				return err
			}
		case <-l.ctx.Done():
		}
		return nil
	})
}

// runInLoop starts task on the loop goroutine, or returns an error.
func (l *lifecycle) runInLoop(ctx context.Context, task func()) error {
	select {
	case l.tasks <- task:
		return nil
	case <-l.ctx.Done():
		return ErrUnavailable
	case <-ctx.Done():
		return ctx.Err()
	}
}
