package cli

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/tuvalo-exchange/tuvalo/client"
)

func newBidListCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "list", Short: "Print the verified receipt of each of your stored bids", Args: cobra.NoArgs,
		Long: "Lists the trader's bids by round, and then in the round's order, including those of open rounds.\n" +
			"The bids of an auction follow those of their closing round.\n" +
			"Standard error names the rounds whose bids have expired or may be incomplete, and the exit status is then 1.",
		Example: "  tuvalo bid list --from 2030-01-31T08:00:00Z --network network.json --key trader.key --json > receipts.jsonl",
	}
	from := command.Flags().String("from", "", "the first `ROUND`: N, +N, next, latest or a time")
	requireFlags(command, "from")
	follows := command.Flags().Bool("follow", false, "print each round's bids once it has closed, without an end or a timeout")
	timeout := command.Flags().Duration("timeout", defaultTimeout, "give up on each page of the list after this time")
	return attachSession(command, sessionFlags{key: traderKey, timeout: noTimeout}, func(s *session, _ []string) error {
		selector, err := parseRoundSelector(*from)
		if err != nil {
			return err
		}
		if selector.instant != nil && selector.instant.Before(s.genesis.Time) {
			selector.instant = &s.genesis.Time
		}
		options := client.ListOptions{Follow: *follows}
		if *follows {
			options.FirstRound, err = s.resolveStart(selector, s.startedAt)
		} else {
			ctx, cancel := withTimeout(s.ctx, *timeout)
			defer cancel()
			options.PageTimeout = *timeout
			options.FirstRound, err = s.resolveSelector(ctx, selector, s.client.EstimateRoundAfter)
		}
		if err == nil {
			err = s.printBidList(options)
		}
		if *follows {
			return ignoreInterrupt(command, err)
		}
		return err
	})
}

func (s *session) printBidList(options client.ListOptions) error {
	var gapRoundCount uint64
	for receipt, err := range s.client.ListBids(s.ctx, s.key, options) {
		if gap, isGap := errors.AsType[*client.ListGapError](err); isGap {
			gapRoundCount += uint64(gap.LastRound-gap.FirstRound) + 1
			printNote(s.command, "%v", gap)
		} else if err != nil {
			return err
		} else if err := writeReceipt(s, newReceiptOutput(s.genesis, receipt, nil, false)); err != nil {
			return err
		}
	}
	if gapRoundCount > 0 {
		return fmt.Errorf("the list is complete except for the %d rounds above", gapRoundCount)
	}
	return nil
}
