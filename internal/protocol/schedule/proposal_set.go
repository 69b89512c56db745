package schedule

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/convert"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// ProposalSet is a copy of pending proposals outside the registry's log, oldest first. It is immutable.
//
// Approvals are signed and name their roster's predecessor. So copies from any node can be merged in any
// order, and a log that has lost an approval takes it back as an ordinary command.
type ProposalSet []*Proposal

// Encode returns the proposal's stored form.
func (p *Proposal) Encode() *peerpb.RegistryProposal {
	return &peerpb.RegistryProposal{Proposer: p.proposer[:], Change: convert.EncodeRosterChange(p.Change)}
}

// VerifyProposal accepts a successor of the latest roster of chain whose approvals are valid and include its proposer's.
func VerifyProposal(chain *network.Chain, message *peerpb.RegistryProposal) (*Proposal, error) {
	var reader convert.Reader
	proposer := convert.ReadFixed[network.Identity](&reader, "proposer", message.GetProposer())
	change := reader.ReadRosterChange(message.GetChange())
	if reader.Err != nil {
		return nil, reader.Err
	}
	if err := chain.CheckSuccessor(&change.Roster); err != nil {
		return nil, err
	}
	proposal := &Proposal{Hash: change.Roster.ComputeHash(), Change: change, proposer: proposer}
	signed := network.ComputeApprovalDigest(chain.ID, &change.Roster)
	if err := network.VerifyVotes(chain.GetLatestRoster().Keypers, change.Approvals, signed, 0); err != nil {
		return nil, fmt.Errorf("roster %s: %w: %w", proposal.Hash, ErrUnauthorized, err)
	}
	if change.ExchangeApproval != (network.Signature{}) && !chain.GetExchange().Verify(signed, change.ExchangeApproval) {
		return nil, fmt.Errorf("roster %s: %w: invalid signature of the exchange", proposal.Hash, ErrUnauthorized)
	}
	if _, hasApproved := proposal.mapSignatures(chain)[proposer]; !hasApproved {
		return nil, fmt.Errorf("roster %s: %w: proposer %s has not signed it", proposal.Hash, ErrUnauthorized, proposer)
	}
	return proposal, nil
}

// NewProposal returns roster with only approval, unless the state would refuse those. It returns ErrRedundant for a committed roster.
func (s *State) NewProposal(roster *network.Roster, approval *tuvalov1.RosterApproval) (*Proposal, error) {
	_, err := s.prepareProposal(&tuvalov1.ProposeRosterRequest{Roster: convert.EncodeRoster(*roster), Approval: approval})
	if err != nil && (!errors.Is(err, ErrRedundant) || roster.Version <= s.header.GetRosterVersion()) {
		return nil, err
	}
	signer, signature := network.Identity(approval.GetSigner()), network.Signature(approval.GetSignature())
	proposal := &Proposal{Hash: roster.ComputeHash(), Change: network.RosterChange{Roster: *roster}, proposer: signer}
	if index, isKeyper := s.chain.GetLatestRoster().FindMember(network.RoleKeyper, signer); isKeyper {
		proposal.Change.Approvals = []network.Vote{{Index: uint16(index), Signature: signature}}
	} else {
		proposal.Change.ExchangeApproval = signature
	}
	return proposal, nil
}

// mapSignatures returns the approvals by signer. The proposal must follow the latest roster of chain.
func (p *Proposal) mapSignatures(chain *network.Chain) map[network.Identity]network.Signature {
	signatures := map[network.Identity]network.Signature{}
	for _, vote := range p.Change.Approvals {
		signatures[chain.GetLatestRoster().Keypers[vote.Index].Identity] = vote.Signature
	}
	if p.Change.ExchangeApproval != (network.Signature{}) {
		signatures[chain.GetExchange()] = p.Change.ExchangeApproval
	}
	return signatures
}

