package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/tuvalo-exchange/tuvalo/client"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/auction"
	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

const (
	// creationTimeout covers the DKG that a network's first auction waits for.
	creationTimeout = time.Minute
	// auctionProofTimeout is how long "auction get" waits for the proof of an auction that is due.
	auctionProofTimeout = 3 * time.Second
	// undecidedAttemptCount lets "auction get" outlast an election. A gateway waits a second before it reports an undecided command.
	undecidedAttemptCount = 4

	auctionTimeHelp = "A TIME is RFC 3339, +N for N rounds from now, or a round's number."
)

func newAuctionCommand() *cobra.Command {
	return newGroup("auction", "Run auctions that can be postponed, halted or cancelled unopened",
		newAuctionCreateCommand(), newAuctionPostponeCommand(), newAuctionHaltCommand(), newAuctionResumeCommand(), newAuctionCancelCommand(),
		newAuctionListCommand(), newAuctionGetCommand(), newAuctionOpenCommand(), newAuctionExportCommand(), newAuctionAuditCommand())
}

// attachAuctionChange makes command send the change of its argument's auction, and print the result.
func attachAuctionChange(
	command *cobra.Command, timeout time.Duration, change func(s *session, exchange *client.Exchange, name string) (*client.Auction, error),
) *cobra.Command {
	command.Args = cobra.ExactArgs(1)
	command.Long += "\nIt needs the scope manage-auctions. Exit status 3 means that the outcome is unknown; repeating the command with the same rounds is safe."
	return attachSession(command, sessionFlags{key: exchangeKey, timeout: timeout}, func(s *session, arguments []string) error {
		exchange, err := s.client.NewExchangeWithCredential(s.credential)
		if err != nil {
			return err
		}
		changed, err := change(s, exchange, arguments[0])
		if err != nil {
			return err
		}
		return markChanged(s.printAuction(changed.Auction))
	})
}

// resolveTimeFlags returns the round that each flag selects, or 0 if it is not given. Every +N counts from the same round.
func (s *session) resolveTimeFlags(names ...string) (rounds []network.Round, err error) {
	var firstOpenRound network.Round
	findRoundAfter := func(ctx context.Context, offset uint64) (_ network.Round, err error) {
		if firstOpenRound == 0 {
			firstOpenRound, err = s.client.FindRoundAfter(ctx, 1)
		}
		round := firstOpenRound - 1 + network.Round(min(offset, uint64(s.genesis.GetMaxRound())))
		return round, cmp.Or(err, s.genesis.CheckRound(round))
	}
	rounds = make([]network.Round, len(names))
	for index, name := range names {
		if flag := s.command.Flag(name); flag.Changed {
			if rounds[index], err = s.resolveRoundWith(flag.Value.String(), findRoundAfter); err != nil {
				return nil, fmt.Errorf("--%s: %w", name, err)
			}
		}
	}
	return rounds, nil
}

// addResolvedTimes adds to an unknown outcome the rounds of the flags with names that were given as +N.
func (s *session) addResolvedTimes(err error, names []string, rounds ...network.Round) error {
	var flags []string
	for index, name := range names {
		if selector, _ := parseRoundSelector(s.command.Flag(name).Value.String()); selector.dependsOnNow() { // Only an absent flag fails here.
			flags = append(flags, fmt.Sprintf("--%s %d", name, rounds[index]))
		}
	}
	if len(flags) == 0 || !errors.Is(err, client.ErrUnknownOutcome) {
		return err
	}
	return fmt.Errorf("%w\nrepeat it with %s, because a relative time would select a later round", err, strings.Join(flags, " "))
}

func newAuctionCreateCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "create NAME", Short: "Create an auction with a key of its own, up to 90 days ahead",
		Long: "The terms never change: the auction opens no earlier than --open, and no later than --latest unless it is cancelled.\n" +
			"Changes end ten seconds before the opening. A market uses a name only once. " + auctionTimeHelp,
		Example: "  tuvalo auction create tender-7 --close 2030-01-31T14:00:00Z --latest 2030-02-28T14:00:00Z --cancellable --network network.json --key exchange.key",
	}
	var options client.AuctionOptions
	command.Flags().String("close", "", "take bids until this `TIME`")
	command.Flags().String("open", "", "release the key at this `TIME` (default: at the close)")
	command.Flags().String("latest", "", "the latest `TIME` to which the opening can move (default: it cannot move)")
	command.Flags().BoolVar(&options.IsCancellable, "cancellable", false, "allow a cancellation, after which nobody ever reads the bids")
	command.Flags().BoolVar(&options.IsFinalAtClose, "final-at-close", false, "allow no change after the close")
	requireFlags(command, "close")
	return attachAuctionChange(command, creationTimeout, func(s *session, exchange *client.Exchange, name string) (*client.Auction, error) {
		resolveOptions := func() error {
			rounds, err := s.resolveTimeFlags("close", "open", "latest")
			if err != nil {
				return err
			}
			options.ClosingRound, options.OpeningRound, options.LatestRound = rounds[0], rounds[1], rounds[2]
			return exchange.CheckAuction(name, options)
		}
		// A malformed command must not make the network's first key, and that key must exist before +N is counted for good.
		if err := resolveOptions(); err != nil {
			return nil, err
		}
		if err := exchange.PrepareAuctions(s.ctx); err != nil {
			return nil, err
		}
		if err := resolveOptions(); err != nil {
			return nil, err
		}
		created, err := exchange.CreateAuction(s.ctx, name, options)
		return created, s.addResolvedTimes(err, []string{"close", "open", "latest"}, options.ClosingRound, options.OpeningRound, options.LatestRound)
	})
}

type rescheduleFunc func(*client.Exchange, context.Context, string, network.Round, network.Round) (*client.Auction, error)

func attachRescheduling(command *cobra.Command, reschedule rescheduleFunc) *cobra.Command {
	command.Long += " " + auctionTimeHelp
	command.Flags().String("close", "", "take bids until this `TIME` (default: the current close)")
	command.Flags().String("open", "", "release the key at this `TIME` (default: as long after the close as before)")
	return attachAuctionChange(command, defaultTimeout, func(s *session, exchange *client.Exchange, name string) (*client.Auction, error) {
		rounds, err := s.resolveTimeFlags("close", "open")
		if err != nil {
			return nil, err
		}
		changed, err := reschedule(exchange, s.ctx, name, rounds[0], rounds[1])
		return changed, s.addResolvedTimes(err, []string{"close", "open"}, rounds...)
	})
}

func newAuctionPostponeCommand() *cobra.Command {
	command := attachRescheduling(&cobra.Command{
		Use: "postpone NAME", Short: "Move an auction's close or opening to a later time",
		Long: "Its bids stay valid. After the close, only the opening can move.\nNeither can pass the latest time of the terms.",
	}, (*client.Exchange).PostponeAuction)
	command.MarkFlagsOneRequired("close", "open")
	return command
}

func newAuctionResumeCommand() *cobra.Command {
	return attachRescheduling(&cobra.Command{
		Use: "resume NAME", Short: "End the halt of an auction",
		Long: "An auction that was halted before its close can get a later one.\nNeither time can be earlier than before the halt.",
	}, (*client.Exchange).ResumeAuction)
}

func newAuctionHaltCommand() *cobra.Command {
	return attachAuctionChange(&cobra.Command{
		Use: "halt NAME", Short: "Stop taking bids, and hold the opening back",
		Long: "Unless the auction is resumed or cancelled, it opens at the latest time of its terms.",
	}, defaultTimeout, func(s *session, exchange *client.Exchange, name string) (*client.Auction, error) {
		return exchange.HaltAuction(s.ctx, name)
	})
}

