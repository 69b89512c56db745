package cli

import (
	"context"
	"fmt"
	"strings"
	"time"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1/tuvalov1connect"
	"github.com/tuvalo-exchange/tuvalo/internal/node"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/convert"
	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

// recoverTimeout allows for copying the surviving data to the other members.
const recoverTimeout = time.Hour

type roundRange struct {
	First uint64 `json:"first_round"`
	Last  uint64 `json:"last_round"`
}

type roundRanges []roundRange

func readRoundRanges(messages []*tuvalov1.IncompleteRounds) roundRanges {
	return convert.Map(messages, func(message *tuvalov1.IncompleteRounds) roundRange {
		return roundRange{message.GetFirstRound(), message.GetLastRound()}
	})
}

func (r roundRanges) String() string {
	return strings.Join(
		convert.Map(r, func(span roundRange) string { return fmt.Sprintf("%d to %d", span.First, span.Last) }),
		", ",
	)
}

func warnIfIncomplete(command *cobra.Command, root proof.BidRoot) {
	if root.MayBeIncomplete {
		printNote(command, "warning: round %d may lack acknowledged bids, because the gateways were recovered", root.Round)
	}
	if root.IsUnwitnessed {
		printNote(command, "warning: no keyper has confirmed the close of round %d, so a restore of the gateways and the registry can change it", root.Round)
	}
}

func newRecoverCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "recover", Short: "Rebuild the registry or the gateways after a majority has lost its data", Args: cobra.NoArgs,
		Long: "Start every member first, the wiped ones with empty data directories, then run this at the node that\n" +
			"\"tuvalo status\" names. The registry restores its schedule from the other nodes' copies. The gateways\n" +
			"keep every bid that survived, and mark the rounds that may lack acknowledged bids.",
	}
	ignoreUnreachable := command.Flags().
		Bool("ignore-unreachable", false, "go ahead without the nodes that do not answer, and lose what only they hold")
	discardLost := command.Flags().
		Bool("discard-lost-rounds", false, "give up the rounds of which no reachable gateway has a whole copy")
	return attachAdmin(command, recoverTimeout, func(ctx context.Context, url string, _ []string) error {
		request := connect.NewRequest(
			&tuvalov1.RecoverGroupRequest{IgnoreUnreachable: *ignoreUnreachable, DiscardLostRounds: *discardLost},
		)
		response, err := tuvalov1connect.NewRecoveryServiceClient(node.NewAdminClient(), url).RecoverGroup(ctx, request)
		if err != nil && ctx.Err() != nil {
			return fmt.Errorf("%w; a rebuild that has begun continues, see \"tuvalo status\"", context.Cause(ctx))
		} else if err != nil {
			return err
		}
		return markChanged(printRecovery(command, response.Msg))
	})
}

func printRecovery(command *cobra.Command, report *tuvalov1.RecoverGroupResponse) error {
	output := struct {
		Role                string      `json:"role"`
		SurvivingEntryCount uint64      `json:"surviving_entry_count"`
		IncompleteRounds    roundRanges `json:"incomplete_rounds,omitempty"`
		IncompleteAuctions  []string    `json:"incomplete_auctions,omitempty"`
		LastScheduledRound  uint64      `json:"last_scheduled_round,omitzero"`
		Warnings            []string    `json:"warnings,omitempty"`
	}{
		report.GetRole(), report.GetSurvivingEntryCount(), readRoundRanges(report.GetIncompleteRounds()), report.GetIncompleteAuctions(),
		report.GetLastScheduledRound(), report.GetWarnings(),
	}
	advice := fmt.Sprintf(
		"the schedule reaches round %d\nrepeat the roster proposals that were pending",
		output.LastScheduledRound,
	)
	if output.Role == string(network.RoleGateway) {
		advice = "if the group had lost its majority, recent changes of the cutoff may be lost: check them\n" +
			"in that case all delegated credentials have ended: issue new ones\n" +
			"if \"tuvalo consumer list\" shows the consumer recovery, no bid expires: check the others, then remove it"
	}
	if len(output.IncompleteRounds) > 0 {
		advice = fmt.Sprintf("rounds %s may lack acknowledged bids, and open only with --accept-incomplete\n%s", output.IncompleteRounds, advice)
	}
	if len(output.IncompleteAuctions) > 0 {
		advice += fmt.Sprintf("\nthe auctions %q may lack acknowledged bids: ask the traders of those that are open to submit again", output.IncompleteAuctions)
	}
	for _, warning := range output.Warnings {
		advice += "\nwarning: " + warning
	}
	return printResult(
		command,
		output,
		"recovered the %s group from %d surviving log entries\n%s",
		output.Role,
		output.SurvivingEntryCount,
		advice,
	)
}
