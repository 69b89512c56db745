// Package roundlog stores finished rounds as fixed-size records at offsets
// computed from the round number. Rounds may arrive in any order and leave holes.
//
// A segment file holds 14,336 consecutive rounds and is named after the first:
//
//	page 0:      "TUVR" | version (4) | first round (8) | count (4) | synced ranges | CRC-32C (4) at 508
//	pages 1...:  14 records | 64 zero bytes
//	record:      version (4) | round (8) | epoch (8) | key (96) | signature (96) |
//	             held-at (8) | attestation (64) | CRC-32C (4)
//	then:        two slots for attachments (attachment.go)
//
// The suffix is ".full" once every round of the segment is synced, and ".open"
// otherwise. Open reads only the open segments, so there is no index that could
// disagree with the records. The header is rewritten after each fsync. It never
// claims more than was synced, which tells a torn write from damage.
//
// Invariants:
//   - Readers see only synced records, so nothing unsaved can be sent.
//   - A synced, intact record is never overwritten.
//   - A record that fails its checksum leaves GetRanges and can be stored again.
//   - No lock that Put or a reader needs is held during an fsync.
//
// An invalid record is a torn write outside the synced ranges, and damage inside them; EIO is damage too.
// Either way the round becomes a hole. Open syncs a valid record outside those ranges again, because it may
// be only in the page cache. Damage in a full segment is found by a read or by Scrub. A round that was
// only unreadable returns with RereadSegments.
//
// Limits:
//   - A disk that does not write 512-byte sectors atomically can destroy the 13 other records of the page in
//     flight. They are detected and fetched again.
//   - Damage to the records of the last fsync before a power loss can be classified as a torn write.
//   - The loss of the newest segments looks like a node that was stopped earlier.
//   - A round that is fetched again gets a new attestation, with a later held-at time.
package roundlog

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tuvalo-exchange/tuvalo/internal/protocol/roundset"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/datadir"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// Errors that callers distinguish with errors.Is.
var (
	// ErrNotFound marks a round that is not stored or not yet synced.
	ErrNotFound = errors.New("round is not stored")
	// ErrCorrupt marks a stored round that a read found damaged.
	ErrCorrupt = datadir.ErrCorrupt
	// ErrClosed marks a call after Close.
	ErrClosed = errors.New("round log is closed")
)

// MaxPendingRecords bounds the records that wait for Sync.
const MaxPendingRecords = 1 << 15

// Record is one finished round.
type Record struct {
	Release network.Release
	// HeldAtMillis and Attestation are this node's attestation. Attestation is
	// zero at a gateway and outside the round's committee.
	HeldAtMillis uint64
	Attestation  network.Signature
}

// Log is an open round log. It is safe for concurrent use. It keeps no file
// open between calls.
type Log struct {
	directory *datadir.Directory
	layout
	recovery     Recovery
	damagedCount atomic.Uint64
	closed       atomic.Bool

	// Lock order: syncMutex, nameMutex, mutex.

	// syncMutex serialises Sync.
	syncMutex        sync.Mutex
	attachmentSource AttachmentSource
	attachmentCount  int

	// nameMutex keeps a segment's name stable while it is being opened.
	nameMutex sync.RWMutex
	// namedFull holds the rounds of the segments whose suffix is ".full".
	namedFull roundset.Set

	// mutex is never held during I/O.
	mutex       sync.Mutex
	durable     roundset.Set
	pending     map[network.Round]Record
	scrubCursor network.Round
	// unreadable holds the segments in which a read has failed since their last RereadSegments.
	unreadable []roundset.Range
}

// Open opens or creates the round log of directory and recovers it.
func Open(directory *datadir.Directory) (*Log, error) { return openLog(directory, defaultLayout) }

// OpenLocks is Open for the releases of auction locks, whose numbers are the rounds.
func OpenLocks(directory *datadir.Directory) (*Log, error) { return openLog(directory, lockLayout) }

func openLog(directory *datadir.Directory, layout layout) (*Log, error) {
	l := &Log{directory: directory, layout: layout, pending: map[network.Round]Record{}}
	if err := l.recoverSegments(); err != nil {
		return nil, fmt.Errorf("open round log: %w", err)
	}
	return l, nil
}

func (l *Log) checkUsable() error {
	if l.closed.Load() {
		return ErrClosed
	}
	return l.directory.GetFailure()
}

// Put queues records for the next Sync. It ignores a round that is already
// stored or queued, so the first attestation of a round stands. It does no I/O,
// except that it calls Sync itself when MaxPendingRecords are queued.
func (l *Log) Put(records ...Record) error {
	if err := l.checkUsable(); err != nil {
		return err
	}
	for index := range records {
		if err := checkRound(records[index].Release.Round); err != nil {
			return fmt.Errorf("store round: %w", err)
		}
	}
	l.mutex.Lock()
	for _, record := range records {
		round := record.Release.Round
		if _, queued := l.pending[round]; !queued && !l.durable.Contains(round) {
			l.pending[round] = record
		}
	}
	isFull := len(l.pending) >= MaxPendingRecords
	l.mutex.Unlock()
	if isFull {
		return l.Sync()
	}
	return nil
}

