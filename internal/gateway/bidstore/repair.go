package bidstore

import (
	"context"
	"errors"
	"fmt"
	"math"

	"github.com/tuvalo-exchange/tuvalo/internal/protocol/roundset"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/datadir"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
)

// MaxChunkSize bounds the result of ReadChunk.
const MaxChunkSize = 2 << 20

// Fetch returns the result of ReadChunk at a peer that has the record at offset.
type Fetch = func(ctx context.Context, offset uint64, maxBytes int) ([]byte, error)

// ReadChunk returns the whole, intact records of a segment from offset on, within maxBytes. It fails if there
// is none. It needs no state and no complete file, so replicas that are damaged in different records repair each other.
func (s *Store) ReadChunk(id SegmentID, offset uint64, maxBytes int) ([]byte, error) {
	if maxBytes <= 0 || offset > math.MaxInt64-MaxChunkSize {
		return nil, fmt.Errorf("read %s: offset %d or maxBytes %d is out of range", id, offset, maxBytes)
	}
	size := uint64(min(maxBytes, MaxChunkSize))
	s.mutex.Lock()
	// The reader uses the buffer only for a range that ends within it.
	if t := s.tails[id]; t != nil && len(t.data) > 0 && offset < t.offset+uint64(len(t.data)) {
		size = min(size, t.offset+uint64(len(t.data))-offset)
	}
	s.mutex.Unlock()
	reader := s.newReader(id)
	defer reader.close()
	data, err := reader.readAt(make([]byte, size), offset)
	if err != nil {
		return nil, err
	}
	if data = data[:measureIntactPrefix(id, offset, data)]; len(data) == 0 {
		s.checkArchive(id, offset)
		return nil, reader.newRecordError(offset)
	}
	return data, nil
}

// checkArchive follows a peer's failed read at offset. If this is the only copy, the peer waits for its salvage.
func (s *Store) checkArchive(id SegmentID, offset uint64) {
	if extent := s.GetExtent(id); id.Kind == KindArchive && offset < extent.Size && !s.GetMissing().Contains(id) {
		if err := s.verifySegment(id, extent, nil); datadir.IsLost(err) {
			_ = s.markDamaged(id, err) // An archive segment never expires.
		}
	}
}

// Repair verifies a segment, fetches the ranges that are absent or damaged, and removes the segment from
// GetMissing, with the empty rounds around it. The result is durable after the next Sync.
func (s *Store) Repair(ctx context.Context, id SegmentID, fetch Fetch) error {
	for {
		generation := s.getSegmentView(id).generation
		extent, err := s.findExtent(ctx, id)
		if err == nil {
			err = s.fillSegment(ctx, id, extent, fetch)
		}
		var empty roundset.Set
		if err == nil && (id.Kind == KindArchive || extent.Count == 0) {
			empty, err = s.findEmptyRounds(ctx, id.Round)
		}
		if isDone, err := s.finishRepair(id, generation, empty, err); isDone {
			return err
		}
	}
}

// finishRepair reports false if Load has run since generation, so that the segment may have a new hole.
func (s *Store) finishRepair(id SegmentID, generation uint64, empty roundset.Set, err error) (bool, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch {
	case s.view.checkRetained(id) != nil:
		return true, nil
	case err != nil:
		return true, fmt.Errorf("repair %s: %w", id, err)
	case s.generation != generation:
		return false, nil
	}
	s.held.markComplete(id.Kind, roundset.Set{id.GetRounds()}, s.view)
	s.held.markComplete(KindBids, empty, s.view)
	wakeup.Signal(s.indexingDue)
	return true, nil
}

