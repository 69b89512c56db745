package quorum

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"google.golang.org/protobuf/proto"

	"github.com/tuvalo-exchange/tuvalo/internal/storage/datadir"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
)

// Replica is a registry node's copy of a register, in one file. Readers trust those nodes, so a replica merges
// the values itself and needs no signatures. It is safe for concurrent use, and nobody may modify a value that it takes or returns.
//
// A damaged file counts as an empty one. A read error may pass, so an unreadable file is kept, and new values stay in memory,
// until Reread succeeds or the peers have made the file dispensable.
type Replica[T proto.Message] struct {
	directory *datadir.Directory
	fileName  string
	merge     func(a, b T) T
	synced    wakeup.Broadcast
	// syncMutex serialises Sync.
	syncMutex sync.Mutex

	// mutex is never held during I/O.
	mutex sync.Mutex
	value T
	// readError is set while the file may hold what value lacks.
	readError  error
	wasDamaged bool
	// changeCount counts the changes of value, and syncedCount those that are on the disk.
	changeCount, syncedCount uint64
}

// OpenReplica reads fileName. merge is that of Config.
func OpenReplica[T proto.Message](directory *datadir.Directory, fileName string, merge func(a, b T) T) (*Replica[T], error) {
	r := &Replica[T]{directory: directory, fileName: fileName, merge: merge, value: newMessage[T](), readError: errors.New("not read yet")}
	return r, r.Reread()
}

func newMessage[T proto.Message]() (message T) {
	return message.ProtoReflect().Type().New().Interface().(T)
}

// Reread tries again to read an unreadable file. Another read error is no failure. It must not run beside DiscardUnreadable.
func (r *Replica[T]) Reread() error {
	if r.GetReadError() == nil {
		return nil
	}
	stored := newMessage[T]()
	data, err := r.directory.ReadFile(r.fileName)
	if err == nil {
		err = proto.Unmarshal(data, stored)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	switch {
	case datadir.IsUnreadable(err):
		r.readError = err
	case errors.Is(err, datadir.ErrCorrupt):
		r.discardFile()
	case err != nil && !errors.Is(err, datadir.ErrNotFound):
		return fmt.Errorf("load %s: %w", r.fileName, err)
	case r.changeCount == 0:
		r.value, r.readError = stored, nil
	default:
		r.value, r.readError = r.merge(stored, r.value), nil
	}
	return nil
}

// discardFile requires the mutex. It makes the next Sync replace the file.
func (r *Replica[T]) discardFile() {
	r.readError, r.wasDamaged = nil, true
	r.changeCount++
}

// DiscardUnreadable gives up the file if it is still unreadable. The caller has merged a peer of every majority.
func (r *Replica[T]) DiscardUnreadable() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.readError != nil {
		r.discardFile()
	}
}

// GetReadError returns nil unless the file is unreadable.
func (r *Replica[T]) GetReadError() error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.readError
}

// WasDamaged reports whether the contents of an existing file have been lost.
func (r *Replica[T]) WasDamaged() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.wasDamaged
}

// Get returns the value, which may not be synced.
func (r *Replica[T]) Get() T {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.value
}

// Merge adds other in memory, and returns the result.
func (r *Replica[T]) Merge(other T) T {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if merged := r.merge(r.value, other); !proto.Equal(merged, r.value) {
		r.value = merged
		r.changeCount++
	}
	return r.value
}

// Sync writes a changed value, unless the file is unreadable.
func (r *Replica[T]) Sync() error {
	r.syncMutex.Lock()
	defer r.syncMutex.Unlock()
	r.mutex.Lock()
	value, changeCount, isDue := r.value, r.changeCount, r.readError == nil && r.changeCount > r.syncedCount
	r.mutex.Unlock()
	if !isDue {
		return nil
	}
	data, err := proto.Marshal(value)
	if err == nil {
		err = r.directory.WriteFile(r.fileName, data)
	}
	if err != nil {
		return err
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.syncedCount = changeCount
	r.synced.Notify()
	return nil
}

// GetChangeCount returns the argument with which WaitSynced covers every earlier Merge.
func (r *Replica[T]) GetChangeCount() uint64 {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.changeCount
}

// WaitSynced waits for another goroutine's Sync of changeCount changes.
func (r *Replica[T]) WaitSynced(ctx context.Context, changeCount uint64) error {
	for {
		r.mutex.Lock()
		isSynced, synced := r.syncedCount >= changeCount, r.synced.GetChannel()
		r.mutex.Unlock()
		if isSynced {
			return nil
		}
		select {
		case <-synced:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}