func newAuctionCancelCommand() *cobra.Command {
	return attachAuctionChange(&cobra.Command{
		Use: "cancel NAME", Short: "End an auction for good, without opening its bids",
		Long: "The keypers never release its key. Only an auction that was created with --cancellable can be cancelled.",
	}, defaultTimeout, func(s *session, exchange *client.Exchange, name string) (*client.Auction, error) {
		return exchange.CancelAuction(s.ctx, name)
	})
}

func newAuctionListCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "list", Short: "List the market's auctions", Args: cobra.NoArgs,
		Long: "The list is a gateway's word. \"auction get\" verifies an auction.",
	}
	isOnlyPending := command.Flags().Bool("pending", false, "omit the auctions that are locked or cancelled")
	return attachSession(command, sessionFlags{timeout: defaultTimeout}, func(s *session, _ []string) error {
		listed, err := s.client.ListAuctions(s.ctx, *isOnlyPending)
		if err != nil {
			return err
		}
		table := tabwriter.NewWriter(command.OutOrStdout(), 0, 0, 2, ' ', 0)
		if !isJSON(command) {
			command.SetOut(table)
			err = printResult(command, nil, "NAME\tSTATUS\tCLOSES\tOPENS")
		}
		for _, summary := range listed {
			warnOfIncompleteAuction(command, &summary.AuctionSummary, summary.IncompleteClosingRounds)
			opening := formatTime(s.genesis.GetTriggerTime(summary.OpeningRound))
			if summary.Status == proof.AuctionCancelled {
				opening = "never"
			} else if summary.IsKeyLost {
				opening = "never: its key is lost"
			}
			err = cmp.Or(err, printResult(command, summary, "%s\t%s\t%s\t%s",
				summary.Name, auction.DescribeStatus(summary.Status, summary.IsHalted), formatTime(s.genesis.GetTriggerTime(summary.GetClosingRound())), opening))
		}
		return errors.Join(err, table.Flush())
	})
}

func newAuctionGetCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "get NAME", Short: "Verify and print an auction's terms, changes and opening time", Args: cobra.ExactArgs(1),
		Long: "Keep the output of --json: \"tuvalo verify\" checks it offline. It is also the evidence of a cancellation.\n" +
			"Exit status 3 means that an earlier command is undecided, and may still change the printed state.",
	}
	return attachSession(command, sessionFlags{timeout: defaultTimeout}, func(s *session, arguments []string) error {
		found, err := s.client.GetAuction(s.ctx, arguments[0])
		for attempt := 1; err == nil && found.IsUndecided && attempt < undecidedAttemptCount; attempt++ {
			next, _ := s.client.GetAuction(s.ctx, arguments[0]) // After a timeout, the earlier answer is printed.
			found = cmp.Or(next, found)
		}
		if err != nil {
			return err
		}
		warnOfIncompleteAuction(command, &found.AuctionSummary, found.IncompleteClosingRounds)
		if found.IsKeyLost {
			return cmp.Or(s.printAuction(found.Auction), fmt.Errorf(
				"%w: auction %s cannot open, because its committee or its release was lost; see \"Lost auction keys\" in the recovery guide", client.ErrAuctionKeyLost, found.Name))
		}
		if found.Status == proof.AuctionLocked && time.Now().After(s.genesis.GetTriggerTime(found.OpeningRound)) {
			ctx, cancel := withTimeout(s.ctx, auctionProofTimeout)
			defer cancel()
			opened, err := found.WaitProof(ctx)
			if found = cmp.Or(opened, found); err != nil {
				printNote(command, "the opening is due, but has no proof yet: %v", err)
			}
		}
		if err := s.printAuction(found.Auction); err != nil || !found.IsUndecided {
			return err
		}
		return fmt.Errorf("%w: an earlier command may still change auction %s; repeat this once a threshold of the keypers and a registry leader are up",
			client.ErrUnknownOutcome, found.Name)
	})
}

