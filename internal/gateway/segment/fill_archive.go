package segment

import (
	"context"
	"errors"
	"fmt"

	"github.com/tuvalo-exchange/tuvalo/internal/storage/datadir"
)

// chunk is whole records of a segment.
type chunk struct {
	offset uint64
	data   []byte
}

// fillArchive makes an archive segment's file match extent. It writes nothing before the running hash has matched,
// because a later salvage would keep any record in the file, also one that a peer of another generation has supplied.
func (f filler) fillArchive(ctx context.Context, fetch Fetch) error {
	preferLocal := func(ctx context.Context, offset uint64, maxBytes int) ([]byte, error) {
		if data, err := f.store.ReadChunk(f.id, offset, min(maxBytes, readSize)); !datadir.IsLost(err) {
			return data, err
		}
		return fetch(ctx, offset, maxBytes)
	}
	chunks, err := f.collectChunks(ctx, preferLocal)
	if errors.Is(err, ErrHashMismatch) || f.mayEndInOtherHistory(err, len(chunks) > 0) {
		if chunks, err = f.collectChunks(ctx, f.addLocalRecords(fetch)); err != nil {
			return fmt.Errorf("%w: %w", ErrNotReplaced, err)
		}
	}
	// The local chunks are written too, for the reason given at rewriteRanges.
	for i := 0; i < len(chunks) && err == nil; i++ {
		err = f.store.writeRepaired(f.id, chunks[i].offset, chunks[i].data)
	}
	return err
}

// collectChunks reads a whole segment from source and verifies it. With an error it returns the chunks before that.
func (f filler) collectChunks(ctx context.Context, source Fetch) (chunks []chunk, _ error) {
	reader := f.store.newReader(f.id)
	defer reader.close()
	var verified Extent
	for verified.Size < f.extent.Size {
		offset := verified.Size
		data, err := fetchRecords(ctx, f.id, byteRange{offset, f.extent.Size}, source)
		if err != nil {
			return chunks, err
		}
		chunks = append(chunks, chunk{offset, data})
		for _, payload := range IterateIntactRecords(f.id, offset, data) {
			if !IsOriginal(payload) {
				if err := f.checkNoOriginalRecord(ctx, verified.Size, RecordHeaderSize+len(payload)); err != nil {
					return chunks, err
				}
			}
			reader.addRecord(&verified, payload)
		}
	}
	if verified.RunningHash != f.extent.RunningHash {
		return chunks, ErrHashMismatch
	}
	return chunks, nil
}

// checkNoOriginalRecord refuses a substitute for a range in which this disk has a committed record, perhaps the only copy.
// The substitute matches the running hash only through its mask. A salvage merges the two.
func (f filler) checkNoOriginalRecord(ctx context.Context, offset uint64, size int) error {
	local, err := f.store.ReadRaw(ctx, f.id, offset, size)
	if HasOriginalRecord(f.id, offset, local) {
		return fmt.Errorf("a substitute at offset %d would replace an intact record: %w", offset, ErrHashMismatch)
	}
	return err
}
