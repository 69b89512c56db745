package segment

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"math"

	"github.com/tuvalo-exchange/tuvalo/internal/protocol/roundset"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/datadir"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// MaxChunkSize bounds the result of ReadChunk.
const MaxChunkSize = 2 << 20

// ErrNoCopy marks the failure of a Fetch whose peers have all answered.
var ErrNoCopy = errors.New("no other gateway has an intact copy")

// ErrNotReplaced marks a repair that may have met records of another generation. It may succeed with the Fetch of a single peer.
var ErrNotReplaced = errors.New("no copy has matched the running hash")

// errConflict marks fetched records that differ from intact local ones.
var errConflict = errors.New("a peer has other records")

// Fetch returns the result of ReadChunk at a peer that has the record at offset.
type Fetch = func(ctx context.Context, offset uint64, maxBytes int) ([]byte, error)

// ReadChunk returns the whole, intact records of a segment from offset on, within maxBytes. It fails if there
// is none. It needs no state and no complete file, so replicas that are damaged in different records repair each other.
func (s *Store) ReadChunk(id ID, offset uint64, maxBytes int) ([]byte, error) {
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
	if err != nil && !datadir.IsLost(err) {
		return nil, err
	}
	if data = data[:measureIntactPrefix(id, offset, data)]; len(data) == 0 {
		s.checkSegment(id, offset)
		return nil, cmp.Or(err, reader.newRecordError(offset))
	}
	return data, nil
}

// checkSegment follows a peer's failed read at offset. If this is the only copy, the peer waits for its salvage or discard.
func (s *Store) checkSegment(id ID, offset uint64) {
	view := s.getSegmentView(id)
	if s.GetMissing().Contains(id) || view.checkRetained(id) != nil || view.isSettled(id) && view.Discarded.Contains(id.Round) {
		return
	}
	extent := view.extent
	if archive := GetArchiveID(id.Round); view.isSettled(id) {
		extents, _ := s.readSettledExtents(archive, s.GetExtent(archive)) // The scrub or another read finds that damage.
		extent = extents[id]
	}
	if offset >= extent.Size {
		return
	}
	if err := s.verifySegment(id, extent, nil); datadir.IsLost(err) && s.getSegmentView(id).generation == view.generation {
		_ = s.markDamaged(id, err) // It may have expired.
	}
}

// Repair verifies a segment, fetches the ranges that are absent or damaged, and removes the segment from
// GetMissing, with the empty rounds around it. The result is durable after the next Sync.
func (s *Store) Repair(ctx context.Context, id ID, fetch Fetch) error {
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
func (s *Store) finishRepair(id ID, generation uint64, empty roundset.Set, err error) (bool, error) {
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
func (s *Store) Prefetch(ctx context.Context, view View, id ID, fetch Fetch) (err error) {
	if view.checkRetained(id) != nil || view.isSettled(id) && view.Discarded.Contains(id.Round) {
		return nil
	}
	extents := view.Extents
	if archive := GetArchiveID(id.Round); view.isSettled(id) {
		extents, err = s.readSettledExtents(archive, view.Extents[archive])
	}
	// A write may replace the file, and leave holes in the part that was verified.
	for originalCount := -1; err == nil && originalCount != len(s.listOriginals(id)); {
		originalCount = len(s.listOriginals(id))
		err = s.fillSegment(ctx, id, extents[id], fetch)
	}
	if err != nil {
		return fmt.Errorf("prefetch %s: %w", id, err)
	}
	return nil
}

// fillSegment makes a segment's file match extent.
func (s *Store) fillSegment(ctx context.Context, id ID, extent Extent, fetch Fetch) error {
	if id.Kind == KindArchive {
		return s.fillArchive(ctx, id, extent, s.addOriginals(id, fetch))
	}
	return s.fillBids(ctx, id, extent, s.addOriginals(id, fetch))
}

// fillBids fills the holes of a round's file as the records arrive, because a round can be too large for memory.
// Neither a read nor a salvage uses that file without verifying it.
func (s *Store) fillBids(ctx context.Context, id ID, extent Extent, fetch Fetch) error {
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
		case errors.Is(err, ErrHashMismatch):
			return s.replaceSegment(ctx, id, extent, fetch)
		case !datadir.IsLost(err), verified.Size < fetchedEnd: // In the latter case the disk does not keep what is written.
			return err
		}
		data, err := fetchRecords(ctx, id, byteRange{verified.Size, extent.Size}, fetch)
		if err == nil {
			err = s.writeWithoutConflict(ctx, id, verified.Size, data)
		}
		if errors.Is(err, errConflict) || s.mayEndInOtherHistory(err, verified.Size > 0) {
			return s.replaceSegment(ctx, id, extent, fetch)
		} else if err != nil {
			return err
		}
		fetchedEnd = verified.Size + uint64(len(data))
		reader.closeFile() // The write may have replaced the file.
	}
}

// mayEndInOtherHistory reports whether a fetch may have failed with err only because the records before it
// are from before a rebuild, and end at an offset at which no record of the group starts.
func (s *Store) mayEndInOtherHistory(err error, hasRecords bool) bool {
	return err != nil && hasRecords && s.GetInventory().ForkID != 0
}

