// Package pack stores the bid segments of many consecutive rounds in one file.
//
// To its caller each round is a sparse file that can be written at any offset. Bids arrive for many rounds at once, and
// a backfill writes old rounds in any order, so a pack cannot reserve space for a round. Instead each write to a new
// range of a round appends a chunk, and an index file lists the chunks. All integers are big-endian.
//
//	FIRST-LAST.pack   file header | chunk | chunk | zeros | chunk ...
//	chunk             header | data
//	header            salt (8) | round (8) | offset in the round (8) | data size (4) | CRC-32C (4)
//	file header       a header of round 0
//
//	FIRST-LAST.index  salt (8) | scan position (8) | entry...              in the envelope of datadir.WriteFile
//	entry             round (8) | offset in the round (8) | size (4) | position of the data (8)
//
// A header's checksum also covers its position. A chunk without data deletes the earlier chunks of its round.
// The data has no checksum here, because each of its records has one. Unlike a segment, a pack differs between gateways.
//
// Invariants:
//   - The index and the headers each suffice to locate every synced byte, so damage to one of them loses no record.
//     A load reads the index, and then the headers from its scan position on, which are those written before a crash.
//   - The salt is random and never leaves the gateway. The search for the header after a damaged one passes through
//     sealed bids, in which a trader could otherwise forge a header.
//   - A range of a round keeps its position, so writing it again takes no space, and a torn write damages nothing else.
//     The exception is a write that an unreadable block prevents. It gets a new chunk, which overrides the earlier one.
//   - Each sync pads the pack to a whole block. An append therefore never needs to read, or erases, a block with synced data.
//   - A write that waits for space holds no lock, so expiry can delete any pack on a full disk.
package pack

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tuvalo-exchange/tuvalo/internal/protocol/roundset"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/datadir"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const (
	// MaxRoundCount is the most rounds in a pack. It is that of an archive segment, whose rounds are backfilled together.
	MaxRoundCount = 1024
	// maxDuration bounds the time that the rounds of a pack span. Expiry deletes whole packs, so a round can stay that much longer.
	maxDuration = 128 * time.Second

	// The index of a pack takes about 150 KB of memory. Only those of packs that are in use or unsynced exceed this count.
	maxCachedPackCount = 64
	// maxOpenFileCount bounds the descriptors of unsynced packs.
	maxOpenFileCount = 128
	// Concurrent fsyncs share the file system's journal commits.
	syncConcurrency = 16

	packSuffix  = ".pack"
	indexSuffix = ".index"
)

// ComputeRoundCount returns Config.RoundCount for rounds that are period apart. It is part of the format.
func ComputeRoundCount(period time.Duration) uint64 {
	count := uint64(MaxRoundCount)
	for count > 1 && period > maxDuration/time.Duration(count) {
		count /= 2
	}
	return count
}

// Config locates the packs of one store.
type Config struct {
	Directory *datadir.Directory
	// PackDirectory must exist, and the caller syncs it after Sync. It may also hold other files.
	PackDirectory, IndexDirectory string
	// RoundCount rounds share a pack. It must never change.
	RoundCount uint64
}

// Set is the packs of one store. It is safe for concurrent use, except that Sync and WriteBack must not overlap.
type Set struct {
	config        Config
	openFileCount atomic.Int64

	mutex sync.Mutex
	packs map[network.Round]*pack
	// useCount orders the packs by their last use.
	useCount uint64
}

// NewSet does no I/O. A pack's index is read at its first use.
func NewSet(config Config) *Set { return &Set{config: config, packs: map[network.Round]*pack{}} }

func (s *Set) getRounds(round network.Round) roundset.Range {
	first := round - (round-1)%network.Round(s.config.RoundCount)
	return roundset.Range{First: first, Last: first + network.Round(s.config.RoundCount) - 1}
}

func formatName(rounds roundset.Range, suffix string) string {
	return fmt.Sprintf("%012d-%012d%s", rounds.First, rounds.Last, suffix)
}

// GetPackName returns the name in the data directory of the pack of round.
func (s *Set) GetPackName(round network.Round) string {
	return path.Join(s.config.PackDirectory, formatName(s.getRounds(round), packSuffix))
}

