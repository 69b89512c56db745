package registrysync

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tuvalo-exchange/tuvalo/internal/node/descriptor"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/entrycache"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/schedule"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/datadir"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/convert"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// Subdirectory holds the follower's files: `state`, and one file per entry and pending proposal, all
// in the format that datadir.VerifyFiles checks.
const Subdirectory = "schedule"

const (
	stateFileName   = Subdirectory + "/state"
	entryFilePrefix = Subdirectory + "/entry-"
	// repairInterval is how soon a damaged file is replaced while the schedule does not change.
	repairInterval = 2 * time.Second
	// A node that lacks many entries may be the one that ends an outage, whose rounds are due within 3 s.
	// It reads those entries from memory, and two fsyncs for each would take a third of its core meanwhile.
	backfillDelay          = 3 * time.Second
	maxUndelayedEntryCount = 32
)

// store keeps a prefix of the schedule on disk, and some old entries in memory.
type store struct {
	config Config
	// source is nil except in registry nodes.
	source Source
	// isRunning is set when the store's task starts. Until then a failed read is repeated.
	isRunning atomic.Bool
	// storedCount is the length of the prefix. Reading a damaged file lowers it.
	storedCount atomic.Uint64
	// trustedCount bounds the indexes whose files may be used, and never falls. A later file was left
	// by a crash or a rollback, and a restored registry may have signed another entry with its index.
	trustedCount atomic.Uint64
	// synced is the end of what the state file lists, and so of what a restart loads. It has no LastRound.
	synced atomic.Pointer[Mark]
	// unstoredRound is 0, or a round from which on no entry is in the prefix.
	unstoredRound atomic.Uint64
	// nextIndex follows the entry that findEntry read last.
	nextIndex atomic.Uint64
	cache     entrycache.Cache
	relayed   *relayedSet
}

func formatEntryFileName(index uint64) string {
	return fmt.Sprintf("%s%010d", entryFilePrefix, index)
}

func (s *store) readFile(name string, message proto.Message) error {
	read := s.config.Data.ReadFile
	if !s.isRunning.Load() {
		read = s.config.Data.ReadFileAtStart
	}
	data, err := read(name)
	if err != nil {
		return err
	}
	if err := proto.Unmarshal(data, message); err != nil {
		return fmt.Errorf("read %s: %w: %w", name, datadir.ErrCorrupt, err)
	}
	return nil
}

func (s *store) writeFile(name string, message proto.Message) error {
	data, err := proto.Marshal(message)
	if err != nil {
		return err
	}
	return s.config.Data.WriteFile(name, data)
}

func (s *store) writeEntry(ctx context.Context, entry *peerpb.ScheduleEntry) error {
	if err := s.relayed.sync(ctx, s, false); err != nil {
		return err
	}
	return s.writeFile(formatEntryFileName(entry.GetAssignment().GetIndex()), entry)
}

// readEntryFile reports a lost assignment as damage, so that it is replaced in the same way.
func (s *store) readEntryFile(index uint64) (*peerpb.ScheduleEntry, error) {
	entry, name := &peerpb.ScheduleEntry{}, formatEntryFileName(index)
	err := s.readFile(name, entry)
	if err == nil && s.relayed.lost[readAssignment(entry.GetAssignment())] {
		err = fmt.Errorf("read %s: %w: the registry has replaced its assignment", name, datadir.ErrCorrupt)
	}
	return entry, err
}

// readEntry shortens the stored prefix if the file is lost.
func (s *store) readEntry(index uint64) (*peerpb.ScheduleEntry, error) {
	entry, err := s.readEntryFile(index)
	for count := s.storedCount.Load(); datadir.IsLost(err) && index < count; count = s.storedCount.Load() {
		if s.storedCount.CompareAndSwap(count, index) {
			s.logDamage(formatEntryFileName(index), err)
		}
	}
	return entry, err
}

func (s *store) logDamage(name string, err error) {
	s.config.LogDamage("the local schedule is damaged and will be fetched again", datadir.NewDamage(name, err))
}

func (s *store) newNotStoredError() error {
	return fmt.Errorf("none of the stored entries, those below index %d, covers the round", s.storedCount.Load())
}

