package roundlog

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tuvalo-exchange/tuvalo/internal/protocol/roundset"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/datadir"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// MaxReadCount bounds the count of ReadRange and Scrub.
const MaxReadCount = 1 << 16

// Get returns a synced round, with one read. The first call that finds the
// record damaged returns ErrCorrupt; later calls return ErrNotFound.
func (l *Log) Get(round network.Round) (Record, error) {
	if err := l.checkUsable(); err != nil {
		return Record{}, err
	}
	if !l.hasRound(round) {
		return Record{}, fmt.Errorf("read round %d: %w", round, ErrNotFound)
	}
	var result Record
	damaged, err := l.readDurable(roundset.Set{{First: round, Last: round}}, func(record Record) { result = record })
	if err == nil && len(damaged) > 0 {
		err = fmt.Errorf("read round %d: %w", round, ErrCorrupt)
	}
	return result, err
}

// ReadRange returns the synced, intact records among the count rounds from
// first, in ascending order, with one read for each segment. It skips holes and
// damaged records, so the result is not necessarily consecutive.
func (l *Log) ReadRange(first network.Round, count int) ([]Record, error) {
	held, err := l.selectDurable(first, count)
	if err != nil {
		return nil, err
	}
	records := make([]Record, 0, held.Count())
	if _, err := l.readDurable(held, func(record Record) { records = append(records, record) }); err != nil {
		return nil, err
	}
	return records, nil
}

// Scrub checks up to count rounds after those of the previous call and returns
// the damaged ones, which have left GetRanges. It wraps around at the end. The
// first call starts at a random round, so that restarts starve no part of the log.
func (l *Log) Scrub(count int) (damaged roundset.Set, err error) {
	l.mutex.Lock()
	first := l.scrubCursor
	if len(l.durable) > 0 {
		lowest, highest := l.durable[0].First, l.durable[len(l.durable)-1].Last
		if first == 0 {
			first = lowest + rand.N(highest-lowest+1)
		}
		if first > highest {
			first = lowest
		}
		first = max(first, l.durable[l.durable.FindIndex(first)].First)
		l.scrubCursor = first + network.Round(min(max(count, 0), MaxReadCount))
	}
	l.mutex.Unlock()
	held, err := l.selectDurable(first, count)
	if err != nil {
		return nil, err
	}
	return l.readDurable(held, func(Record) {})
}

func (l *Log) selectDurable(first network.Round, count int) (roundset.Set, error) {
	if err := l.checkUsable(); err != nil {
		return nil, err
	}
	if count < 0 || count > MaxReadCount {
		return nil, fmt.Errorf("read rounds from %d: count %d is outside 0 to %d", first, count, MaxReadCount)
	}
	if count == 0 || first > roundset.MaxRound {
		return nil, nil
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.durable.IntersectRange(roundset.Range{First: first, Last: first + network.Round(count) - 1}), nil
}

// readDurable passes the intact records of held to visit and drops the others.
func (l *Log) readDurable(held roundset.Set, visit func(Record)) (damaged roundset.Set, err error) {
	for len(held) > 0 {
		segment, hasUnreadablePage := l.getSegment(held[0].First), false
		segmentDamage, err := l.readSegment(segment, held.IntersectRange(segment), visit, &hasUnreadablePage)
		if err != nil {
			return nil, err
		}
		for _, r := range segmentDamage {
			l.dropRounds(r)
			damaged = damaged.Union(roundset.Set{r})
		}
		// This follows the drop, which would otherwise undo a concurrent RereadSegments.
		if hasUnreadablePage {
			l.recordUnreadable(segment)
		}
		if len(segmentDamage) > 0 {
			if err := l.updateName(segment); err != nil {
				return nil, err
			}
		}
		held = held.Subtract(roundset.Set{segment})
	}
	return damaged, nil
}

func (l *Log) readSegment(
	segment roundset.Range, held roundset.Set, visit func(Record), hasUnreadablePage *bool,
) (damaged roundset.Set, err error) {
	l.nameMutex.RLock()
	name := l.getCurrentName(segment)
	file, err := l.directory.FS.Open(l.directory.Join(name))
	l.nameMutex.RUnlock()
	if errors.Is(err, datadir.ErrNotFound) {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		return l.durable.IntersectRange(segment), nil
	}
	if err != nil {
		return nil, fmt.Errorf("read %s: %w", name, err)
	}
	defer file.Close()
	start := getOffset(segment, held[0].First)
	buffer := make([]byte, getOffset(segment, held[len(held)-1].Last)+recordSize-start)
	if err := readAt(file, buffer, start, hasUnreadablePage); err != nil {
		return nil, fmt.Errorf("read %s: %w", name, err)
	}
	var damagedRounds []network.Round
	for _, r := range held {
		for round := r.First; round <= r.Last; round++ {
			record, err := parseRecord(l.directory, buffer[getOffset(segment, round)-start:][:recordSize], round)
			switch {
			case err == nil:
				visit(record)
			case errors.Is(err, datadir.ErrNewerFormat):
				return nil, fmt.Errorf("read %s: round %d: %w", name, round, err)
			default:
				damagedRounds = append(damagedRounds, round)
			}
		}
	}
	return roundset.CollectRounds(damagedRounds), nil
}

// readAt fills buffer from offset. Bytes past the end of the file, and pages
// that the disk cannot read, become zeros. The latter set hasUnreadablePage.
func readAt(file vfs.File, buffer []byte, offset int64, hasUnreadablePage *bool) error {
	byteCount, err := file.ReadAt(buffer, offset)
	if err == nil || errors.Is(err, io.EOF) {
		clear(buffer[byteCount:])
		return nil
	}
	if !errors.Is(datadir.ClassifyReadError(err), ErrCorrupt) {
		return err
	}
	if offset%pageSize+int64(len(buffer)) <= pageSize {
		clear(buffer)
		*hasUnreadablePage = true
		return nil
	}
	for len(buffer) > 0 {
		size := min(int64(len(buffer)), pageSize-offset%pageSize)
		if err := readAt(file, buffer[:size], offset, hasUnreadablePage); err != nil {
			return err
		}
		buffer, offset = buffer[size:], offset+size
	}
	return nil
}
