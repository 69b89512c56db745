package segment

import (
	"bytes"
	"context"
	"errors"
	"math"
	"sync/atomic"

	"github.com/tuvalo-exchange/tuvalo/internal/protocol/roundset"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/setkey"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/datadir"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// A gateway that was ahead of a recovered group keeps records of the superseded history in its files and its ID index.
// Their checksums are valid, so only a running hash can refute them, and a salvage has none. The gateway therefore
// records which segments may be affected, before it follows the new history. The discard of an unsettled round supersedes its bids too.

// The record has a copy, because its loss makes a salvage distrust the whole archive.
const (
	divergenceName     = "divergence"
	divergenceCopyName = "divergence-copy"
)

// divergence says where a disk may have records of a superseded history. It is stored as an Inventory.
type divergence struct {
	// forkID is the fork for which the record was last extended.
	forkID uint64
	// An archive segment is common to both histories up to its last settlement of a round up to commonThrough.
	commonThrough network.Round
	// segments holds an archive segment until its whole file is verified, and a round until it expires.
	segments Rounds
}

// divergenceFile holds a divergence. The store's syncMutex serializes its writers.
type divergenceFile struct {
	files   *fileSet
	current atomic.Pointer[divergence]
	// needsSave is set while only one of the two files has current.
	needsSave bool
}

func (f *divergenceFile) get() divergence { return *f.current.Load() }

// load assumes that every segment may differ if both files are damaged, or absent although the disk follows a fork.
// It writes nothing, so that a gateway starts on a full disk.
func (f *divergenceFile) load(forkID uint64) error {
	f.current.Store(&divergence{})
	data, err := f.files.directory.ReadFileAtStart(f.files.getName(divergenceName))
	if err != nil && !datadir.IsLost(err) {
		return err
	}
	copied, _ := f.files.directory.ReadFile(f.files.getName(divergenceCopyName)) // The parser refuses the result of any error.
	stored, parseErr := ParseInventory(data)
	isValid := parseErr == nil
	if !isValid {
		// A version without the copy may have followed a later fork.
		stored, parseErr = ParseInventory(copied)
		isValid = parseErr == nil && stored.ForkID >= forkID
	}
	if isValid {
		f.current.Store(&divergence{stored.ForkID, stored.SettledThrough, stored.Missing})
		f.needsSave = !bytes.Equal(data, copied)
		return nil
	} else if errors.Is(err, datadir.ErrNotFound) && forkID == 0 {
		return nil
	}
	segments, err := f.files.listSegments(func(ID) bool { return true })
	f.current.Store(&divergence{forkID: forkID, segments: segments})
	return err
}

func (f *divergenceFile) save(next divergence) error {
	stored := Inventory{ForkID: next.forkID, SettledThrough: next.commonThrough, Missing: next.segments}
	// The copy comes first, so that it is never the older one.
	for _, name := range []string{divergenceCopyName, divergenceName} {
		if err := f.files.directory.WriteFile(f.files.getName(name), stored.Encode()); err != nil {
			return err
		}
	}
	f.current.Store(&next)
	f.needsSave = false
	return nil
}

// addSegments must precede the Sync of an inventory that follows forkID.
func (f *divergenceFile) addSegments(forkID uint64, commonThrough network.Round, mayDiffer func(ID) bool) error {
	added, err := f.files.listSegments(mayDiffer)
	if err != nil {
		return err
	}
	earlier := f.get()
	if len(earlier.segments.Archive) > 0 {
		commonThrough = min(commonThrough, earlier.commonThrough)
	}
	return f.save(divergence{
		forkID, commonThrough, Rounds{added.Bids.Union(earlier.segments.Bids), added.Archive.Union(earlier.segments.Archive)},
	})
}

// pruneDivergence removes the archive segments that are verified and synced, and the rounds once all have expired.
// It requires syncMutex.
func (s *Store) pruneDivergence() error {
	next, hasChanged := s.divergence.get(), s.divergence.needsSave
	if bids := next.segments.Bids; len(bids) > 0 {
		if view := s.getSegmentView(ID{}); view.Fork.ID == next.forkID && setkey.SelectRounds(bids).GetHighest() <= view.ExpiredThrough {
			next.segments.Bids, hasChanged = nil, true
		}
	}
	for id := range (Rounds{Archive: next.segments.Archive}).All() {
		view := s.getSegmentView(id)
		isVerified := view.Fork.ID == next.forkID && s.GetInventory().HasVerified(view.Fork, id, view.extent)
		// The running hash covers neither bytes beyond the extent nor an original.
		if isVerified && !s.mayExceedExtent(id) && len(s.files.originals.list(id)) == 0 {
			next.segments.Archive, hasChanged = next.segments.Archive.Subtract(roundset.Set{id.GetRounds()}), true
		}
	}
	if !hasChanged {
		return nil
	}
	return s.divergence.save(next)
}

// mayExceedExtent reports whether the file of an archive segment or an unsettled round may continue past the applied state.
func (s *Store) mayExceedExtent(id ID) bool {
	size, err := s.files.measureSize(id)
	return s.files.mayHaveHiddenBytes(id) || !errors.Is(err, datadir.ErrNotFound) && (err != nil || size > s.GetExtent(id).Size)
}

// measureCurrentSize returns how many bytes at the start of a file a salvage may take for the current history's.
// That is all of a round's file, because a salvage verifies its bids.
func (s *Store) measureCurrentSize(ctx context.Context, id ID) (uint64, error) {
	recorded, view := s.divergence.get(), s.getSegmentView(id)
	if id.Kind != KindArchive || !recorded.segments.Contains(id) {
		return math.MaxUint64, nil
	}
	if s.getHeldInventory().HasVerified(view.Fork, id, view.extent) {
		return view.extent.Size, nil
	}
	return MeasureCommonSize(ctx, s.readAllBytes, id, recorded.commonThrough)
}

// MeasureCommonSize returns the end of the last intact settlement of a round up to commonThrough in an archive segment.
// Two histories that share a settlement also share the log, and so the archive, before it.
func MeasureCommonSize(ctx context.Context, read RawReader, id ID, commonThrough network.Round) (size uint64, _ error) {
	// Consecutive reads overlap, so that one of them has each record whole.
	for offset := uint64(0); id.Round <= commonThrough; offset += readSize - maxRecordSize {
		data, err := read(ctx, id, offset, readSize)
		if err != nil {
			return 0, err
		}
		for index, payload := range IterateIntactRecords(id, offset, data) {
			if found := ParseLabel(payload); found.Type == RecordSettlement && found.Round <= commonThrough {
				size = offset + uint64(index+RecordHeaderSize+len(payload))
			}
		}
		if len(data) < readSize {
			break
		}
	}
	return size, nil
}

// HasVerified reports whether the disk holds the archive segment id up to extent, in the history of fork.
func (n Inventory) HasVerified(fork Fork, id ID, extent Extent) bool {
	return n.ForkID == fork.ID && extent.Sequence <= n.Sequence && !n.Missing.Contains(id)
}

// ReadBefore reads as if the segment ended at end.
func ReadBefore(ctx context.Context, read RawReader, id ID, offset uint64, maxBytes int, end uint64) ([]byte, error) {
	if offset >= end {
		return nil, nil
	}
	return read(ctx, id, offset, int(min(uint64(maxBytes), end-offset)))
}

// InvalidateUnfinalizedSegments makes the next Load take the archive and the unsettled rounds for missing, so that they are verified
// and indexed again. A settled round was due, and another history of this generation has at most a prefix of its bids.
func (s *Store) InvalidateUnfinalizedSegments() error {
	if err := s.invalidateInventories(); err != nil {
		return err
	}
	return errors.Join(s.Sync(), s.index.flushIDs())
}

func (s *Store) invalidateInventories() error {
	s.syncMutex.Lock()
	defer s.syncMutex.Unlock()
	s.mutex.Lock()
	// Sequence 0 would make QuarantineDivergedRounds take the inventory for a lost one.
	limit := func(inventory *Inventory) { inventory.Sequence = min(inventory.Sequence, 1) }
	limit(&s.held)
	s.index.limitCoverage(limit)
	forkID := s.held.ForkID
	s.mutex.Unlock()
	// The point at which the histories part is unknown.
	return s.divergence.addSegments(forkID, 0, func(ID) bool { return true })
}