// GetIndexName returns the name in the data directory of the index of round's pack.
func (s *Set) GetIndexName(round network.Round) string {
	return path.Join(s.config.IndexDirectory, formatName(s.getRounds(round), indexSuffix))
}

// ListPacks returns the rounds of each pack in subdirectory, in ascending order.
func ListPacks(directory *datadir.Directory, subdirectory string) ([]roundset.Range, error) {
	return listFiles(directory, subdirectory, packSuffix)
}

func listFiles(directory *datadir.Directory, subdirectory, suffix string) (found []roundset.Range, _ error) {
	names, err := directory.ListFiles(subdirectory)
	for _, name := range names {
		if !strings.HasSuffix(name, suffix) {
			continue
		}
		var rounds roundset.Range
		_, err := fmt.Sscanf(name, "%d-%d", &rounds.First, &rounds.Last)
		if err == nil && name == formatName(rounds, suffix) && rounds.First > 0 && rounds.Last-rounds.First < MaxRoundCount {
			found = append(found, rounds)
		}
	}
	return found, err
}

// acquirePack returns the pack of round, which stays cached until releasePack.
func (s *Set) acquirePack(round network.Round) *pack {
	rounds := s.getRounds(round)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	p := s.packs[rounds.First]
	if p == nil {
		s.evictPacks()
		p = &pack{
			directory: s.config.Directory, rounds: rounds, openFileCount: &s.openFileCount,
			name:      s.GetPackName(round),
			indexName: s.GetIndexName(round),
		}
		s.packs[rounds.First] = p
	}
	s.useCount++
	p.userCount, p.lastUse = p.userCount+1, s.useCount
	return p
}

func (s *Set) releasePack(p *pack) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	p.userCount--
}

// evictPacks requires the mutex.
func (s *Set) evictPacks() {
	var idle []*pack
	for _, p := range s.packs {
		if p.userCount == 0 && !p.needsSync.Load() {
			idle = append(idle, p)
		}
	}
	slices.SortFunc(idle, func(left, right *pack) int { return cmp.Compare(right.lastUse, left.lastUse) })
	for _, p := range idle[min(len(idle), maxCachedPackCount-1):] {
		delete(s.packs, p.rounds.First)
	}
}

// RoundInfo describes what a pack has of one round.
type RoundInfo struct {
	// Size is the offset after the round's last stored byte, or 0 if it has none.
	Size uint64
	// MayHaveMore is true if a read error hides chunk headers that the index lacks.
	MayHaveMore bool
}

// StatRound fails only if it cannot open the pack of round although that may exist.
func (s *Set) StatRound(round network.Round) (RoundInfo, error) {
	p := s.acquirePack(round)
	defer s.releasePack(p)
	return p.statRound(round)
}

// OpenRound fails with datadir.ErrNotFound if no byte of round is stored.
func (s *Set) OpenRound(round network.Round) (*Reader, error) {
	reader := &Reader{set: s, pack: s.acquirePack(round), round: round}
	info, err := reader.pack.statRound(round)
	if err == nil && info.Size == 0 {
		err = fmt.Errorf("%s has no chunk of round %d: %w", reader.pack.name, round, datadir.ErrNotFound)
	} else if err == nil {
		reader.file, err = s.config.Directory.FS.Open(s.config.Directory.Join(reader.pack.name))
	}
	if err != nil {
		s.releasePack(reader.pack)
		return nil, err
	}
	return reader, nil
}

// ListRounds returns the selected rounds of which a pack may have bytes, in ascending order.
func (s *Set) ListRounds(isSelected func(network.Round) bool) (found []network.Round, _ error) {
	packs, err := ListPacks(s.config.Directory, s.config.PackDirectory)
	for _, rounds := range packs {
		for round := rounds.First; round <= rounds.Last; round++ {
			if !isSelected(round) {
				continue
			}
			if info, err := s.StatRound(round); err != nil {
				return nil, err
			} else if info != (RoundInfo{}) {
				found = append(found, round)
			}
		}
	}
	return found, err
}

