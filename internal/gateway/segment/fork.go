package segment

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"path"
	"regexp"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tuvalo-exchange/tuvalo/internal/protocol/roundset"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/datadir"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// Fork is the point at which the group was last rebuilt from one surviving replica. The survivor may have been a deposed
// leader, so a replica of the generation before shares only the settled rounds with it, whatever their sequences.
type Fork struct {
	// ID is 0 if the group was never rebuilt. It exceeds PreviousID, which is that of the fork before.
	ID, PreviousID uint64
	// Sequence is read only by gateways of format 2.
	Sequence       uint64
	SettledThrough network.Round
}

// generationForkBit puts the IDs that name a generation above those of format 2.
const generationForkBit = 1 << 62

// StartFork records that generation is rebuilt from the applied state, and returns the fork for the replicated state.
// A command of format 2 has generation 0, and derives the ID from lastRound, the last scheduled round.
func (s *Store) StartFork(generation uint64, lastRound network.Round) Fork {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	view, id := &s.view, generationForkBit|generation
	if generation == 0 {
		id = max(view.Fork.ID+1, uint64(lastRound)<<16|uint64(uint16(view.Sequence)))
	}
	view.Fork = Fork{id, view.Fork.ID, view.Sequence, view.SettledThrough}
	if s.held.ForkID < id {
		s.resetExpiry(view.ExpiredThrough)
	}
	// This replica has applied the survivor's log itself, so all of that is common.
	for _, n := range []*Inventory{&s.held, &s.indexed} {
		if n.ForkID != id {
			n.ForkID, n.Sequence, n.SettledThrough = id, min(n.Sequence, view.Sequence), min(n.SettledThrough, view.SettledThrough)
		}
	}
	return view.Fork
}

// resetExpiry forgets the expiry of an earlier generation, whose rounds above expiredThrough the new one retains.
// Their files may be gone, so they are verified again. It requires the store's mutex.
func (s *Store) resetExpiry(expiredThrough network.Round) {
	if retained := roundset.New(expiredThrough+1, max(s.view.ExpiredThrough, s.knownExpiredThrough)); len(retained) > 0 {
		s.held.Missing.Bids, s.synced.Missing.Bids = s.held.Missing.Bids.Union(retained), s.synced.Missing.Bids.Union(retained)
		s.missingChanged.Notify()
	}
	s.knownExpiredThrough = 0
}

// followFork limits the inventory to the records that it has in common with the history of fork.
func (n *Inventory) followFork(fork Fork) {
	switch {
	case fork.ID == 0 || fork.ID == n.ForkID:
	case fork.PreviousID == n.ForkID:
		n.ForkID, n.Sequence, n.SettledThrough = fork.ID, 0, min(n.SettledThrough, fork.SettledThrough)
	default:
		*n = Inventory{ForkID: fork.ID}
	}
}

