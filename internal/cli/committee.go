package cli

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tuvalo-exchange/tuvalo/client"
	"github.com/tuvalo-exchange/tuvalo/internal/node/descriptor"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const approverKey = "a current keyper's key directory, or the exchange's key file (`PATH`)"

var approverFlags = sessionFlags{key: approverKey, timeout: defaultTimeout, spansMarkets: true}

func newCommitteeCommand() *cobra.Command {
	return newGroup("committee", "Replace, add or remove keypers, registry nodes and gateways",
		newCommitteeProposeCommand(), newCommitteeApproveCommand(), newCommitteeStatusCommand(), newCommitteeExportCommand())
}

func newCommitteeProposeCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "propose", Short: "Propose the next roster, with your approval", Args: cobra.NoArgs,
		Long: "A change of the gateways needs the exchange's approval. Any other change needs a threshold of the keypers.\n" +
			"A new gateway joins the market of --market or of its descriptor, or else that of the gateways that it replaces.\n" +
			"New keypers take over after the rounds that are already scheduled: 1.2 to 2.2 epochs after the last approval, by default.\n" +
			"To rotate a node's keys, create a new node and replace the old one with it.",
		Example: "  tuvalo committee propose --network network.json --key keys --remove acme --add acme-2/descriptor.json",
	}
	paths := command.Flags().StringArray("add", nil, "add the node that a descriptor `FILE` describes; may be repeated")
	removed := command.Flags().StringSlice("remove", nil, "remove the node with this `NAME`; may be repeated")
	threshold := command.Flags().Int("threshold", 0, "the new threshold (default: unchanged, or more than two thirds if the keyper count changes)")
	proofVersion := command.Flags().Uint32("proof-version", 0,
		"change only the proof version: 2 attests up to 3.2 s of rounds at once, and stops older nodes and clients for good")
	for _, name := range []string{"add", "remove", "threshold"} {
		command.MarkFlagsMutuallyExclusive("proof-version", name)
	}
	return attachSession(command, sessionFlags{key: approverKey, timeout: defaultTimeout}, func(s *session, _ []string) error {
		added, err := loadDescriptors(*paths)
		if err := errors.Join(err, refuseZeroFlags(command, "threshold")); err != nil {
			return err
		}
		if _, _, err := listProposals(command, s); err != nil {
			return err
		}
		if command.Flags().Changed("proof-version") {
			next, err := descriptor.DeriveProofVersion(s.client.GetChain(), *proofVersion)
			if err != nil {
				return err
			}
			return approveRoster(s, next)
		}
		if err := assignGateways(s.client.GetChain(), command.Flags().Changed("market"), *removed, added); err != nil {
			return err
		}
		next, err := descriptor.DeriveRoster(s.client.GetChain(), *removed, added, *threshold)
		if err != nil {
			return err
		}
		return approveRoster(s, next)
	})
}

// listProposals prints a note instead of failing if the list may be incomplete, because a change of the keypers' addresses needs it then.
func listProposals(command *cobra.Command, s *session) (_ []client.RosterProposal, isComplete bool, _ error) {
	proposals, err := s.client.ListRosterProposals(s.ctx)
	if errors.Is(err, client.ErrProposalsIncomplete) {
		printNote(command, "warning: %v", err)
		return proposals, false, nil
	}
	return proposals, err == nil, err
}

func approveRoster(s *session, roster *network.Roster) error {
	proposal, err := s.client.ApproveRoster(s.ctx, s.key, roster)
	if err != nil {
		return err
	}
	return markChanged(printProposal(s, proposal))
}

