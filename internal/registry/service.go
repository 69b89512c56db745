package registry

import (
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"time"

	"connectrpc.com/connect"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/internal/node/descriptor"
	"github.com/tuvalo-exchange/tuvalo/internal/node/loglimit"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/schedule"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/trigger"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/convert"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/credential"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// maxMemberCount is checked before a roster from an anonymous caller is copied and hashed.
const maxMemberCount = network.MaxKeypers + network.MaxRegistries + network.MaxGateways + network.MaxMarketGateways

// addressCopyTimeout lets reachable keypers or gateways store an approval of a pending change of addresses, which succeeds without them.
const addressCopyTimeout = 500 * time.Millisecond

// convertError gives every error that is not a refusal a retryable code.
func convertError(err error) error {
	switch {
	case errors.Is(err, schedule.ErrUnknownProposal):
		return connect.NewError(connect.CodeNotFound, err)
	case errors.Is(err, schedule.ErrUnauthorized):
		return connect.NewError(connect.CodePermissionDenied, err)
	case errors.Is(err, errRefused) && !errors.Is(err, schedule.ErrRestoring):
		return connect.NewError(connect.CodeInvalidArgument, err)
	}
	return connect.NewError(connect.CodeUnavailable, err)
}

// execute checks a command about a roster against the current state, commits it and waits until this node has applied it.
func (s *server) execute(ctx context.Context, hash network.Hash, command *peerpb.RegistryCommand) error {
	if err := s.waitReadIndex(ctx); err != nil {
		return err
	}
	uncheckedErr := s.termChecks.waitForTerm(ctx, s.group.GetStatus().Term)
	if err := s.checkRestored(ctx); err != nil {
		return err
	}
	next := new(convert.Reader).ReadRoster(command.GetProposeRoster().GetRoster())
	isKnown := command.GetProposeRoster() != nil
	current := readState(s.machine, func(state *schedule.State) *network.Roster {
		if proposal, err := s.findProposal(state, hash); err == nil {
			next, isKnown = proposal.Change.Roster, true
		}
		return state.GetChain().GetLatestRoster()
	})
	var err error
	if !isKnown {
		err = uncheckedErr // The keypers may hold that proposal.
	} else if next.Version > current.Version && !schedule.ChangesOnlyAddresses(current, &next) {
		// An approval that cannot be confirmed is refused before it takes effect.
		err = cmp.Or(uncheckedErr, s.confirmer.checkMinimum())
	} else if next.Version > current.Version && uncheckedErr != nil && !s.keypers.IsLifted() {
		return s.deferApproval(ctx, current, &next, getApproval(command))
	}
	if err == nil && next.Version == current.Version+1 && !trigger.HaveSameRegistries(current, &next) {
		err = s.waitForLastChange(ctx, current)
	}
	if err != nil {
		return err
	}
	if err := s.submit(ctx, command, func() error { return s.checkProposal(current, &next) }); err != nil {
		return err
	}
	return s.waitReadIndex(ctx)
}

func getApproval(command *peerpb.RegistryCommand) *tuvalov1.RosterApproval {
	return cmp.Or(command.GetProposeRoster().GetApproval(), command.GetApproveRoster().GetApproval())
}

// waitForLastChange returns nil once the registry nodes of current may change again.
func (s *server) waitForLastChange(ctx context.Context, current *network.Roster) (err error) {
	ctx, cancel := context.WithTimeout(ctx, trigger.SampleLifetime+2*trigger.SampleInterval)
	defer cancel()
	for isWaiting := true; isWaiting; isWaiting = err != nil && wakeup.Sleep(ctx, retryDelay) {
		// A listed node leaves the Raft group only by a recovery, or because it was declared lost.
		voters, isComplete := s.group.ListPossibleVoters()
		isLost := func(node network.Identity) bool {
			_, isListed := current.FindMember(network.RoleRegistry, node)
			return isListed && isComplete && !slices.Contains(voters, node)
		}
		s.clock.useTicker(func(_ *network.Chain, now trigger.Reading) { err = s.clock.ticker.CheckLastChange(now.Uptime, isLost) })
	}
	return err
}

// checkProposal is no rule of the state machine, whose log may hold proposals from before this check.
func (s *server) checkProposal(current, next *network.Roster) error {
	return cmp.Or(descriptor.CheckAddresses(current, next), s.checkMarketFormat(current, next), s.checkProofVersion(current, next))
}

func describeProposal(chain *network.Chain, proposal *schedule.Proposal) (*tuvalov1.RosterProposal, error) {
	roster := &proposal.Change.Roster
	previous, err := chain.GetRoster(roster.Version - 1)
	if err != nil {
		return nil, err
	}
	keyperCount, exchange := proposal.Change.GetRequiredApprovals(previous)
	return &tuvalov1.RosterProposal{
		Change: convert.EncodeRosterChange(proposal.Change), RosterHash: proposal.Hash[:], RequiredKeyperCount: uint32(keyperCount),
		RequiresExchange: exchange, Committed: roster.Version <= chain.GetLatestRoster().Version,
	}, nil
}

// readProposal returns the pending or committed roster with hash, and the chain of the same state.
func (s *server) readProposal(hash network.Hash) (proposal *schedule.Proposal, chain *network.Chain, err error) {
	err = readState(s.machine, func(state *schedule.State) (err error) {
		chain = state.GetChain()
		proposal, err = s.findProposal(state, hash)
		return err
	})
	return proposal, chain, err
}

// executeApproval executes a command about the roster with hash and describes that roster afterwards.
func (s *server) executeApproval(ctx context.Context, reader *convert.Reader, hash network.Hash, command *peerpb.RegistryCommand) (description *tuvalov1.RosterProposal, err error) {
	if reader.Err != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, reader.Err)
	}
	before, _, _ := s.readProposal(hash) // A new proposal does not exist yet.
	var proposal *schedule.Proposal
	var chain *network.Chain
	if err = s.execute(ctx, hash, command); err == nil {
		proposal, chain, err = s.readProposal(hash)
	}
	if err == nil {
		description, err = describeProposal(chain, proposal)
	}
	if err != nil {
		return nil, convertError(err)
	}
	signer := getApproval(command).GetSigner()
	log := s.runtime.Log
	// Approvals are public, so anyone can repeat one.
	if before == nil || before.ComputeDigest() != proposal.ComputeDigest() {
		log = loglimit.RemoveLimit(log)
	}
	log.Warn("administrative act", "call", "ApproveRoster", "credential_id", hex.EncodeToString(signer),
		"subjects", []network.Hash{hash}, "is_committed", description.GetCommitted())
	if err := s.confirmApproval(ctx, chain, proposal); err != nil {
		return nil, connect.NewError(connect.CodeUnavailable,
			fmt.Errorf("the registry has the approval, but a restore could still lose it; repeat the call: %w", err))
	}
	if description.GetCommitted() {
		if err := s.waitForFormerRootKey(ctx, description.GetChange().GetRoster().GetVersion()); err != nil {
			return nil, convertError(fmt.Errorf("the new root key is committed, but a gateway may still accept the former one: %w", err))
		}
	}
	return description, nil
}

