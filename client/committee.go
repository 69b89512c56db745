package client

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"

	"connectrpc.com/connect"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/convert"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// ErrProposalsIncomplete marks a list of proposals that the registry could not compare with the keypers' copies.
var ErrProposalsIncomplete = errors.New("the registry's answer may lack acknowledged approvals")

// RosterProposal is a roster that waits for approvals, as a registry node reports it.
type RosterProposal struct {
	network.RosterChange
	// Hash is computed from the roster, not taken from the node.
	Hash                network.Hash
	RequiredKeyperCount int
	RequiresExchange    bool
	// Committed is set once the roster is part of the verified chain.
	Committed bool
}

func (c *Client) planRosterCall() callPlan {
	return callPlan{listNodes: func() []*endpoint { return c.nodes.listCandidates(network.RoleRegistry) }}
}

// ListRosterProposals returns the pending proposals. Afterwards GetChain has
// the roster that they would succeed.
//
// With ErrProposalsIncomplete it also returns the proposals that the registry knows. A change of the keypers' addresses can go on from those.
func (c *Client) ListRosterProposals(ctx context.Context) ([]RosterProposal, error) {
	type proposalList struct {
		proposals       []RosterProposal
		incompleteCause string
	}
	list, err := callNodes(ctx, c, c.planRosterCall(), func(ctx context.Context, registry *endpoint) (list proposalList, _ error) {
		response, err := registry.rosters.ListRosterProposals(ctx, connect.NewRequest(&tuvalov1.ListRosterProposalsRequest{}))
		if err != nil {
			return list, err
		}
		if _, err := c.fetchRoster(ctx, registry, response.Msg.GetRosterVersion()); err != nil {
			return list, err
		}
		list = proposalList{make([]RosterProposal, len(response.Msg.GetProposals())), response.Msg.GetIncompleteCause()}
		for index, message := range response.Msg.GetProposals() {
			if list.proposals[index], err = c.readProposal(ctx, registry, message); err != nil {
				return list, err
			}
		}
		return list, nil
	})
	if err != nil {
		return nil, fmt.Errorf("list roster proposals: %w", err)
	} else if list.incompleteCause != "" {
		return list.proposals, fmt.Errorf("%w: %s", ErrProposalsIncomplete, list.incompleteCause)
	}
	return list.proposals, nil
}

// ApproveRoster signs roster as the next version, with the identity key of a
// current keyper or with the exchange's key. The first approval proposes the
// roster and the last required one commits it.
func (c *Client) ApproveRoster(ctx context.Context, key ed25519.PrivateKey, roster *network.Roster) (RosterProposal, error) {
	if err := checkKey(key); err != nil {
		return RosterProposal{}, err
	}
	hash, signer := roster.ComputeHash(), network.GetIdentity(key)
	signature := network.Sign(key, network.ComputeApprovalDigest(c.GetChain().ID, roster))
	approval := &tuvalov1.RosterApproval{Signer: signer[:], Signature: signature[:]}
	proposal, err := callForChange(ctx, c, c.planRosterCall(), func(ctx context.Context, registry *endpoint) (RosterProposal, error) {
		// This also approves a known roster. A registry that reaches no keyper needs more than the hash to accept their new addresses.
		proposed, err := registry.rosters.ProposeRoster(ctx, connect.NewRequest(&tuvalov1.ProposeRosterRequest{Roster: convert.EncodeRoster(*roster), Approval: approval}))
		if err != nil {
			return RosterProposal{}, err
		}
		return c.readProposal(ctx, registry, proposed.Msg.GetProposal())
	})
	if err == nil && proposal.Hash != hash {
		err = markUnknownOutcome(markInvalid(fmt.Errorf("the registry answered about roster %s", proposal.Hash)))
	}
	if err != nil {
		return RosterProposal{}, fmt.Errorf("approve roster %s: %w", hash, err)
	}
	return proposal, nil
}

func (c *Client) readProposal(ctx context.Context, registry *endpoint, message *tuvalov1.RosterProposal) (RosterProposal, error) {
	change, err := decodeAnswer((*convert.Reader).ReadRosterChange, message.GetChange())
	if err != nil {
		return RosterProposal{}, err
	}
	if err := change.Roster.Validate(); err != nil {
		return RosterProposal{}, markInvalid(err)
	}
	preceding, err := c.fetchRoster(ctx, registry, change.Roster.Version-1)
	if err != nil {
		return RosterProposal{}, err
	}
	proposal := RosterProposal{RosterChange: change, Hash: change.Roster.ComputeHash(), Committed: message.GetCommitted()}
	proposal.RequiredKeyperCount, proposal.RequiresExchange = change.GetRequiredApprovals(preceding)
	if proposal.Committed {
		committed, err := c.fetchRoster(ctx, registry, change.Roster.Version)
		if err != nil {
			return RosterProposal{}, err
		}
		if committed.ComputeHash() != proposal.Hash {
			return RosterProposal{}, markInvalid(fmt.Errorf("roster %s is not the committed version %d", proposal.Hash, change.Roster.Version))
		}
	}
	return proposal, nil
}

// fetchRoster returns a verified roster, fetching changes from node if necessary.
func (c *Client) fetchRoster(ctx context.Context, node *endpoint, version uint64) (roster *network.Roster, err error) {
	err = c.verifyAnswer(ctx, node, func(chain *network.Chain) (err error) {
		roster, err = chain.GetRoster(version)
		return err
	})
	return roster, err
}