// findEntry searches the cache, then the files by bisection. It starts at
// nextIndex, so a pass over consecutive entries reads each file once.
func (s *store) findEntry(getChain func() *network.Chain, round network.Round) (*network.ScheduleEntry, error) {
	if entry := s.cache.FindEntry(round); entry != nil {
		return entry, nil
	}
	if first := s.unstoredRound.Load(); first > 0 && uint64(round) >= first {
		return nil, s.newNotStoredError()
	}
	for low, high := uint64(0), s.storedCount.Load(); low < high; {
		middle := low + (high-low)/2
		if next := s.nextIndex.Load(); next >= low && next < high {
			middle = next
		}
		message, err := s.readEntry(middle)
		switch {
		case err != nil:
			return nil, err
		case uint64(round) < message.GetAssignment().GetFirstRound():
			high = middle
		case uint64(round) > message.GetAssignment().GetLastRound():
			low = middle + 1
		default:
			s.nextIndex.Store(middle + 1)
			entry, err := schedule.VerifyEntry(getChain(), message)
			if err == nil {
				s.cache.AddEntry(entry)
			}
			return entry, err
		}
	}
	return nil, s.newNotStoredError()
}

// loadFiles publishes the first view, with the confirmed mark and the proposals.
func (f *Follower) loadFiles() error {
	loaded, file := &view{chain: f.config.Chain, replaced: make(chan struct{})}, &peerpb.ScheduleFile{}
	err := f.readView(loaded, file)
	if err != nil && !datadir.IsLost(err) {
		return err
	}
	if errors.Is(err, datadir.ErrCorrupt) {
		f.store.logDamage(Subdirectory, err)
	}
	stored := Mark{
		RosterVersion: min(uint64(len(file.GetRosterChanges())), loaded.chain.GetLatestRoster().Version), EntryCount: loaded.getEntryCount(),
	}
	f.store.synced.Store(&stored)
	if path := f.config.RosterFile; path != "" {
		listed, err := descriptor.ExtendChainFromFile(network.NewChain(loaded.chain.Genesis), path)
		if err == nil {
			f.fileRosterVersion = listed.GetLatestRoster().Version
			loaded.chain, err = descriptor.ExtendChainFromFile(loaded.chain, path)
		}
		if err != nil {
			return err
		}
	}
	f.view.Store(loaded)

	if confirmed := file.GetConfirmed(); confirmed == nil {
		f.store.trustedCount.Store(math.MaxUint64)
		f.marks.set(stored.RosterVersion, stored.EntryCount)
	} else {
		f.store.trustedCount.Store(max(file.GetStoredCount(), confirmed.GetEntryCount()))
		f.marks.set(min(confirmed.GetRosterVersion(), stored.RosterVersion), min(confirmed.GetEntryCount(), stored.EntryCount))
	}
	// The node no longer holds those that it had not stored.
	f.store.relayed.remove(f.store.relayed.listFrom(f.store.trustedCount.Load())...)
	f.proposals, err = loadProposalCopies(f.store, f.GetChain)
	return err
}

// readView reads the relayed assignments, the state file into file, and then entry 0 and the last stored entry.
func (f *Follower) readView(loaded *view, file *peerpb.ScheduleFile) (err error) {
	if f.store.relayed, err = loadRelayedSet(f.store); err != nil {
		file.Confirmed = &peerpb.ScheduleMark{} // Any entry file may be a relayed one.
		return err
	}
	if err := f.store.readFile(stateFileName, file); err != nil {
		return err
	}
	if loaded.chain, err = extendChain(loaded.chain, file.GetRosterChanges()); err != nil {
		return fmt.Errorf("read %s: %w: %w", stateFileName, datadir.ErrCorrupt, err)
	}
	loaded.erasure = schedule.ReadErasure(new(convert.Reader), file.GetErasure())
	loaded.oldestRosterVersion = min(file.GetOldestRosterVersion(), loaded.chain.GetLatestRoster().Version)
	if file.GetStoredCount() == 0 {
		return nil
	}
	f.store.storedCount.Store(file.GetStoredCount())
	for _, index := range []uint64{0, file.GetStoredCount() - 1} {
		message, err := f.store.readEntry(index)
		if datadir.IsLost(err) {
			return nil // readEntry has logged the damage and shortened the prefix.
		} else if err != nil {
			return err
		}
		if _, err := f.addEntry(loaded, message, false); err != nil {
			return fmt.Errorf("read %s: %w: %w", formatEntryFileName(index), datadir.ErrCorrupt, err)
		}
	}
	// Otherwise each request for a round that the node has missed would search the files.
	_, lastRound := loaded.getRange()
	f.store.unstoredRound.Store(uint64(lastRound) + 1)
	return nil
}

