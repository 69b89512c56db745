package raftlog

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"slices"
	"sort"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tuvalo-exchange/tuvalo/internal/storage/datadir"
)

const (
	// The newest entries stay in memory for apply and for followers.
	maxCacheBytes   = 16 << 20
	maxCacheEntries = 8192
	maxBufferBytes  = 8 << 20
)

type segment struct {
	number uint64
	file   vfs.File
	salt   salt
	// size is the length of the valid prefix.
	size int64
	// lastRecordOffset is the start of the last record that Open has read, or 0.
	lastRecordOffset int64
	// maxIndex is the highest index of any entry in the segment.
	maxIndex uint64
}

// Log is an open log. One goroutine calls Append and Reset; the other methods
// may run concurrently with it and see only synced entries. After an error from
// Append or Reset the log must be closed.
type Log struct {
	fileSystem  vfs.FS
	path        string
	segmentSize int64
	// isEndUnreadable is set only in the last run of Salvage.
	isEndUnreadable bool

	// Owned by the writer. active is nil until the first write, so a torn tail
	// is never overwritten.
	active *segment
	buffer []byte

	mutex    sync.Mutex
	segments []*segment
	// spares holds the paths of files that are ready to become segments.
	spares           []string
	metadata         Metadata
	base             Position
	durableBaseIndex uint64
	// firstIndex is the index of locations[0]: base.Index+1, except during replay.
	firstIndex uint64
	locations  []location
	// cache holds a suffix of the log.
	cache      []*raftpb.Entry
	cacheBytes int
}

// Append durably stores metadata and consecutive entries, which replace all
// stored entries from the first one's index on.
func (l *Log) Append(metadata Metadata, entries []*raftpb.Entry) error {
	l.mutex.Lock()
	r := record{metadata: metadata, base: l.base, firstIndex: l.getLastIndex() + 1}
	l.mutex.Unlock()
	if len(entries) > 0 {
		first := entries[0].GetIndex()
		if first <= r.base.Index || first > r.firstIndex {
			return fmt.Errorf("append Raft log: index %d is outside [%d, %d]", first, r.base.Index+1, r.firstIndex)
		}
		r.firstIndex = first
	}
	return l.writeRecord(&r, entries)
}

// Reset durably stores metadata and replaces the log with an empty one that
// continues after base, which is not below the current base.
func (l *Log) Reset(metadata Metadata, base Position) error {
	return l.writeRecord(&record{metadata: metadata, base: base, firstIndex: base.Index + 1}, nil)
}

func (l *Log) writeRecord(r *record, entries []*raftpb.Entry) error {
	if l.active == nil || l.active.size >= l.segmentSize {
		if err := l.startSegment(); err != nil {
			return fmt.Errorf("create Raft log segment: %w", err)
		}
	}
	data := encodeRecord(l.buffer, l.active, r, entries)
	if cap(data) <= maxBufferBytes {
		l.buffer = data
	}
	if _, err := l.active.file.WriteAt(data, l.active.size); err != nil {
		return fmt.Errorf("write Raft log segment %d: %w", l.active.number, err)
	}
	if err := l.active.file.SyncData(); err != nil {
		return fmt.Errorf("sync Raft log segment %d: %w", l.active.number, err)
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.active.size += int64(len(data))
	l.indexRecord(r, l.active)
	l.updateCache(r.firstIndex, entries)
	return nil
}

func newSalt() (s salt) {
	rand.Read(s[:])
	return s
}

func (l *Log) startSegment() error {
	next := &segment{number: 1, salt: newSalt(), size: segmentHeaderSize}
	var previousSize int64
	l.mutex.Lock()
	if count := len(l.segments); count > 0 {
		next.number, previousSize = l.segments[count-1].number+1, l.segments[count-1].size
	}
	temporaryPath, open := l.fileSystem.PathJoin(l.path, temporaryName), l.fileSystem.Create
	if len(l.spares) > 0 {
		temporaryPath = l.spares[0]
		open = func(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
			return l.fileSystem.OpenReadWrite(path, category)
		}
	}
	l.mutex.Unlock()
	file, err := open(temporaryPath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if _, err = file.WriteAt(encodeSegmentHeader(next.salt, previousSize), 0); err == nil {
		err = file.Sync()
	}
	if err == nil {
		err = l.fileSystem.Rename(temporaryPath, l.getSegmentPath(next.number))
	}
	if err == nil {
		err = datadir.SyncDirectory(l.fileSystem, l.path)
	}
	if err != nil {
		return errors.Join(err, file.Close())
	}
	next.file, l.active = file, next
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.segments = append(l.segments, next)
	l.spares = slices.DeleteFunc(l.spares, func(path string) bool { return path == temporaryPath })
	return nil
}

func (l *Log) indexRecord(r *record, source *segment) {
	l.metadata, l.durableBaseIndex = r.metadata, r.base.Index
	if keptCount := r.firstIndex - l.firstIndex; r.firstIndex >= l.firstIndex && keptCount <= uint64(len(l.locations)) {
		l.locations = append(l.locations[:keptCount], r.locations...)
	} else {
		l.firstIndex, l.locations = r.firstIndex, r.locations
	}
	for offset := max(1, len(l.locations)-len(r.locations)); offset < len(l.locations); offset++ {
		l.locations[offset].precedingBytes = l.locations[offset-1].getTotalBytes()
	}
	if len(r.locations) > 0 {
		source.maxIndex = max(source.maxIndex, l.getLastIndex())
	}
	l.advanceBase(r.base)
}

func (l *Log) advanceBase(base Position) {
	if base.Index > l.base.Index {
		l.base = base
	}
	if l.base.Index >= l.firstIndex {
		l.locations = l.locations[min(l.base.Index-l.firstIndex+1, uint64(len(l.locations))):]
		l.firstIndex = l.base.Index + 1
	}
}

func (l *Log) updateCache(firstIndex uint64, entries []*raftpb.Entry) {
	if count := len(l.cache); count > 0 && l.cache[count-1].GetIndex()+1 != firstIndex {
		l.cache, l.cacheBytes = nil, 0
	}
	l.cache = append(l.cache, entries...)
	for _, entry := range entries {
		l.cacheBytes += len(entry.GetData())
	}
	for l.cacheBytes > maxCacheBytes || len(l.cache) > maxCacheEntries {
		l.cacheBytes -= len(l.cache[0].GetData())
		l.cache[0], l.cache = nil, l.cache[1:]
	}
}

func (l *Log) getLastIndex() uint64 { return l.firstIndex + uint64(len(l.locations)) - 1 }

// GetMetadata returns the last stored metadata.
func (l *Log) GetMetadata() Metadata {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.metadata
}

// GetBounds returns the position before the first entry, and the last position.
func (l *Log) GetBounds() (base, last Position) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.locations) == 0 {
		return l.base, l.base
	}
	return l.base, Position{l.locations[len(l.locations)-1].term, l.getLastIndex()}
}

