package segment

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"syscall"

	"github.com/tuvalo-exchange/tuvalo/internal/storage/datadir"
)

const (
	maxRecordSize = RecordHeaderSize + MaxPayloadSize
	// maxCombinations bounds the checksums of one record's search. Two copies of the largest record have 1,024 combinations.
	maxCombinations = 1 << 12
)

// RawReader returns the result of ReadRaw at some gateway.
type RawReader = func(ctx context.Context, id ID, offset uint64, maxBytes int) ([]byte, error)

// Copy is one gateway's history, for a salvage.
type Copy struct {
	Inventory Inventory
	Read      RawReader
	// ReadStrictly returns the result of ReadRawStrictly.
	ReadStrictly RawReader
}

// ReadRaw returns the unverified bytes of a segment from offset on, with zeros for holes and unreadable blocks.
// It returns fewer than maxBytes only if the segment ends, or continues with archive records that may be of a superseded history.
func (s *Store) ReadRaw(ctx context.Context, id ID, offset uint64, maxBytes int) ([]byte, error) {
	return s.readCurrentBytes(ctx, s.readAllBytes, id, offset, maxBytes)
}

func (s *Store) readCurrentBytes(ctx context.Context, read RawReader, id ID, offset uint64, maxBytes int) ([]byte, error) {
	end, err := s.measureCurrentSize(ctx, id)
	if err != nil {
		return nil, err
	}
	return ReadBefore(ctx, read, id, offset, maxBytes, end)
}

// readAllBytes is ReadRaw for the records of any history.
func (s *Store) readAllBytes(_ context.Context, id ID, offset uint64, maxBytes int) ([]byte, error) {
	return s.readRaw(id, offset, maxBytes, false)
}

func (s *Store) readRaw(id ID, offset uint64, maxBytes int, isStrict bool) ([]byte, error) {
	if maxBytes <= 0 || maxBytes > 2*MaxChunkSize || offset > math.MaxInt64-2*MaxChunkSize {
		return nil, fmt.Errorf("read %s: offset %d or maxBytes %d is out of range", id, offset, maxBytes)
	}
	if isStrict && s.files.mayHaveHiddenBytes(id) {
		return nil, fmt.Errorf("read %s: %w: its pack may have more chunks", id, ErrUnreadable)
	}
	// The buffer comes first, because its bytes move to the file.
	end := s.buffers.getEnd(id)
	if size, err := s.files.measureSize(id); err == nil {
		end = max(end, size)
	} else if !errors.Is(err, datadir.ErrNotFound) {
		return nil, fmt.Errorf("read %s: %w", id, err)
	}
	reader, data := s.newReader(id), make([]byte, min(uint64(maxBytes), max(end, offset)-offset))
	defer reader.close()
	for start := 0; start < len(data); {
		position := offset + uint64(start)
		block := data[start:min(len(data), start+measureBlockRest(position))]
		if _, err := reader.readAt(block, position); isStrict && errors.Is(err, syscall.EIO) {
			return nil, fmt.Errorf("%w: %s", ErrUnreadable, err.Error())
		} else if err != nil && !datadir.IsLost(err) {
			return nil, err
		}
		start += len(block)
	}
	return data, nil
}

// measureBlockRest returns the number of bytes from offset to the end of its block.
func measureBlockRest(offset uint64) int { return datadir.BlockSize - int(offset%datadir.BlockSize) }

// ReadRawRange returns size bytes, with zeros beyond the segment's end.
func ReadRawRange(ctx context.Context, read RawReader, id ID, offset, size uint64) ([]byte, error) {
	data := make([]byte, size)
	for start := uint64(0); start < size; start += readSize {
		part, err := read(ctx, id, offset+start, int(min(size-start, readSize)))
		if err != nil {
			return nil, err
		}
		copy(data[start:], part)
	}
	return data, nil
}

