package bidstore

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidstore/idindex"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const (
	// Run writes a segment's appends once they reach writeSize, because the one goroutine that applies all
	// bids would spend half of its time on that. It has to write them itself only at tailSize.
	writeSize = 256 << 10
	tailSize  = 4 << 20
	// Run writes a segment back once this much of it is unsynced. A larger burst would delay the Raft log's fsyncs.
	writebackSize = 4 << 20
	// Concurrent fsyncs share the file system's journal commits, which matters if bids span many future rounds.
	syncConcurrency = 16
)

// tail buffers the last records of a segment. The Raft log holds them until the next Sync.
type tail struct {
	// writeMutex is held while data is written.
	writeMutex sync.Mutex
	// The store's mutex guards the other fields.
	offset uint64
	data   []byte
	// isDirty is set by a change and cleared when a Sync starts.
	isDirty       bool
	unsyncedBytes int
}

// markDirty requires the store's mutex.
func (s *Store) markDirty(id SegmentID, byteCount int) *tail {
	buffered := s.tails[id]
	if buffered == nil {
		buffered = &tail{}
		s.tails[id] = buffered
	}
	buffered.isDirty = true
	if buffered.unsyncedBytes += byteCount; buffered.unsyncedBytes >= writebackSize {
		wakeup.Signal(s.writebackDue)
	}
	return buffered
}

func (s *Store) listTails() map[SegmentID]*tail {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return maps.Clone(s.tails)
}

// GetExtent returns the extent of an archive segment or of an unsettled round, for the replicated state.
func (s *Store) GetExtent(id SegmentID) Extent {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.view.Extents[id]
}

// AppendBid adds a bid to its round, which must not be settled. coordinate is the second half of its bid.Point.
// It returns the store's new sequence.
func (s *Store) AppendBid(sealed *bid.Sealed, coordinate []byte, key idindex.Key) (sequence uint64, err error) {
	return s.appendPayload(GetBidsID(sealed.Round), coordinate, sealed.Bytes(), sealed.ComputeHash(), key)
}

func (s *Store) appendPayload(id SegmentID, prefix, body []byte, hash network.Hash, key idindex.Key) (uint64, error) {
	s.mutex.Lock()
	extent, buffered := s.view.Extents[id], s.markDirty(id, len(body))
	if len(buffered.data) == 0 {
		buffered.offset = extent.Size
	}
	buffered.data = appendRecord(buffered.data, id, extent.Size, prefix, body)
	if id.Kind == KindBids && s.ids.Add(key, idindex.Location{Round: id.Round, Offset: extent.Size}) >= idindex.FlushCount {
		wakeup.Signal(s.flushDue)
	}
	s.view.Sequence++
	extent.Sequence = s.view.Sequence
	extent.addRecord(len(prefix)+len(body), hash)
	s.view.Extents[id] = extent
	s.advanceInventories()
	if len(buffered.data) >= writeSize {
		wakeup.Signal(s.writeDue)
	}
	isFull := len(buffered.data) >= tailSize
	s.mutex.Unlock()
	if isFull {
		return extent.Sequence, s.writeTail(id, buffered)
	}
	return extent.Sequence, nil
}

// AdvanceSequence counts a bid that is stored outside the segments, and returns the new sequence.
func (s *Store) AdvanceSequence() uint64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.view.Sequence++
	s.advanceInventories()
	return s.view.Sequence
}

// advanceInventories requires the store's mutex.
func (s *Store) advanceInventories() {
	s.held.advanceTo(s.view)
	s.indexed.advanceTo(s.view)
}

// Expire ends the retention of the rounds up to through. Run deletes their files.
func (s *Store) Expire(through network.Round) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.view.ExpiredThrough = max(s.view.ExpiredThrough, through)
	s.advanceInventories()
}

func (s *Store) writeLongTails() error {
	s.mutex.Lock()
	tails := map[SegmentID]*tail{}
	for id, buffered := range s.tails {
		if len(buffered.data) >= writeSize {
			tails[id] = buffered
		}
	}
	s.mutex.Unlock()
	for id, buffered := range tails {
		if err := s.writeTail(id, buffered); err != nil {
			return err
		}
	}
	return nil
}