// WriteRange writes data at offset of round, and waits while the disk is full.
// It returns how many bytes of that pack are not written back.
func (s *Set) WriteRange(round network.Round, offset uint64, data []byte) (unsyncedByteCount int, _ error) {
	if round == 0 || offset > maxOffset || len(data) > maxChunkSize {
		return 0, fmt.Errorf("round %d, offset %d or size %d is out of range", round, offset, len(data))
	}
	err := s.modifyPack(round, func(p *pack) error {
		err := p.writeRange(round, offset, data)
		unsyncedByteCount = p.unsyncedByteCount
		return err
	})
	return unsyncedByteCount, err
}

// DeleteRound makes round empty. Its bytes stay in the pack until that is removed.
func (s *Set) DeleteRound(round network.Round) error {
	if info, err := s.StatRound(round); err != nil || info == (RoundInfo{}) {
		return err
	}
	return s.modifyPack(round, func(p *pack) error { return p.appendChunk(round, 0, nil, false) })
}

func (s *Set) modifyPack(round network.Round, modify func(*pack) error) error {
	p := s.acquirePack(round)
	defer s.releasePack(p)
	err := s.config.Directory.RetryBulkWrite(func() error { return p.runWrite(modify) })
	if err == nil && s.openFileCount.Load() > maxOpenFileCount {
		return p.syncData(0)
	}
	return err
}

// HasManyUnsyncedPacks reports whether the caller should call WriteBack, however few bytes it has written.
func (s *Set) HasManyUnsyncedPacks() bool { return s.openFileCount.Load() >= maxOpenFileCount/2 }

// WriteBack syncs the data of the packs with at least minByteCount unsynced bytes, which keeps the next Sync short.
func (s *Set) WriteBack(minByteCount int) error {
	if s.HasManyUnsyncedPacks() {
		return s.Sync()
	}
	return s.visitUnsyncedPacks(func(p *pack) error { return p.syncData(minByteCount) })
}

// Sync makes all earlier writes durable, except the directory entries of new packs.
func (s *Set) Sync() error { return s.visitUnsyncedPacks((*pack).sync) }

func (s *Set) visitUnsyncedPacks(visit func(*pack) error) error {
	var packs []*pack
	s.mutex.Lock()
	for _, first := range slices.Sorted(maps.Keys(s.packs)) {
		if p := s.packs[first]; p.needsSync.Load() {
			p.userCount++
			packs = append(packs, p)
		}
	}
	s.mutex.Unlock()
	var visits errgroup.Group
	visits.SetLimit(syncConcurrency)
	for _, p := range packs {
		visits.Go(func() error {
			defer s.releasePack(p)
			if err := visit(p); err != nil {
				return s.config.Directory.RecordFailure(fmt.Errorf("sync %s: %w", p.name, err))
			}
			return nil
		})
	}
	return visits.Wait()
}

// RemoveExpired deletes the packs of the rounds first to expiredThrough, unless they hold a later round.
func (s *Set) RemoveExpired(ctx context.Context, first, expiredThrough network.Round) (err error) {
	for round := first; round <= expiredThrough && err == nil; round = s.getRounds(round).Last + 1 {
		err = cmp.Or(ctx.Err(), s.removePack(round, expiredThrough))
	}
	return err
}

// RemoveAllExpired is RemoveExpired from round 1 on, but finds the files by listing them.
func (s *Set) RemoveAllExpired(ctx context.Context, expiredThrough network.Round) error {
	packs, err := ListPacks(s.config.Directory, s.config.PackDirectory)
	indexes, indexErr := listFiles(s.config.Directory, s.config.IndexDirectory, indexSuffix)
	err = errors.Join(err, indexErr)
	for _, rounds := range slices.Concat(packs, indexes) {
		if err == nil && rounds.First <= expiredThrough {
			err = cmp.Or(ctx.Err(), s.removePack(rounds.First, expiredThrough))
		}
	}
	return err
}

func (s *Set) removePack(round, expiredThrough network.Round) error {
	p := s.acquirePack(round)
	defer s.releasePack(p)
	return p.removeIfExpired(expiredThrough)
}

// Close closes the files without syncing them.
func (s *Set) Close() {
	_ = s.visitUnsyncedPacks(func(p *pack) error { // No visit fails.
		p.writeMutex.Lock()
		defer p.writeMutex.Unlock()
		p.abandonFile()
		return nil
	})
}
