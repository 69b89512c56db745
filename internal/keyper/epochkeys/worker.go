package epochkeys

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/crypto/threshold"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/datadir"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// worker obtains and erases the shares and boards of one ledger.
type worker struct {
	*services

	// mutex guards ledger. It is never held during I/O or curve operations.
	mutex  sync.Mutex
	ledger *Ledger

	// wake is signalled after the ledger has learnt something.
	wake        chan struct{}
	headChanged <-chan struct{}
	// boardMissing is signalled after a share was stored without its board.
	boardMissing chan struct{}

	// checkedErasure is one more than the erased epoch at the last search for erasable boards, or 0 if another is due.
	checkedErasure atomic.Uint64

	// These fields belong to runPasses.
	scheduleDeadline  time.Time
	copies            map[network.Epoch]*BoardCopy
	isDirectoryMarked bool
}

// startWorker loads the shares of ledger and registers its tasks. finishPass, unless nil, runs after each pass over the boards.
func startWorker(shared *services, name string, ledger *Ledger, finishPass func(context.Context) error) (*worker, error) {
	w := &worker{
		services: shared, ledger: ledger, wake: make(chan struct{}, 1), boardMissing: make(chan struct{}, 1),
		headChanged: shared.registry.headChanges.Subscribe(),
	}
	shares, sharesErr := w.store.List()
	shares = slices.DeleteFunc(shares, func(epoch network.Epoch) bool { return !ledger.coversEpoch(epoch) })
	if err := errors.Join(sharesErr, w.loadShares(shares)); err != nil {
		return nil, err
	}
	changes := w.subscribers.Subscribe()
	w.config.Go(name, func(ctx context.Context) error { return w.runPasses(ctx, finishPass) })
	w.config.Go("missing boards of "+name, w.runMissingBoards)
	w.config.Go("lost boards of "+name, func(ctx context.Context) error { return w.runLostBoards(ctx, changes) })
	return w, nil
}

func (w *worker) loadShares(epochs []network.Epoch) error {
	for _, epoch := range epochs {
		hash, secret, err := w.store.Load(epoch)
		if datadir.IsLost(err) {
			w.config.Log.Warn("a secret share is damaged and will be derived again", "epoch", epoch, "error", err)
			// The zero hash matches no record, but keeps the file due for erasure.
			w.ledger.AddShare(epoch, network.Hash{}, nil)
			continue
		} else if err != nil {
			return err
		}
		share, err := threshold.ParseSecretShare(secret)
		if err != nil {
			return fmt.Errorf("load the secret share of epoch %d: %w", epoch, err)
		}
		w.ledger.AddShare(epoch, hash, share)
	}
	return nil
}

// updateLedger runs update under the mutex and signals the subscribers if it returns true.
func (w *worker) updateLedger(update func(*Ledger) (changed bool)) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if update(w.ledger) {
		w.subscribers.Notify()
	}
}

func readLedger[T any](w *worker, read func(*Ledger) T) T {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return read(w.ledger)
}

func (w *worker) isErased(epoch network.Epoch) bool {
	return readLedger(w, func(ledger *Ledger) bool { return ledger.IsErased(epoch) })
}

func (w *worker) listMissing() []network.Epoch { return readLedger(w, (*Ledger).ListMissing) }

// errStorage marks a failure of the secret store, which stops the node.
var errStorage = errors.New("secret store")

func (w *worker) runPasses(ctx context.Context, finishPass func(context.Context) error) error {
	for {
		err := errors.Join(w.eraseShares(), w.eraseBoards(), w.runTasks(ctx))
		isTaskFailed, pollInterval := err != nil, PollInterval
		if finishPass != nil {
			err = errors.Join(err, finishPass(ctx))
		}
		if errors.Is(err, errStorage) {
			return err
		}
		if err != nil {
			w.config.Log.Debug("epoch keys will retry", "error", err)
			pollInterval = RetryDelay
		}
		// finishPass fails at each start, before the registry is connected. The first board must not wait for its retry.
		if isTaskFailed {
			if !wakeup.Sleep(ctx, RetryDelay) {
				return nil
			}
			continue
		}
		select {
		case <-ctx.Done():
			return nil
		case <-w.wake:
		case <-w.headChanged:
		case <-time.After(pollInterval):
		}
	}
}