func newCommitteeApproveCommand() *cobra.Command {
	command := &cobra.Command{Use: "approve ROSTER_HASH", Short: "Approve a proposal that \"committee status\" lists", Args: cobra.ExactArgs(1)}
	return attachSession(command, approverFlags, func(s *session, arguments []string) error {
		var hash network.Hash
		if err := network.DecodeHex("roster hash", hash[:], []byte(arguments[0])); err != nil {
			return err
		}
		proposals, isComplete, err := listProposals(command, s)
		if err != nil {
			return err
		}
		for _, proposal := range proposals {
			if proposal.Hash == hash {
				return approveRoster(s, &proposal.Roster)
			}
		}
		// An approval that arrives after the last required one is no failure.
		for _, change := range s.client.GetChain().GetChangesAfter(0) {
			if change.Roster.ComputeHash() == hash {
				return printProposal(s, client.RosterProposal{RosterChange: change, Hash: hash, Committed: true})
			}
		}
		if !isComplete {
			return fmt.Errorf("the registry cannot tell yet whether roster %s is proposed; try again once it reaches the keypers", hash)
		}
		return fmt.Errorf("roster %s is neither proposed nor committed", hash)
	})
}

func newCommitteeStatusCommand() *cobra.Command {
	command := &cobra.Command{Use: "status", Short: "Show the current roster, when its keypers take over, and the pending proposals", Args: cobra.NoArgs}
	return attachSession(command, sessionFlags{timeout: defaultTimeout, spansMarkets: true}, func(s *session, _ []string) error {
		proposals, isComplete, err := listProposals(command, s)
		if err != nil {
			return err
		}
		roster := s.client.GetChain().GetLatestRoster()
		effect, err := findTakeover(s, roster)
		if err != nil {
			return err
		}
		outputs, text := make([]proposalOutput, len(proposals)), ""
		if !isComplete {
			text = ", and perhaps more"
		}
		for index, proposal := range proposals {
			if outputs[index], err = describeProposal(s.client.GetChain(), proposal); err != nil {
				return err
			}
			text += "\n" + outputs[index].String()
		}
		return printResult(command, struct {
			Roster     *network.Roster `json:"roster"`
			RosterHash network.Hash    `json:"roster_hash"`
			takeover
			Proposals       []proposalOutput `json:"proposals"`
			MayBeIncomplete bool             `json:"may_be_incomplete,omitempty"`
		}{roster, roster.ComputeHash(), effect, outputs, !isComplete},
			"roster version %d: %d keypers (threshold %d), %d registry nodes, %d gateways, proof version %d\n%s\n%d pending proposals%s",
			roster.Version, len(roster.Keypers), roster.Threshold, len(roster.Registries), len(roster.ListAllMembers(network.RoleGateway)),
			max(roster.ProofVersion, 1), effect, len(proposals), text)
	})
}

func newCommitteeExportCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "export", Short: "Write every roster change, for a node's roster_file or a client's --rosters", Args: cobra.NoArgs,
		Long: "A node with an empty data directory knows only the members of the genesis. With this file it also finds their successors.",
	}
	outputPath := command.Flags().StringP("output", "o", "", "write to `FILE` instead of standard output")
	return attachSession(command, sessionFlags{timeout: defaultTimeout, spansMarkets: true}, func(s *session, _ []string) error {
		// Any node may lag, but the registry's answer is linearizable.
		if _, _, err := listProposals(command, s); err != nil {
			return err
		}
		history := descriptor.NewRosterHistory(s.client.GetChain())
		return writeOutput(command, *outputPath, writeIndented(history), func(saved, _ io.Reader) (bool, error) {
			return true, history.CheckExtends(saved)
		})
	})
}

type proposalOutput struct {
	RosterHash          network.Hash            `json:"roster_hash"`
	Version             uint64                  `json:"version"`
	Committed           bool                    `json:"committed"`
	Threshold           int                     `json:"threshold"`
	Removed             []descriptor.Descriptor `json:"removed"`
	Added               []descriptor.Descriptor `json:"added"`
	Approvers           []string                `json:"approvers"`
	RequiredKeyperCount int                     `json:"required_keyper_count"`
	AwaitsExchange      bool                    `json:"awaits_exchange"`
	NewExchange         network.Identity        `json:"new_exchange,omitzero"`
	NewProofVersion     uint32                  `json:"new_proof_version,omitzero"`
	StopsOlderClients   bool                    `json:"stops_older_clients,omitzero"`
	MarketChanges       []string                `json:"market_changes,omitempty"`
}

