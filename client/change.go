package client

import (
	"context"
	"errors"
	"fmt"
	"net/http/httptrace"
	"sync/atomic"
)

// ErrUnknownOutcome matches an *UnknownOutcomeError. It also marks a failed change of traders, an auction, the cutoff margin, a credential or the roster that may have
// taken effect, wholly or in part, or may still do so. Repeating the call is safe. After any other error nothing has changed.
var ErrUnknownOutcome = errors.New("the outcome is unknown")

func markUnknownOutcome(err error) error {
	if errors.Is(err, ErrUnknownOutcome) {
		return err
	}
	return fmt.Errorf("%w: %w", ErrUnknownOutcome, err)
}

// callForChange is callNodes for a request that changes something. Its error
// wraps ErrUnknownOutcome unless every node that the request can have reached has refused it.
func callForChange[T any](ctx context.Context, c *Client, plan callPlan, attempt func(context.Context, *endpoint) (T, error)) (T, error) {
	var mayHaveActed atomic.Bool
	result, err := callNodes(ctx, c, plan, traceDelivery(attempt, func(T) { mayHaveActed.Store(true) }))
	if err != nil && mayHaveActed.Load() {
		err = markUnknownOutcome(err)
	}
	return result, err
}

// traceDelivery passes reportDelivery the result of each attempt that can have reached its node, unless its error is a refusal.
func traceDelivery[T any](attempt func(context.Context, *endpoint) (T, error), reportDelivery func(T)) func(context.Context, *endpoint) (T, error) {
	return func(ctx context.Context, node *endpoint) (T, error) {
		var isConnected atomic.Bool
		trace := &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { isConnected.Store(true) }}
		result, err := attempt(httptrace.WithClientTrace(ctx, trace), node)
		if isConnected.Load() && !isRefusal(err) && !hasStoredNothing(err) {
			reportDelivery(result)
		}
		return result, err
	}
}
