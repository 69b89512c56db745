package segment

import (
	"errors"
	"fmt"
	"io"
	"sync"

	"github.com/tuvalo-exchange/tuvalo/internal/storage/datadir"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// readSize fits a core's cache, so that the checksum and the caller read what the kernel has just copied.
const readSize = 256 << 10

var readBuffers = sync.Pool{New: func() any { return new([readSize]byte) }}

// ErrHashMismatch marks a segment whose records are intact, but not those of the replicated log.
var ErrHashMismatch = fmt.Errorf("%w: the records do not match the replicated running hash", datadir.ErrCorrupt)

// segmentReader reads one segment from its file and its tail, on one goroutine.
type segmentReader struct {
	files   *fileSet
	buffers *appendBuffers
	// salvaged gains id once the reader has met a substitute.
	salvaged    *sync.Map
	substitutes *substituteSet

	id     ID
	file   segmentFile
	buffer *[readSize]byte
	// lastSubstitute has the hash mask of a salvaged segment.
	lastSubstitute Substitute
}

func (s *Store) newReader(id ID) *segmentReader {
	return &segmentReader{files: s.files, buffers: s.buffers, salvaged: &s.salvaged, substitutes: &s.substitutes, id: id, buffer: readBuffers.Get().(*[readSize]byte)}
}

func (r *segmentReader) close() {
	readBuffers.Put(r.buffer)
	r.closeFile()
}

// closeFile makes the next read open the file again.
func (r *segmentReader) closeFile() {
	if r.file != nil {
		_ = r.file.Close() // The file was only read.
	}
	r.file = nil
}

// readAt fills data from offset on, and returns less of it if the file ends.
func (r *segmentReader) readAt(data []byte, offset uint64) ([]byte, error) {
	fileSize := r.buffers.copySuffix(r.id, data, offset)
	if fileSize == 0 {
		return data, nil
	}
	if r.file == nil {
		file, err := r.files.openFile(r.id)
		if err != nil {
			return nil, fmt.Errorf("read %s: %w", r.id, datadir.ClassifyReadError(err))
		}
		r.file = file
	}
	count, err := r.file.ReadAt(data[:fileSize], int64(offset))
	switch {
	case count == fileSize:
		return data, nil
	case count > 0 || errors.Is(err, io.EOF): // The records before an unreadable sector are still good.
		return data[:count], nil
	}
	return nil, fmt.Errorf("read %s: offset %d: %w", r.id, offset, datadir.ClassifyReadError(err))
}

func (r *segmentReader) newRecordError(offset uint64) error {
	return fmt.Errorf("read %s: record at offset %d: %w: truncated or checksum mismatch", r.id, offset, datadir.ErrCorrupt)
}

// scan visits the records from offset to end, until visit returns false. A payload is valid only during the call.
func (r *segmentReader) scan(offset, end uint64, visit func(offset uint64, payload []byte) bool) error {
	for offset < end {
		data, err := r.readAt(r.buffer[:min(readSize, end-offset)], offset)
		if err != nil {
			return err
		}
		payload := ParseRecord(r.id, offset, data)
		if payload == nil {
			return r.newRecordError(offset)
		}
		for ; payload != nil; payload = ParseRecord(r.id, offset, data) {
			if !visit(offset, payload) {
				return nil
			}
			size := RecordHeaderSize + len(payload)
			offset, data = offset+uint64(size), data[size:]
		}
	}
	return nil
}

// verify extends verified, which describes a prefix of the segment, to expected. After an error
// other than ErrHashMismatch, verified ends at the first bad record. visit may be nil.
func (r *segmentReader) verify(verified *Extent, expected Extent, visit func(payload []byte, hash network.Hash)) error {
	err := r.scan(verified.Size, expected.Size, func(_ uint64, payload []byte) bool {
		hash := r.addRecord(verified, payload)
		if visit != nil {
			visit(payload, hash)
		}
		return true
	})
	if err == nil && verified.RunningHash != expected.RunningHash {
		return fmt.Errorf("read %s: %w", r.id, ErrHashMismatch)
	} else if err == nil {
		verified.Count = expected.Count // One substitute can stand in for several records.
	}
	return err
}

// addRecord extends verified by a record, and returns that record's hash.
func (r *segmentReader) addRecord(verified *Extent, payload []byte) network.Hash {
	hash := verified.AddRecord(r.id.Kind, payload)
	if r.id.Kind == KindArchive {
		r.applyHashMask(verified, payload)
	}
	return hash
}

// verifySegment reads a whole segment, past any cache.
func (s *Store) verifySegment(id ID, expected Extent, visit func(payload []byte, hash network.Hash)) error {
	reader := s.newReader(id)
	defer reader.close()
	return reader.verify(&Extent{}, expected, visit)
}
