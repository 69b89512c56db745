package schedule

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/internal/crypto/curve"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/convert"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// MaxProposalsPerProposer bounds the pending proposals. The bound is per
// proposer, so no operator can evict another's proposal.
const MaxProposalsPerProposer = 4

// Refusals of a proposal or an approval.
var (
	ErrUnknownProposal = errors.New("no such pending proposal")
	ErrUnauthorized    = errors.New("approval is not valid")
)

// Proposal is a roster with its approvals so far. It is immutable.
type Proposal struct {
	Hash     network.Hash
	Change   network.RosterChange
	proposer network.Identity
}

// ListProposals returns the pending proposals, oldest first.
func (s *State) ListProposals() []*Proposal { return slices.Clone(s.proposals) }

// FindProposal returns the pending proposal or the committed change with hash.
func (s *State) FindProposal(hash network.Hash) (*Proposal, error) {
	if index := s.proposals.findIndex(hash); index >= 0 {
		return s.proposals[index], nil
	}
	// Each roster holds its predecessor's hash.
	changeHash := s.chain.GetLatestRoster().ComputeHash()
	for _, change := range slices.Backward(s.chain.GetChangesAfter(0)) {
		if changeHash == hash {
			return &Proposal{Hash: hash, Change: change}, nil
		}
		changeHash = change.Roster.Previous
	}
	return nil, fmt.Errorf("roster %s: %w", hash, ErrUnknownProposal)
}

// ChangesOnlyAddresses reports whether next differs from current only in where its keypers and registry nodes
// listen. Such a change needs no confirmation, which may be impossible without it.
func ChangesOnlyAddresses(current, next *network.Roster) bool {
	computeHash := func(roster network.Roster) network.Hash {
		clearAddresses := func(member network.Member) network.Member {
			member.PeerAddress, member.URL = "", ""
			return member
		}
		roster.Version, roster.Previous = 0, network.Hash{}
		for _, members := range []*[]network.Member{&roster.Keypers, &roster.Registries} {
			*members = convert.Map(*members, clearAddresses)
			slices.SortFunc(*members, func(a, b network.Member) int { return strings.Compare(a.Name, b.Name) })
		}
		return roster.ComputeHash()
	}
	return computeHash(*current) == computeHash(*next)
}

func (s *State) prepareProposal(request *tuvalov1.ProposeRosterRequest) (mutation, error) {
	var reader convert.Reader
	roster := reader.ReadRoster(request.GetRoster())
	proposer := convert.ReadFixed[network.Identity](&reader, "signer", request.GetApproval().GetSigner())
	if reader.Err != nil {
		return nil, reader.Err
	}
	proposal := &Proposal{Hash: roster.ComputeHash(), Change: network.RosterChange{Roster: roster}, proposer: proposer}
	if known, err := s.FindProposal(proposal.Hash); err == nil {
		return s.prepareSignature(known, request.GetApproval())
	}
	if err := s.chain.CheckSuccessor(&roster); err != nil {
		return nil, err
	}
	// The signature comes first, so that a stranger cannot cause curve operations.
	mutate, err := s.prepareSignature(proposal, request.GetApproval())
	if err != nil {
		return nil, err
	}
	return mutate, s.checkMembers(&roster)
}

// checkMembers refuses a roster under which no DKG could succeed, or in which an
// identity has another role than it once had.
func (s *State) checkMembers(next *network.Roster) error {
	for _, member := range next.Keypers {
		if _, err := curve.ParseG1(member.EncryptionKey); err != nil {
			return fmt.Errorf("keyper %q: encryption_key: %w", member.Name, err)
		}
	}
	roles := map[network.Identity]network.Role{}
	for _, role := range network.Roles {
		for _, member := range next.ListAllMembers(role) {
			roles[member.Identity] = role
		}
	}
	for version := range next.Version {
		earlier, err := s.chain.GetRoster(version)
		if err != nil {
			return err
		}
		for _, role := range network.Roles {
			for _, member := range earlier.ListAllMembers(role) {
				if nextRole, found := roles[member.Identity]; found && nextRole != role {
					return fmt.Errorf("identity %s is that of %s %q in roster version %d and cannot become a %s", member.Identity, role, member.Name, version, nextRole)
				}
			}
		}
	}
	return nil
}

