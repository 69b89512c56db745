package consistency

import (
	"context"

	"golang.org/x/sync/errgroup"

	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
)

// maxSlowCallCount bounds the calls that wait for the keypers' slow disks, because a connection has a limit on all calls.
const maxSlowCallCount = 4

// runFallbacks acts at most once per keyperTimeout while the calls of the keypers fail or are slow.
// A repetition cannot help with slow disks, because it has a newer position, which needs another fsync.
func (a *announcer) runFallbacks(ctx context.Context) error {
	var calls errgroup.Group
	calls.SetLimit(maxSlowCallCount)
	for {
		select {
		case <-ctx.Done():
			return calls.Wait()
		case <-a.fallbackDue:
		}
		calls.TryGo(func() error {
			if position, state := a.readState(); a.witness.AnnounceToSlowKeypers(ctx, position) == nil {
				a.raiseState(&a.copied, state)
			}
			return nil
		})
		a.relistAttestationChanges(ctx)
		wakeup.Sleep(ctx, keyperTimeout)
	}
}

// relistAttestationChanges lets a replica that has started since the keypers' last confirmation serve the proofs from before it.
func (a *announcer) relistAttestationChanges(ctx context.Context) {
	// The proofs keep waiting after a failure, for example because the log is compacted.
	_ = a.log.RelistAttestationChanges(a.getAnnounced().attestationVersion, func(visit func([]byte)) error {
		return a.witness.ScanUnconfirmedCommands(ctx, visit)
	})
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.changed.Notify()
}
