package raftlog

import (
	"errors"
	"fmt"
	"slices"

	"github.com/tuvalo-exchange/tuvalo/internal/storage/datadir"
)

// A spare is a fully written file that becomes the next segment. Overwriting it
// changes no file system metadata, which halves the time of an fsync. Its old
// contents are harmless, because the new segment has another salt.

const (
	maxSpareCount = 4
	// zeroWriteSize is one page. Linux caches a larger write as one unit, and every later append into
	// that unit would count all of it as dirty. See journal/replication-pacing.md.
	zeroWriteSize = 4 << 10
	zeroSyncSize  = 1 << 20
)

// Maintain recycles or deletes the segments that hold only durably dropped
// entries, and prepares a spare for a busy log. One goroutine calls it.
func (l *Log) Maintain() error {
	for obsolete := l.takeObsoleteSegment(); obsolete != nil; obsolete = l.takeObsoleteSegment() {
		if err := l.retireSegment(obsolete); err != nil {
			return fmt.Errorf("remove Raft log segment %d: %w", obsolete.number, err)
		}
	}
	l.mutex.Lock()
	isSpareNeeded := len(l.spares) == 0 && l.segments[len(l.segments)-1].size > l.segmentSize/8
	l.mutex.Unlock()
	if !isSpareNeeded {
		return nil
	}
	path := l.findFreeSparePath()
	if err := l.writeZeros(path); err != nil {
		return fmt.Errorf("prepare Raft log segment: %w", err)
	}
	l.addSpare(path)
	return nil
}

func (l *Log) takeObsoleteSegment() *segment {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	oldest := l.segments[0]
	// A later segment must hold the current metadata.
	hasSuccessor := slices.ContainsFunc(l.segments[1:], func(s *segment) bool { return s.size > segmentHeaderSize })
	if !hasSuccessor || oldest.maxIndex > l.durableBaseIndex {
		return nil
	}
	l.segments = l.segments[1:]
	return oldest
}

// retireSegment syncs the directory each time: a power loss must leave no gap in
// the segment numbers, and no reused file under its old name.
func (l *Log) retireSegment(obsolete *segment) error {
	path, sparePath := l.getSegmentPath(obsolete.number), l.findFreeSparePath()
	if sparePath == "" || obsolete.size < l.segmentSize {
		return errors.Join(obsolete.file.Close(), l.fileSystem.Remove(path), datadir.SyncDirectory(l.fileSystem, l.path))
	}
	if err := errors.Join(obsolete.file.Close(), l.fileSystem.Rename(path, sparePath), datadir.SyncDirectory(l.fileSystem, l.path)); err != nil {
		return err
	}
	l.addSpare(sparePath)
	return nil
}

// findFreeSparePath returns "" if there are enough spares. The names are fixed, so
// the spares of an earlier run are replaced and do not accumulate.
func (l *Log) findFreeSparePath() string {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for number := range maxSpareCount {
		if path := l.fileSystem.PathJoin(l.path, fmt.Sprintf("spare-%d", number)); !slices.Contains(l.spares, path) {
			return path
		}
	}
	return ""
}

func (l *Log) addSpare(path string) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.spares = append(l.spares, path)
}

// writeZeros syncs small chunks, so that an append never queues behind a large one.
func (l *Log) writeZeros(path string) error {
	file, err := l.fileSystem.Create(path, datadir.CategoryBulk)
	if err != nil {
		return err
	}
	zeros := make([]byte, zeroWriteSize)
	for size := int64(0); size < l.segmentSize && err == nil; {
		size += zeroWriteSize
		if _, err = file.Write(zeros); err == nil && (size%zeroSyncSize == 0 || size >= l.segmentSize) {
			err = file.SyncData()
		}
	}
	return errors.Join(err, file.Close())
}
