// Package segment keeps a gateway's immutable history in append-only segment files: one for the
// bids of each round, and one for the bid sets, attestations and anchors of each 1,024 rounds.
//
//	segment:         record...
//	record:          CRC-32C (4) | payload size (4) | payload
//	bid payload:     y coordinate of U (48) | sealed bid
//	archive payload: round (8) | record type (1) | data
//
// A segment's bytes are a function of the Raft log, so they are equal at every gateway. The replicated
// state holds only each segment's Extent. An append needs nothing else, and a file may therefore have
// holes, which Repair fills with the same byte range of any peer. If none has an archive record, Salvage replaces it.
//
// Invariants:
//   - An append reads no file, so its result is the same whatever this disk lacks.
//   - A read returns records only after the whole segment has matched its extent's running hash.
//   - An archive file gains only records that the running hash has verified, or that a salvage has taken from
//     a copy of the current history (divergence.go).
//   - A round whose settlement is lost is served only if its anchor, a hash that is left of that settlement, or a complete
//     ID index verifies its bids (salvage_rounds.go). Otherwise it is missing until Discard.
//   - GetInventory claims only what is synced.
//   - FindBids answers only while the ID index covers every retained bid.
//   - Only expiry deletes a segment.
//
// A record's checksum also covers the segment's name and the offset. Segments are synced before the state is flushed,
// so the Raft log holds whatever a power loss can take. The files, and what replaces a lost one:
//
//	history/bids/ROUND      one round's bids; fetched from a peer
//	history/archive/ROUND   an archive segment; fetched from a peer
//	history/bid-sets/ROUND  the bid set of a round whose settlement was salvaged; computed again, or fetched from a peer
//	history/ids/            the ID index; rebuilt from the segments
//	history/inventory       what this disk has synced; every segment is verified and written again
//	history/divergence      where records of a superseded history may be; every segment is assumed to have some
//	history/expired-*       the last round that a full disk has deleted; created again
//	history/unreadable/     files that were replaced because of a read error; see unreadable.go
//	history/superseded-*/   rounds in which this gateway was ahead of a rebuilt group; expired as usual
package segment

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/gateway/segment/idindex"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/roundset"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/datadir"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/network"
)

var (
	// ErrIncomplete marks a read of history that this gateway lacks and could not fetch.
	ErrIncomplete = errors.New("this gateway's history is incomplete")
	// ErrExpired marks a round whose bids are past their retention.
	ErrExpired = errors.New("bids are past their retention")
)

// Store is safe for concurrent use, except that one goroutine calls Load, the appends, FinalizeRound and Expire.
type Store struct {
	directory  *datadir.Directory
	log        *slog.Logger
	ids        *idindex.Index
	tables     tableCache
	divergence divergenceFile
	// salvaged has the ID of each segment that is known to hold a substitute.
	salvaged sync.Map

	// mutex is never held during I/O, so a full or slow disk blocks no reader.
	mutex sync.Mutex
	view  View
	// generation changes when segments may have gained holes, or the ID index gaps, without an append.
	generation uint64
	// held describes the segments, including what is not synced, and indexed the ID index.
	held, synced, indexed Inventory
	partlyIndexed         partlyIndexedRounds
	// flushedThrough is the settled round of the ID index's last checkpoint.
	flushedThrough network.Round
	// originals holds the names in unreadableDirectory.
	originals map[ID][]string
	// tails holds the segments that have changed since the last Sync.
	tails map[ID]*tail
	// bufferedBytes is the size of all tails.
	bufferedBytes int
	// The files of the rounds up to removedThrough are gone. The stored inventory has the expiry of removableThrough.
	removedThrough, removableThrough network.Round
	// The rounds up to knownExpiredThrough may have no file, although the view retains them until the log is applied.
	knownExpiredThrough network.Round
	fetcher             func(context.Context, ID) error

	damageCount atomic.Uint64
	unsynced    unsyncedFiles
	// hasNewWrites is true if a file may have been created since the directories were synced.
	hasNewWrites atomic.Bool
	// listedAt is when RemoveExpired last listed the segments.
	listedAt time.Time
	// hasExpiryMarker is true once RemoveExpired has found or written the marker.
	hasExpiryMarker bool

	// fileMutex keeps writes out while keepOriginal replaces a file.
	fileMutex       sync.RWMutex
	syncMutex       sync.Mutex
	storedInventory []byte
	flushMutex      sync.Mutex

	missingChanged wakeup.Broadcast
	// These wake the goroutines of Run.
	writeDue, writebackDue, flushDue, indexingDue chan struct{}
}

// Open opens or creates the history of directory. It reads no segment.
func Open(directory *datadir.Directory, log *slog.Logger) (*Store, error) {
	s := &Store{
		directory: directory, log: log, view: View{Extents: map[ID]Extent{}}, tails: map[ID]*tail{},
		unsynced:     unsyncedFiles{files: map[ID]*unsyncedFile{}},
		writeDue:     make(chan struct{}, 1),
		writebackDue: make(chan struct{}, 1), flushDue: make(chan struct{}, 1), indexingDue: make(chan struct{}, 1),
	}
	if err := s.openFiles(); err != nil {
		return nil, fmt.Errorf("open history: %w", err)
	}
	return s, nil
}