func describeProposal(chain *network.Chain, proposal client.RosterProposal) (proposalOutput, error) {
	next := &proposal.Roster
	current, err := chain.GetRoster(next.Version - 1)
	if err != nil {
		return proposalOutput{}, err
	}
	requiredCount, requiresExchange := proposal.GetRequiredApprovals(current)
	output := proposalOutput{
		RosterHash: proposal.Hash, Version: next.Version, Committed: proposal.Committed, Threshold: next.Threshold,
		Removed: descriptor.ListMissing(current, next), Added: descriptor.ListMissing(next, current), Approvers: []string{},
		RequiredKeyperCount: requiredCount, AwaitsExchange: requiresExchange && proposal.ExchangeApproval == network.Signature{},
		MarketChanges: describeMarketChanges(current, next),
	}
	if next.Exchange != current.Exchange {
		output.NewExchange = next.Exchange
	}
	if next.ProofVersion != current.ProofVersion {
		output.NewProofVersion = max(next.ProofVersion, 1)
		output.StopsOlderClients = !slices.ContainsFunc(chain.GetChangesAfter(0), func(change network.RosterChange) bool {
			return change.Roster.Version < next.Version && change.Roster.ProofVersion != 0
		})
	}
	for _, vote := range proposal.Approvals {
		if int(vote.Index) < len(current.Keypers) {
			output.Approvers = append(output.Approvers, current.Keypers[vote.Index].Name)
		}
	}
	return output, nil
}

func (p proposalOutput) String() string {
	var text strings.Builder
	fmt.Fprintf(&text, "roster %s (version %d, threshold %d)\n", p.RosterHash, p.Version, p.Threshold)
	for _, change := range p.MarketChanges {
		fmt.Fprintf(&text, "  %s\n", change)
	}
	for index, member := range slices.Concat(p.Removed, p.Added) {
		verb, role := "add", string(member.Role)
		if index < len(p.Removed) {
			verb = "remove"
		}
		if member.NonVoting {
			role = "non-voting " + role
		}
		if member.Market != "" {
			role = fmt.Sprintf("market %s's %s", member.Market, role)
		}
		fmt.Fprintf(&text, "  %s %s %s: identity %s, %s, %s\n", verb, role, member.Name, member.Identity, member.PeerAddress, member.URL)
	}
	if p.NewExchange != (network.Identity{}) {
		fmt.Fprintf(&text, "  replace the exchange's root key with %s\n", p.NewExchange)
	}
	if p.NewProofVersion != 0 {
		fmt.Fprintf(&text, "  use proof version %d for the rounds of later epochs\n", p.NewProofVersion)
	}
	if p.StopsOlderClients {
		fmt.Fprintf(&text, "  warning: from its commit on, clients and nodes from before proof version %d stop working for good, also for old rounds\n", p.NewProofVersion)
	}
	if p.RequiredKeyperCount > 0 {
		fmt.Fprintf(&text, "  approved by %d of the required %d keypers: %s\n", len(p.Approvers), p.RequiredKeyperCount, strings.Join(p.Approvers, " "))
	}
	switch {
	case p.Committed:
		text.WriteString("  committed")
	case p.AwaitsExchange:
		text.WriteString("  pending; needs the exchange's approval")
	default:
		text.WriteString("  pending")
	}
	return text.String()
}

func printProposal(s *session, proposal client.RosterProposal) error {
	output, err := describeProposal(s.client.GetChain(), proposal)
	if err != nil {
		return err
	}
	if err := printResult(s.command, output, "%s", output); err != nil || !proposal.Committed || output.RequiredKeyperCount == 0 {
		return err
	}
	// The approval has succeeded, so a failure of this lookup is only a note.
	if effect, err := findTakeover(s, s.client.GetChain().GetLatestRoster()); err != nil {
		printNote(s.command, "cannot tell when the change takes effect: %v", err)
	} else if !effect.InEffect {
		printNote(s.command, "%s", effect)
	}
	return nil
}
