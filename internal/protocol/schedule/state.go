// Package schedule is the registry's replicated state machine, and the rules by
// which the registry's leader drives it. It reads no clock, starts no goroutine
// and reaches storage only through the Reader and Writer that it is given.
//
// The state is the roster chain with its pending proposals, one DKG board per
// epoch that is neither aborted nor erased, the schedule, and the latest erasure.
// A second set of boards makes and reshares the long-term keys of auctions.
//
// Invariants:
//   - The state is a pure function of the command sequence, and applying a
//     command twice has the effect of applying it once.
//   - Assignments are contiguous and never change. They name only activated
//     epochs, in ascending order, so an epoch with a successor is never extended.
//   - A board is pruned only when it is aborted or a verifiable Erasure covers it.
//     That of a long-term key is pruned when the leader finds it obsolete in the auction log.
//   - Apart from the rosters and the schedule, the state is bounded.
package schedule

import (
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/tuvalo-exchange/tuvalo/internal/crypto/dkg"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// ErrRedundant marks a command whose effect the state already has, or no longer needs.
var ErrRedundant = errors.New("redundant command")

// State is the replicated state. Apply needs exclusive access; the other methods only read.
type State struct {
	chain     *network.Chain
	header    *peerpb.RegistryHeader
	proposals ProposalSet
	// boardSet holds the boards of the rounds' keys, and sharings those of the long-term keys.
	boardSet
	sharings boardSet
}

// mutation changes the state for a command that has passed every check.
type mutation func(*transaction)

// Check returns the error with which Apply would refuse command.
func (s *State) Check(command *peerpb.RegistryCommand) error {
	_, err := s.prepare(command)
	return err
}

// Apply executes command and writes what it changes to writer. After a refusal
// the state is unchanged. After err, a failure of writer, the state is unusable.
//
// Apply does not verify the signatures and proofs of DKG entries. The node that
// proposes one calls VerifyPostedEntry.
func (s *State) Apply(writer Writer, command *peerpb.RegistryCommand) (refusal, err error) {
	mutate, refusal := s.prepare(command)
	if refusal != nil {
		return refusal, nil
	}
	changes := &transaction{writer: writer}
	mutate(changes)
	s.header.Revision++
	changes.setMessage(headerKey, s.header)
	return nil, changes.err
}

func (s *State) prepare(command *peerpb.RegistryCommand) (mutation, error) {
	if s.IsRestoring() && command.GetRestore() == nil {
		return nil, ErrRestoring
	}
	switch kind := command.GetKind().(type) {
	case *peerpb.RegistryCommand_BoardEntry, *peerpb.RegistryCommand_CoveredDealing:
		return s.prepareBoardEntry(GetPostedEntry(command))
	case *peerpb.RegistryCommand_ErasureVote:
		return s.prepareErasureVote(kind.ErasureVote)
	case *peerpb.RegistryCommand_StartDkg: // Only the logs of earlier versions have this command.
		return s.prepareStart(kind.StartDkg, nil)
	case *peerpb.RegistryCommand_CoveredStart:
		return s.prepareCoveredStart(kind.CoveredStart)
	case *peerpb.RegistryCommand_RequestDkg:
		return s.prepareRequest(kind.RequestDkg)
	case *peerpb.RegistryCommand_Assign:
		return s.prepareAssign(kind.Assign)
	case *peerpb.RegistryCommand_AssignmentVote:
		return s.prepareAssignmentVote(kind.AssignmentVote)
	case *peerpb.RegistryCommand_ProposeRoster:
		return s.prepareProposal(kind.ProposeRoster)
	case *peerpb.RegistryCommand_ApproveRoster:
		return s.prepareApproval(kind.ApproveRoster)
	case *peerpb.RegistryCommand_Restore:
		return s.prepareRestore(kind.Restore)
	case *peerpb.RegistryCommand_RequestSharing:
		return s.prepareSharingRequest()
	case *peerpb.RegistryCommand_StartSharing:
		return s.prepareSharingStart(kind.StartSharing)
	case *peerpb.RegistryCommand_PruneSharing:
		return s.prepareSharingPrune(network.Epoch(kind.PruneSharing))
	}
	return nil, errors.New("registry command has no known kind")
}

// GetChain returns the committed roster chain.
func (s *State) GetChain() *network.Chain { return s.chain }

// GetRevision returns the number of accepted commands.
func (s *State) GetRevision() uint64 { return s.header.GetRevision() }

// GetEntryCount returns the number of assignments that a majority has signed.
func (s *State) GetEntryCount() uint64 { return s.header.GetEntryCount() }

// GetAssignmentCount returns GetEntryCount, plus one while an assignment collects signatures.
func (s *State) GetAssignmentCount() uint64 {
	if s.header.GetPending() != nil {
		return s.GetEntryCount() + 1
	}
	return s.GetEntryCount()
}

// GetErasure returns a copy of the latest erasure, or nil.
func (s *State) GetErasure() *peerpb.ScheduleErasure { return proto.CloneOf(s.header.GetErasure()) }

// GetBoard returns the board of an epoch that is neither aborted nor erased.
func (s *State) GetBoard(epoch network.Epoch) (*dkg.Board, error) {
	set := s.getBoardSet(epoch)
	board, found := set.boards[epoch]
	switch {
	case found:
		return board, nil
	case uint64(epoch) <= *set.lastEpoch:
		return nil, fmt.Errorf("%w: epoch %d is aborted or erased, or its board is lost", ErrRedundant, epoch)
	}
	return nil, fmt.Errorf("the DKG of epoch %d has not started; the newest is that of epoch %d", epoch, *set.lastEpoch)
}

// getUnscheduled returns the board of the DKG that is running or waits for its
// first assignment, or nil. There is at most one.
func (s *State) getUnscheduled() *dkg.Board {
	epochs := s.header.GetEpochs()
	if len(epochs) == 0 || epochs[len(epochs)-1].GetLastRound() != 0 {
		return nil
	}
	return s.boards[network.Epoch(epochs[len(epochs)-1].GetEpoch())]
}

// GetScheduleEnd returns the epoch and last round of the newest signed assignment, or 0, 0.
func (s *State) GetScheduleEnd() (network.Epoch, network.Round) {
	for _, open := range slices.Backward(s.header.GetEpochs()) {
		if open.GetLastRound() != 0 {
			return network.Epoch(open.GetEpoch()), network.Round(open.GetLastRound())
		}
	}
	return 0, 0
}
