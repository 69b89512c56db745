package segment

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/segment/idindex"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const (
	// Run writes a segment's appends once they reach writeSize, because the one goroutine that applies all
	// bids would spend half of its time on that. It has to write them itself only at tailSize.
	writeSize = 256 << 10
	tailSize  = 4 << 20
	// On a full disk the appends stay in memory up to this size, because a later command may expire rounds.
	// The group refuses bids well before that, unless it can do without this gateway.
	maxBufferedBytes = 256 << 20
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
	isDirty bool
}

// markDirty requires the store's mutex.
func (s *Store) markDirty(id ID) *tail {
	buffered := s.tails[id]
	if buffered == nil {
		buffered = &tail{}
		s.tails[id] = buffered
	}
	buffered.isDirty = true
	return buffered
}

func (s *Store) listTails() map[ID]*tail {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return maps.Clone(s.tails)
}

// GetExtent returns the extent of an archive segment or of an unsettled round, for the replicated state.
func (s *Store) GetExtent(id ID) Extent {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.view.Extents[id]
}

// AppendBid adds a bid to its round, which must not be settled. coordinate is the second half of its bid.Point.
// It returns the store's new sequence.
func (s *Store) AppendBid(sealed *bid.Sealed, coordinate []byte, key idindex.Key) (sequence uint64, err error) {
	return s.appendPayload(GetBidsID(sealed.Round), coordinate, sealed.Bytes(), sealed.ComputeHash(), key)
}

func (s *Store) appendPayload(id ID, prefix, body []byte, hash network.Hash, key idindex.Key) (uint64, error) {
	s.mutex.Lock()
	extent, buffered := s.view.Extents[id], s.markDirty(id)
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
	s.bufferedBytes += recordHeaderSize + len(prefix) + len(body)
	mustWrite := len(buffered.data) >= tailSize && !s.directory.IsFull() || s.bufferedBytes >= maxBufferedBytes
	s.mutex.Unlock()
	if mustWrite {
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
	tails := map[ID]*tail{}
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
func (s *Store) writeTail(id ID, buffered *tail) error {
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
	s.bufferedBytes -= len(data)
	buffered.offset += uint64(len(data))
	buffered.data = buffered.data[:copy(buffered.data, buffered.data[len(data):])]
	return nil
}

// writeRange writes data to a segment's file, for the next Sync to make durable.
func (s *Store) writeRange(id ID, offset uint64, data []byte) error {
	if id.Kind == KindBids && id.Round <= s.GetExpiredThrough() && s.directory.IsFull() {
		return nil
	}
	isWritebackDue, err := s.writeFile(id, offset, data, true)
	if errors.Is(err, ErrUnreadable) {
		if err = s.keepOriginal(id); err == nil {
			isWritebackDue, err = s.writeFile(id, offset, data, false)
		}
	}
	if s.hasNewWrites.Store(true); isWritebackDue {
		wakeup.Signal(s.writebackDue)
	}
	s.mutex.Lock()
	if id.Kind == KindBids {
		// If the round has expired meanwhile, its file has to be removed again.
		s.removedThrough = min(s.removedThrough, id.Round-1)
	}
	s.mutex.Unlock()
	return s.recordFailure(id, err)
}

func (s *Store) recordFailure(id ID, err error) error {
	if err != nil {
		return s.directory.RecordFailure(fmt.Errorf("write %s: %w", id, err))
	}
	return nil
}

// writeBack syncs the segments that grow fast, which keeps the next Sync small. The others wait for that Sync,
// or else bids that are spread over an hour of future rounds would each cost an fsync.
func (s *Store) writeBack() error {
	// Sync skips the files that this call has taken, so it must not overtake their fsyncs.
	s.syncMutex.Lock()
	defer s.syncMutex.Unlock()
	return s.syncSegments(s.unsynced.listSegments(2*writeSize), nil)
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
	file := inventoryFile{s.removedThrough, max(expiredThrough, s.knownExpiredThrough), s.held}
	for _, buffered := range tails {
		buffered.isDirty = false
	}
	s.mutex.Unlock()

	encoded := file.encode()
	ids := slices.DeleteFunc(s.unsynced.listSegments(0), func(id ID) bool { return tails[id] != nil })
	ids = slices.AppendSeq(ids, maps.Keys(tails))
	if len(ids) > 0 || s.hasNewWrites.Load() || !slices.Equal(encoded, s.storedInventory) {
		if err := s.syncSegments(ids, tails); err != nil {
			return err
		}
		s.hasNewWrites.Store(false)
		if err := errors.Join(s.directory.SyncDirectory(bidsDirectory), s.directory.SyncDirectory(archiveDirectory)); err != nil {
			return err
		}
		if err := s.directory.WriteFile(inventoryName, encoded); err != nil {
			return err
		}
		s.storedInventory = encoded
	}

	s.mutex.Lock()
	maps.DeleteFunc(s.tails, func(_ ID, buffered *tail) bool { return !buffered.isDirty })
	// Damage that was found meanwhile must not return to the inventory.
	inventory, missing := file.inventory, s.held.Missing
	inventory.Missing = Rounds{inventory.Missing.Bids.Union(missing.Bids), inventory.Missing.Archive.Union(missing.Archive)}
	s.synced, s.removableThrough = inventory, min(expiredThrough, s.view.ExpiredThrough)
	s.mutex.Unlock()
	return s.pruneDivergence()
}

// syncSegments syncs the files of ids, each after writing its buffer if tails has one. It requires syncMutex.
func (s *Store) syncSegments(ids []ID, tails map[ID]*tail) error {
	var syncs errgroup.Group
	syncs.SetLimit(syncConcurrency)
	for _, id := range ids {
		syncs.Go(func() error {
			if buffered := tails[id]; buffered != nil {
				if err := s.writeTail(id, buffered); err != nil {
					return err
				}
			}
			return s.recordFailure(id, s.unsynced.syncFile(id))
		})
	}
	return syncs.Wait()
}
