package segment

import (
	"cmp"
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

// ErrNoCopy marks the failure of a Fetch whose peers have all answered.
var ErrNoCopy = errors.New("no other gateway has an intact copy")

// ErrNotReplaced marks a repair that may have met records of another generation. It may succeed with the Fetch of a single peer.
var ErrNotReplaced = errors.New("no copy has matched the running hash")

// Fetch returns the result of ReadChunk at a peer that has the record at offset.
type Fetch = func(ctx context.Context, offset uint64, maxBytes int) ([]byte, error)

// ReadChunk returns the whole, intact records of a segment from offset on, within maxBytes. It fails if there
// is none. It needs no state and no complete file, so replicas that are damaged in different records repair each other.
func (s *Store) ReadChunk(id ID, offset uint64, maxBytes int) ([]byte, error) {
	if maxBytes <= 0 || offset > math.MaxInt64-MaxChunkSize {
		return nil, fmt.Errorf("read %s: offset %d or maxBytes %d is out of range", id, offset, maxBytes)
	}
	size := uint64(min(maxBytes, MaxChunkSize))
	// The reader uses the buffer only for a range that ends within it.
	if end := s.buffers.getEnd(id); offset < end {
		size = min(size, end-offset)
	}
	reader := s.newReader(id)
	defer reader.close()
	data, err := reader.readAt(make([]byte, size), offset)
	if err != nil && !datadir.IsLost(err) {
		return nil, err
	}
	if data = data[:MeasureIntactPrefix(id, offset, data)]; len(data) == 0 {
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
	if err := s.verifySegment(id, extent, nil); datadir.IsLost(err) && s.getSegmentView(id).version == view.version {
		_ = s.markDamaged(id, err) // It may have expired.
	}
}

// Repair verifies a segment, fetches the ranges that are absent or damaged, and removes the segment from
// GetMissing, with the empty rounds around it. The result is durable after the next Sync.
func (s *Store) Repair(ctx context.Context, id ID, fetch Fetch) error {
	for {
		version := s.getSegmentView(id).version
		extent, err := s.findExtent(ctx, id)
		if err == nil {
			err = filler{s, id, extent}.fillSegment(ctx, fetch)
		}
		var empty roundset.Set
		if err == nil && (id.Kind == KindArchive || extent.Count == 0) {
			empty, err = s.findEmptyRounds(ctx, id.Round)
		}
		if isDone, err := s.finishRepair(id, version, empty, err); isDone {
			return err
		}
	}
}

// finishRepair reports false if Load has run since version, so that the segment may have a new hole.
func (s *Store) finishRepair(id ID, version uint64, empty roundset.Set, err error) (bool, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch {
	case s.view.checkRetained(id) != nil:
		// No watermark takes an auction's set out of the inventory.
		s.held.Missing.Bids = s.held.Missing.Bids.Subtract(roundset.Set{id.GetRounds()})
		return true, nil
	case err != nil:
		return true, fmt.Errorf("repair %s: %w", id, err)
	case s.version != version:
		return false, nil
	}
	s.held.markComplete(id.Kind, roundset.Set{id.GetRounds()}, s.view)
	s.held.markComplete(KindBids, empty, s.view)
	wakeup.Signal(s.index.indexingDue)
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
	for originalCount := -1; err == nil && originalCount != len(s.files.originals.list(id)); {
		originalCount = len(s.files.originals.list(id))
		err = filler{s, id, extents[id]}.fillSegment(ctx, fetch)
	}
	if err != nil {
		return fmt.Errorf("prefetch %s: %w", id, err)
	}
	return nil
}

// writeRepaired writes records that replace damaged or absent ones.
func (s *Store) writeRepaired(id ID, offset uint64, data []byte) error {
	if hasSubstitute(id, offset, data) && s.isUnreadable(id, offset, len(data)) {
		if err := s.files.keepOriginal(id); err != nil {
			return s.files.recordFailure(id, err)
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

// ResolveArchive returns a view that names the extents of the rounds that are settled in an archive
// segment of view. Prefetch of those rounds then does not read that segment once for each.
func (s *Store) ResolveArchive(view View, id ID) (View, error) {
	extents, err := s.readSettledExtents(id, view.Extents[id])
	return View{ExpiredThrough: view.ExpiredThrough, Extents: extents}, err
}