// Sync makes all earlier Puts durable and visible. It issues one fsync for each
// segment that they touch, and one more if it creates a segment.
func (l *Log) Sync() error {
	l.syncMutex.Lock()
	defer l.syncMutex.Unlock()
	if err := l.checkUsable(); err != nil {
		return err
	}
	l.mutex.Lock()
	batch := l.pending
	l.pending = map[network.Round]Record{}
	// A round that was put again during the previous fsync is durable by now.
	maps.DeleteFunc(batch, func(round network.Round, _ Record) bool { return l.durable.Contains(round) })
	l.mutex.Unlock()

	// The highest segment goes first, so that a live round does not wait for a backfill.
	for rounds := slices.Sorted(maps.Keys(batch)); len(rounds) > 0; {
		segment := l.getSegment(rounds[len(rounds)-1])
		start, _ := slices.BinarySearch(rounds, segment.First)
		records := make([]Record, 0, len(rounds)-start)
		for _, round := range rounds[start:] {
			records = append(records, batch[round])
		}
		if err := l.commitRecords(segment, records); err != nil {
			return err
		}
		rounds = rounds[:start]
	}
	return nil
}

// commitRecords writes and syncs ascending records of one segment.
func (l *Log) commitRecords(segment roundset.Range, records []Record) error {
	l.nameMutex.RLock()
	name := l.getCurrentName(segment)
	file, err := l.directory.FS.OpenReadWrite(l.directory.Join(name), vfs.WriteCategoryUnspecified)
	l.nameMutex.RUnlock()
	if err == nil {
		err = errors.Join(l.writeSegment(file, segment, records), file.Close())
	}
	if err != nil {
		return l.directory.RecordFailure(fmt.Errorf("write %s: %w", name, err))
	}
	return l.updateName(segment)
}

func (l *Log) writeSegment(file vfs.File, segment roundset.Range, records []Record) error {
	info, err := file.Stat()
	if err != nil {
		return err
	}
	isNew := info.Size() == 0
	if isNew {
		// If the segment had durable rounds, its file was deleted while the node ran.
		l.dropRounds(segment)
	}
	rounds := make([]network.Round, len(records))
	for index := range records {
		rounds[index] = records[index].Release.Round
	}
	written := roundset.CollectRounds(rounds)
	for _, run := range written {
		start := getOffset(segment, run.First)
		buffer := make([]byte, getOffset(segment, run.Last+1)-start)
		for round := run.First; round <= run.Last; round++ {
			encodeRecord(l.directory, buffer[getOffset(segment, round)-start:][:recordSize], &records[0])
			records = records[1:]
		}
		if _, err := datadir.WriteOverDamage(file, buffer, start); err != nil {
			return err
		}
	}
	markAttachmentSynced, err := l.writeAttachment(file, segment)
	if err != nil {
		return err
	}
	if err := file.SyncData(); err != nil {
		return err
	}
	if isNew {
		if err := l.directory.SyncDirectory(l.prefix + subdirectory); err != nil {
			return err
		}
	}
	markAttachmentSynced()
	l.mutex.Lock()
	l.durable = l.durable.Union(written)
	header := encodeHeader(l.directory, segment, l.durable)
	l.mutex.Unlock()
	// The header becomes durable with the next fsync or the kernel's write-back.
	_, err = datadir.WriteOverDamage(file, header, 0)
	return err
}

// getCurrentName requires nameMutex.
func (l *Log) getCurrentName(segment roundset.Range) string {
	return l.getSegmentName(segment, l.namedFull.Contains(segment.First))
}

// updateName gives segment the suffix that matches its durable rounds. The
// rename needs no fsync: a stale ".open" costs one scan, and a stale ".full"
// advertises a damaged record only until it is read again.
func (l *Log) updateName(segment roundset.Range) error {
	l.nameMutex.Lock()
	defer l.nameMutex.Unlock()
	l.mutex.Lock()
	isFull := l.durable.ContainsRange(segment)
	l.mutex.Unlock()
	if isFull == l.namedFull.Contains(segment.First) {
		return nil
	}
	oldName := l.getSegmentName(segment, !isFull)
	err := l.directory.FS.Rename(l.directory.Join(oldName), l.directory.Join(l.getSegmentName(segment, isFull)))
	if err != nil && !errors.Is(err, datadir.ErrNotFound) {
		return l.directory.RecordFailure(fmt.Errorf("rename %s: %w", oldName, err))
	}
	if isFull {
		l.namedFull = l.namedFull.Union(roundset.Set{segment})
	} else {
		l.namedFull = l.namedFull.Subtract(roundset.Set{segment})
	}
	return nil
}

// dropRounds removes damaged rounds from the durable set.
func (l *Log) dropRounds(damaged roundset.Range) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.damagedCount.Add(l.durable.IntersectRange(damaged).Count())
	l.durable = l.durable.Subtract(roundset.Set{damaged})
}

// GetRanges returns the synced rounds that are not known to be damaged, as
// ascending ranges that do not touch. It shrinks when a read finds damage.
func (l *Log) GetRanges() roundset.Set {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.Clone(l.durable)
}

// hasRound reports whether GetRanges contains round.
func (l *Log) hasRound(round network.Round) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.durable.Contains(round)
}

// GetDamagedCount returns the number of synced rounds that Open and all later
// reads have found damaged.
func (l *Log) GetDamagedCount() uint64 { return l.damagedCount.Load() }

// Close syncs the queued records. Later calls fail with ErrClosed.
func (l *Log) Close() error {
	if l.closed.Load() {
		return nil
	}
	defer l.closed.Store(true)
	return l.Sync()
}
