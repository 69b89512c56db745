package cli

import (
	"bufio"
	"context"
	"errors"
	"sync"
)

// printFunc writes the result of one task.
type printFunc func() error

// startFunc starts a task, once fewer than the allowed number are unprinted.
type startFunc func(task func() printFunc) error

// runInOrder runs the tasks that produce starts, up to maxPendingCount at a time, and calls their results in the order of
// the starts. It flushes output whenever it has to wait, so a caller that waits for each result gets it at once.
func runInOrder(ctx context.Context, output *bufio.Writer, maxPendingCount int, produce func(context.Context, startFunc) error) error {
	var running sync.WaitGroup
	defer running.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	pending := make(chan chan printFunc, maxPendingCount)
	var produceErr error
	running.Go(func() {
		defer close(pending)
		produceErr = produce(ctx, func(task func() printFunc) error {
			result := make(chan printFunc, 1)
			select {
			case pending <- result:
				running.Go(func() { result <- task() })
				return nil
			case <-ctx.Done():
				return context.Cause(ctx)
			}
		})
	})
	for result := range pending {
		if len(result) == 0 {
			_ = output.Flush() // The error is sticky.
		}
		if err := (<-result)(); err != nil || len(pending) == 0 {
			if err := errors.Join(err, output.Flush()); err != nil {
				return err
			}
		}
	}
	return produceErr
}