// confirmApproval returns nil once the approvals of proposal may be acknowledged. chain is that of the same state.
func (s *server) confirmApproval(ctx context.Context, chain *network.Chain, proposal *schedule.Proposal) error {
	previous, err := chain.GetRoster(proposal.Change.Roster.Version - 1)
	if err != nil {
		return err
	}
	confirm := s.confirmer.waitForRoster
	if previous.Version == chain.GetLatestRoster().Version {
		if schedule.ChangesOnlyAddresses(previous, &proposal.Change.Roster) {
			s.copyAddressProposal(ctx, previous, proposal)
			return nil
		}
		confirm = s.confirmer.confirmProposal
	}
	ctx, cancel := context.WithTimeout(ctx, proposeTimeout)
	defer cancel()
	return confirm(ctx, proposal)
}

// waitForFormerRootKey returns once no gateway accepts the root key that the committed roster version replaces, if any.
func (s *server) waitForFormerRootKey(ctx context.Context, version uint64) error {
	chain := readState(s.machine, (*schedule.State).GetChain)
	previous, previousErr := chain.GetRoster(version - 1)
	next, err := chain.GetRoster(version)
	if err := errors.Join(previousErr, err); err != nil || next.Exchange == previous.Exchange {
		return err
	}
	waitContext, cancel := context.WithTimeout(ctx, proposeTimeout)
	defer cancel()
	if err := s.follower.WaitSuperseded(waitContext, previous); err != nil {
		return err
	}
	if err := s.follower.CopyRosterToGateways(waitContext, version); err != nil {
		return err
	}
	// A gateway that is cut off serves reads until its last probe is too old.
	wakeup.Sleep(ctx, credential.MaxStaleness)
	return ctx.Err()
}

// copyApproval drops unknown fields, which would otherwise pad the log.
func copyApproval(approval *tuvalov1.RosterApproval) *tuvalov1.RosterApproval {
	return &tuvalov1.RosterApproval{Signer: approval.GetSigner(), Signature: approval.GetSignature()}
}

