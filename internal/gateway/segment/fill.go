package segment

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"

	"github.com/tuvalo-exchange/tuvalo/internal/storage/datadir"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// errConflict marks fetched records that differ from intact local ones.
var errConflict = errors.New("a peer has other records")

// filler makes one segment match an extent. Fetched records reach a file only through it.
type filler struct {
	store  *Store
	id     ID
	extent Extent
}

// fillSegment makes a segment's file match extent.
func (f filler) fillSegment(ctx context.Context, fetch Fetch) error {
	if f.id.Kind == KindArchive {
		return f.fillArchive(ctx, f.store.files.addOriginals(f.id, fetch))
	}
	return f.fillBids(ctx, f.store.files.addOriginals(f.id, fetch))
}

// fillBids fills the holes of a round's file as the records arrive, because a round can be too large for memory.
// Neither a read nor a salvage uses that file without verifying it.
func (f filler) fillBids(ctx context.Context, fetch Fetch) error {
	reader := f.store.newReader(f.id)
	defer reader.close()
	var verified Extent
	var fetchedEnd uint64
	var foundRanges []byteRange
	for {
		err := reader.verify(&verified, f.extent, nil)
		foundRanges = append(foundRanges, byteRange{fetchedEnd, verified.Size})
		switch {
		case err == nil:
			return f.rewriteRanges(foundRanges)
		case errors.Is(err, ErrHashMismatch):
			return f.replaceSegment(ctx, fetch)
		case !datadir.IsLost(err), verified.Size < fetchedEnd: // In the latter case the disk does not keep what is written.
			return err
		}
		data, err := fetchRecords(ctx, f.id, byteRange{verified.Size, f.extent.Size}, fetch)
		if err == nil {
			err = f.writeWithoutConflict(ctx, verified.Size, data)
		}
		if errors.Is(err, errConflict) || f.mayEndInOtherHistory(err, verified.Size > 0) {
			return f.replaceSegment(ctx, fetch)
		} else if err != nil {
			return err
		}
		fetchedEnd = verified.Size + uint64(len(data))
		reader.closeFile() // The write may have replaced the file.
	}
}

// mayEndInOtherHistory reports whether a fetch may have failed with err only because the records before it
// are from before a rebuild, and end at an offset at which no record of the group starts.
func (f filler) mayEndInOtherHistory(err error, hasRecords bool) bool {
	return err != nil && hasRecords && f.store.GetInventory().ForkID != 0
}