// QuarantineDivergedRounds runs before the first write for the view of a rebuilt group. It moves away the rounds
// that were not settled at the fork, because this disk may have the only copy of some of their bids.
// A disk that has missed several forks does not know what was settled at the first, so it also moves the marked rounds.
func (s *Store) QuarantineDivergedRounds(view View) error {
	fork := view.Fork
	if fork.ID == 0 {
		return nil
	}
	s.syncMutex.Lock()
	defer s.syncMutex.Unlock()
	s.mutex.Lock()
	// An inventory without a sequence may be a lost one, beside the files of the current generation.
	heldForkID := s.held.ForkID
	hasDiverged := heldForkID < fork.ID && s.held.Sequence > 0
	if hasDiverged {
		s.resetExpiry(view.ExpiredThrough)
		s.held.followFork(fork)
		s.synced.followFork(fork)
	}
	s.mutex.Unlock()
	var commonThrough network.Round
	if heldForkID == fork.PreviousID && hasDiverged {
		commonThrough = fork.SettledThrough
	}
	if hasDiverged || heldForkID < fork.ID && s.divergence.get().forkID != fork.ID {
		err := s.recordDivergence(fork.ID, commonThrough, func(id ID) bool { return id.Kind == KindArchive || id.Round > commonThrough })
		if err != nil {
			return s.directory.RecordFailure(err)
		}
	}
	if !hasDiverged {
		return nil
	}
	directory, name := s.directory, fmt.Sprintf("%s/superseded-%016x%s", rootName, rand.Uint64(), formatForkSuffix(heldForkID))
	s.log.Warn("this gateway may have bids that the rebuilt group lacks; setting their rounds aside", "directory", directory.Join(name))
	rounds, err := s.listRounds(bidsDirectory)
	if err := errors.Join(err, directory.MakeDirectory(name), s.syncSegments(s.unsynced.listSegments(0), nil)); err != nil {
		return err
	}
	for _, round := range rounds {
		mayDiffer := round > fork.SettledThrough || heldForkID != fork.PreviousID && view.Incomplete.Contains(round)
		if source := GetBidsID(round).String(); mayDiffer {
			err = errors.Join(err, directory.FS.Rename(directory.Join(source), directory.Join(name, path.Base(source))))
		}
	}
	return directory.RecordFailure(errors.Join(err, directory.SyncDirectory(name), directory.SyncDirectory(bidsDirectory)))
}

// QuarantineUnnamedRounds precedes StartFork. A group that is rebuilt from an empty replica
// needs no snapshot, and would overwrite the rounds that this disk has from an earlier generation.
// Its next rebuild needs none either, unless the log was compacted.
func (s *Store) QuarantineUnnamedRounds(generation uint64) error {
	s.mutex.Lock()
	view := s.view
	s.mutex.Unlock()
	if generation == 0 {
		return nil
	}
	if view.Sequence > 0 {
		return s.copyLongerRounds(generationForkBit | generation)
	}
	return s.QuarantineDivergedRounds(View{ExpiredThrough: view.ExpiredThrough, Fork: Fork{ID: generationForkBit | generation, PreviousID: view.Fork.ID}})
}

// copyLongerRounds copies the unsettled rounds whose files continue past the applied state, unless this disk already follows forkID.
// The files stay, because that state names their beginning. So the directory has no fork suffix, and is never restored.
func (s *Store) copyLongerRounds(forkID uint64) error {
	s.mutex.Lock()
	heldForkID, settledThrough, isAhead := s.held.ForkID, s.view.SettledThrough, s.held.Sequence > s.view.Sequence
	s.mutex.Unlock()
	if heldForkID >= forkID {
		return nil
	}
	isLonger := func(id ID) bool {
		return (id.Round > settledThrough || id.Kind == KindArchive && isAhead) && s.mayExceedExtent(id)
	}
	s.syncMutex.Lock()
	err := s.recordDivergence(forkID, settledThrough, isLonger)
	s.syncMutex.Unlock()
	if err != nil {
		return err
	}
	directory, name := s.directory, fmt.Sprintf("%s/superseded-%016x", rootName, rand.Uint64())
	rounds, err := s.listRounds(bidsDirectory)
	for i := 0; i < len(rounds) && err == nil; i++ {
		id := GetBidsID(rounds[i])
		if !isLonger(id) {
			continue
		}
		source, target := directory.Join(id.String()), directory.Join(name, path.Base(id.String()))
		s.log.Warn("this gateway may have bids that the rebuilt group lacks; copying their round", "path", target)
		if err = directory.MakeDirectory(name); err != nil {
			break
		}
		if copyErr := vfs.Copy(directory.FS, source, target); copyErr != nil {
			err = s.moveRound(id, name, copyErr)
		}
		err = errors.Join(err, directory.SyncDirectory(name))
	}
	return err
}

