package schedule

import (
	"errors"
	"fmt"
	"slices"

	"github.com/tuvalo-exchange/tuvalo/internal/crypto/dkg"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/convert"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// A registry that has lost the end of its log, or all of it, restores what it has published from
// the other nodes' copies. Until that is finished the state accepts no other command, because a new
// assignment or roster could contradict a published one.
//
// DKG boards are not published, so a restored epoch has only its endorsed record. That suffices to
// extend and to erase it. A keyper derives a lost secret share from another node's copy of the board.

// lostEpochCount is the number of epochs that a restore skips. The lost log may have started DKGs
// that were never published, and keypers may still hold their boards and shares.
const lostEpochCount = 1000

// ErrRestoring refuses every other command during a restore.
var ErrRestoring = errors.New("the registry is restoring its schedule from the other nodes' copies")

// IsRestoring reports whether a restore has begun and is not finished.
func (s *State) IsRestoring() bool { return s.header.GetIsRestoring() }

// IsBehind reports whether a node with head holds a roster, an assignment or an erasure that the state lacks.
func (s *State) IsBehind(head *peerpb.ScheduleHead) bool {
	return head.GetRosterVersion() > s.header.GetRosterVersion() || head.GetEntryCount() > s.GetEntryCount() ||
		head.GetErasedRound() > s.header.GetErasure().GetLastRound()
}

// ListRestoredEpochs returns the number and the roster version of each epoch that is not erased and has no board.
func (s *State) ListRestoredEpochs() (restored []*peerpb.RegistryEpoch) {
	for _, open := range s.header.GetEpochs() {
		if open.GetRestoredRecord() != nil {
			restored = append(restored, &peerpb.RegistryEpoch{Epoch: open.GetEpoch(), RosterVersion: open.GetRosterVersion()})
		}
	}
	return restored
}

func (s *State) prepareRestore(restore *peerpb.RegistryRestore) (mutation, error) {
	switch {
	case restore.GetPublished() != nil:
		return s.prepareImport(restore.GetPublished())
	case restore.GetIsFinished() != s.IsRestoring():
		return nil, ErrRedundant
	case !restore.GetIsFinished():
		return func(*transaction) { s.header.IsRestoring = true }, nil
	}
	return func(changes *transaction) {
		// Keypers may have seen more of a running DKG than survived, so it cannot be continued.
		if s.header.GetPending() == nil {
			s.pruneUnscheduled(changes)
		}
		if s.getRunningSharing() != nil {
			s.sharings.pruneBoards(changes, len(s.header.GetSharings())-1, len(s.header.GetSharings()))
		}
		s.header.IsRestoring = false
		s.header.LastEpoch += lostEpochCount
		// The lost log may have made this one-way switch.
		s.header.BoardVersion = dkg.VersionCoverage
	}, nil
}

func (s *State) pruneUnscheduled(changes *transaction) {
	if count := len(s.header.GetEpochs()); s.getUnscheduled() != nil {
		s.pruneBoards(changes, count-1, count)
	}
}

// prepareImport accepts only an update that continues the state. The proposer has verified its entries.
func (s *State) prepareImport(update *peerpb.ScheduleUpdate) (mutation, error) {
	var reader convert.Reader
	rosterChanges := convert.Map(update.GetRosterChanges(), reader.ReadRosterChange)
	chains := []*network.Chain{s.chain}
	for index, change := range rosterChanges {
		extended, err := chains[index].Extend(change)
		if err != nil {
			return nil, fmt.Errorf("restore the rosters: %w", err)
		}
		chains = append(chains, extended)
	}
	for offset, entry := range update.GetEntries() {
		if index, expected := entry.GetAssignment().GetIndex(), s.GetEntryCount()+uint64(offset); index != expected {
			return nil, fmt.Errorf("restore assignment %d: expected index %d", index, expected)
		}
	}
	hasErasure := update.GetErasure().GetEpoch() > s.header.GetErasure().GetEpoch()
	if len(rosterChanges) == 0 && len(update.GetEntries()) == 0 && !hasErasure {
		return nil, ErrRedundant
	}
	return func(changes *transaction) {
		s.header.IsRestoring = true
		for index := range rosterChanges {
			s.commitRoster(changes, chains[index+1], &rosterChanges[index])
		}
		for _, entry := range update.GetEntries() {
			s.importEntry(changes, entry)
		}
		if hasErasure {
			s.header.Erasure = update.GetErasure()
		}
		for len(s.header.GetEpochs()) > 0 && s.header.GetEpochs()[0].GetEpoch() <= s.header.GetErasure().GetEpoch() {
			s.pruneBoards(changes, 0, 1)
		}
	}, nil
}

func (s *State) importEntry(changes *transaction, entry *peerpb.ScheduleEntry) {
	assignment := entry.GetAssignment()
	epoch := network.Epoch(assignment.GetEpoch())
	if board := s.getUnscheduled(); board != nil && board.GetSession().GetEpoch() <= epoch {
		if _, hash, _ := board.GetRecord(); board.GetPhase() != dkg.PhaseActive ||
			!slices.Equal(hash[:], assignment.GetEpochHash()) {
			s.pruneUnscheduled(changes)
		}
	}
	if s.findEpoch(epoch) < 0 {
		s.header.Epochs = append(s.header.Epochs, &peerpb.RegistryEpoch{
			Epoch: uint64(epoch), RosterVersion: entry.GetEpoch().GetRosterVersion(), RestoredRecord: entry.GetEpoch(),
		})
	}
	s.header.LastEpoch = max(s.header.GetLastEpoch(), uint64(epoch))
	s.appendEntry(changes, entry)
}

// getActiveEpoch returns the record and hash of an epoch that is activated and not erased.
func (s *State) getActiveEpoch(epoch network.Epoch) (endorsed network.EndorsedEpoch, hash network.Hash, isActive bool) {
	if board, found := s.boards[epoch]; found {
		endorsed, _ = board.GetEndorsedEpoch()
		_, hash, _ = board.GetRecord()
		return endorsed, hash, board.GetPhase() == dkg.PhaseActive
	}
	index := s.findEpoch(epoch)
	if index < 0 {
		return endorsed, hash, false
	}
	endorsed = new(convert.Reader).ReadEpoch(s.header.GetEpochs()[index].GetRestoredRecord())
	return endorsed, endorsed.Record.ComputeHash(s.chain.ID), true
}
