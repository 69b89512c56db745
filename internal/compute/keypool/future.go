package keypool

import (
	"context"
	"sync"

	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// RoundKey is a round key with its precomputed lines.
type RoundKey struct {
	Key    network.G2
	Opener *bid.Opener
}

// KeyFuture is a round key that any number of requests wait for. It is safe for concurrent use.
type KeyFuture struct {
	once     sync.Once
	resolved chan struct{}
	value    RoundKey
}

// NewKeyFuture returns an unresolved future.
func NewKeyFuture() *KeyFuture { return &KeyFuture{resolved: make(chan struct{})} }

// Resolve wakes the waiters. Only the first call counts.
func (f *KeyFuture) Resolve(value RoundKey) {
	f.once.Do(func() {
		f.value = value
		close(f.resolved)
	})
}

// Get returns the round key, or nil if it is not known yet.
func (f *KeyFuture) Get() *RoundKey {
	select {
	case <-f.resolved:
		return &f.value
	default:
		return nil
	}
}

// WaitOpener waits for the round key and returns its opener.
func (f *KeyFuture) WaitOpener(ctx context.Context) (*bid.Opener, error) {
	select {
	case <-f.resolved:
		return f.value.Opener, nil
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
}
