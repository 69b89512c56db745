package transport

import (
	"context"
	"fmt"
	"iter"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tuvalo-exchange/tuvalo/internal/wire/protolimit"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// Result is the outcome of a call to one peer.
type Result[T any] struct {
	Peer  network.Identity
	Value T
	Err   error
}

// CallFunc calls one peer. It must return once ctx ends.
type CallFunc[T any] = func(ctx context.Context, peer network.Identity) (T, error)

// CallAll calls all peers at once and yields their results as they arrive.
// Leaving the loop cancels the remaining calls and waits for them.
func CallAll[T any](ctx context.Context, peers []network.Identity, call CallFunc[T]) iter.Seq[Result[T]] {
	return CallHedged(ctx, peers, 0, call)
}

// CallHedged is CallAll for a caller that probably needs only the first peers. It calls
// the next peer when the loop asks for another result, or after hedgeDelay without one.
func CallHedged[T any](
	ctx context.Context, peers []network.Identity, hedgeDelay time.Duration, call CallFunc[T],
) iter.Seq[Result[T]] {
	return func(yield func(Result[T]) bool) {
		var calls sync.WaitGroup
		defer calls.Wait()
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		results := make(chan Result[T], len(peers))
		for startedCount, finishedCount := 0, 0; finishedCount < len(peers); {
			var hedge <-chan time.Time
			for startedCount < len(peers) && hedge == nil {
				peer := peers[startedCount]
				startedCount++
				calls.Go(func() {
					value, err := call(ctx, peer)
					results <- Result[T]{peer, value, err}
				})
				if hedgeDelay > 0 {
					hedge = time.After(hedgeDelay)
				}
			}
			select {
			case <-hedge:
			case result := <-results:
				if finishedCount++; !yield(result) {
					return
				}
			}
		}
	}
}

// CallListed is CallHedged for peers that may change. It calls each peer that listPeers returns once, and
// ends when none is left and no call is pending. So a silent peer delays one that is listed later by at most hedgeDelay.
func CallListed[T any](ctx context.Context, listPeers func() []network.Identity, hedgeDelay time.Duration, call CallFunc[T]) iter.Seq[Result[T]] {
	return func(yield func(Result[T]) bool) {
		var calls sync.WaitGroup
		defer calls.Wait()
		results, hasLeft := make(chan Result[T]), make(chan struct{})
		defer close(hasLeft)
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		started := map[network.Identity]bool{}
		for finishedCount := 0; ; {
			peers := listPeers()
			if index := slices.IndexFunc(peers, func(peer network.Identity) bool { return !started[peer] }); index >= 0 {
				started[peers[index]] = true
				calls.Go(func() {
					value, err := call(ctx, peers[index])
					select {
					case results <- Result[T]{peers[index], value, err}:
					case <-hasLeft:
					}
				})
			} else if finishedCount == len(started) {
				return
			}
			select {
			case <-time.After(hedgeDelay):
			case result := <-results:
				if finishedCount++; !yield(result) {
					return
				}
			}
		}
	}
}

// Caller is a Mesh, or its substitute in a test.
type Caller interface {
	Call(ctx context.Context, to network.Identity, kind Kind, request []byte) ([]byte, error)
}

// NewCall returns a CallFunc that sends request and decodes the response as a protobuf message of type R, within the limits of protolimit.
func NewCall[R any, P interface {
	*R
	proto.Message
}](mesh Caller, kind Kind, request proto.Message) CallFunc[P] {
	encoded, encodeErr := proto.Marshal(request)
	return func(ctx context.Context, peer network.Identity) (P, error) {
		if encodeErr != nil {
			return nil, fmt.Errorf("encode %s: %w", kind, encodeErr)
		}
		data, err := mesh.Call(ctx, peer, kind, encoded)
		if err != nil {
			return nil, err
		}
		response := P(new(R))
		if err := protolimit.Unmarshal(data, response); err != nil {
			return nil, fmt.Errorf("decode the response of peer %.8s to %s: %w", peer, kind, err)
		}
		return response, nil
	}
}
