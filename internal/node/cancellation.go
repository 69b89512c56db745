package node

import (
	"context"
	"errors"

	"connectrpc.com/connect"
)

// retryableCancellation is a connect.Interceptor that replaces the code "canceled" with "unavailable". A client
// that has cancelled reads no answer, so whoever reads this one was cancelled by the node and should try another.
type retryableCancellation struct{}

func replaceCancellation(err error) error {
	if code := connect.CodeOf(err); code == connect.CodeCanceled || (code == connect.CodeUnknown && errors.Is(err, context.Canceled)) {
		return connect.NewError(connect.CodeUnavailable, errors.New("the node is stopping; retry at another node"))
	}
	return err
}

func (retryableCancellation) WrapUnary(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		response, err := next(ctx, request)
		return response, replaceCancellation(err)
	}
}

func (retryableCancellation) WrapStreamingHandler(next connect.StreamingHandlerFunc) connect.StreamingHandlerFunc {
	return func(ctx context.Context, conn connect.StreamingHandlerConn) error {
		return replaceCancellation(next(ctx, conn))
	}
}

func (retryableCancellation) WrapStreamingClient(next connect.StreamingClientFunc) connect.StreamingClientFunc {
	return next
}
