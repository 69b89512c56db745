package cli

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/tuvalo-exchange/tuvalo/client"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const (
	stateReady         = "ready"
	stateNotReady      = "not_ready"
	stateNeedsRecovery = "needs_recovery"
	stateUnreachable   = "unreachable"
)

type nodeOutput struct {
	Name string       `json:"name"`
	Role network.Role `json:"role"`
	// Market is set for the gateways of a named market.
	Market string `json:"market,omitempty"`
	URL    string `json:"url"`
	State  string `json:"state"`
	// Lag is the number of rounds by which the node is behind the network's trigger.
	Lag           *uint64  `json:"lag,omitempty"`
	Round         uint64   `json:"round"`
	Epoch         uint64   `json:"epoch"`
	MissingCount  uint64   `json:"missing_round_count,omitempty"`
	RaftState     string   `json:"raft_state,omitempty"`
	ActiveFormat  uint32   `json:"active_format,omitempty"`
	Version       string   `json:"version,omitempty"`
	PairingKernel string   `json:"pairing_kernel,omitempty"`
	Problems      []string `json:"problems,omitempty"`
	// HistoryComplete is set by gateways only.
	HistoryComplete *bool    `json:"history_complete,omitempty"`
	Warnings        []string `json:"warnings,omitempty"`
	// IsRemoved marks a node that the latest roster lacks, and that is not retired yet.
	IsRemoved bool `json:"removed,omitempty"`
}

type statusOutput struct {
	NetworkID          network.Hash      `json:"network_id"`
	RosterVersion      uint64            `json:"roster_version"`
	TriggeredRound     uint64            `json:"triggered_round"`
	LastScheduledRound uint64            `json:"last_scheduled_round"`
	Epoch              uint64            `json:"epoch"`
	DKGPhase           string            `json:"dkg_phase"`
	Threshold          int               `json:"threshold"`
	SpareKeyperCount   int               `json:"spare_keypers"`
	Committees         []committeeOutput `json:"committees"`
	// IncompleteRounds are those of the selected market.
	IncompleteRounds roundRanges          `json:"incomplete_rounds,omitempty"`
	Nodes            []nodeOutput         `json:"nodes"`
	Markets          []marketStatusOutput `json:"markets"`
}

func newStatusCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "status", Short: "Show the state of every node and market, and how many more nodes may fail", Args: cobra.NoArgs,
		Long: "The reports are the nodes' own and unsigned. The command fails only if no node answers.",
	}
	nodeTimeout := command.Flags().Duration("timeout", 3*time.Second, "how long to wait for a node")
	return attachSession(command, sessionFlags{timeout: noTimeout}, func(s *session, _ []string) error {
		fetchReports := func() []client.NodeReport {
			ctx, cancel := withTimeout(s.ctx, *nodeTimeout)
			defer cancel()
			return s.client.GetStatus(ctx)
		}
		reports := fetchReports()
		isAnswered := func(report client.NodeReport) bool { return report.Err == nil }
		// The first reports are those of the genesis roster, whose URLs may all be gone or have passed to successors.
		if !slices.ContainsFunc(reports, isAnswered) || slices.ContainsFunc(reports, func(report client.NodeReport) bool { return report.Status.GetRosterVersion() > 0 }) {
			ctx, cancel := withTimeout(s.ctx, *nodeTimeout)
			defer cancel()
			if _, err := s.client.UpdateChain(ctx); err == nil {
				reports = fetchReports()
			} else if slices.ContainsFunc(reports, isAnswered) {
				return err
			}
		}
		if !slices.ContainsFunc(reports, isAnswered) {
			return fmt.Errorf("none of the %d nodes answered; %s: %w", len(reports), reports[0].Member.Name, reports[0].Err)
		}
		ctx, cancel := withTimeout(s.ctx, *nodeTimeout)
		defer cancel()
		servingVersion, removed := fetchRemovedNodes(ctx, s, reports)
		return printStatus(command, summarizeStatus(s.client.GetChain(), servingVersion, append(reports, removed...)))
	})
}