// addLocalRecords returns a Fetch that reads this disk where no peer has a record.
func (f filler) addLocalRecords(fetch Fetch) Fetch {
	return func(ctx context.Context, offset uint64, maxBytes int) ([]byte, error) {
		data, err := fetch(ctx, offset, maxBytes)
		if errors.Is(err, ErrNoCopy) {
			if local, localErr := f.store.ReadChunk(f.id, offset, min(maxBytes, readSize)); !datadir.IsLost(localErr) {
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
func (f filler) replaceSegment(ctx context.Context, fetch Fetch) error {
	conflicts, err := f.listConflicts(ctx, fetch)
	for i := 0; i < len(conflicts) && err == nil; i++ {
		err = f.resolveConflict(ctx, conflicts[i], fetch)
	}
	if err == nil {
		err = f.store.verifySegment(f.id, f.extent, nil)
	}
	if err != nil {
		return fmt.Errorf("%w: %w", ErrNotReplaced, err)
	}
	return nil
}

// listConflicts verifies the records of fetch, with local ones where it has none, and writes those without a conflict.
func (f filler) listConflicts(ctx context.Context, fetch Fetch) (conflicts []conflict, err error) {
	reader := f.store.newReader(f.id)
	defer reader.close()
	var verified Extent
	source := f.addLocalRecords(fetch)
	for verified.Size < f.extent.Size {
		offset := verified.Size
		data, err := fetchRecords(ctx, f.id, byteRange{offset, f.extent.Size}, source)
		if err != nil {
			return nil, err
		}
		for _, payload := range IterateIntactRecords(f.id, offset, data) {
			reader.addRecord(&verified, payload)
		}
		if err := f.writeWithoutConflict(ctx, offset, data); errors.Is(err, errConflict) {
			conflicts = append(conflicts, conflict{byteRange{offset, verified.Size}, sha256.Sum256(data)})
		} else if err != nil {
			return nil, err
		}
	}
	if verified.RunningHash != f.extent.RunningHash {
		return nil, ErrHashMismatch
	}
	return conflicts, nil
}

func (f filler) resolveConflict(ctx context.Context, confirmed conflict, fetch Fetch) error {
	var data []byte
	for rest := confirmed.byteRange; rest.start < rest.end; {
		part, err := fetchRecords(ctx, f.id, rest, fetch)
		if err != nil {
			return err
		}
		data, rest.start = append(data, part...), rest.start+uint64(len(part))
	}
	if sha256.Sum256(data) != confirmed.hash {
		return fmt.Errorf("fetch offset %d again: %w", confirmed.start, errConflict)
	}
	return f.store.writeRepaired(f.id, confirmed.start, data)
}

// writeWithoutConflict fails with errConflict, and writes nothing, if data would change an intact record.
func (f filler) writeWithoutConflict(ctx context.Context, offset uint64, data []byte) error {
	if hasConflict, err := f.hasConflict(ctx, offset, data); err != nil {
		return err
	} else if hasConflict {
		return errConflict
	}
	return f.store.writeRepaired(f.id, offset, data)
}

// hasConflict reports whether writing data at offset would, or might, change an intact record of this disk.
func (f filler) hasConflict(ctx context.Context, offset uint64, data []byte) (bool, error) {
	// After a rebuild, a peer may have the records of another generation.
	if f.store.GetInventory().ForkID != 0 && f.store.isUnreadable(f.id, offset, len(data)) {
		return true, nil
	}
	// The records that overlap the range can start before it and end after it.
	start := int(min(offset, maxRecordSize))
	first, end := offset-uint64(start), start+len(data)
	local, err := f.store.readAllBytes(ctx, f.id, first, end+maxRecordSize)
	for index, payload := range IterateIntactRecords(f.id, first, local) {
		low, high := max(index, start), min(index+RecordHeaderSize+len(payload), end)
		if low < high && !bytes.Equal(local[low:high], data[low-start:high-start]) {
			return true, nil
		}
	}
	return false, err
}

type byteRange struct{ start, end uint64 }

// rewriteRanges makes the records that a repair has found in the file part of the next Sync. An fsync alone is
// not enough: if one has failed in an earlier process, Linux has marked the unwritten pages clean.
func (f filler) rewriteRanges(ranges []byteRange) error {
	for _, found := range ranges {
		for offset := found.start; offset < found.end; {
			data, err := f.store.ReadChunk(f.id, offset, int(min(found.end-offset, readSize)))
			if err == nil {
				err = f.store.writeRange(f.id, offset, data)
			}
			if err != nil {
				return err
			}
			offset += uint64(len(data))
		}
	}
	return nil
}

// fetchRecords returns one chunk from the start of span.
func fetchRecords(ctx context.Context, id ID, span byteRange, fetch Fetch) ([]byte, error) {
	offset, maxBytes := span.start, int(min(span.end-span.start, MaxChunkSize))
	data, err := fetch(ctx, offset, maxBytes)
	if err != nil {
		return nil, fmt.Errorf("fetch offset %d: %w", offset, err)
	}
	if len(data) == 0 || len(data) > maxBytes || MeasureIntactPrefix(id, offset, data) != len(data) {
		return nil, fmt.Errorf("fetch offset %d: got %d bytes, expected intact records of at most %d", offset, len(data), maxBytes)
	}
	return data, nil
}
