// Package anchorstore keeps a registry node's copies of all nodes' countersignatures, and the rounds that the node denies.
//
// A record goes to a write-ahead log, with one fsync for all that have arrived during the previous write, and stays in
// memory. Flush moves it to the segment file of its market and round (segments.go), and Prune removes whole segments.
//
// Invariants:
//   - The store keeps the first copy of each signer, market and round, so a liar displaces nothing. Copies are not verified.
//   - Entry.IsRecorded is false for every round whose records the store is known to have lost, removed or never had.
//
// A full disk can last for hours, and must not leave all those rounds unanchored. Records then count as synced once they
// are in memory, and the store removes its manifest, so that after a crash it claims to have recorded no earlier round.
package anchorstore

import (
	"context"
	"encoding/binary"
	"fmt"
	"log/slog"
	"slices"
	"sync"

	"github.com/tuvalo-exchange/tuvalo/internal/protocol/anchor"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/roundset"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/setkey"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/datadir"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/framelog"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const (
	// Subdirectory holds all files of the store.
	Subdirectory = "anchors"
	// maxQueueLength bounds the records that wait for a hung disk to 5 MB.
	maxQueueLength = 1 << 14
)

// Record is a copy or, if Denied.Last is not 0, the node's denial of a range of rounds.
// A frame of the log holds the fields of its records in order, big-endian.
type Record struct {
	MarketID network.Hash
	Copy     anchor.Copy
	Denied   roundset.Range
}

// IsDenial reports whether Denied is set instead of Copy.
func (r *Record) IsDenial() bool { return r.Denied.Last != 0 }

// Entry is what the store has of one market's round.
type Entry struct {
	// Copies are synced, and QueuedCopies are not yet.
	Copies, QueuedCopies []anchor.Copy
	// IsDenied is set once the node's denial is synced.
	IsDenied bool
	// IsRecorded is set if the entry has every copy that the node has ever synced, unless its disk is a restored backup.
	IsRecorded bool
}

// FindCopy returns the countersignature of signer, whether it is synced or queued.
func (e Entry) FindCopy(signer network.Identity) (_ anchor.Countersignature, found bool) {
	return findCopy(slices.Concat(e.Copies, e.QueuedCopies), signer)
}

func findCopy(copies []anchor.Copy, signer network.Identity) (_ anchor.Countersignature, found bool) {
	for _, copied := range copies {
		if copied.Signer == signer {
			return copied.Countersignature, true
		}
	}
	return anchor.Countersignature{}, false
}

// appendCopy adds copied to the copies of its round, unless they have one of its signer.
func appendCopy(copies []anchor.Copy, copied anchor.Copy) []anchor.Copy {
	if _, found := findCopy(copies, copied.Signer); found {
		return copies
	}
	return append(slices.Clip(copies), copied)
}

// marketTable holds the records of one market that are in memory.
type marketTable struct {
	copies, queuedCopies map[network.Round][]anchor.Copy
	denied               roundset.Set
	// unflushed holds the rounds with records that their segments lack.
	unflushed roundset.Set
}

// Store is safe for concurrent use, but only one goroutine may call SaveManifest, Flush, Prune and Scrub.
type Store struct {
	directory *datadir.Directory
	log       *framelog.Log
	segments  *segmentFiles

	// syncMutex is held from a frame's write until its records are in markets. It precedes mutex.
	syncMutex sync.Mutex
	// stream labels the frames since the last Flush began.
	stream framelog.Stream

	mutex   sync.Mutex
	queue   []Record
	markets map[network.Hash]*marketTable
	// hasUnloggedRecord is set if a full disk has left a record only in memory since the last Flush began.
	hasUnloggedRecord bool
	// All records from firstLiveRound on were added to this process, and those from firstKeptRound on are still in markets.
	firstLiveRound, firstKeptRound network.Round
}

func decodeRecords(payload []byte) ([]Record, error) {
	size := binary.Size(Record{})
	if len(payload)%size != 0 {
		return nil, fmt.Errorf("payload has %d bytes, expected a multiple of %d", len(payload), size)
	}
	records := make([]Record, len(payload)/size)
	_, err := binary.Decode(payload, binary.BigEndian, records)
	return records, err
}

// Open recovers the store of directory. Damage costs records, and fails no call.
func Open(directory *datadir.Directory, logger *slog.Logger) (_ *Store, err error) {
	s := &Store{directory: directory, markets: map[network.Hash]*marketTable{}, firstLiveRound: roundset.MaxRound}
	s.log, err = framelog.Open(directory, Subdirectory, func(stream framelog.Stream, payload []byte) error {
		records, err := decodeRecords(payload)
		s.stream = max(s.stream, stream+1)
		s.applyRecords(records)
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("open the log of countersignatures: %w", err)
	}
	s.segments, err = openSegmentFiles(directory, logger, len(s.log.GetDamage()) > 0)
	return s, err
}

// Verify returns the damage in a stopped node's store.
func Verify(directory *datadir.Directory) ([]datadir.Damage, error) {
	logDamage, err := framelog.Verify(directory, Subdirectory, func(_ framelog.Stream, payload []byte) error {
		_, err := decodeRecords(payload)
		return err
	})
	if err != nil {
		return nil, err
	}
	fileDamage, err := datadir.VerifyFiles(directory, Subdirectory)
	return append(logDamage, fileDamage...), err
}

// SetFirstLiveRound tells the store the first round of which no earlier process can have had a record.
func (s *Store) SetFirstLiveRound(round network.Round) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.firstLiveRound = round
	s.segments.startRecording(round)
}

// getTable requires the mutex.
func (s *Store) getTable(marketID network.Hash) *marketTable {
	if s.markets[marketID] == nil {
		s.markets[marketID] = &marketTable{copies: map[network.Round][]anchor.Copy{}, queuedCopies: map[network.Round][]anchor.Copy{}}
	}
	return s.markets[marketID]
}

// Add queues record for Sync, and reports whether it counts as synced already. It does no I/O. It ignores
// a copy that differs from its signer's first one of the round, and all but the node's own copies while the queue is full.
func (s *Store) Add(record Record) (isSynced bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	table, round := s.getTable(record.MarketID), record.Copy.Offer.Round
	if first, found := findCopy(table.copies[round], record.Copy.Signer); found {
		return first == record.Copy.Countersignature
	}
	if s.directory.IsFull() {
		s.applyRecords([]Record{record})
		s.hasUnloggedRecord = true
		return true
	}
	if _, isQueued := findCopy(table.queuedCopies[round], record.Copy.Signer); isQueued {
		return false
	} else if len(s.queue) >= maxQueueLength && record.Copy.Signer != s.directory.Self {
		return false
	}
	if s.queue = append(s.queue, record); !record.IsDenial() {
		table.queuedCopies[round] = appendCopy(table.queuedCopies[round], record.Copy)
	}
	return false
}

// Sync makes the queued records durable, and returns them.
func (s *Store) Sync() ([]Record, error) {
	s.syncMutex.Lock()
	defer s.syncMutex.Unlock()
	s.mutex.Lock()
	records := s.queue
	s.queue = nil
	s.mutex.Unlock()
	if len(records) == 0 {
		return nil, nil
	}
	payload, err := binary.Append(nil, binary.BigEndian, records)
	if err != nil {
		return nil, err
	}
	// Frames are pruned by their stream, because a record may be of any round.
	if err := s.log.Commit(s.stream, network.Round(s.stream), payload); err != nil {
		return nil, err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.applyRecords(records)
	return records, nil
}

// applyRecords requires the mutex.
func (s *Store) applyRecords(records []Record) {
	for _, record := range records {
		table, round := s.getTable(record.MarketID), record.Copy.Offer.Round
		rounds := roundset.New(round, round)
		if record.IsDenial() {
			rounds = roundset.New(record.Denied.First, record.Denied.Last)
			table.denied = table.denied.Union(rounds)
		} else {
			table.copies[round] = appendCopy(table.copies[round], record.Copy)
			queued := slices.DeleteFunc(slices.Clone(table.queuedCopies[round]), func(copied anchor.Copy) bool { return copied == record.Copy })
			if table.queuedCopies[round] = queued; len(queued) == 0 {
				delete(table.queuedCopies, round)
			}
		}
		table.unflushed = table.unflushed.Union(rounds)
	}
}

// Read returns the entry of each of rounds, which the caller must not modify. It reads no file for a recent round.
// If a file is unreadable or ctx ends, its rounds have only the records in memory, and are not IsRecorded.
func (s *Store) Read(ctx context.Context, marketID network.Hash, rounds ...network.Round) []Entry {
	entries := make([]Entry, len(rounds))
	// Memory is read before the segments, so that a concurrent Flush hides no record.
	s.mutex.Lock()
	table, firstInMemory := s.markets[marketID], max(s.firstLiveRound, s.firstKeptRound)
	for index, round := range rounds {
		if table != nil {
			entries[index] = Entry{Copies: table.copies[round], QueuedCopies: table.queuedCopies[round], IsDenied: table.denied.Contains(round)}
		}
	}
	s.mutex.Unlock()
	for index, round := range rounds {
		entry := &entries[index]
		if setkey.GetRound(round) >= firstInMemory {
			entry.IsRecorded = true
		} else if stored, err := s.segments.readSegment(ctx, getSegmentKey(marketID, round)); err == nil {
			for _, copied := range stored.copies[round] {
				entry.Copies = appendCopy(entry.Copies, copied)
			}
			entry.IsDenied, entry.IsRecorded = entry.IsDenied || stored.denied.Contains(round), s.segments.isRecorded(marketID, round)
		}
	}
	return entries
}

// ListRecentCopies returns the synced copies of round that are in memory, which the caller must not modify. It does no I/O.
func (s *Store) ListRecentCopies(marketID network.Hash, round network.Round) []anchor.Copy {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.getTable(marketID).copies[round]
}

// SaveManifest makes the next process find the rounds IsRecorded that this one does, or none while the disk lacks any record.
// It does no I/O unless that has changed.
func (s *Store) SaveManifest() error {
	s.mutex.Lock()
	hasUnloggedRecord := s.hasUnloggedRecord
	s.mutex.Unlock()
	if hasUnloggedRecord || s.directory.IsFull() {
		return s.segments.removeManifest()
	}
	return s.segments.saveManifest()
}

// Flush writes the synced records to their segments, empties the log, and frees the memory of the rounds before firstKept.
// With a full disk it writes nothing, and gives up only the records of the rounds before firstKeptIfFull.
func (s *Store) Flush(firstKept, firstKeptIfFull network.Round) error {
	if s.directory.IsFull() {
		s.evictRounds(firstKeptIfFull, true)
		return nil
	}
	stream, additions := s.takeUnflushed()
	for key, addition := range additions {
		if err := s.segments.extendSegment(key, addition); err != nil {
			return err
		}
	}
	s.evictRounds(firstKept, false)
	return s.log.Prune(network.Round(stream))
}

// takeUnflushed returns what the segments lack of the frames up to those of lastStream.
func (s *Store) takeUnflushed() (lastStream framelog.Stream, additions map[segmentKey]*segment) {
	s.syncMutex.Lock()
	defer s.syncMutex.Unlock()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	additions = map[segmentKey]*segment{}
	for marketID, table := range s.markets {
		for round := range table.unflushed.All() {
			key := getSegmentKey(marketID, round)
			if additions[key] == nil {
				additions[key] = &segment{map[network.Round][]anchor.Copy{}, table.denied.Intersect(key.getRounds())}
			}
			additions[key].copies[round] = table.copies[round]
		}
		table.unflushed = nil
	}
	s.stream, s.hasUnloggedRecord = s.stream+1, false
	return s.stream - 1, additions
}

func (s *Store) evictRounds(firstKept network.Round, includesUnflushed bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.firstKeptRound = max(s.firstKeptRound, firstKept)
	for marketID, table := range s.markets {
		evicted := setkey.AddAuctions(roundset.New(1, firstKept-1))
		if includesUnflushed {
			s.segments.markLost(marketID, table.unflushed.Intersect(evicted))
			table.unflushed = table.unflushed.Subtract(evicted)
		}
		evicted = evicted.Subtract(table.unflushed)
		table.denied = table.denied.Subtract(evicted)
		for round := range table.copies {
			if evicted.Contains(round) {
				delete(table.copies, round)
			}
		}
	}
}

// Prune removes each segment that has none of the rounds that listKeptRounds returns for its market.
func (s *Store) Prune(listKeptRounds func(marketID network.Hash) roundset.Set) error {
	return s.segments.removeSegments(func(key segmentKey) bool { return len(listKeptRounds(key.marketID).Intersect(key.getRounds())) == 0 })
}

// Scrub reads the segments until ctx ends, and removes the damaged ones.
func (s *Store) Scrub(ctx context.Context) error {
	return s.segments.removeSegments(func(key segmentKey) bool { return ctx.Err() == nil && s.segments.isDamaged(key) })
}
