package roundlog

import (
	"errors"
	"fmt"

	"github.com/tuvalo-exchange/tuvalo/internal/protocol/roundset"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/datadir"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// scanChunkRounds bounds the buffer of a scan to 256 KiB.
const scanChunkRounds = 64 * roundsPerPage

// Recovery is what Open found in the segments that it read.
type Recovery struct {
	// Torn rounds were being written when the node stopped. That is normal.
	Torn roundset.Set
	// Damaged rounds had been synced. The disk or an operator changed them.
	Damaged roundset.Set
	// Headers lists the segment headers that were damaged and have been rewritten.
	Headers []datadir.Damage
}

// GetRecovery returns what Open found.
func (l *Log) GetRecovery() Recovery { return l.recovery }

type segmentFile struct {
	segment roundset.Range
	isFull  bool
	layout  layout
}

func (f segmentFile) getName() string { return f.layout.getSegmentName(f.segment, f.isFull) }

// listSegments returns the segment files in ascending order. If a segment has
// both names, as after a backup was copied over the directory, the open file is
// superseded.
func (l layout) listSegments(directory *datadir.Directory) (files, superseded []segmentFile, err error) {
	names, err := directory.ListFiles(l.prefix + subdirectory)
	// ".full" sorts before ".open".
	for _, name := range names {
		segment, isFull, valid := l.parseSegmentName(name)
		switch {
		case !valid:
		case len(files) > 0 && files[len(files)-1].segment == segment:
			superseded = append(superseded, segmentFile{segment, isFull, l})
		default:
			files = append(files, segmentFile{segment, isFull, l})
		}
	}
	return files, superseded, err
}

// segmentScan is the state of one segment file.
type segmentScan struct {
	headerError       error
	hasUnreadablePage bool
	// synced holds the rounds, of any segment, that are known to have been synced.
	synced roundset.Set
	// intact, torn and damaged are disjoint.
	intact, torn, damaged roundset.Set
	// unconfirmed holds the intact records that are not in synced.
	unconfirmed []Record
	// causes holds the error of each damaged round.
	causes map[network.Round]error
}

func scanSegment(directory *datadir.Directory, source segmentFile) (*segmentScan, error) {
	segment := source.segment
	file, err := directory.FS.Open(directory.Join(source.getName()))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	buffer := make([]byte, scanChunkRounds/roundsPerPage*pageSize)
	scan := &segmentScan{causes: map[network.Round]error{}}
	if err := readAt(file, buffer[:headerSize], 0, &scan.hasUnreadablePage); err != nil {
		return nil, err
	}
	scan.synced, scan.headerError = parseHeader(directory, buffer[:headerSize], segment)
	if errors.Is(scan.headerError, datadir.ErrNewerFormat) {
		return nil, scan.headerError
	}
	if source.isFull {
		scan.synced = scan.synced.Union(roundset.Set{segment})
	}
	var intact, torn, damaged []network.Round
	for first := segment.First; first <= segment.Last; first += scanChunkRounds {
		last, start := min(first+scanChunkRounds-1, segment.Last), getOffset(segment, first)
		if err := readAt(file, buffer[:getOffset(segment, last+1)-start], start, &scan.hasUnreadablePage); err != nil {
			return nil, err
		}
		for round := first; round <= last; round++ {
			record, err := parseRecord(directory, buffer[getOffset(segment, round)-start:][:recordSize], round)
			switch wasSynced := scan.synced.Contains(round); {
			case errors.Is(err, datadir.ErrNewerFormat):
				return nil, fmt.Errorf("round %d: %w", round, err)
			case err == nil:
				intact = append(intact, round)
				if !wasSynced {
					scan.unconfirmed = append(scan.unconfirmed, record)
				}
			case wasSynced:
				damaged = append(damaged, round)
				scan.causes[round] = err
			case errors.Is(err, ErrCorrupt):
				torn = append(torn, round)
			}
		}
	}
	scan.intact, scan.torn, scan.damaged = roundset.CollectRounds(intact), roundset.CollectRounds(torn), roundset.CollectRounds(damaged)
	return scan, nil
}

func (l *Log) recoverSegments() error {
	if err := l.directory.MakeDirectory(l.prefix + subdirectory); err != nil {
		return err
	}
	files, superseded, err := l.listSegments(l.directory)
	if err != nil {
		return err
	}
	for _, file := range superseded {
		if err := l.directory.RemoveFile(file.getName()); err != nil {
			return err
		}
	}
	var incomplete []segmentFile
	for _, file := range files {
		if !file.isFull {
			incomplete = append(incomplete, file)
			continue
		}
		l.namedFull = l.namedFull.Union(roundset.Set{file.segment})
		info, err := l.directory.FS.Stat(l.directory.Join(file.getName()))
		if err != nil {
			return err
		}
		if info.Size() < getOffset(file.segment, file.segment.Last+1) {
			incomplete = append(incomplete, file)
		} else {
			l.durable = l.durable.Union(roundset.Set{file.segment})
		}
	}
	var synced roundset.Set
	for _, file := range incomplete {
		scan, err := scanSegment(l.directory, file)
		if err != nil {
			return fmt.Errorf("read %s: %w", file.getName(), err)
		}
		if errors.Is(scan.headerError, ErrCorrupt) {
			l.recovery.Headers = append(l.recovery.Headers, datadir.NewDamage(file.getName(), scan.headerError))
		}
		l.recovery.Torn = l.recovery.Torn.Union(scan.torn)
		if scan.hasUnreadablePage {
			l.recordUnreadable(file.segment)
		}
		if err := l.adoptSegment(file.segment, scan); err != nil {
			return err
		}
		synced = synced.Union(scan.synced)
	}
	// The headers also name the rounds of other segments, which exposes a lost file.
	synced = synced.Subtract(l.durable)
	l.recovery.Damaged = synced
	l.damagedCount.Store(synced.Count())
	return nil
}

func (l *Log) adoptSegment(segment roundset.Range, scan *segmentScan) error {
	l.mutex.Lock()
	l.durable = l.durable.Union(scan.intact.Intersect(scan.synced))
	l.mutex.Unlock()
	if len(scan.unconfirmed) == 0 && !errors.Is(scan.headerError, ErrCorrupt) {
		return l.updateName(segment)
	}
	// An unconfirmed record may exist only in the page cache. An fsync alone is
	// not enough: after a failed fsync, Linux marks the unwritten pages clean.
	return l.commitRecords(segment, scan.unconfirmed)
}
