package quorum

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const (
	// shortlistLifetime bounds how far the keypers outside a shortlist lag behind a busy writer.
	shortlistLifetime = 250 * time.Millisecond
	// shortlistTimeout is what a shortlist with too many slow keypers adds to a write. Keypers that need
	// half of it are in other regions, where packet loss makes every spare one useful, and get no shortlist.
	shortlistTimeout = 30 * time.Millisecond
	// A shortlist has one in spareDivisor of the keypers beyond the threshold: 4 of 21.
	spareDivisor = 5
)

type keyperCall = func(context.Context, network.Identity) error

// confirmFunc is Client.Confirm or a variant of it.
type confirmFunc = func(context.Context, *network.Roster, keyperCall) error

// shortlist is the holders of a write to all keypers, and a few spare ones.
type shortlist struct {
	rosterVersion uint64
	keypers       []network.Identity
	expiresAt     time.Time
}

// fastestKeypers lets a busy writer omit most of the calls that a write would not wait for. A write to the shortlist
// succeeds only with a threshold of holders, and is otherwise repeated with all keypers, so the quorum rule is unchanged.
// Its zero value is ready, and it is safe for concurrent use. See journal/leader-confirms.md.
type fastestKeypers struct {
	current atomic.Pointer[shortlist]
}

// confirmThreshold is a confirmFunc that calls only the shortlist. It fails at once without one.
func (f *fastestKeypers) confirmThreshold(ctx context.Context, committee *network.Roster, call keyperCall) error {
	list := f.current.Load()
	if list == nil || list.rosterVersion != committee.Version || time.Now().After(list.expiresAt) {
		return ErrNoQuorum
	}
	ctx, cancel := context.WithTimeout(ctx, shortlistTimeout)
	defer cancel()
	holderCount := 0
	for result := range transport.CallAll(ctx, list.keypers, func(ctx context.Context, keyper network.Identity) (struct{}, error) {
		return struct{}{}, call(ctx, keyper)
	}) {
		if result.Err == nil {
			holderCount++
		}
		if holderCount == committee.Threshold {
			return nil
		}
	}
	f.current.CompareAndSwap(list, nil)
	return ErrNoQuorum
}

// rankHolders returns a confirmFunc that runs confirm, and makes a shortlist of its holders.
func (f *fastestKeypers) rankHolders(confirm confirmFunc) confirmFunc {
	return func(ctx context.Context, committee *network.Roster, call keyperCall) error {
		var mutex sync.Mutex
		var holders, cancelled []network.Identity
		startedAt := time.Now()
		err := confirm(ctx, committee, func(ctx context.Context, keyper network.Identity) error {
			err := call(ctx, keyper)
			mutex.Lock()
			defer mutex.Unlock()
			if err == nil {
				holders = append(holders, keyper)
			} else if ctx.Err() != nil {
				cancelled = append(cancelled, keyper)
			}
			return err
		})
		size, ranked := committee.Threshold+(len(committee.Keypers)-committee.Threshold)/spareDivisor, slices.Concat(holders, cancelled)
		if len(holders) >= committee.Threshold && len(ranked) > size && time.Since(startedAt) < shortlistTimeout/2 {
			f.current.Store(&shortlist{committee.Version, ranked[:size], time.Now().Add(shortlistLifetime)})
		}
		return err
	}
}
