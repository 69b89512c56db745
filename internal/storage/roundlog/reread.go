package roundlog

import (
	"fmt"
	"slices"

	"github.com/tuvalo-exchange/tuvalo/internal/protocol/roundset"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/datadir"
)

// recordUnreadable makes RereadSegments scan segment.
func (l *Log) recordUnreadable(segment roundset.Range) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if !slices.Contains(l.unreadable, segment) {
		l.unreadable = append(l.unreadable, segment)
	}
}

// RereadSegments scans the segments in which a read has failed, and returns their intact rounds to GetRanges.
// The errors may have passed, and no peer may be able to supply those rounds.
func (l *Log) RereadSegments() error {
	l.mutex.Lock()
	segments := l.unreadable
	l.unreadable = nil
	l.mutex.Unlock()
	for _, segment := range segments {
		if err := l.rereadSegment(segment); err != nil {
			return err
		}
	}
	return nil
}

func (l *Log) rereadSegment(segment roundset.Range) error {
	if err := l.checkUsable(); err != nil {
		return err
	}
	l.nameMutex.RLock()
	file := segmentFile{segment, l.namedFull.Contains(segment.First), l.layout}
	l.nameMutex.RUnlock()
	// A failing disk can be slow, so the scan holds no lock. The file may therefore have been renamed.
	scan, err := scanSegment(l.directory, file)
	if datadir.IsLost(datadir.ClassifyReadError(err)) {
		l.recordUnreadable(segment)
		return nil
	} else if err != nil {
		return fmt.Errorf("read %s: %w", file.getName(), err)
	}
	if scan.hasUnreadablePage {
		l.recordUnreadable(segment)
	}
	l.syncMutex.Lock()
	defer l.syncMutex.Unlock()
	scan.unconfirmed = slices.DeleteFunc(scan.unconfirmed, func(record Record) bool { return l.hasRound(record.Release.Round) })
	return l.adoptSegment(segment, scan)
}
