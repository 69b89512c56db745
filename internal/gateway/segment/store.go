// Package segment keeps a gateway's immutable history in append-only segments: one for the
// bids of each round, and one for the bid sets, attestations and anchors of each 1,024 rounds.
//
//	segment:         record...
//	record:          CRC-32C (4) | payload size (4) | payload
//	bid payload:     y coordinate of U (48) | receipt time (0 or 8) | sealed bid
//	receipt time:    2^63 + Unix time in nanoseconds
//	archive payload: round (8) | record type (1) | data
//
// A segment's bytes are a function of the Raft log, so they are equal at every gateway. The replicated
// state holds only each segment's Extent. An append needs nothing else, and a file may therefore have
// holes, which Repair fills with the same byte range of any peer. If none has an archive record, package salvage replaces it.
//
// Invariants:
//   - An append reads no file, so its result is the same whatever this disk lacks.
//   - A read returns records only after the whole segment has matched its extent's running hash.
//   - An archive file gains only records that the running hash has verified, or that a salvage has taken from
//     a copy of the current history (divergence.go).
//   - A round whose settlement is lost is served only if its anchor, a hash that is left of that settlement, or a complete
//     ID index verifies its bids. Otherwise it is missing until Discard.
//   - GetInventory claims only what is synced.
//   - FindBids answers only while the ID index covers every retained bid.
//   - Only expiry deletes a segment.
//
// A record's checksum also covers the segment's name and the offset. Segments are synced before the state is flushed,
// so the Raft log holds whatever a power loss can take. The files, and what replaces a lost one:
//
//	history/bids/*.pack     the bids of up to 1,024 rounds (package pack); fetched from a peer
//	history/pack-indexes/   where each round is in its pack; read from the pack again
//	history/bids/ROUND      the bids of a round that started before PackFormat; fetched from a peer
//	history/bids/*-auction-*  the bids of one closing round of an auction (auctions.go); fetched from a peer
//	history/archive/ROUND   an archive segment; fetched from a peer
//	history/bid-sets/ROUND  the bid set of a round whose settlement was salvaged; computed again, or fetched from a peer
//	history/ids/            the ID index; rebuilt from the segments
//	history/inventory       what this disk has synced; every segment is verified and written again
//	history/divergence*     where records of a superseded history may be, twice; without both, every segment is assumed to have some
//	history/expired-*       the last round and the auctions that a full disk has deleted; created again
//	history/deletions-*     whether that name is up to date (unrecorded_expiry.go); created again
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

	"github.com/tuvalo-exchange/tuvalo/internal/protocol/roundset"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/setkey"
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

// Config is what a Store needs from its gateway.
type Config struct {
	Directory *datadir.Directory
	// Root is the store's subdirectory, or empty for DefaultRoot. Stores with different roots share nothing.
	Root string
	// Period is the time between two rounds. It decides how many rounds share a pack, so it must never change.
	Period time.Duration
	Log    *slog.Logger
}

// Store knows what the segments must hold and which of them this disk lacks. Its parts own the files and the ID index.
// It is safe for concurrent use, except that one goroutine calls Load, the appends, FinalizeRound and Expire.
type Store struct {
	directory  *datadir.Directory
	log        *slog.Logger
	period     time.Duration
	files      *fileSet
	buffers    *appendBuffers
	index      *Index
	tables     tableCache
	divergence divergenceFile
	quarantine quarantine
	remover    remover
	// salvaged has the ID of each segment that is known to hold a substitute.
	salvaged    sync.Map
	substitutes substituteSet

	// mutex is never held during I/O, so a full or slow disk blocks no reader.
	mutex sync.Mutex
	view  View
	// version changes when segments may have gained holes without an append.
	version uint64
	// held describes the segments, including what is not synced.
	held, synced Inventory
	// The stored inventory has the expiry of removableThrough.
	removableThrough network.Round
	// The rounds up to knownExpiredThrough may have no file, although the view retains them until the log is applied.
	knownExpiredThrough network.Round
	fetcher             func(context.Context, ID) error

	damageCount    atomic.Uint64
	missingChanged wakeup.Broadcast

	syncMutex       sync.Mutex
	storedInventory []byte
}