func (s *server) ProposeRoster(ctx context.Context, request *connect.Request[tuvalov1.ProposeRosterRequest]) (*connect.Response[tuvalov1.ProposeRosterResponse], error) {
	message := request.Msg.GetRoster()
	count := len(message.GetKeypers()) + len(message.GetRegistries()) + len(message.GetGateways())
	for _, market := range message.GetMarkets() {
		count += max(len(market.GetGateways()), 1)
	}
	if count > maxMemberCount {
		return nil, connect.NewError(connect.CodeInvalidArgument, fmt.Errorf("roster has %d nodes, limit %d", count, maxMemberCount))
	}
	var reader convert.Reader
	roster := reader.ReadRoster(message)
	proposal, err := s.executeApproval(ctx, &reader, roster.ComputeHash(), &peerpb.RegistryCommand{Kind: &peerpb.RegistryCommand_ProposeRoster{
		ProposeRoster: &tuvalov1.ProposeRosterRequest{Roster: convert.EncodeRoster(roster), Approval: copyApproval(request.Msg.GetApproval())},
	}})
	if err != nil {
		return nil, err
	}
	return connect.NewResponse(&tuvalov1.ProposeRosterResponse{Proposal: proposal}), nil
}

func (s *server) ApproveRoster(ctx context.Context, request *connect.Request[tuvalov1.ApproveRosterRequest]) (*connect.Response[tuvalov1.ApproveRosterResponse], error) {
	var reader convert.Reader
	hash := convert.ReadFixed[network.Hash](&reader, "roster_hash", request.Msg.GetRosterHash())
	proposal, err := s.executeApproval(ctx, &reader, hash, &peerpb.RegistryCommand{Kind: &peerpb.RegistryCommand_ApproveRoster{
		ApproveRoster: &tuvalov1.ApproveRosterRequest{RosterHash: hash[:], Approval: copyApproval(request.Msg.GetApproval())},
	}})
	if err != nil {
		return nil, err
	}
	return connect.NewResponse(&tuvalov1.ApproveRosterResponse{Proposal: proposal}), nil
}

func (s *server) ListRosterProposals(ctx context.Context, _ *connect.Request[tuvalov1.ListRosterProposalsRequest]) (*connect.Response[tuvalov1.ListRosterProposalsResponse], error) {
	if err := s.waitReadIndex(ctx); err != nil {
		return nil, convertError(err)
	}
	// After a failure the list may lack approvals until the keypers return. A change of their addresses needs it meanwhile.
	response := &tuvalov1.ListRosterProposalsResponse{}
	if err := s.termChecks.waitForTerm(ctx, s.group.GetStatus().Term); err != nil {
		response.IncompleteCause = err.Error()
	}
	var proposals []*schedule.Proposal
	chain := readState(s.machine, func(state *schedule.State) *network.Chain {
		proposals = s.listProposals(state)
		return state.GetChain()
	})
	if err := s.follower.GetConfirmedSchedule().WaitForRoster(ctx, chain.GetLatestRoster().Version); err != nil {
		return nil, convertError(err)
	}
	response.RosterVersion = chain.GetLatestRoster().Version
	for _, proposal := range proposals {
		description, err := describeProposal(chain, proposal)
		if err != nil {
			return nil, convertError(err)
		}
		response.Proposals = append(response.Proposals, description)
	}
	return connect.NewResponse(response), nil
}

func (s *server) RequestDkg(ctx context.Context, _ *connect.Request[tuvalov1.RequestDkgRequest]) (*connect.Response[tuvalov1.RequestDkgResponse], error) {
	if err := s.waitReadIndex(ctx); err != nil {
		return nil, convertError(err)
	}
	response := readState(s.machine, func(state *schedule.State) *tuvalov1.RequestDkgResponse {
		_, last := state.GetScheduleEnd()
		return &tuvalov1.RequestDkgResponse{
			Epoch: uint64(state.GetNextEpoch()), FirstRound: uint64(last + 1), FirstTriggerTimeMs: state.GetChain().Genesis.GetTriggerTime(last + 1).UnixMilli(),
		}
	})
	if err := s.submit(ctx, &peerpb.RegistryCommand{Kind: &peerpb.RegistryCommand_RequestDkg{RequestDkg: response.GetEpoch()}}, nil); err != nil {
		return nil, convertError(err)
	}
	s.runtime.Log.Info("an operator requested a DKG", "epoch", response.GetEpoch())
	return connect.NewResponse(response), nil
}
