package registry

import (
	"context"
	"errors"
	"fmt"
	"slices"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/schedule"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/convert"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// A registry that has not read the keypers must commit no roster, because they may hold another of that version.
// But it may need their new addresses to read them. So it defers the approvals of a change of nothing but addresses:
//
//  1. A registry majority stores them among its proposal copies. They stay out of the log, where the last one would commit the roster.
//  2. A node whose copy has a threshold of approvals also dials the proposed addresses.
//  3. Once the registry has read the keypers, restoreApprovals proposes them, unless another roster has that version.

// listDeferredProposals returns the copies of address changes with an approval that state lacks.
func (s *server) listDeferredProposals(state *schedule.State) schedule.ProposalSet {
	return slices.DeleteFunc(slices.Clone(s.follower.ListProposalCopies()), func(copied *schedule.Proposal) bool {
		return len(state.ListLostApprovals(copied)) == 0 || !schedule.ChangesOnlyAddresses(state.GetChain().GetLatestRoster(), &copied.Change.Roster)
	})
}

// listProposals returns the pending proposals of state, with the deferred approvals.
func (s *server) listProposals(state *schedule.State) schedule.ProposalSet {
	proposals := schedule.ProposalSet(state.ListProposals())
	for _, deferred := range s.listDeferredProposals(state) {
		proposals = proposals.Merge(deferred)
	}
	return proposals
}

// findProposal is State.FindProposal, with the deferred approvals.
func (s *server) findProposal(state *schedule.State, hash network.Hash) (*schedule.Proposal, error) {
	if proposal := s.listProposals(state).Find(hash); proposal != nil {
		return proposal, nil
	}
	return state.FindProposal(hash)
}

// deferApproval performs step 1. After the last required approval it also waits for the other two.
func (s *server) deferApproval(ctx context.Context, current, next *network.Roster, approval *tuvalov1.RosterApproval) error {
	var proposal *schedule.Proposal
	err := readState(s.machine, func(state *schedule.State) (err error) {
		if proposal, err = state.NewProposal(next, approval); err == nil {
			proposal = s.listProposals(state).Merge(proposal).Find(proposal.Hash)
		}
		return err
	})
	if err == nil {
		err = s.checkProposal(current, next)
	}
	if errors.Is(err, schedule.ErrRedundant) {
		return nil
	} else if err != nil {
		return fmt.Errorf("%w: %w", errRefused, err)
	}
	ctx, cancel := context.WithTimeout(ctx, proposeTimeout)
	defer cancel()
	if err := s.copyDeferredProposal(ctx, current, proposal); err != nil || len(proposal.Change.Approvals) < current.Threshold {
		return err
	}
	if err := s.follower.WaitForConfirmedRoster(ctx, next.Version, proposal.Hash); err != nil && ctx.Err() != nil {
		return fmt.Errorf("roster %s has its approvals, and is committed once the registry has read %d keypers at their present or proposed addresses",
			proposal.Hash, s.follower.GetNewestCommittee().Threshold)
	} else if err != nil {
		return err
	}
	return s.waitReadIndex(ctx)
}

// copyAddressProposal makes a pending change of addresses survive a restore of the registry, if the keypers or the default market's gateways answer.
func (s *server) copyAddressProposal(ctx context.Context, current *network.Roster, proposal *schedule.Proposal) {
	if s.tryConfirmation(ctx, proposal) {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, addressCopyTimeout)
	defer cancel()
	gateways := convert.Map(current.Gateways, func(member network.Member) network.Identity { return member.Identity })
	for result := range transport.CallAll(ctx, gateways, s.follower.NewCopyCall(&peerpb.ScheduleHead{RosterVersion: current.Version}, proposal)) {
		if result.Err != nil {
			s.runtime.Log.Debug("copy a proposal to a gateway", "roster", proposal.Hash, "error", result.Err)
		}
	}
}

// tryConfirmation reports whether the approvals of a pending change of addresses are confirmed within addressCopyTimeout.
func (s *server) tryConfirmation(ctx context.Context, proposal *schedule.Proposal) bool {
	ctx, cancel := context.WithTimeout(ctx, addressCopyTimeout)
	defer cancel()
	return s.confirmer.checkMinimum() == nil && s.confirmer.confirmProposal(ctx, proposal) == nil
}

// confirmAddressProposals gives returning keypers the approvals that were acknowledged without them. It calls no peer for a confirmed one.
func (s *server) confirmAddressProposals(ctx context.Context) {
	current := readState(s.machine, (*schedule.State).GetChain).GetLatestRoster()
	for _, proposal := range readState(s.machine, (*schedule.State).ListProposals) {
		if schedule.ChangesOnlyAddresses(current, &proposal.Change.Roster) && !s.tryConfirmation(ctx, proposal) {
			return
		}
	}
}

func (s *server) copyDeferredProposal(ctx context.Context, current *network.Roster, proposal *schedule.Proposal) (cause error) {
	nodes := convert.Map(current.Registries, func(member network.Member) network.Identity { return member.Identity })
	holderCount := 0
	for result := range transport.CallAll(ctx, nodes, s.follower.NewCopyCall(&peerpb.ScheduleHead{RosterVersion: current.Version}, proposal)) {
		if result.Err != nil {
			cause = result.Err
		} else if holderCount++; holderCount == current.GetRegistryMajority() {
			return nil
		}
	}
	return fmt.Errorf("%d registry nodes have stored the approval, expected at least %d: %w", holderCount, current.GetRegistryMajority(), cause)
}
