package segment

import (
	"cmp"
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/segment/idindex"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/setkey"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const (
	// Run writes a segment back once this much of it is unsynced. A larger burst would delay the Raft log's fsyncs.
	writebackSize = 4 << 20
	// Concurrent fsyncs share the file system's journal commits, which matters if bids span many future rounds.
	syncConcurrency = 16
)

// GetExtent returns the extent of an archive segment or of an unsettled round, for the replicated state.
func (s *Store) GetExtent(id ID) Extent {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.view.Extents[id]
}

// AppendBid adds a bid to its round, which must not be settled. coordinate is the second half of its bid.Point.
// receivedAt is stored unless it precedes 1970, as the zero time does. It returns the store's new sequence.
func (s *Store) AppendBid(sealed *bid.Sealed, coordinate []byte, receivedAt time.Time, key idindex.Key) (sequence uint64, err error) {
	prefix := append(make([]byte, 0, coordinateSize+receiptTimeSize), coordinate...)
	if receivedAt.Unix() >= 0 {
		prefix = binary.BigEndian.AppendUint64(prefix, receiptTimeFlag|uint64(receivedAt.UnixNano()))
	}
	return s.appendPayload(GetBidsID(setkey.GetBidKey(sealed)), prefix, sealed.Bytes(), sealed.ComputeHash(), key)
}

func (s *Store) appendPayload(id ID, prefix, body []byte, hash network.Hash, key idindex.Key) (uint64, error) {
	s.mutex.Lock()
	extent := s.view.Extents[id]
	mustWrite := s.buffers.appendRecord(id, extent.Size, prefix, body)
	if id.holdsRound() {
		s.index.addBid(key, idindex.Location{Round: id.Round, Offset: extent.Size})
	}
	s.view.Sequence++
	extent.Sequence = s.view.Sequence
	receiptTime, _ := splitBidPayload(prefix)
	extent.addHash(len(prefix)+len(body), hash, receiptTime)
	s.view.Extents[id] = extent
	s.advanceInventories()
	s.mutex.Unlock()
	if mustWrite {
		return extent.Sequence, s.buffers.writeTail(id)
	}
	return extent.Sequence, nil
}

// writeRange writes data to a segment, unless that has expired and the write would wait for space.
func (s *Store) writeRange(id ID, offset uint64, data []byte) error {
	if id.Kind == KindBids && (id.Round <= s.GetExpiredThrough() || s.IsAuctionExpired(id.Round)) && s.directory.IsFull() {
		return nil
	}
	return s.files.writeRange(id, offset, data)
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
	s.index.advanceTo(s.view)
}

// Expire ends the retention of the rounds up to through. Run deletes their files.
func (s *Store) Expire(through network.Round) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.view.ExpiredThrough = max(s.view.ExpiredThrough, through)
	s.advanceInventories()
}

// writeBack syncs the segments that grow fast, which keeps the next Sync small. The others wait for that Sync,
// or else bids that are spread over an hour of future rounds would each cost an fsync.
func (s *Store) writeBack() error {
	// Sync skips the files that this call has taken, so it must not overtake their fsyncs.
	s.syncMutex.Lock()
	defer s.syncMutex.Unlock()
	return errors.Join(s.files.syncFiles(2*writeSize), s.files.packs.WriteBack(2*writeSize))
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
	expiredThrough := s.view.ExpiredThrough
	file := inventoryFile{removedThrough: s.files.getRemovedThrough(), expiredThrough: max(expiredThrough, s.knownExpiredThrough), inventory: s.held}
	s.mutex.Unlock()

	encoded, buffered := file.encode(), s.buffers.startSync()
	if err := cmp.Or(runConcurrently(buffered, s.buffers.writeTail), s.files.sync()); err != nil {
		return err
	}
	if !slices.Equal(encoded, s.storedInventory) {
		if err := s.directory.WriteFile(s.files.getName(inventoryName), encoded); err != nil {
			return err
		}
		s.storedInventory = encoded
	}

	s.buffers.finishSync()
	s.mutex.Lock()
	// Damage that was found meanwhile must not return to the inventory.
	inventory, missing := file.inventory, s.held.Missing
	inventory.Missing = Rounds{inventory.Missing.Bids.Union(missing.Bids), inventory.Missing.Archive.Union(missing.Archive)}
	s.synced, s.removableThrough = inventory, min(expiredThrough, s.view.ExpiredThrough)
	s.mutex.Unlock()
	return s.pruneDivergence()
}

// runConcurrently calls run for each of items, syncConcurrency at a time, and returns the first error.
func runConcurrently[T any](items []T, run func(T) error) error {
	var calls errgroup.Group
	calls.SetLimit(syncConcurrency)
	for _, item := range items {
		calls.Go(func() error { return run(item) })
	}
	return calls.Wait()
}