// CombineRecord returns the record at offset, within maxBytes, if this disk and peers together have each of its blocks.
// It returns nil otherwise, and if this disk alone has the record. A peer that fails is left out.
func (s *Store) CombineRecord(ctx context.Context, id ID, offset uint64, maxBytes int, peers []RawReader) []byte {
	var copies [][]byte
	for index, read := range append([]RawReader{s.readAllBytes}, peers...) {
		if data, err := read(ctx, id, offset, min(maxBytes, maxRecordSize)); index == 0 && ParseRecord(id, offset, data) != nil {
			return nil
		} else if err == nil {
			copies = append(copies, data)
		}
	}
	return CombineBlocks(id, offset, copies)
}

// CombineBlocks returns an intact record at offset of which each block is from one of copies, or nil.
// The copies start at offset. The checksum decides between blocks that differ.
func CombineBlocks(id ID, offset uint64, copies [][]byte) []byte {
	remainingCount := maxCombinations
	var extend func(prefix []byte) []byte
	extend = func(prefix []byte) []byte {
		if len(prefix) >= RecordHeaderSize {
			if size := ReadRecordSize(prefix); size > maxRecordSize || size <= len(prefix) {
				if remainingCount--; ParseRecord(id, offset, prefix) == nil {
					return nil
				}
				return prefix[:size]
			}
		}
		blocks := listBlockVariants(copies, len(prefix), measureBlockRest(offset+uint64(len(prefix))))
		if len(blocks) == 0 {
			remainingCount--
		}
		for i := 0; i < len(blocks) && remainingCount > 0; i++ {
			if record := extend(append(prefix, blocks[i]...)); record != nil {
				return record
			}
		}
		return nil
	}
	return extend(make([]byte, 0, maxRecordSize+datadir.BlockSize))
}

// listBlockVariants returns the distinct contents of size bytes from start, the most frequent first.
func listBlockVariants(copies [][]byte, start, size int) (variants [][]byte) {
	counts := map[string]int{}
	for _, data := range copies {
		if start >= len(data) {
			continue
		}
		block := data[start:min(start+size, len(data))]
		if counts[string(block)]++; counts[string(block)] == 1 {
			variants = append(variants, block)
		}
	}
	slices.SortStableFunc(variants, func(left, right []byte) int { return counts[string(right)] - counts[string(left)] })
	return variants
}

// ReadBestRecords returns intact records from offset on, from one of copies or else combined from all.
// Without a record, isEnd reports whether every copy ends at offset.
func ReadBestRecords(ctx context.Context, copies []Copy, id ID, offset uint64) (records []byte, isEnd bool, err error) {
	var damaged [][]byte
	for _, source := range copies {
		data, err := source.Read(ctx, id, offset, readSize)
		if size := MeasureIntactPrefix(id, offset, data); err != nil || size > 0 {
			return data[:size], false, err
		}
		if len(data) > 0 {
			damaged = append(damaged, data)
		}
	}
	return CombineBlocks(id, offset, damaged), len(damaged) == 0, nil
}

// ReadRawStrictly is ReadRaw, but fails with ErrUnreadable instead of returning zeros for data that may be intact.
func (s *Store) ReadRawStrictly(ctx context.Context, id ID, offset uint64, maxBytes int) ([]byte, error) {
	if len(s.files.originals.list(id)) > 0 && s.GetMissing().Contains(id) {
		return nil, fmt.Errorf("read %s: %w: a file in %s may have the data", id, ErrUnreadable, unreadableDirectory)
	}
	read := func(_ context.Context, id ID, offset uint64, maxBytes int) ([]byte, error) {
		return s.readRaw(id, offset, maxBytes, true)
	}
	return s.readCurrentBytes(ctx, read, id, offset, maxBytes)
}

// isUnreadable reports whether a read of the size bytes at offset fails.
func (s *Store) isUnreadable(id ID, offset uint64, size int) bool {
	for start := 0; start < size; start += readSize {
		if _, err := s.readRaw(id, offset+uint64(start), min(size-start, readSize), true); errors.Is(err, ErrUnreadable) {
			return true
		}
	}
	return false
}