// addLocalRecords returns a Fetch that reads this disk where no peer has a record.
func (s *Store) addLocalRecords(id ID, fetch Fetch) Fetch {
	return func(ctx context.Context, offset uint64, maxBytes int) ([]byte, error) {
		data, err := fetch(ctx, offset, maxBytes)
		if errors.Is(err, ErrNoCopy) {
			if local, localErr := s.ReadChunk(id, offset, min(maxBytes, readSize)); !datadir.IsLost(localErr) {
				return local, localErr
			}
		}
		return data, err
	}
}

// conflict is a fetched range that differs from intact local records.
type conflict struct {
	byteRange
	hash network.Hash
}

// replaceSegment fetches all of a segment, because the running hash does not say which record is wrong. A peer may be
// of another generation, and this disk may have the only copy of a record. So intact records are overwritten
// only after the running hash has confirmed their replacements, which are then fetched again.
func (s *Store) replaceSegment(ctx context.Context, id ID, extent Extent, fetch Fetch) error {
	conflicts, err := s.listConflicts(ctx, id, extent, fetch)
	for i := 0; i < len(conflicts) && err == nil; i++ {
		err = s.resolveConflict(ctx, id, conflicts[i], fetch)
	}
	if err == nil {
		err = s.verifySegment(id, extent, nil)
	}
	if err != nil {
		return fmt.Errorf("%w: %w", ErrNotReplaced, err)
	}
	return nil
}

// listConflicts verifies the records of fetch, with local ones where it has none, and writes those without a conflict.
func (s *Store) listConflicts(ctx context.Context, id ID, extent Extent, fetch Fetch) (conflicts []conflict, err error) {
	reader := s.newReader(id)
	defer reader.close()
	var verified Extent
	source := s.addLocalRecords(id, fetch)
	for verified.Size < extent.Size {
		offset := verified.Size
		data, err := fetchRecords(ctx, id, byteRange{offset, extent.Size}, source)
		if err != nil {
			return nil, err
		}
		for _, payload := range iterateIntactRecords(id, offset, data) {
			reader.addRecord(&verified, payload)
		}
		if err := s.writeWithoutConflict(ctx, id, offset, data); errors.Is(err, errConflict) {
			conflicts = append(conflicts, conflict{byteRange{offset, verified.Size}, sha256.Sum256(data)})
		} else if err != nil {
			return nil, err
		}
	}
	if verified.RunningHash != extent.RunningHash {
		return nil, ErrHashMismatch
	}
	return conflicts, nil
}

func (s *Store) resolveConflict(ctx context.Context, id ID, confirmed conflict, fetch Fetch) error {
	var data []byte
	for rest := confirmed.byteRange; rest.start < rest.end; {
		part, err := fetchRecords(ctx, id, rest, fetch)
		if err != nil {
			return err
		}
		data, rest.start = append(data, part...), rest.start+uint64(len(part))
	}
	if sha256.Sum256(data) != confirmed.hash {
		return fmt.Errorf("fetch offset %d again: %w", confirmed.start, errConflict)
	}
	return s.writeRepaired(id, confirmed.start, data)
}

// fetchRecords returns one chunk from the start of span.
func fetchRecords(ctx context.Context, id ID, span byteRange, fetch Fetch) ([]byte, error) {
	offset, maxBytes := span.start, int(min(span.end-span.start, MaxChunkSize))
	data, err := fetch(ctx, offset, maxBytes)
	if err != nil {
		return nil, fmt.Errorf("fetch offset %d: %w", offset, err)
	}
	if len(data) == 0 || len(data) > maxBytes || measureIntactPrefix(id, offset, data) != len(data) {
		return nil, fmt.Errorf("fetch offset %d: got %d bytes, expected intact records of at most %d", offset, len(data), maxBytes)
	}
	return data, nil
}

// writeWithoutConflict fails with errConflict, and writes nothing, if data would change an intact record.
func (s *Store) writeWithoutConflict(ctx context.Context, id ID, offset uint64, data []byte) error {
	if hasConflict, err := s.hasConflict(ctx, id, offset, data); err != nil {
		return err
	} else if hasConflict {
		return errConflict
	}
	return s.writeRepaired(id, offset, data)
}

// writeRepaired writes records that replace damaged or absent ones.
func (s *Store) writeRepaired(id ID, offset uint64, data []byte) error {
	if hasSubstitute(id, offset, data) && s.isUnreadable(id, offset, len(data)) {
		if err := s.keepOriginal(id); err != nil {
			return s.recordFailure(id, err)
		}
	}
	err := s.writeRange(id, offset, data)
	if _, isSalvaged := s.salvaged.Load(id); isSalvaged {
		s.tables.clear() // The extents of its rounds may have changed too.
	} else if id.Kind == KindArchive {
		s.tables.remove(id) // Substitutes have other boundaries than the records that they replace.
	}
	return err
}

type byteRange struct{ start, end uint64 }

// rewriteRanges makes the records that a repair has found in the file part of the next Sync. An fsync alone is
// not enough: if one has failed in an earlier process, Linux has marked the unwritten pages clean.
func (s *Store) rewriteRanges(id ID, ranges []byteRange) error {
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
