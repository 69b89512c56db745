package schedule

import (
	"cmp"
	"crypto/ed25519"
	"fmt"
	"slices"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/convert"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

func (s *State) prepareAssign(assign *peerpb.RegistryAssign) (mutation, error) {
	epoch, first, last := network.Epoch(assign.GetEpoch()), network.Round(assign.GetFirstRound()), network.Round(assign.GetLastRound())
	scheduledEpoch, scheduledRound := s.GetScheduleEnd()
	_, hash, isActive := s.getActiveEpoch(epoch)
	var err error
	switch {
	case s.header.GetPending() != nil || first <= scheduledRound:
		err = fmt.Errorf("%w: another assignment came first", ErrRedundant)
	case !isActive:
		err = fmt.Errorf("epoch %d is not active", epoch)
	case epoch < scheduledEpoch:
		err = fmt.Errorf("epoch %d has the successor %d", epoch, scheduledEpoch)
	case first > last || (scheduledRound != 0 && first != scheduledRound+1):
		err = fmt.Errorf("expected a non-empty range that follows round %d", scheduledRound)
	default:
		err = cmp.Or(s.chain.Genesis.CheckRound(first), s.chain.Genesis.CheckRound(last))
	}
	if err != nil {
		return nil, fmt.Errorf("assign rounds %d to %d: %w", first, last, err)
	}
	return func(*transaction) {
		s.header.Pending = convert.EncodeAssignment(network.SignedAssignment{Assignment: network.Assignment{
			Index: s.GetEntryCount(), FirstRound: first, LastRound: last, Epoch: epoch, EpochHash: hash, RosterVersion: s.header.GetRosterVersion(),
		}})
	}, nil
}

func hasVote(votes []*tuvalov1.Vote, index uint32) bool {
	return slices.ContainsFunc(votes, func(vote *tuvalov1.Vote) bool { return vote.GetIndex() == index })
}

// checkVote returns a canonical copy of a valid vote by a member that has not voted yet.
func checkVote(members []network.Member, votes []*tuvalov1.Vote, message *tuvalov1.Vote, signed network.Hash) (*tuvalov1.Vote, error) {
	if hasVote(votes, message.GetIndex()) {
		return nil, ErrRedundant
	}
	var reader convert.Reader
	vote := reader.ReadVote(message)
	err := cmp.Or(reader.Err, network.VerifyVotes(members, []network.Vote{vote}, signed, 1))
	if err == nil && !members[vote.Index].Identity.VerifyCofactorless(signed, vote.Signature) {
		err = fmt.Errorf("signature of %s has a component of small order", members[vote.Index].Name)
	}
	return convert.EncodeVote(vote), err
}

func (s *State) computePendingDigest() network.Hash {
	pending := new(convert.Reader).ReadAssignment(s.header.GetPending())
	return pending.ComputeDigest(s.chain.ID)
}

// SignPending returns the vote of the registry node with key, or nil if none is
// needed. It signs only what is in the state, which has been committed.
func (s *State) SignPending(key ed25519.PrivateKey) *peerpb.RegistryCommand {
	index, found := s.chain.GetLatestRoster().FindMember(network.RoleRegistry, network.GetIdentity(key))
	if !found || s.header.GetPending() == nil || hasVote(s.header.GetPending().GetSignatures(), uint32(index)) {
		return nil
	}
	vote := network.Vote{Index: uint16(index), Signature: network.Sign(key, s.computePendingDigest())}
	return &peerpb.RegistryCommand{Kind: &peerpb.RegistryCommand_AssignmentVote{AssignmentVote: convert.EncodeVote(vote)}}
}

func (s *State) prepareAssignmentVote(message *tuvalov1.Vote) (mutation, error) {
	pending, roster := s.header.GetPending(), s.chain.GetLatestRoster()
	if pending == nil {
		return nil, ErrRedundant
	}
	vote, err := checkVote(roster.Registries, pending.GetSignatures(), message, s.computePendingDigest())
	if err != nil {
		return nil, fmt.Errorf("vote on assignment %d: %w", pending.GetIndex(), err)
	}
	return func(changes *transaction) {
		pending.Signatures = append(pending.Signatures, vote)
		if len(pending.GetSignatures()) < roster.GetRegistryMajority() {
			return
		}
		endorsed, _, _ := s.getActiveEpoch(network.Epoch(pending.GetEpoch()))
		s.appendEntry(changes, &peerpb.ScheduleEntry{Assignment: pending, Epoch: convert.EncodeEpoch(endorsed)})
	}, nil
}

func (s *State) appendEntry(changes *transaction, entry *peerpb.ScheduleEntry) {
	assignment := entry.GetAssignment()
	changes.setMessage(formatScheduleEntryKey(assignment.GetIndex()), entry)
	s.header.GetEpochs()[s.findEpoch(network.Epoch(assignment.GetEpoch()))].LastRound = assignment.GetLastRound()
	s.header.EntryCount++
	s.header.Pending = nil
}

func (s *State) prepareErasureVote(message *peerpb.RegistryErasureVote) (mutation, error) {
	epoch := network.Epoch(message.GetEpoch())
	index := s.findEpoch(epoch)
	if index < 0 {
		_, err := s.GetBoard(epoch)
		return nil, err
	}
	// Until a successor is signed, an extension can still move the epoch's last round.
	if scheduledEpoch, _ := s.GetScheduleEnd(); epoch >= scheduledEpoch {
		return nil, fmt.Errorf("erase epoch %d: no successor is scheduled", epoch)
	}
	open, successor := s.header.GetEpochs()[index], s.header.GetEpochs()[index+1]
	committee, err := s.chain.GetRoster(successor.GetRosterVersion())
	if err != nil {
		return nil, err
	}
	_, hash, _ := s.getActiveEpoch(epoch)
	vote, err := checkVote(committee.Keypers, open.GetErasureVotes(), message.GetVote(), ComputeErasureDigest(s.chain.ID, hash, network.Round(open.GetLastRound())))
	if err != nil {
		return nil, fmt.Errorf("erase epoch %d up to round %d: %w", epoch, open.GetLastRound(), err)
	}
	return func(changes *transaction) {
		open.ErasureVotes = append(open.ErasureVotes, vote)
		if len(open.GetErasureVotes()) == committee.Threshold {
			s.header.Erasure = &peerpb.ScheduleErasure{Epoch: open.GetEpoch(), LastRound: open.GetLastRound(), Votes: open.GetErasureVotes()}
			s.pruneBoards(changes, 0, index+1)
		}
	}, nil
}