func (s *State) prepareApproval(request *tuvalov1.ApproveRosterRequest) (mutation, error) {
	var reader convert.Reader
	proposal, err := s.FindProposal(convert.ReadFixed[network.Hash](&reader, "roster_hash", request.GetRosterHash()))
	if err := cmp.Or(reader.Err, err); err != nil {
		return nil, err
	}
	return s.prepareSignature(proposal, request.GetApproval())
}

func (s *State) prepareSignature(proposal *Proposal, approval *tuvalov1.RosterApproval) (mutation, error) {
	var reader convert.Reader
	signer := convert.ReadFixed[network.Identity](&reader, "signer", approval.GetSigner())
	signature := convert.ReadFixed[network.Signature](&reader, "signature", approval.GetSignature())
	next := *proposal
	change := &next.Change
	current, err := s.chain.GetRoster(change.Roster.Version - 1)
	if err := cmp.Or(reader.Err, err); err != nil {
		return nil, err
	}
	index, isKeyper := current.FindMember(network.RoleKeyper, signer)
	isExchange := signer == cmp.Or(current.Exchange, s.chain.Genesis.Exchange)
	switch {
	case !isKeyper && !isExchange:
		return nil, fmt.Errorf("%w: %s is neither the exchange nor a keyper of roster version %d", ErrUnauthorized, signer, current.Version)
	case !signer.VerifyCofactorless(network.ComputeApprovalDigest(s.chain.ID, &change.Roster), signature):
		return nil, fmt.Errorf("%w: the signature of %s is not on roster %s of network %s", ErrUnauthorized, signer, proposal.Hash, s.chain.ID)
	case change.Roster.Version <= s.header.GetRosterVersion():
		return nil, ErrRedundant
	}
	if isKeyper && !slices.ContainsFunc(change.Approvals, func(vote network.Vote) bool { return int(vote.Index) == index }) {
		change.Approvals = append(slices.Clip(change.Approvals), network.Vote{Index: uint16(index), Signature: signature})
	} else if isExchange && change.ExchangeApproval == (network.Signature{}) {
		change.ExchangeApproval = signature
	} else {
		return nil, ErrRedundant
	}
	keyperCount, needsExchange := change.GetRequiredApprovals(current)
	if len(change.Approvals) < keyperCount || (needsExchange && change.ExchangeApproval == network.Signature{}) {
		return func(changes *transaction) {
			s.storeProposal(changes, &next)
			if change.Roster.Exchange != current.Exchange {
				s.recordDispute(signer)
			}
		}, nil
	}
	if err := s.checkUndisputed(current); err != nil && keyperCount == 0 {
		return nil, err
	}
	extended, err := s.chain.Extend(*change)
	return func(changes *transaction) { s.commitRoster(changes, extended, change) }, err
}

func (s *State) storeProposal(changes *transaction, proposal *Proposal) {
	changes.setMessage(formatProposalKey(proposal.Hash[:]), proposal.Encode())
	if index := s.proposals.findIndex(proposal.Hash); index >= 0 {
		s.proposals[index] = proposal
		return
	}
	if evicted := s.proposals.selectEvicted(proposal.proposer); evicted != nil {
		s.removeProposal(changes, s.proposals.findIndex(evicted.Hash))
	}
	s.proposals = append(s.proposals, proposal)
	s.header.ProposalHashes = append(s.header.ProposalHashes, proposal.Hash[:])
}

func (s *State) removeProposal(changes *transaction, index int) {
	changes.delete(formatProposalKey(s.proposals[index].Hash[:]))
	s.proposals = slices.Delete(s.proposals, index, index+1)
	s.header.ProposalHashes = slices.Delete(s.header.ProposalHashes, index, index+1)
}

func (s *State) commitRoster(changes *transaction, extended *network.Chain, change *network.RosterChange) {
	if len(change.Approvals) >= s.chain.GetLatestRoster().Threshold {
		s.header.DisputingKeypers = nil
	}
	s.chain, s.header.RosterVersion = extended, change.Roster.Version
	changes.setMessage(formatRosterKey(change.Roster.Version), convert.EncodeRosterChange(*change))
	for len(s.proposals) > 0 {
		s.removeProposal(changes, len(s.proposals)-1)
	}
	// A removed registry node may never vote, so the new roster signs the same rounds afresh.
	if pending := s.header.GetPending(); pending != nil {
		pending.RosterVersion, pending.Signatures = change.Roster.Version, nil
	}
}