// GetSize returns the bytes in all segments.
func (l *Log) GetSize() (size int64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, s := range l.segments {
		size += s.size
	}
	return size
}

// Term implements the method of raft.Storage.
func (l *Log) Term(index uint64) (uint64, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	switch {
	case index < l.base.Index:
		return 0, raft.ErrCompacted
	case index == l.base.Index:
		return l.base.Term, nil
	case index > l.getLastIndex():
		return 0, raft.ErrUnavailable
	}
	return l.locations[index-l.firstIndex].term, nil
}

// Entries implements the method of raft.Storage. It checks what it reads from
// disk.
func (l *Log) Entries(low, high, maxSize uint64) ([]*raftpb.Entry, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if low < l.firstIndex {
		return nil, raft.ErrCompacted
	}
	if high > l.getLastIndex()+1 {
		return nil, raft.ErrUnavailable
	}
	// An upper bound on what protobuf adds to an entry's data.
	const entryOverhead = 32
	var entries []*raftpb.Entry
	var size uint64
	for index := low; index < high; index++ {
		if size += uint64(l.locations[index-l.firstIndex].size) + entryOverhead; size > maxSize && index > low {
			break
		}
		entry, err := l.readEntry(index)
		if err != nil {
			return nil, err
		}
		entries = append(entries, entry)
	}
	return entries, nil
}

func (l *Log) readEntry(index uint64) (*raftpb.Entry, error) {
	if len(l.cache) > 0 && index >= l.cache[0].GetIndex() {
		return l.cache[index-l.cache[0].GetIndex()], nil
	}
	stored := l.locations[index-l.firstIndex]
	data := make([]byte, stored.size)
	count, err := stored.segment.file.ReadAt(data, stored.offset)
	if count == len(data) && computeChecksum(data) == stored.checksum {
		return &raftpb.Entry{Term: new(stored.term), Index: new(index), Type: raftpb.EntryType(stored.kind).Enum(), Data: data}, nil
	}
	if err == nil || errors.Is(err, io.EOF) {
		err = datadir.ErrCorrupt
	}
	return nil, fmt.Errorf("read Raft log segment %d: entry %d: %w", stored.segment.number, index, datadir.ClassifyReadError(err))
}

// FindCompactionIndex returns the lowest base index that leaves at most
// maxBytes of data and maxEntries entries in the log.
func (l *Log) FindCompactionIndex(maxBytes int64, maxEntries int) uint64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	count := len(l.locations)
	droppedCount := sort.Search(count, func(offset int) bool {
		return count-offset <= maxEntries && l.locations[count-1].getTotalBytes()-l.locations[offset].precedingBytes <= maxBytes
	})
	return l.base.Index + uint64(droppedCount)
}

// Compact drops the entries up to index. The next write makes that durable, so
// compaction costs no fsync on the commit path.
func (l *Log) Compact(index uint64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if index > l.base.Index && index <= l.getLastIndex() {
		l.advanceBase(Position{l.locations[index-l.firstIndex].term, index})
	}
}

// Close closes the files. No other call may be in progress.
func (l *Log) Close() (err error) {
	for _, s := range l.segments {
		err = errors.Join(err, s.file.Close())
	}
	return err
}

// HasEntry reports whether the entry at index, which may be the base, has term.
func (l *Log) HasEntry(index, term uint64) bool {
	actualTerm, err := l.Term(index)
	return err == nil && actualTerm == term
}