// moveRound keeps a file that cannot be copied, and that the next append would overwrite, in subdirectory. It writes
// the readable part of the applied records to a new file, and leaves the rest to the backfill.
func (s *Store) moveRound(id ID, subdirectory string, copyErr error) error {
	directory, target := s.directory, s.directory.Join(subdirectory, path.Base(id.String()))
	// After the Sync, neither a buffer nor an open file refers to the original.
	if err := s.Sync(); err != nil {
		return err
	}
	if err := directory.FS.Rename(directory.Join(id.String()), target); err != nil {
		return s.recordFailure(id, err)
	}
	defer func() { _ = s.markDamaged(id, copyErr) }() // It may have expired.
	if err := directory.SyncDirectory(subdirectory); err != nil {
		return err
	}
	original, err := directory.FS.Open(target)
	if err != nil {
		return nil //nolint:nilerr // The backfill fetches the whole round.
	}
	defer original.Close()
	block := make([]byte, datadir.BlockSize)
	for offset, size := uint64(0), s.GetExtent(id).Size; offset < size; offset += datadir.BlockSize {
		count, _ := original.ReadAt(block[:min(datadir.BlockSize, size-offset)], int64(offset)) // An unreadable block becomes a hole.
		if err := s.writeRange(id, offset, block[:count]); err != nil {
			return err
		}
	}
	return nil
}

// formatForkSuffix ends the name of a directory with the quarantined rounds of a fork.
func formatForkSuffix(forkID uint64) string { return fmt.Sprintf("-fork-%016x", forkID) }

var quarantinePattern = regexp.MustCompile(`^superseded-[0-9a-f]{16}(-fork-[0-9a-f]{16})?$`)

// restoreQuarantinedRounds undoes QuarantineDivergedRounds for a replica that has returned to its own fork,
// because the rebuilt group was lost before its snapshot was installed.
func (s *Store) restoreQuarantinedRounds(view View) error {
	if view.Sequence == 0 {
		return nil
	}
	directory := s.directory
	names, err := directory.ListFiles(rootName)
	names = slices.DeleteFunc(names, func(name string) bool {
		return !quarantinePattern.MatchString(name) || !strings.HasSuffix(name, formatForkSuffix(view.Fork.ID))
	})
	if err != nil || len(names) == 0 {
		return err
	}
	// Segments of the other fork may have been fetched meanwhile, so all are verified again.
	s.syncMutex.Lock()
	s.mutex.Lock()
	s.held = Inventory{ForkID: view.Fork.ID}
	s.mutex.Unlock()
	err = s.recordDivergence(view.Fork.ID, view.SettledThrough, func(id ID) bool { return id.Kind == KindArchive })
	s.syncMutex.Unlock()
	if err := errors.Join(err, s.Sync()); err != nil {
		return err
	}
	for _, name := range names {
		name = path.Join(rootName, name)
		s.log.Warn("the rebuilt group is gone; restoring the rounds that were set aside", "directory", directory.Join(name))
		rounds, err := s.listRounds(name)
		for _, round := range rounds {
			target := GetBidsID(round).String()
			err = errors.Join(err, directory.FS.Rename(directory.Join(name, path.Base(target)), directory.Join(target)))
		}
		if err := errors.Join(err, directory.SyncDirectory(bidsDirectory), directory.SyncDirectory(name)); err != nil {
			return directory.RecordFailure(err)
		}
		_ = directory.FS.Remove(directory.Join(name)) // It stays if an operator has put a file there.
	}
	return nil
}

// removeQuarantinedRounds deletes the files of the rounds up to through that QuarantineDivergedRounds has moved.
// Operators handle those directories, so an error does not stop it.
func (s *Store) removeQuarantinedRounds(through network.Round) {
	names, err := s.directory.ListFiles(rootName)
	for _, name := range names {
		if !quarantinePattern.MatchString(name) {
			continue
		}
		rounds, listErr := s.listRounds(path.Join(rootName, name))
		err = cmp.Or(err, listErr)
		for _, round := range rounds {
			if round <= through {
				err = cmp.Or(err, s.directory.FS.Remove(s.directory.Join(rootName, name, path.Base(GetBidsID(round).String()))))
			}
		}
	}
	if err != nil {
		s.log.Warn("cannot delete expired rounds from a superseded directory", "error", err)
	}
}
