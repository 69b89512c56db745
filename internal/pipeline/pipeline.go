// Package pipeline runs tasks concurrently, and consumes their results in order.
package pipeline

import (
	"context"

	"golang.org/x/sync/errgroup"
)

// SubmitFunc starts a task. It blocks while too many results wait, and fails once the pipeline has ended.
type SubmitFunc[T any] func(task func() (T, error)) error

// Run runs the tasks that produce submits, about depth at a time, and passes their results to
// consume in order, on the calling goroutine. It returns the error that is first in that order.
func Run[T any](ctx context.Context, depth int, produce func(context.Context, SubmitFunc[T]) error, consume func(T) error) (err error) {
	type outcome struct {
		value T
		err   error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var group errgroup.Group
	// The queue keeps the order, and its capacity bounds the goroutines and the memory.
	queue := make(chan chan outcome, depth)
	group.Go(func() error {
		defer close(queue)
		return produce(ctx, func(task func() (T, error)) error {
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