// runStore writes new entries and fills the stored prefix behind them.
func (f *Follower) runStore(ctx context.Context) error {
	f.store.isRunning.Store(true)
	written := f.encodeState()
	if f.GetChain().GetLatestRoster().Version > f.store.synced.Load().RosterVersion {
		written = nil // The roster file, or the rosters that assigned a gateway to its market, go beyond the state file.
	}
	for progressed, startedAt := false, time.Now(); ctx.Err() == nil; {
		if !progressed && f.GetEntryCount() > f.store.storedCount.Load()+maxUndelayedEntryCount {
			wakeup.Sleep(ctx, backfillDelay)
		}
		changed := f.progress.GetChannel()
		err := f.rollBackIfSuperseded(ctx, time.Since(startedAt))
		if err == nil {
			progressed, err = f.storeBatch(ctx, f.view.Load())
		}
		if err == nil {
			written, err = f.writeState(written)
		}
		// A stop also ends a write that waits for space, and the next start repeats it.
		if err != nil && ctx.Err() == nil {
			return err
		}
		if !progressed {
			wakeup.Wait(ctx, changed, repairInterval)
		}
	}
	return nil
}

// writeState replaces the state file if it differs from written, which may be nil. It returns the file's contents.
func (f *Follower) writeState(written *peerpb.ScheduleFile) (*peerpb.ScheduleFile, error) {
	state := f.encodeState()
	if f.config.Role == network.RoleKeyper && written != nil {
		// A keyper's disk is busy with the key change, and the registry repeats its mark after a restart.
		written.Confirmed = state.GetConfirmed()
	}
	if proto.Equal(state, written) {
		return written, nil
	}
	if err := f.store.writeFile(stateFileName, state); err != nil {
		return nil, err
	}
	f.store.synced.Store(&Mark{RosterVersion: uint64(len(state.GetRosterChanges())), EntryCount: state.GetStoredCount()})
	f.progress.Notify()
	return state, nil
}

func (f *Follower) encodeState() *peerpb.ScheduleFile {
	// The view is read last, so that its chain verifies every counted entry.
	storedCount, confirmed, current := f.store.storedCount.Load(), f.GetConfirmedMark(), f.view.Load()
	return &peerpb.ScheduleFile{
		RosterChanges: convert.Map(current.chain.GetChangesAfter(0), convert.EncodeRosterChange), StoredCount: storedCount,
		Erasure: current.erasure.Encode(), OldestRosterVersion: current.oldestRosterVersion,
		Confirmed: &peerpb.ScheduleMark{RosterVersion: confirmed.RosterVersion, EntryCount: confirmed.EntryCount},
	}
}

// storeBatch extends the stored prefix by up to BatchEntryCount entries.
func (f *Follower) storeBatch(ctx context.Context, current *view) (progressed bool, err error) {
	available := current.recent
	for range BatchEntryCount {
		index := f.store.storedCount.Load()
		if index >= current.getEntryCount() {
			break
		}
		message, err := f.store.readEntry(index)
		if datadir.IsLost(err) || index >= f.store.trustedCount.Load() {
			hasIndex := func(entry *network.ScheduleEntry) bool { return entry.Assignment.Index == index }
			if !slices.ContainsFunc(available, hasIndex) {
				available = append(f.fetchEntries(ctx, index), current.recent...)
			}
			position := slices.IndexFunc(available, hasIndex)
			if position < 0 {
				break
			}
			message = encodeEntry(available[position])
			err = f.store.writeEntry(ctx, message)
		}
		if err != nil {
			return false, err
		}
		f.store.trustedCount.Store(max(f.store.trustedCount.Load(), index+1))
		f.store.unstoredRound.Store(message.GetAssignment().GetLastRound() + 1)
		progressed = f.store.storedCount.CompareAndSwap(index, index+1) || progressed
	}
	return progressed, nil
}
