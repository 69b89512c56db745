package auctionlog

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
)

// holderRetryDelay is short, because the registry nodes are fetching the record already.
const holderRetryDelay = 10 * time.Millisecond

// WaitCurrent returns once View shows every record that was acknowledged before the call.
// It takes one round trip to a registry majority, which shares a node with the holders of each such record.
func (l *Log) WaitCurrent(ctx context.Context) error {
	for {
		index, err := l.reads.fetch(ctx, l.fetchReadIndex)
		if err == nil {
			waitContext, cancel := context.WithTimeout(ctx, callTimeout)
			err = l.WaitIndex(waitContext, index)
			cancel()
		}
		if err == nil {
			return nil
		}
		if !wakeup.Sleep(ctx, retryDelay) {
			return fmt.Errorf("confirm that the auction log is current: %w", errors.Join(ctx.Err(), err))
		}
	}
}

// WaitHeld returns once a registry majority has the record with index, so that every later WaitCurrent includes it.
// A node can have a final record earlier, and must not show it to a caller who may take that for an acknowledgement.
func (l *Log) WaitHeld(ctx context.Context, index uint64) error {
	for l.heldIndex.Load() < index {
		_, err := l.holderReads.fetch(ctx, l.fetchHeldIndex)
		if l.heldIndex.Load() < index && !wakeup.Sleep(ctx, holderRetryDelay) {
			return fmt.Errorf("confirm that a registry majority has auction record %d: %w", index, errors.Join(ctx.Err(), err))
		}
	}
	return nil
}

func (l *Log) fetchHeldIndex(ctx context.Context) (uint64, error) {
	head := l.GetIndex()
	return l.queryRegistries(ctx, func(uint64) bool { return l.heldIndex.Load() >= head })
}

func (l *Log) raiseHeldIndex(index uint64) {
	for held := l.heldIndex.Load(); held < index && !l.heldIndex.CompareAndSwap(held, index); {
		held = l.heldIndex.Load()
	}
}

func (l *Log) fetchReadIndex(ctx context.Context) (uint64, error) {
	// Further answers can only lower the result, which matters if one node claims a record that does not exist.
	return l.queryRegistries(ctx, func(readIndex uint64) bool { return readIndex <= l.GetIndex() })
}

// queryRegistries returns the lowest index that covers the answers of some registry majority, and raises heldIndex.
// Until isEnough accepts that index, it briefly waits for the other nodes.
func (l *Log) queryRegistries(ctx context.Context, isEnough func(readIndex uint64) bool) (uint64, error) {
	ctx, cancel := context.WithTimeout(ctx, HolderTimeout)
	defer cancel()
	roster, registries := l.listRegistries()
	majority := roster.GetRegistryMajority()
	var indexes []uint64
	var cause error
	for result := range transport.CallAll(ctx, registries, transport.NewCall[peerpb.AuctionReadIndex](l.host.Mesh, transport.KindAuctionReadIndex, &peerpb.AuctionHead{})) {
		if version := result.Value.GetRosterVersion(); version > roster.Version {
			result.Err = fmt.Errorf("registry node %.8s has roster version %d, expected %d", result.Peer, version, roster.Version)
		}
		if result.Err != nil {
			cause = result.Err
			continue
		}
		l.fetcher.recordHead(result.Peer, result.Value.GetIndex())
		indexes = append(indexes, result.Value.GetIndex())
		if slices.Sort(indexes); len(indexes) < majority {
			continue
		}
		if l.raiseHeldIndex(indexes[len(indexes)-majority]); isEnough(indexes[majority-1]) {
			break
		} else if len(indexes) == majority {
			defer time.AfterFunc(retryDelay, cancel).Stop()
		}
	}
	if len(indexes) < majority {
		return 0, fmt.Errorf("%d of %d registry nodes have answered, expected %d: %w", len(indexes), len(registries), majority, cause)
	}
	return indexes[majority-1], nil
}

type readIndexBatcher = queryBatcher[uint64]

// queryBatcher runs one query at a time. All callers that arrive during one share the next.
type queryBatcher[T any] struct {
	mutex         sync.Mutex
	running, next *sharedQuery[T]
}

type sharedQuery[T any] struct {
	done  chan struct{}
	value T
	err   error
}

// fetch requires that run has a timeout of its own. A query outlasts the caller that starts it, whose deadline would otherwise fail the others.
func (b *queryBatcher[T]) fetch(ctx context.Context, run func(context.Context) (T, error)) (zero T, _ error) {
	b.mutex.Lock()
	if b.next == nil {
		b.next = &sharedQuery[T]{done: make(chan struct{})}
	}
	query := b.next
	for query == b.next && b.running != nil {
		earlier := b.running
		b.mutex.Unlock()
		if err := earlier.wait(ctx); err != nil {
			return zero, err
		}
		b.mutex.Lock()
	}
	if query == b.next {
		b.running, b.next = query, nil
		go func() {
			query.value, query.err = run(context.WithoutCancel(ctx))
			b.mutex.Lock()
			b.running = nil
			b.mutex.Unlock()
			close(query.done)
		}()
	}
	b.mutex.Unlock()
	if err := query.wait(ctx); err != nil {
		return zero, err
	}
	return query.value, query.err
}

func (q *sharedQuery[T]) wait(ctx context.Context) error {
	select {
	case <-q.done:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
