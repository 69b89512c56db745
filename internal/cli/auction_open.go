package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/tuvalo-exchange/tuvalo/client"
	"github.com/tuvalo-exchange/tuvalo/client/evidence"
	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

// waitForLock follows current until it is locked or cancelled. Without --timeout, it waits for each version until a minute after that is due.
func (s *session) waitForLock(ctx context.Context, current *client.Auction) (_ *client.Auction, err error) {
	for err == nil && current.IsPending() {
		printNote(s.command, "waiting: auction %s %s", current.Name, describeAuctionState(s.genesis, current.Auction))
		waitContext, cancel := withTimeout(ctx, max(s.timeout, s.getWaitLimit(current.OpeningRound)))
		current, err = current.WaitChange(waitContext)
		cancel()
	}
	return current, err
}

// attachAuctionOpening makes command open the auction of its argument and pass it to use.
func attachAuctionOpening(command *cobra.Command, flags sessionFlags, use func(*session, *client.OpenedAuction) error) *cobra.Command {
	command.Args, flags.key, flags.readsBids = cobra.ExactArgs(1), exchangeKey, true
	return attachSession(command, flags, func(s *session, arguments []string) error {
		exchange, err := s.client.NewExchangeWithCredential(s.credential)
		if err := cmp.Or(err, s.credential.CheckScope(client.ScopeReadBids)); err != nil {
			return err
		}
		current, err := s.fetchAuction(arguments[0])
		if err == nil {
			current, err = s.waitForLock(s.ctx, current)
		}
		if err == nil {
			current, err = current.WaitLock(s.ctx) // It fails at once for a cancelled auction.
		}
		if err != nil {
			return err
		}
		ctx, cancel := s.waitForRound(current.OpeningRound)
		defer cancel()
		opened, err := exchange.OpenAuction(ctx, current.Name)
		if err != nil {
			return err
		}
		warnOfIncompleteAuction(command, &current.AuctionSummary, opened.ListIncompleteClosingRounds())
		return use(s, opened)
	})
}

func (s *session) fetchAuction(name string) (*client.Auction, error) {
	ctx, cancel := withTimeout(s.ctx, max(s.timeout, defaultTimeout))
	defer cancel()
	return s.client.GetAuction(ctx, name)
}

func newAuctionOpenCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "open NAME", Short: "Wait for an auction and print its bids in plaintext, one per line",
		Long: "It follows every postponement and halt, and fails once the auction is cancelled.",
	}
	recomputeSet := addRecomputeFlag(command)
	return attachAuctionOpening(command, sessionFlags{}, func(s *session, opened *client.OpenedAuction) error {
		for _, set := range opened.Sets {
			if err := recomputeSet(s, set); err != nil {
				return err
			}
		}
		bids, status := opened.ListBids(), opened.GetAnchorStatus()
		if !isJSON(command) {
			printNote(command, "auction %s has %d bids (bid ID, trader, status, payload) and is %s", opened.Auction.Name, len(bids), describeAnchor(status))
		} else if status != proof.Anchored {
			printNote(command, "auction %s is %s", opened.Auction.Name, describeAnchor(status))
		}
		return printBidLines(command, bids, proof.BidRoot{MayBeIncomplete: len(opened.ListIncompleteClosingRounds()) > 0})
	})
}

func newAuctionExportCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "export NAME", Short: "Write an auction's history, sealed bids, proof and anchors, for \"auction audit\"",
		Long: "The file holds the auction's key, so whoever has it can read every bid.\n" +
			"A cancelled auction has no export. Its evidence is the output of \"auction get --json\".",
		Example: "  tuvalo auction export tender-7 --network network.json --key exchange.key -o tender-7.jsonl",
	}
	outputPath := command.Flags().StringP("output", "o", "", "write to `FILE` instead of standard output")
	return attachAuctionOpening(command, sessionFlags{savesEvidence: true}, func(s *session, opened *client.OpenedAuction) error {
		ctx, cancel := s.waitForRound(opened.Auction.OpeningRound)
		defer cancel()
		err := s.writeEvidence(*outputPath, evidence.ExportPermissions, func(output io.Writer) error { return s.client.ExportAuction(ctx, output, opened) })
		if err == nil {
			printNote(command, "exported the %d bids of auction %s", len(opened.ListBids()), opened.Auction.Name)
		}
		return err
	})
}

