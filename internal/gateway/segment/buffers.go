package segment

import (
	"cmp"
	"maps"
	"slices"
	"sync"

	"github.com/tuvalo-exchange/tuvalo/internal/storage/datadir"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
)

const (
	// Run writes a segment's appends once they reach writeSize, because the one goroutine that applies all
	// bids would spend half of its time on that. It has to write them itself only at tailSize.
	writeSize = 256 << 10
	tailSize  = 4 << 20
	// On a full disk the appends stay in memory up to this size, because a later command may expire rounds.
	// The group refuses bids well before that, unless it can do without this gateway.
	maxBufferedBytes = 256 << 20
)

// appendBuffers holds the appended records that are not written yet. The Raft log has them until the next Sync.
// It is safe for concurrent use, except that one goroutine calls appendRecord.
type appendBuffers struct {
	directory  *datadir.Directory
	writeRange func(id ID, offset uint64, data []byte) error
	writeDue   chan struct{}

	// mutex is never held during I/O, so a full or slow disk blocks no reader.
	mutex sync.Mutex
	// tails holds the segments that have changed since the last Sync.
	tails map[ID]*tail
	// byteCount is the size of all tails.
	byteCount int
}

// tail buffers the last records of a segment.
type tail struct {
	// writeMutex is held while data is written.
	writeMutex sync.Mutex
	// The mutex of appendBuffers guards the other fields.
	offset uint64
	data   []byte
	// isDirty is set by a change and cleared when a Sync starts.
	isDirty bool
}

// appendRecord reports whether the caller must call writeTail, to bound the memory.
func (b *appendBuffers) appendRecord(id ID, offset uint64, prefix, body []byte) (mustWrite bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	buffered := b.tails[id]
	if buffered == nil {
		buffered = &tail{}
		b.tails[id] = buffered
	}
	if buffered.isDirty = true; len(buffered.data) == 0 {
		buffered.offset = offset
	}
	buffered.data = AppendRecord(buffered.data, id, offset, prefix, body)
	if len(buffered.data) >= writeSize {
		wakeup.Signal(b.writeDue)
	}
	b.byteCount += RecordHeaderSize + len(prefix) + len(body)
	return len(buffered.data) >= tailSize && !b.directory.IsFull() || b.byteCount >= maxBufferedBytes
}

// getEnd returns the offset after the buffered records of a segment, or 0 if there are none.
func (b *appendBuffers) getEnd(id ID) uint64 {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if t := b.tails[id]; t != nil && len(t.data) > 0 {
		return t.offset + uint64(len(t.data))
	}
	return 0
}

// copySuffix fills the end of data, which starts at offset, if that is buffered. It returns the size of the part before.
func (b *appendBuffers) copySuffix(id ID, data []byte, offset uint64) (prefixSize int) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	t, end := b.tails[id], offset+uint64(len(data))
	if t == nil || end <= t.offset || end > t.offset+uint64(len(t.data)) {
		return len(data)
	}
	start := max(offset, t.offset)
	copy(data[start-offset:], t.data[start-t.offset:])
	return int(start - offset)
}

// listSegments returns the segments that have a tail of at least minSize bytes.
func (b *appendBuffers) listSegments(minSize int) (ids []ID) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for id, buffered := range b.tails {
		if len(buffered.data) >= minSize {
			ids = append(ids, id)
		}
	}
	return ids
}

// writeTails calls writeTail for the result of listSegments.
func (b *appendBuffers) writeTails(minSize int) error {
	for _, id := range b.listSegments(minSize) {
		if err := b.writeTail(id); err != nil {
			return err
		}
	}
	return nil
}

// writeTail moves a segment's buffer to its file. Readers use the buffer until the write has returned.
func (b *appendBuffers) writeTail(id ID) error {
	b.mutex.Lock()
	buffered := b.tails[id]
	b.mutex.Unlock()
	if buffered == nil {
		return nil
	}
	buffered.writeMutex.Lock()
	defer buffered.writeMutex.Unlock()
	b.mutex.Lock()
	offset, data := buffered.offset, buffered.data
	b.mutex.Unlock()
	if len(data) == 0 {
		return nil
	}
	if err := b.writeRange(id, offset, data); err != nil {
		return err
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.byteCount -= len(data)
	buffered.offset += uint64(len(data))
	buffered.data = buffered.data[:copy(buffered.data, buffered.data[len(data):])]
	return nil
}

// startSync returns the segments whose tails the caller writes before finishSync.
func (b *appendBuffers) startSync() (ids []ID) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for id, buffered := range b.tails {
		ids, buffered.isDirty = append(ids, id), false
	}
	// A range of rounds is then nearly contiguous in its pack.
	slices.SortFunc(ids, func(left, right ID) int { return cmp.Compare(left.Round, right.Round) })
	return ids
}

// finishSync frees the tails that have not changed since startSync.
func (b *appendBuffers) finishSync() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	maps.DeleteFunc(b.tails, func(_ ID, buffered *tail) bool { return !buffered.isDirty })
}