func warnOfIncompleteAuction(command *cobra.Command, marked *proof.AuctionSummary, closingRounds []network.Round) {
	if len(closingRounds) == 0 {
		return
	}
	advice := ""
	if marked.IsPending() {
		advice = "; while it takes bids, submit them again"
	}
	printNote(command, "auction %s MAY LACK acknowledged bids of the closing rounds %d after a recovery of the gateways%s", marked.Name, closingRounds, advice)
}

func describeRoundTime(genesis *network.Genesis, round network.Round) string {
	return fmt.Sprintf("%s (round %d)", formatTime(genesis.GetTriggerTime(round)), round)
}

func describePermissions(allowed proof.AuctionPermissions) string {
	var verbs []string
	for _, permission := range []struct {
		verb      string
		isAllowed bool
	}{{"postpone", allowed.Postpone}, {"halt", allowed.Halt}, {"cancel", allowed.Cancel}} {
		if permission.isAllowed {
			verbs = append(verbs, permission.verb)
		}
	}
	return cmp.Or(strings.Join(verbs, ", "), "nothing")
}

func describeTerms(genesis *network.Genesis, terms proof.AuctionTerms) string {
	return fmt.Sprintf("opens between %s and %s; before the close the exchange may: %s; after it: %s",
		describeRoundTime(genesis, terms.EarliestRound), describeRoundTime(genesis, terms.LatestRound),
		describePermissions(terms.BeforeClose), describePermissions(terms.AfterClose))
}

// describeAuctionState completes a sentence that starts with the auction's name.
func describeAuctionState(genesis *network.Genesis, verified *proof.Auction) string {
	switch {
	case verified.Proof != nil:
		return fmt.Sprintf("opened by %s, and was due at %s", formatTime(verified.OpenedAt), describeRoundTime(genesis, verified.OpeningRound))
	case verified.Status == proof.AuctionCancelled:
		return fmt.Sprintf("was cancelled at %s, and never opens", describeRoundTime(genesis, verified.Changes[len(verified.Changes)-1].RecordedRound))
	}
	return fmt.Sprintf("is %s, and opens at %s", auction.DescribeStatus(verified.Status, verified.IsHalted()), describeRoundTime(genesis, verified.OpeningRound))
}

func (s *session) printAuction(verified *proof.Auction) error {
	terms := verified.Terms
	lines := []string{
		fmt.Sprintf("auction %s %s", verified.Name, describeAuctionState(s.genesis, verified)),
		"close             " + describeRoundTime(s.genesis, verified.GetClosingRound()),
		"earliest opening  " + describeRoundTime(s.genesis, terms.EarliestRound),
		"latest opening    " + describeRoundTime(s.genesis, terms.LatestRound),
		"before the close  the exchange may: " + describePermissions(terms.BeforeClose),
		"after the close   the exchange may: " + describePermissions(terms.AfterClose),
	}
	if verified.IsPending() {
		lines = append(lines, "changes end       "+describeRoundTime(s.genesis, verified.ChangeDeadline))
	}
	lines = append(lines, fmt.Sprint("identity          ", verified.Identity))
	for index, change := range verified.Changes {
		line := fmt.Sprintf("version %-9d %s at round %d", index+1, change.Action, change.RecordedRound)
		if change.OpeningRound > 0 {
			line += fmt.Sprintf(": close at round %d, open at round %d", change.ClosingRound, change.OpeningRound)
		}
		lines = append(lines, line)
	}
	return printResult(s.command, verified, "%s", strings.Join(lines, "\n"))
}

// announceTerms shows a trader what it seals to.
func (s *session) announceTerms() {
	printNote(s.command, "auction %s closes at %s and %s", s.auction.Name,
		describeRoundTime(s.genesis, s.auction.GetClosingRound()), describeTerms(s.genesis, s.auction.Terms))
}