type auctionAuditOutput struct {
	proof.AuctionSummary
	Changes         []proof.AuctionChange `json:"changes"`
	BidCount        uint64                `json:"bid_count"`
	AnchorStatus    proof.AnchorStatus    `json:"anchor_status"`
	MayBeIncomplete bool                  `json:"may_be_incomplete,omitzero"`
	TriggerTime     time.Time             `json:"trigger_time"`
	OpenedAt        time.Time             `json:"opened_at"`
}

func newAuctionAuditCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "audit FILE", Short: "Verify an exported auction offline, and recompute its bids", Args: cobra.ExactArgs(1),
		Long: "Prints the bids as \"auction open\" does, and then the verdict. It verifies the terms, each change, the bid set of each closing\n" +
			"round and the opening time. The printed bids are the auction's only if the exit status is 0.",
	}
	loadChain, anchors := addVerifierFlags(command), addRequireAnchorFlag(command)
	auditAuction := addAuditOpenerFlags(command, proof.AuditAuction, (*client.Exchange).AuditAuction)
	receiptPaths := command.Flags().StringArray("receipt", nil, "also fail if the auction lacks a bid that has a receipt in `FILE` (repeatable)")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		chain, err := loadChain()
		if err != nil {
			return err
		}
		buffer := bufferOutput(command)
		audit, err := auditFile(command, auditAuction, buffer, chain, arguments[0])
		if err == nil {
			err = checkReceiptFiles(command, chain, selectAuctionReceipts(audit), *receiptPaths)
		}
		if err == nil {
			err = printAuctionAudit(command, chain.Genesis, audit, anchors)
		}
		if err := errors.Join(err, buffer.Flush()); err != nil {
			return fmt.Errorf("%s: %w", arguments[0], err)
		}
		return nil
	}
	return command
}

func selectAuctionReceipts(audit *proof.AuctionAudit) auditedBids {
	return auditedBids{
		subject: "auction " + audit.Auction.Name, chain: audit.GetChain(),
		isOwn:  func(receipt *proof.Receipt) bool { return receipt.AuctionIdentity == audit.Auction.Identity },
		hasBid: func(receipt *proof.Receipt) bool { return audit.HasBid(receipt.Round, receipt.BidHash) },
	}
}

func printAuctionAudit(command *cobra.Command, genesis *network.Genesis, audit *proof.AuctionAudit, anchors *anchorRequirement) error {
	opened := audit.Auction
	output := auctionAuditOutput{
		AuctionSummary: opened.AuctionSummary, Changes: opened.Changes, AnchorStatus: audit.GetAnchorStatus(),
		TriggerTime: genesis.GetTriggerTime(opened.OpeningRound), OpenedAt: opened.OpenedAt,
	}
	var incompleteRounds []network.Round
	for _, set := range audit.Sets {
		anchors.addRound(set.Round, set.Opening.AnchorStatus)
		if output.BidCount += set.BidCount; set.SignedRoot.MayBeIncomplete {
			incompleteRounds, output.MayBeIncomplete = append(incompleteRounds, set.Round), true
		}
	}
	warnOfIncompleteAuction(command, &opened.AuctionSummary, incompleteRounds)
	if err := anchors.checkRounds(); err != nil {
		return err
	}
	return printResult(command, output, "valid: auction %s opened by %s at version %d with %d bids, %s",
		opened.Name, formatTime(opened.OpenedAt), opened.Version, output.BidCount,
		describeDetails(proof.Finding{AnchorStatus: output.AnchorStatus, MayBeIncomplete: output.MayBeIncomplete}))
}
