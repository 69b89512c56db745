package proof

import (
	"context"
	"runtime"

	"golang.org/x/sync/errgroup"
)

// submitFunc starts a task. It blocks while too many results wait, and fails once the pipeline has ended.
type submitFunc[T any] func(task func() (T, error)) error

// runPipeline runs the tasks that produce submits on all cores, and passes their results to
// consume in order, on the calling goroutine. It returns the error that is first in that order.
func runPipeline[T any](ctx context.Context, produce func(submitFunc[T]) error, consume func(T) error) (err error) {
	type outcome struct {
		value T
		err   error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var group errgroup.Group
	// The queue keeps the order, and its capacity bounds the goroutines and the memory.
	queue := make(chan chan outcome, 2*runtime.GOMAXPROCS(0))
	group.Go(func() error {
		defer close(queue)
		return produce(func(task func() (T, error)) error {
			done := make(chan outcome, 1)
			select {
			case queue <- done:
				group.Go(func() error {
					value, err := task()
					done <- outcome{value, err}
					return nil
				})
			case <-ctx.Done():
			}
			return ctx.Err()
		})
	})
	for done := range queue {
		result := <-done
		if err = result.err; err == nil {
			err = consume(result.value)
		}
		if err != nil {
			break
		}
	}
	cancel()
	if produceErr := group.Wait(); err == nil {
		return produceErr
	}
	return err
}
