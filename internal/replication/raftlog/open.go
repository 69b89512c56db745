package raftlog

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tuvalo-exchange/tuvalo/internal/storage/datadir"
)

const (
	segmentSuffix = ".segment"
	temporaryName = "next.tmp"
)

// Create makes an empty log at path. The caller syncs the parent directory.
func Create(fileSystem vfs.FS, path string, metadata Metadata) error {
	if err := fileSystem.MkdirAll(path, 0o700); err != nil {
		return fmt.Errorf("create Raft log: %w", err)
	}
	l := &Log{fileSystem: fileSystem, path: path}
	return errors.Join(l.Reset(metadata, Position{}), l.Close())
}

// Open reads and checks the whole log at path and changes no file. Writes start
// a new segment whenever the current one has reached segmentSize bytes.
// datadir.IsLost is true of the error if the log is absent or damaged.
func Open(fileSystem vfs.FS, path string, segmentSize int64) (*Log, error) {
	l := &Log{fileSystem: fileSystem, path: path, segmentSize: segmentSize}
	if err := l.replaySegments(); err != nil {
		return nil, errors.Join(fmt.Errorf("open Raft log: %w", datadir.ClassifyReadError(err)), l.Close())
	}
	return l, nil
}

// listSegmentNumbers returns the numbers of the segment files in ascending order.
func (l *Log) listSegmentNumbers() (numbers []uint64, err error) {
	names, err := l.fileSystem.List(l.path)
	for _, name := range names {
		digits, isSegment := strings.CutSuffix(name, segmentSuffix)
		if number, err := strconv.ParseUint(digits, 10, 64); isSegment && err == nil {
			numbers = append(numbers, number)
		}
	}
	slices.Sort(numbers)
	return numbers, err
}

func (l *Log) replaySegments() error {
	numbers, err := l.listSegmentNumbers()
	if err != nil {
		return err
	}
	var buffer []byte
	for _, number := range numbers {
		if buffer, err = l.replaySegment(number, buffer); err != nil {
			return fmt.Errorf("%s: %w", l.fileSystem.PathBase(l.getSegmentPath(number)), err)
		}
	}
	if l.metadata.RaftID == 0 {
		return fmt.Errorf("no record: %w", datadir.ErrCorrupt)
	}
	if l.firstIndex != l.base.Index+1 {
		return fmt.Errorf("entries %d to %d are missing: %w", l.base.Index+1, l.firstIndex-1, datadir.ErrCorrupt)
	}
	return nil
}

// replaySegment indexes one segment. It returns buffer for reuse.
func (l *Log) replaySegment(number uint64, buffer []byte) ([]byte, error) {
	file, err := l.fileSystem.Open(l.getSegmentPath(number))
	if err != nil {
		return nil, err
	}
	current := &segment{number: number, file: file, size: segmentHeaderSize}
	l.segments = append(l.segments, current)
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	data := slices.Grow(buffer[:0], int(info.Size()))[:info.Size()]
	if _, err := io.ReadFull(file, data); err != nil {
		return nil, err
	}
	var previousSize int64
	if current.salt, previousSize, err = parseSegmentHeader(data); err != nil {
		return nil, err
	}
	if count := len(l.segments); count > 1 {
		if previous := l.segments[count-2]; previous.number != number-1 || previous.size != previousSize {
			return nil, fmt.Errorf("expected %d valid bytes in segment %d, found %d in segment %d: %w",
				previousSize, number-1, previous.size, previous.number, datadir.ErrCorrupt)
		}
	}
	for {
		r, end, isValid := parseRecord(data, int(current.size), current)
		if !isValid {
			break
		}
		l.indexRecord(&r, current)
		current.lastRecordOffset, current.size = current.size, int64(end)
	}
	for offset := int(current.size) + 1; offset < len(data); offset++ {
		distance := bytes.Index(data[offset:], current.salt[:])
		if distance < 0 {
			break
		}
		offset += distance
		if _, _, isValid := parseRecord(data, offset, current); isValid {
			return nil, fmt.Errorf("record at offset %d: %w", current.size, datadir.ErrCorrupt)
		}
	}
	return data, nil
}

// SyncRecovered makes what Open has read durable. A killed process leaves data
// that is readable but not synced, and Raft acknowledges whatever it can read.
func (l *Log) SyncRecovered() error {
	last := l.segments[len(l.segments)-1]
	file, err := l.fileSystem.OpenReadWrite(l.getSegmentPath(last.number), vfs.WriteCategoryUnspecified)
	if err == nil {
		err = errors.Join(last.rewriteLastRecord(file), file.Sync(), file.Close(), datadir.SyncDirectory(l.fileSystem, l.path))
	}
	if err != nil {
		return fmt.Errorf("sync recovered Raft log: %w", err)
	}
	return nil
}

// rewriteLastRecord makes the only record that may be unsynced dirty again. After
// a failed fsync Linux marks the unwritten pages clean, so a later fsync skips them.
func (s *segment) rewriteLastRecord(file vfs.File) error {
	if s.lastRecordOffset == 0 {
		return nil
	}
	data := make([]byte, s.size-s.lastRecordOffset)
	if _, err := file.ReadAt(data, s.lastRecordOffset); err != nil {
		return err
	}
	// The kernel may have evicted the clean pages since Open.
	if _, _, isValid := parseRecord(data, 0, s); !isValid {
		return fmt.Errorf("segment %d: record at offset %d changed while the log was being opened", s.number, s.lastRecordOffset)
	}
	_, err := file.WriteAt(data, s.lastRecordOffset)
	return err
}

func (l *Log) getSegmentPath(number uint64) string {
	return l.fileSystem.PathJoin(l.path, fmt.Sprintf("%012d%s", number, segmentSuffix))
}
