package archive

import (
	"context"
	"errors"
	"io/fs"
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
)

const storeRetryInterval = 2 * time.Second

type retryingStore struct {
	store   Store
	onRetry func(error)
}

// NewRetryingStore returns a store that repeats each failed call of store until its context ends. onRetry may be nil.
// So Create can fail with fs.ErrExist because of its own unanswered attempt, and ListNames can visit a name twice.
func NewRetryingStore(store Store, onRetry func(error)) Store {
	return newRetryingStore(store, onRetry)
}

// newRetryingStore replaces the retries that store already has, so that the result's field store fails at once.
func newRetryingStore(store Store, onRetry func(error)) retryingStore {
	if retrying, isRetrying := store.(retryingStore); isRetrying {
		store = retrying.store
	}
	return retryingStore{store, onRetry}
}

// retryCall takes an error that matches answer for a result.
func (s retryingStore) retryCall(ctx context.Context, answer error, call func() error) error {
	for {
		err := call()
		if err == nil || errors.Is(err, answer) {
			return err
		}
		if ctx.Err() == nil && s.onRetry != nil {
			s.onRetry(err)
		}
		if !wakeup.Sleep(ctx, storeRetryInterval) {
			return errors.Join(context.Cause(ctx), err)
		}
	}
}

func (s retryingStore) Create(ctx context.Context, name string, data []byte) error {
	return s.retryCall(ctx, fs.ErrExist, func() error { return s.store.Create(ctx, name, data) })
}

func (s retryingStore) Replace(ctx context.Context, name string, data []byte) error {
	return s.retryCall(ctx, nil, func() error { return s.store.Replace(ctx, name, data) })
}

func (s retryingStore) ReadRange(ctx context.Context, name string, offset, size int64) (data []byte, objectSize int64, _ error) {
	err := s.retryCall(ctx, fs.ErrNotExist, func() (err error) {
		data, objectSize, err = s.store.ReadRange(ctx, name, offset, size)
		return err
	})
	return data, objectSize, err
}

func (s retryingStore) ListNames(ctx context.Context, visit func(string)) error {
	return s.retryCall(ctx, nil, func() error { return s.store.ListNames(ctx, visit) })
}