// Prefetch is Repair for a view that is not loaded yet, such as that of a received snapshot. A settled round
// needs its archive segment first. It changes no inventory: after Load, Repair finds nothing to fetch.
// QuarantineDivergedRounds must precede it.
func (s *Store) Prefetch(ctx context.Context, view View, id SegmentID, fetch Fetch) (err error) {
	if view.checkRetained(id) != nil || view.isSettled(id) && view.Discarded.Contains(id.Round) {
		return nil
	}
	extents := view.Extents
	if archive := GetArchiveID(id.Round); view.isSettled(id) {
		extents, err = s.readSettledExtents(archive, view.Extents[archive])
	}
	if err == nil {
		err = s.fillSegment(ctx, id, extents[id], fetch)
	}
	if err != nil {
		return fmt.Errorf("prefetch %s: %w", id, err)
	}
	return nil
}

// fillSegment makes a segment's file match extent.
func (s *Store) fillSegment(ctx context.Context, id SegmentID, extent Extent, fetch Fetch) error {
	reader := s.newReader(id)
	defer reader.close()
	var verified Extent
	var fetchedEnd uint64
	var foundRanges []byteRange
	for {
		err := reader.verify(&verified, extent, nil)
		foundRanges = append(foundRanges, byteRange{fetchedEnd, verified.Size})
		switch {
		case err == nil:
			return s.rewriteRanges(id, foundRanges)
		case errors.Is(err, errHashMismatch):
			return s.replaceSegment(ctx, id, extent, fetch)
		case !datadir.IsLost(err), verified.Size < fetchedEnd: // In the latter case the disk does not keep what is written.
			return err
		}
		fetchedEnd, err = s.fetchRange(ctx, id, verified.Size, extent.Size, fetch)
		if err != nil && verified.Size > 0 && s.GetInventory().ForkID != 0 {
			// Intact records from before a rebuild may end at an offset at which no record of the group starts.
			return s.replaceSegment(ctx, id, extent, fetch)
		} else if err != nil {
			return err
		}
	}
}

// replaceSegment fetches all of a segment, because the running hash does not say which record is wrong.
func (s *Store) replaceSegment(ctx context.Context, id SegmentID, extent Extent, fetch Fetch) (err error) {
	for offset := uint64(0); offset < extent.Size; {
		if offset, err = s.fetchRange(ctx, id, offset, extent.Size, fetch); err != nil {
			return err
		}
	}
	return s.verifySegment(id, extent, nil)
}

// fetchRange writes one chunk between offset and end, and returns the offset after it.
func (s *Store) fetchRange(ctx context.Context, id SegmentID, offset, end uint64, fetch Fetch) (uint64, error) {
	maxBytes := int(min(end-offset, MaxChunkSize))
	data, err := fetch(ctx, offset, maxBytes)
	if err != nil {
		return 0, fmt.Errorf("fetch offset %d: %w", offset, err)
	}
	if len(data) == 0 || len(data) > maxBytes || measureIntactPrefix(id, offset, data) != len(data) {
		return 0, fmt.Errorf("fetch offset %d: got %d bytes, expected intact records of at most %d", offset, len(data), maxBytes)
	}
	if err := s.writeRepaired(id, offset, data); err != nil {
		return 0, err
	}
	return offset + uint64(len(data)), nil
}

// writeRepaired writes records that replace damaged or absent ones.
func (s *Store) writeRepaired(id SegmentID, offset uint64, data []byte) error {
	err := s.writeRange(id, offset, data)
	if id.Kind == KindArchive {
		s.tables.remove(id) // Substitutes have other boundaries than the records that they replace.
	}
	return err
}

type byteRange struct{ start, end uint64 }

// rewriteRanges makes the records that a repair has found in the file part of the next Sync. An fsync alone is
// not enough: if one has failed in an earlier process, Linux has marked the unwritten pages clean.
func (s *Store) rewriteRanges(id SegmentID, ranges []byteRange) error {
	for _, found := range ranges {
		for offset := found.start; offset < found.end; {
			data, err := s.ReadChunk(id, offset, int(min(found.end-offset, readSize)))
			if err == nil {
				err = s.writeRange(id, offset, data)
			}
			if err != nil {
				return err
			}
			offset += uint64(len(data))
		}
	}
	return nil
}
