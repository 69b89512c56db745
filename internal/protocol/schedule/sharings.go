package schedule

import (
	"fmt"

	"github.com/tuvalo-exchange/tuvalo/internal/crypto/dkg"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/auction"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// The boards of long-term keys only produce endorsed records. The auction log decides which of those count, and
// for how long. It is not part of this state, so the leader reads it, and each keyper checks its own copy before it deals.

func (s *State) prepareSharingRequest() (mutation, error) {
	if s.header.GetIsSharingRequested() {
		return nil, ErrRedundant
	}
	return func(*transaction) { s.header.IsSharingRequested = true }, nil
}

func (s *State) prepareSharingStart(start *peerpb.RegistrySharingStart) (mutation, error) {
	switch epoch := start.GetEpoch(); {
	case epoch < uint64(auction.FirstEpoch) || start.GetCoverage() == nil:
		return nil, fmt.Errorf("start sharing %d: expected a coverage and an epoch of at least %d", epoch, auction.FirstEpoch)
	case epoch <= s.header.GetLastSharing() || s.getRunningSharing() != nil:
		return nil, fmt.Errorf("%w: sharing %d has started first", ErrRedundant, s.header.GetLastSharing())
	}
	open := &peerpb.RegistryEpoch{
		Epoch: start.GetEpoch(), RosterVersion: start.GetRosterVersion(), Coverage: start.GetCoverage(), Previous: start.GetPrevious(),
	}
	session, err := s.buildSession(open)
	if err != nil {
		return nil, err
	}
	return func(*transaction) { s.sharings.addBoard(session, open) }, nil
}

func (s *State) prepareSharingPrune(epoch network.Epoch) (mutation, error) {
	index := s.sharings.findEpoch(epoch)
	if index < 0 {
		return nil, ErrRedundant
	}
	if phase := s.sharings.boards[epoch].GetPhase(); phase != dkg.PhaseActive {
		return nil, fmt.Errorf("prune sharing %d: its phase is %s", epoch, phase)
	}
	return func(changes *transaction) { s.sharings.pruneBoards(changes, index, index+1) }, nil
}

// getLastSharing returns the board that was started last, or nil if it is pruned.
func (s *State) getLastSharing() *dkg.Board {
	return s.sharings.boards[network.Epoch(s.header.GetLastSharing())]
}

func (s *State) getRunningSharing() *dkg.Board {
	if board := s.getLastSharing(); board != nil && board.GetPhase() < dkg.PhaseActive {
		return board
	}
	return nil
}

// GetSharingFailureCount returns the number of aborted long-term DKGs and resharings since the last successful one.
func (s *State) GetSharingFailureCount() uint32 { return s.header.GetSharingFailureCount() }

// ListSharings returns the records of the activated long-term boards, ascending.
func (s *State) ListSharings() (sharings []network.EndorsedEpoch) {
	for _, open := range s.header.GetSharings() {
		if endorsed, isActive := s.sharings.boards[network.Epoch(open.GetEpoch())].GetEndorsedEpoch(); isActive {
			sharings = append(sharings, endorsed)
		}
	}
	return sharings
}