// ComputeDigest identifies the roster together with the set of its approvers.
func (p *Proposal) ComputeDigest() network.Hash {
	const exchangeIndex = network.MaxKeypers
	var hasApproved [exchangeIndex + 1]byte
	for _, vote := range p.Change.Approvals {
		hasApproved[vote.Index] = 1
	}
	if p.Change.ExchangeApproval != (network.Signature{}) {
		hasApproved[exchangeIndex] = 1
	}
	return sha256.Sum256(slices.Concat(p.Hash[:], hasApproved[:]))
}

func (s ProposalSet) findIndex(hash network.Hash) int {
	return slices.IndexFunc(s, func(proposal *Proposal) bool { return proposal.Hash == hash })
}

// Find returns the proposal with hash, or nil.
func (s ProposalSet) Find(hash network.Hash) *Proposal {
	if index := s.findIndex(hash); index >= 0 {
		return s[index]
	}
	return nil
}

// selectEvicted returns the proposal that a further one of proposer replaces, or nil.
// Anyone can replay a dropped proposal, so the eviction must spare the one with the most approvals.
func (s ProposalSet) selectEvicted(proposer network.Identity) *Proposal {
	own := slices.DeleteFunc(slices.Clone(s), func(other *Proposal) bool { return other.proposer != proposer })
	if len(own) < MaxProposalsPerProposer {
		return nil
	}
	return slices.MinFunc(own, func(a, b *Proposal) int { return cmp.Compare(len(a.Change.Approvals), len(b.Change.Approvals)) })
}

// Merge returns a set that also has the approvals of proposal, which is verified and follows the same roster as the others.
func (s ProposalSet) Merge(proposal *Proposal) ProposalSet {
	index := s.findIndex(proposal.Hash)
	if index < 0 {
		evicted := s.selectEvicted(proposal.proposer)
		return append(slices.DeleteFunc(slices.Clone(s), func(other *Proposal) bool { return other == evicted }), proposal)
	}
	merged := *s[index]
	change := &merged.Change
	change.ExchangeApproval = cmp.Or(change.ExchangeApproval, proposal.Change.ExchangeApproval)
	for _, vote := range proposal.Change.Approvals {
		if !slices.ContainsFunc(change.Approvals, func(known network.Vote) bool { return known.Index == vote.Index }) {
			change.Approvals = append(slices.Clip(change.Approvals), vote)
		}
	}
	return slices.Replace(slices.Clone(s), index, index+1, &merged)
}

// ListLostApprovals returns the commands that give the state the approvals of copied that it lacks.
//
// A copy may also be of a proposal that the log has evicted. So it replaces only one with fewer approvals.
func (s *State) ListLostApprovals(copied *Proposal) (commands []*peerpb.RegistryCommand) {
	if copied.Change.Roster.Previous != s.chain.GetLatestRoster().ComputeHash() {
		return nil
	}
	lost := copied.mapSignatures(s.chain)
	if index := s.proposals.findIndex(copied.Hash); index >= 0 {
		for signer := range s.proposals[index].mapSignatures(s.chain) {
			delete(lost, signer)
		}
	} else if evicted := s.proposals.selectEvicted(copied.proposer); evicted != nil &&
		len(evicted.Change.Approvals) >= len(copied.Change.Approvals) {
		return nil
	}
	// The first command decides whose limit the proposal counts toward.
	keypers := convert.Map(s.chain.GetLatestRoster().Keypers, func(member network.Member) network.Identity { return member.Identity })
	for _, signer := range append([]network.Identity{copied.proposer, s.chain.GetExchange()}, keypers...) {
		if signature, isLost := lost[signer]; isLost {
			delete(lost, signer)
			commands = append(commands, &peerpb.RegistryCommand{Kind: &peerpb.RegistryCommand_ProposeRoster{
				ProposeRoster: &tuvalov1.ProposeRosterRequest{
					Roster: convert.EncodeRoster(copied.Change.Roster), Approval: &tuvalov1.RosterApproval{Signer: signer[:], Signature: signature[:]},
				},
			}})
		}
	}
	return commands
}
