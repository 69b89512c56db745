package segment

import (
	"errors"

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
	followFork := func(n *Inventory) {
		if n.ForkID != id {
			n.ForkID, n.Sequence, n.SettledThrough = id, min(n.Sequence, view.Sequence), min(n.SettledThrough, view.SettledThrough)
		}
	}
	followFork(&s.held)
	s.index.limitCoverage(followFork)
	return view.Fork
}

// resetExpiry forgets the expiry of an earlier generation, whose rounds above expiredThrough the new one retains.
// Their files and ID index entries may be gone, so they are verified and indexed again. It requires the store's mutex.
func (s *Store) resetExpiry(expiredThrough network.Round) {
	if retained := roundset.New(expiredThrough+1, max(s.view.ExpiredThrough, s.knownExpiredThrough)); len(retained) > 0 {
		s.held.Missing.Bids, s.synced.Missing.Bids = s.held.Missing.Bids.Union(retained), s.synced.Missing.Bids.Union(retained)
		s.index.limitCoverage(func(n *Inventory) { n.Missing.Bids = n.Missing.Bids.Union(retained) })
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
		err := s.divergence.addSegments(fork.ID, commonThrough, func(id ID) bool { return id.Kind == KindArchive || id.Round > commonThrough })
		if err != nil {
			return s.directory.RecordFailure(err)
		}
	}
	if !hasDiverged {
		return nil
	}
	return s.quarantine.moveRounds(heldForkID, func(id ID) bool {
		return id.Round > fork.SettledThrough || heldForkID != fork.PreviousID && view.Incomplete.Contains(id.Round)
	})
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
	err := s.divergence.addSegments(forkID, settledThrough, isLonger)
	s.syncMutex.Unlock()
	if err != nil {
		return err
	}
	return s.quarantine.copyRounds(isLonger, s.moveRound)
}

// moveRound keeps a file that cannot be copied, and that the next append would overwrite, in subdirectory. It writes
// the readable part of the applied records to a new file, and leaves the rest to the backfill.
func (s *Store) moveRound(id ID, subdirectory string, copyErr error) error {
	directory := s.directory
	// After the Sync, neither a buffer nor an open file refers to the original.
	if err := s.Sync(); err != nil {
		return err
	}
	target, _, err := s.files.moveRound(id, subdirectory)
	if err != nil {
		return err
	}
	defer func() { _ = s.markDamaged(id, copyErr) }() // It may have expired.
	if err := directory.SyncDirectory(subdirectory); err != nil {
		return err
	}
	original, err := directory.FS.Open(directory.Join(target))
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

// restoreQuarantinedRounds undoes QuarantineDivergedRounds for a replica that has returned to its own fork,
// because the rebuilt group was lost before its snapshot was installed.
func (s *Store) restoreQuarantinedRounds(view View) error {
	if view.Sequence == 0 {
		return nil
	}
	names, err := s.quarantine.listDirectories(formatForkSuffix(view.Fork.ID))
	if err != nil || len(names) == 0 {
		return err
	}
	// Segments of the other fork may have been fetched meanwhile, so all are verified again.
	s.syncMutex.Lock()
	s.mutex.Lock()
	s.held = Inventory{ForkID: view.Fork.ID}
	s.mutex.Unlock()
	err = s.divergence.addSegments(view.Fork.ID, view.SettledThrough, func(id ID) bool { return id.Kind == KindArchive })
	s.syncMutex.Unlock()
	if err := errors.Join(err, s.Sync()); err != nil {
		return err
	}
	return s.quarantine.restoreRounds(names)
}