// newStore returns a store that can only read its files.
func newStore(config Config) *Store {
	files := newFileSet(config)
	s := &Store{
		directory: config.Directory, log: config.Log, period: config.Period, files: files, view: View{Extents: map[ID]Extent{}},
		divergence: divergenceFile{files: files}, quarantine: quarantine{files, config.Log},
	}
	s.buffers = &appendBuffers{directory: s.directory, writeRange: s.writeRange, writeDue: make(chan struct{}, 1), tails: map[ID]*tail{}}
	s.remover, files.reportReplaced = remover{files: files, quarantine: s.quarantine}, s.markReplaced
	return s
}

// Open opens or creates a store. It reads no segment.
func Open(config Config) (*Store, error) {
	s := newStore(config)
	if err := s.openFiles(); err != nil {
		return nil, fmt.Errorf("open %s: %w", s.files.root, err)
	}
	return s, nil
}

func (s *Store) openFiles() error {
	if err := s.files.createDirectories(); err != nil {
		return err
	}
	stored, err := readInventoryFile(s.files)
	if err != nil && !datadir.IsLost(err) {
		return err
	}
	// A lost inventory claims nothing, so the segments are verified again.
	s.held, s.synced, s.knownExpiredThrough = stored.inventory, stored.inventory, stored.expiredThrough
	if s.files.raiseRemovedThrough(stored.removedThrough); err == nil {
		s.storedInventory = stored.encode()
	}
	replaced, err := s.files.loadOriginals()
	if err := errors.Join(err, s.divergence.load(s.held.ForkID)); err != nil {
		return err
	}
	for _, id := range replaced {
		s.addMissing(id) // A crash may have preceded the Sync of that.
	}
	s.index, err = openIndex(s.files.getIndexDirectory(), s, s.log)
	return err
}

// GetIndex returns the index of the store's bid IDs.
func (s *Store) GetIndex() *Index { return s.index }

// Close syncs the segments and the ID index. Run must have returned.
func (s *Store) Close() error {
	defer s.files.close()
	if s.directory.GetFailure() != nil {
		return s.index.ids.Close()
	}
	return errors.Join(s.Sync(), s.index.flushIDs(), s.index.ids.Close())
}

// Load replaces the view after a start or a snapshot. The view may be older or newer than the files.
func (s *Store) Load(view View) error {
	// A buffer can hold only one contiguous range, and the next append may be elsewhere.
	if err := s.buffers.writeTails(0); err != nil {
		return err
	}
	if err := errors.Join(s.restoreQuarantinedRounds(view), s.QuarantineDivergedRounds(view)); err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.view = view
	s.view.Extents = make(map[ID]Extent, len(view.Extents))
	maps.Copy(s.view.Extents, view.Extents)
	s.version++
	s.held.skipTo(view)
	s.index.load(view)
	s.files.lowerRemovedThrough(view.ExpiredThrough)
	s.removableThrough = min(s.removableThrough, view.ExpiredThrough)
	s.tables.clear()
	s.missingChanged.Notify()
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
	return s.held.Missing.IsEmpty() && s.index.isComplete()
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
	if id.Kind != KindBids {
		return nil
	} else if isAuctionIn(v.ExpiredAuctions, id.Round) {
		return fmt.Errorf("%s: %w", setkey.Describe(id.Round), ErrExpired)
	}
	return CheckRetained(id.Round, v.ExpiredThrough)
}

// CheckRetained fails with ErrExpired unless round is above expiredThrough.
func CheckRetained(round, expiredThrough network.Round) error {
	if round <= expiredThrough {
		return fmt.Errorf("round %d: %w; the oldest retained round is %d", round, ErrExpired, expiredThrough+1)
	}
	return nil
}

// addMissing requires the store's mutex.
func (s *Store) addMissing(id ID) {
	for _, missing := range []*roundset.Set{s.held.Missing.getSet(id.Kind), s.synced.Missing.getSet(id.Kind)} {
		*missing = missing.Union(roundset.Set{id.GetRounds()})
	}
}

// markReplaced follows the replacement of a file by a copy with holes.
func (s *Store) markReplaced(id ID) {
	_ = s.markDamaged(id, fmt.Errorf("write %s: a block is unreadable", id)) // It may have expired.
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.version++ // A repair may have verified the original.
	s.index.invalidateLookups()
	s.addMissing(id)
}

// getHeldInventory also claims what is not synced.
func (s *Store) getHeldInventory() Inventory {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.held
}