func (s *Store) openFiles() (err error) {
	directory := s.directory
	// MakeDirectory would list the segments, which takes longer the more there are.
	err = errors.Join(directory.MakeDirectory(rootName), directory.FS.MkdirAll(directory.Join(bidsDirectory), 0o700),
		directory.FS.MkdirAll(directory.Join(archiveDirectory), 0o700), directory.SyncDirectory(rootName))
	if err != nil {
		return err
	}
	stored, err := readInventoryFile(directory)
	if err != nil && !datadir.IsLost(err) {
		return err
	}
	// A lost inventory or checkpoint claims nothing, so the segments are verified or indexed again.
	s.held, s.synced, s.removedThrough = stored.inventory, stored.inventory, stored.removedThrough
	s.knownExpiredThrough = stored.expiredThrough
	if err == nil {
		s.storedInventory = stored.encode()
	}
	if err := errors.Join(s.loadOriginals(), s.loadDivergence()); err != nil {
		return err
	}
	var checkpoint []byte
	s.ids, checkpoint, err = idindex.Open(directory)
	s.indexed, _ = ParseInventory(checkpoint)
	s.flushedThrough = s.indexed.SettledThrough
	return err
}

// Close syncs the segments and the ID index. Run must have returned.
func (s *Store) Close() error {
	defer func() {
		for _, id := range s.unsynced.listSegments(0) {
			s.unsynced.abandonFile(id) // Only a failure leaves any.
		}
	}()
	if s.directory.GetFailure() != nil {
		return s.ids.Close()
	}
	return errors.Join(s.Sync(), s.flushIDs(), s.ids.Close())
}

// Load replaces the view after a start or a snapshot. The view may be older or newer than the files.
func (s *Store) Load(view View) error {
	// A buffer can hold only one contiguous range, and the next append may be elsewhere.
	for id, buffered := range s.listTails() {
		if err := s.writeTail(id, buffered); err != nil {
			return err
		}
	}
	if err := errors.Join(s.restoreQuarantinedRounds(view), s.QuarantineDivergedRounds(view)); err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.view = view
	s.view.Extents = make(map[ID]Extent, len(view.Extents))
	maps.Copy(s.view.Extents, view.Extents)
	s.generation++
	s.held.skipTo(view)
	s.indexed.skipTo(view)
	s.indexed.Missing.Archive = nil
	s.removedThrough = min(s.removedThrough, view.ExpiredThrough)
	s.removableThrough = min(s.removableThrough, view.ExpiredThrough)
	s.tables.clear()
	s.missingChanged.Notify()
	wakeup.Signal(s.indexingDue)
	return nil
}

// GetSequence returns the sequence of the applied state.
func (s *Store) GetSequence() uint64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.view.Sequence
}

// GetInventory returns what the last Sync made durable, without the damage found since.
func (s *Store) GetInventory() Inventory {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.synced
}

// GetMissing returns the segments that need Repair.
func (s *Store) GetMissing() Rounds {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.held.Missing
}

// WatchMissing returns a channel that is closed when GetMissing may have grown.
func (s *Store) WatchMissing() <-chan struct{} { return s.missingChanged.GetChannel() }

// IsComplete reports whether no segment needs Repair and the ID index covers all of them.
func (s *Store) IsComplete() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.held.Missing.IsEmpty() && s.indexed.Missing.IsEmpty()
}

// GetUnindexedRounds returns the rounds that the ID index lacks, except those that IndexLostRounds has finished.
func (s *Store) GetUnindexedRounds() roundset.Set {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.indexed.Missing.Bids.Subtract(s.getPartlyIndexedRounds())
}

// IsApplied reports whether the applied state includes the record at offset, so that no later command writes it.
func (s *Store) IsApplied(id ID, offset uint64) bool {
	view := s.getSegmentView(id)
	return view.isSettled(id) || offset < view.extent.Size
}

// SetFetcher sets the function with which a read has a segment repaired before it tries again.
func (s *Store) SetFetcher(fetcher func(context.Context, ID) error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.fetcher = fetcher
}

// GetDamageCount returns how often a segment that was complete has been found damaged.
func (s *Store) GetDamageCount() uint64 { return s.damageCount.Load() }

// markDamaged takes a segment out of the inventory. It fails with ErrExpired if expiry has removed the file.
func (s *Store) markDamaged(id ID, cause error) error {
	s.mutex.Lock()
	err := s.view.checkRetained(id)
	// A full disk deletes expired files before it can store their expiry, so after a restart it does not know of that.
	mayHaveExpired := id.Round <= s.knownExpiredThrough || s.directory.IsFull() && errors.Is(cause, datadir.ErrNotFound)
	isKnown := s.held.Missing.Contains(id) || id.Kind == KindBids && mayHaveExpired
	if err == nil {
		s.addMissing(id)
	}
	s.mutex.Unlock()
	if err == nil && !isKnown {
		s.damageCount.Add(1)
		s.log.Error("a segment is damaged; fetching the damaged range from the other gateways", "error", cause)
		s.missingChanged.Notify()
	}
	return err
}

func (v *View) checkRetained(id ID) error {
	if id.Kind == KindBids {
		return CheckRetained(id.Round, v.ExpiredThrough)
	}
	return nil
}

// CheckRetained fails with ErrExpired unless round is above expiredThrough.
func CheckRetained(round, expiredThrough network.Round) error {
	if round <= expiredThrough {
		return fmt.Errorf("round %d: %w; the oldest retained round is %d", round, ErrExpired, expiredThrough+1)
	}
	return nil
}
