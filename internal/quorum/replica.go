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

var errNotRead = errors.New("not read yet")

// Replica is a registry node's copy of a register. Readers trust those nodes, so a replica merges
// the values itself and needs no signatures. It is safe for concurrent use, and nobody may modify a value that it takes or returns.
//
// A damaged file counts as an empty one, and so does a torn slot (slots.go), which looks the same.
// A read error may pass, so an unreadable file is kept, and new values stay in memory,
// until Reread succeeds or the peers have made the file dispensable.
type Replica[T proto.Message] struct {
	merge          func(a, b T) T
	markIncomplete func(T)
	synced         wakeup.Broadcast

	// syncMutex guards the writes to files, and compactedCount.
	syncMutex sync.Mutex
	files     slots
	// compactedCount counts the changes that this process's last replacement of the file has stored.
	compactedCount uint64

	// mutex is never held during I/O.
	mutex sync.Mutex
	value T
	// readError is set while the file may hold what value lacks.
	readError  error
	wasDamaged bool
	// changeCount counts the changes of value, and syncedCount those that are on the disk.
	changeCount, syncedCount uint64
}

// OpenReplica reads fileName. merge is that of Config. markIncomplete, which may be nil, modifies what is left of a damaged value.
func OpenReplica[T proto.Message](directory *datadir.Directory, fileName string, merge func(a, b T) T, markIncomplete func(T)) (*Replica[T], error) {
	r := &Replica[T]{
		files: slots{directory: directory, fileName: fileName}, merge: merge, markIncomplete: markIncomplete,
		value: newMessage[T](), readError: errNotRead,
	}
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
	encodedValues, readErr := r.files.readValues()
	if readErr != nil && !datadir.IsLost(readErr) {
		return fmt.Errorf("load %s: %w", r.files.fileName, readErr)
	}
	stored := newMessage[T]()
	for index, encoded := range encodedValues {
		parsed := newMessage[T]()
		if err := proto.Unmarshal(encoded, parsed); err != nil {
			return fmt.Errorf("load %s: %w", r.files.fileName, err)
		} else if index > 0 {
			parsed = r.merge(stored, parsed)
		}
		stored = parsed
	}
	if readErr != nil && r.markIncomplete != nil {
		r.markIncomplete(stored)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if !errors.Is(r.readError, errNotRead) {
		stored = r.merge(stored, r.value)
	}
	if r.value, r.readError = stored, readErr; readErr != nil && !datadir.IsUnreadable(readErr) {
		r.discardFile()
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
func (r *Replica[T]) Sync() error { return r.writeValue(false) }

// Compact is Sync, and leaves this process's changes in a single file. Call it before the process ends.
func (r *Replica[T]) Compact() error { return r.writeValue(true) }

func (r *Replica[T]) writeValue(compacts bool) error {
	r.syncMutex.Lock()
	defer r.syncMutex.Unlock()
	r.mutex.Lock()
	value, changeCount, isReadable, syncedCount := r.value, r.changeCount, r.readError == nil, r.syncedCount
	r.mutex.Unlock()
	if !isReadable || changeCount == r.compactedCount || changeCount == syncedCount && !compacts {
		return nil
	}
	data, err := proto.Marshal(value)
	if err != nil {
		return err
	}
	if !compacts && r.compactedCount > 0 {
		err = r.files.writeSlot(data)
	} else if err = r.files.replaceFile(data); err == nil {
		r.compactedCount = changeCount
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
