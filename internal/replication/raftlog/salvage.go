package raftlog

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tuvalo-exchange/tuvalo/internal/storage/datadir"
)

const (
	replacementName = "replacement.tmp"
	sectorSize      = 4 << 10
)

// Salvage returns the runs of consecutive intact records of a damaged log, oldest first.
// Each is a read-only Log. The term of its base is 0 if it is unknown. A lost record may
// have replaced entries, so only the last run is known to be part of the newest log.
func Salvage(fileSystem vfs.FS, path string) (runs []*Log, err error) {
	s := &salvager{owner: &Log{fileSystem: fileSystem, path: path}, hasGap: true}
	numbers, err := s.owner.listSegmentNumbers()
	for _, number := range numbers {
		if err = s.salvageSegment(number); err != nil {
			break
		}
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, errors.Join(fmt.Errorf("salvage Raft log: %w", err), s.owner.Close())
	}
	if len(s.runs) == 0 {
		return nil, s.owner.Close()
	}
	for _, run := range s.runs {
		if run.firstIndex != run.base.Index+1 {
			run.base = Position{Index: run.firstIndex - 1}
		}
	}
	s.runs[0].segments = s.owner.segments // Closing the runs closes each file once.
	s.runs[len(s.runs)-1].isEndUnreadable = s.isEndUnreadable
	return s.runs, nil
}

// IsEndUnreadable reports whether sectors that Salvage could not read may hold records after its last run, l.
func (l *Log) IsEndUnreadable() bool { return l.isEndUnreadable }

type salvager struct {
	// owner holds the open segments.
	owner *Log
	runs  []*Log
	// hasGap is true if a record may be missing before the next one.
	hasGap bool
	// isEndUnreadable is true if an unreadable sector may hold a record after the last intact one.
	isEndUnreadable bool
}

func (s *salvager) salvageSegment(number uint64) error {
	file, err := s.owner.fileSystem.Open(s.owner.getSegmentPath(number))
	if err != nil {
		return err
	}
	previous, current := &segment{}, &segment{number: number, file: file, size: segmentHeaderSize}
	if count := len(s.owner.segments); count > 0 {
		previous = s.owner.segments[count-1]
	}
	s.owner.segments = append(s.owner.segments, current)
	data, unreadableOffsets, err := readReadableSectors(file)
	if err != nil {
		return err
	}
	var previousSize int64
	current.salt, previousSize, err = parseSegmentHeader(data)
	if errors.Is(err, datadir.ErrNewerFormat) {
		return err
	}
	if s.hasGap = s.hasGap || err != nil || previous.number != number-1 || previous.size != previousSize; err != nil {
		current.salt = findSalt(data)
	}
	for offset := segmentHeaderSize; offset < len(data); {
		distance := bytes.Index(data[offset:], current.salt[:])
		if distance < 0 {
			break
		}
		offset += distance
		r, end, isValid := parseRecord(data, offset, current)
		if !isValid {
			offset++
			continue
		}
		if s.hasGap || int64(offset) != current.size {
			s.runs, s.hasGap = append(s.runs, &Log{}), false
		}
		s.runs[len(s.runs)-1].indexRecord(&r, current)
		offset, current.size, s.isEndUnreadable = end, int64(end), false
	}
	s.isEndUnreadable = s.isEndUnreadable || mayHideRecord(data, unreadableOffsets, current)
	return nil
}

// mayHideRecord reports whether one of the sectors at unreadableOffsets may belong to a record after the intact ones of current.
// If the bytes at current.size are readable and begin no record, later sectors are unused.
func mayHideRecord(data []byte, unreadableOffsets []int, current *segment) bool {
	end := int(current.size)
	beginsRecord := bytes.HasPrefix(data[min(end, len(data)):], current.salt[:])
	return slices.ContainsFunc(unreadableOffsets, func(offset int) bool {
		return offset+sectorSize > end && (beginsRecord || offset < end+len(current.salt))
	})
}

// findSalt returns the salt of a segment whose header is damaged. Only the first record can
// supply it: a later one may be entry data, or the old contents of a reused file.
func findSalt(data []byte) salt {
	if len(data) >= segmentHeaderSize+recordHeaderSize {
		candidate := &segment{salt: salt(data[segmentHeaderSize:])}
		if _, _, isValid := parseRecord(data, segmentHeaderSize, candidate); isValid {
			return candidate.salt
		}
	}
	return newSalt() // It matches no record.
}

// readReadableSectors returns zeros for the sectors that the disk cannot read, and their offsets.
func readReadableSectors(file vfs.File) (data []byte, unreadableOffsets []int, err error) {
	info, err := file.Stat()
	if err != nil {
		return nil, nil, err
	}
	data = make([]byte, info.Size())
	for offset := 0; offset < len(data); offset += sectorSize {
		_, err := file.ReadAt(data[offset:min(offset+sectorSize, len(data))], int64(offset))
		if err == nil {
			continue
		}
		if !errors.Is(datadir.ClassifyReadError(err), datadir.ErrCorrupt) {
			return nil, nil, err
		}
		unreadableOffsets = append(unreadableOffsets, offset)
	}
	return data, unreadableOffsets, nil
}

// Replace replaces the closed log at path, if any, with one that holds entries after base.
// After a crash, either the old log is unchanged or the new one is Salvage's last run.
func Replace(fileSystem vfs.FS, path string, metadata Metadata, base Position, entries []*raftpb.Entry) error {
	old := &Log{fileSystem: fileSystem, path: path}
	replacement := &Log{fileSystem: fileSystem, path: fileSystem.PathJoin(path, replacementName), segmentSize: math.MaxInt64}
	var numbers []uint64
	err := replacement.writeWhole(metadata, base, entries)
	if err == nil {
		numbers, err = old.listSegmentNumbers()
	}
	if err == nil {
		// The gap in the numbers makes Open fail until the old segments are gone.
		err = fileSystem.Rename(replacement.getSegmentPath(1), old.getSegmentPath(slices.Max(append(numbers, 0))+2))
	}
	for _, number := range numbers {
		if err == nil {
			err = datadir.SyncDirectory(fileSystem, path)
		}
		if err == nil {
			err = fileSystem.Remove(old.getSegmentPath(number))
		}
	}
	if err == nil {
		err = errors.Join(fileSystem.RemoveAll(replacement.path), datadir.SyncDirectory(fileSystem, path))
	}
	if err != nil {
		return fmt.Errorf("replace Raft log: %w", err)
	}
	return nil
}

func (l *Log) writeWhole(metadata Metadata, base Position, entries []*raftpb.Entry) error {
	// Even the largest entries then fit a record's size field.
	const entriesPerRecord = 256
	if err := errors.Join(l.fileSystem.RemoveAll(l.path), l.fileSystem.MkdirAll(l.path, 0o700)); err != nil {
		return err
	}
	err := l.Reset(metadata, base)
	for part := range slices.Chunk(entries, entriesPerRecord) {
		if err == nil {
			err = l.Append(metadata, part)
		}
	}
	if err == nil {
		// Damage to a last record looks like a torn tail, so that record holds no entry.
		err = l.Append(metadata, nil)
	}
	return errors.Join(err, l.Close())
}