// writeTail moves a segment's buffer to its file. Readers use the buffer until the write has returned.
func (s *Store) writeTail(id SegmentID, buffered *tail) error {
	buffered.writeMutex.Lock()
	defer buffered.writeMutex.Unlock()
	s.mutex.Lock()
	offset, data := buffered.offset, buffered.data
	s.mutex.Unlock()
	if len(data) == 0 {
		return nil
	}
	if err := s.writeRange(id, offset, data); err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	buffered.offset += uint64(len(data))
	buffered.data = buffered.data[:copy(buffered.data, buffered.data[len(data):])]
	return nil
}

func (s *Store) writeRange(id SegmentID, offset uint64, data []byte) error {
	return s.modifyFile(id, func(file vfs.File) error {
		_, err := file.WriteAt(data, int64(offset))
		return err
	})
}

func (s *Store) modifyFile(id SegmentID, modify func(vfs.File) error) error {
	file, err := s.directory.FS.OpenReadWrite(s.directory.Join(id.String()), vfs.WriteCategoryUnspecified)
	if err == nil {
		err = errors.Join(modify(file), file.Close())
	}
	if err != nil {
		return s.directory.RecordFailure(fmt.Errorf("write %s: %w", id, err))
	}
	return nil
}

// writeBack syncs the segments that grow fast, which keeps the next Sync small. The others wait for that Sync,
// or else bids that are spread over an hour of future rounds would each cost an fsync.
func (s *Store) writeBack() error {
	// The kernel reports a lost page to only one fsync, so Sync must not overtake this one's failure.
	s.syncMutex.Lock()
	defer s.syncMutex.Unlock()
	var ids []SegmentID
	s.mutex.Lock()
	for id, buffered := range s.tails {
		if buffered.unsyncedBytes >= 2*writeSize {
			ids, buffered.unsyncedBytes = append(ids, id), 0
		}
	}
	s.mutex.Unlock()
	for _, id := range ids {
		if err := s.modifyFile(id, vfs.File.SyncData); err != nil {
			return err
		}
	}
	return nil
}

// Sync makes all earlier appends and repairs durable, and then the inventory that claims them.
// Appends continue meanwhile. It does no I/O if nothing has changed.
func (s *Store) Sync() error {
	s.syncMutex.Lock()
	defer s.syncMutex.Unlock()
	if err := s.directory.GetFailure(); err != nil {
		return err
	}
	s.mutex.Lock()
	expiredThrough, tails := s.view.ExpiredThrough, maps.Clone(s.tails)
	file := inventoryFile{s.removedThrough, max(expiredThrough, s.expiredBeforeOpen), s.held}
	for _, buffered := range tails {
		buffered.isDirty, buffered.unsyncedBytes = false, 0
	}
	s.mutex.Unlock()

	encoded := file.encode()
	if len(tails) > 0 || !slices.Equal(encoded, s.storedInventory) {
		if err := s.syncSegments(tails); err != nil {
			return err
		}
		if err := s.directory.WriteFile(inventoryName, encoded); err != nil {
			return err
		}
		s.storedInventory = encoded
	}

	s.mutex.Lock()
	defer s.mutex.Unlock()
	maps.DeleteFunc(s.tails, func(_ SegmentID, buffered *tail) bool { return !buffered.isDirty })
	// Damage that was found meanwhile must not return to the inventory.
	inventory, missing := file.inventory, s.held.Missing
	inventory.Missing = Rounds{inventory.Missing.Bids.Union(missing.Bids), inventory.Missing.Archive.Union(missing.Archive)}
	s.synced, s.removableThrough = inventory, min(expiredThrough, s.view.ExpiredThrough)
	return nil
}

func (s *Store) syncSegments(tails map[SegmentID]*tail) error {
	var syncs errgroup.Group
	syncs.SetLimit(syncConcurrency)
	for id, buffered := range tails {
		syncs.Go(func() error {
			if err := s.writeTail(id, buffered); err != nil {
				return err
			}
			return s.modifyFile(id, vfs.File.SyncData)
		})
	}
	if err := syncs.Wait(); err != nil {
		return err
	}
	return errors.Join(s.directory.SyncDirectory(bidsDirectory), s.directory.SyncDirectory(archiveDirectory))
}