func summarizeStatus(chain *network.Chain, servingVersion uint64, reports []client.NodeReport) statusOutput {
	roster := chain.GetLatestRoster()
	output := statusOutput{NetworkID: chain.ID, RosterVersion: roster.Version, Committees: listCommittees(chain, servingVersion, reports)}
	weakest := slices.MinFunc(output.Committees, func(a, b committeeOutput) int { return cmp.Compare(a.SpareKeyperCount, b.SpareKeyperCount) })
	output.Threshold, output.SpareKeyperCount = weakest.Threshold, weakest.SpareKeyperCount
	for _, report := range reports {
		// Keypers may lie, so they supply no figure of the whole network.
		if status := report.Status; report.Role != network.RoleKeyper && status != nil {
			output.TriggeredRound = max(output.TriggeredRound, status.GetTriggeredRound())
			output.LastScheduledRound = max(output.LastScheduledRound, status.GetLastScheduledRound())
			output.Epoch = max(output.Epoch, status.GetEpoch())
			output.DKGPhase = cmp.Or(output.DKGPhase, status.GetDkg().GetPhase())
		}
	}
	output.Markets = summarizeMarkets(chain, reports)
	if serving, err := chain.GetRoster(servingVersion); err == nil {
		limitSpareSigners(output.Markets, serving, roster, reports)
	}
	for _, market := range output.Markets {
		if market.ID == chain.MarketID {
			output.IncompleteRounds = market.IncompleteRounds
		}
	}
	for _, report := range reports {
		status := report.Status
		entry := nodeOutput{
			Name: report.Member.Name, Role: report.Role, URL: report.Member.URL, State: stateReady, Round: status.GetReleasedRound(), Epoch: status.GetEpoch(),
			MissingCount: status.GetMissingRoundCount(), RaftState: status.GetRaftState(), Version: status.GetVersion(), Problems: status.GetProblems(),
			PairingKernel: status.GetPairingKernel(), Warnings: status.GetWarnings(), ActiveFormat: status.GetActiveFormat(),
		}
		_, isListed := chain.SelectMarket(report.Market).FindMember(roster, report.Role, report.Member.Identity)
		entry.Market, entry.IsRemoved = report.Market, !isListed
		if report.Role == network.RoleRegistry {
			entry.Round = status.GetTriggeredRound()
		}
		if report.Err != nil {
			entry.State, entry.Problems = stateUnreachable, []string{report.Err.Error()}
		} else {
			// Rounds before the first scheduled one do not exist, so no node lacks them.
			position := max(entry.Round, max(status.GetFirstScheduledRound(), 1)-1)
			entry.HistoryComplete = status.HistoryComplete
			entry.Lag = new(output.TriggeredRound - min(position, output.TriggeredRound))
			if status.GetNeedsRecovery() {
				entry.State = stateNeedsRecovery
			} else if len(entry.Problems) > 0 {
				entry.State = stateNotReady
			}
		}
		output.Nodes = append(output.Nodes, entry)
	}
	return output
}

func printStatus(command *cobra.Command, output statusOutput) error {
	var text strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "NAME\tROLE\tSTATE\tROUND\tLAG\tEPOCH\tNOTES")
	for _, entry := range output.Nodes {
		notes := slices.DeleteFunc(append([]string{entry.RaftState}, entry.Problems...), func(note string) bool { return note == "" })
		if entry.MissingCount > 0 {
			notes = append(notes, fmt.Sprintf("%d rounds to backfill", entry.MissingCount))
		}
		if entry.IsRemoved {
			notes = append(notes, "removed, but needed until it is retired")
		}
		notes = append(notes, entry.Warnings...)
		if entry.HistoryComplete != nil && !*entry.HistoryComplete {
			notes = append(notes, "history incomplete")
		}
		if entry.PairingKernel != "" {
			notes = append(notes, "kernel "+entry.PairingKernel)
		}
		position := "-\t-\t-"
		if entry.Lag != nil {
			position = fmt.Sprintf("%d\t%d\t%d", entry.Round, *entry.Lag, entry.Epoch)
		}
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\n", entry.Name, entry.Role, entry.State, position, joinNotes(notes))
	}
	if err := table.Flush(); err != nil {
		return err
	}
	if len(output.Committees) > 1 {
		for _, committee := range output.Committees {
			fmt.Fprintf(&text, "\ncommittee      %s", committee)
		}
	}
	if len(output.IncompleteRounds) > 0 {
		fmt.Fprintf(&text, "\nincomplete     rounds %s may lack acknowledged bids", output.IncompleteRounds)
	}
	fmt.Fprintf(&text, "\nnetwork        %s (roster version %d)\n", output.NetworkID, output.RosterVersion)
	fmt.Fprintf(&text, "round          %d (epoch %d), scheduled through %d\n", output.TriggeredRound, output.Epoch, output.LastScheduledRound)
	fmt.Fprintf(&text, "DKG            %s\n", cmp.Or(output.DKGPhase, "unknown"))
	fmt.Fprintf(&text, "spare keypers  %d (threshold %d)\n\n", output.SpareKeyperCount, output.Threshold)
	writeMarketRows(table, output.Markets)
	if err := table.Flush(); err != nil {
		return err
	}
	for _, market := range output.Markets {
		for _, consumer := range market.Consumers {
			fmt.Fprintf(&text, "\nconsumer %s of market %s is at round %d, %d rounds behind", consumer.Name, market.Name, consumer.NextRound, consumer.LagRoundCount)
		}
	}
	return printResult(command, output, "%s", strings.TrimSpace(text.String()))
}
