package cli

import (
	"bufio"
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

func newRoundExportCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "export N|+N|latest", Short: "Write a round's sealed bids, proof and anchor, for \"round audit\"", Args: cobra.MaximumNArgs(1),
		Long:    "The file holds the round key, so whoever has it can read every bid of the round.",
		Example: "  tuvalo round export 42 --network network.json --key exchange.key -o round-42.jsonl",
	}
	outputPath := command.Flags().StringP("output", "o", "", "write to `FILE` instead of standard output")
	return attachOpening(command, sessionFlags{savesEvidence: true}, func(s *session, opened *client.OpenedRound) error {
		if err := s.exportRound(*outputPath, opened); err != nil {
			return err
		}
		printNote(command, "exported the %d bids of round %d", len(opened.Bids), opened.Release.Round)
		return nil
	})
}

func (s *session) exportRound(path string, opened *client.OpenedRound) error {
	ctx, cancel := s.waitForRound(opened.Release.Round)
	defer cancel()
	return s.writeEvidence(path, evidence.ExportPermissions, func(output io.Writer) error { return s.client.ExportRound(ctx, output, opened) })
}

type auditOutput struct {
	proof.BidSet
	Anchored        bool               `json:"anchored"`
	AnchorStatus    proof.AnchorStatus `json:"anchor_status"`
	MayBeIncomplete bool               `json:"may_be_incomplete,omitzero"`
	LostAnchor      *proof.Anchor      `json:"lost_anchor,omitempty"`
	TriggerTime     time.Time          `json:"trigger_time"`
	OpenedAt        time.Time          `json:"opened_at"`
}

func newRoundAuditCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "audit FILE", Short: "Verify an exported round offline, and recompute its bids", Args: cobra.ExactArgs(1),
		Long: "Prints the bids as \"round open\" does, and then the verdict. It fails if a bid was added, dropped, reordered\n" +
			"or changed. The printed bids are the round's only if the exit status is 0.",
	}
	loadChain := addVerifierFlags(command)
	receiptPaths := command.Flags().StringArray("receipt", nil,
		"also fail if the round lacks a bid that has a receipt in `FILE` (repeatable)")
	anchors, auditRound := addRequireAnchorFlag(command), addAuditOpenerFlags(command, proof.AuditMarketRound, (*client.Exchange).AuditRound)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		chain, err := loadChain()
		if err != nil {
			return err
		}
		buffer := bufferOutput(command)
		audit, err := auditFile(command, auditRound, buffer, chain, arguments[0])
		if err == nil {
			err = checkReceiptFiles(command, chain, selectRoundReceipts(audit), *receiptPaths)
		}
		if err == nil {
			anchors.addRound(audit.Round, audit.Opening.AnchorStatus)
			err = anchors.checkRounds()
		}
		if err == nil {
			err = printAudit(command, audit)
		}
		if err := errors.Join(err, buffer.Flush()); err != nil {
			return fmt.Errorf("%s: %w", arguments[0], err)
		}
		return nil
	}
	return command
}

type auditFunc[Audit any] = func(context.Context, *network.Chain, io.Reader, func(proof.AuditedBid) error) (*Audit, error)

// addAuditOpenerFlags adds --openers and --key. Without them, the result uses no network.
func addAuditOpenerFlags[Audit any](
	command *cobra.Command, auditLocally auditFunc[Audit],
	auditAtOpeners func(*client.Exchange, context.Context, *network.Chain, io.Reader, func(proof.AuditedBid) error) (*Audit, error),
) auditFunc[Audit] {
	openersPath := command.Flags().String("openers", "", "leave the pairings to the openers that this JSON `FILE` lists, and verify their results")
	keyPath := command.Flags().String("key", "", "for --openers, "+exchangeKey)
	command.MarkFlagsRequiredTogether("openers", "key")
	return func(ctx context.Context, chain *network.Chain, input io.Reader, visit func(proof.AuditedBid) error) (*Audit, error) {
		if !command.Flags().Changed("openers") {
			return auditLocally(ctx, chain, input, visit)
		}
		openers, openersError := client.LoadOpeners(*openersPath)
		credential, credentialError := client.LoadCredential(*keyPath)
		if err := errors.Join(openersError, credentialError); err != nil {
			return nil, err
		}
		client.ReserveCores()
		connection, err := client.Connect(ctx, chain.Genesis, client.Options{Openers: openers})
		if err != nil {
			return nil, err
		}
		defer connection.Close()
		exchange, err := connection.NewExchangeWithCredential(credential)
		if err != nil {
			return nil, err
		}
		return auditAtOpeners(exchange, ctx, chain, input, visit)
	}
}

func auditFile[Audit any](command *cobra.Command, auditRound auditFunc[Audit], buffer *bufio.Writer, chain *network.Chain, path string) (*Audit, error) {
	input, err := openInput(command, path)
	if err != nil {
		return nil, err
	}
	defer input.Close()
	return auditRound(command.Context(), chain, input, func(audited proof.AuditedBid) error {
		opened := client.OpenedBid{
			Trader: audited.Sealed.Trader, ID: audited.Sealed.ID, Hash: audited.Hash, Invalid: audited.Invalid, Payload: audited.Payload,
			ReceivedAt: audited.ReceivedAt,
		}
		_, _ = buffer.Write(append(appendBid(buffer.AvailableBuffer(), opened, isJSON(command)), '\n')) // Flush returns the first error.
		return nil
	})
}

// auditedBids is a round or an auction, as checkReceiptFiles needs it.
type auditedBids struct {
	subject string
	chain   *network.Chain
	// isOwn reports whether a receipt is for subject, and hasBid whether the export holds its bid.
	isOwn, hasBid func(*proof.Receipt) bool
}

func selectRoundReceipts(audit *proof.Audit) auditedBids {
	return auditedBids{
		subject: fmt.Sprint("round ", audit.Round), chain: audit.GetChain(),
		isOwn: func(receipt *proof.Receipt) bool {
			return receipt.Round == audit.Round && receipt.AuctionIdentity == network.Hash{}
		},
		hasBid: func(receipt *proof.Receipt) bool { return audit.HasBid(receipt.BidHash) },
	}
}

// checkReceiptFiles requires that each file has a receipt for the audited bids, and that they hold each such bid.
// chain has the rosters of --rosters, which may be later than the export's.
func checkReceiptFiles(command *cobra.Command, chain *network.Chain, audit auditedBids, paths []string) error {
	type postponedReceipt struct {
		path  string
		saved *proof.SavedBid
	}
	var postponed []postponedReceipt
	if chain.GetLatestRoster().Version <= audit.chain.GetLatestRoster().Version {
		chain = audit.chain
	}
	chain, isOwn := chain.SelectMarketID(audit.chain.MarketID), audit.isOwn
	checkReceipt := func(saved *proof.SavedBid) error {
		finding, err := saved.Verify(chain)
		// Only the receipt counts here, and the export has all leaves.
		if proof.AssumeSortedLeaves(err) != nil {
			return err
		}
		// Another receipt may need the rosters that this entry holds.
		chain = finding.GetChain()
		if receipt := finding.Receipt; isOwn(receipt) && !audit.hasBid(receipt) {
			return fmt.Errorf("the export is valid, but %s lacks the acknowledged bid %s", audit.subject, receipt.BidID)
		}
		return nil
	}
	for _, path := range paths {
		err := readReceipts(command, path, audit.subject, isOwn, func(saved *proof.SavedBid) error {
			err := checkReceipt(saved)
			if !errors.Is(err, network.ErrUnknownRoster) {
				return err
			} else if isOwn(saved.GetReceipt()) {
				postponed = append(postponed, postponedReceipt{path, saved})
			}
			return nil
		})
		if err != nil {
			return fmt.Errorf("receipt %s: %w", path, err)
		}
	}
	for _, waiting := range postponed {
		if err := checkReceipt(waiting.saved); err != nil {
			return fmt.Errorf("receipt %s: %w", waiting.path, err)
		}
	}
	return nil
}

// readReceipts calls visit for each entry of a file that has a receipt, and fails unless isOwn holds for one. subject names what those are for.
func readReceipts(command *cobra.Command, path string, subject string, isOwn func(*proof.Receipt) bool, visit func(*proof.SavedBid) error) error {
	input, err := openInput(command, path)
	if err != nil {
		return err
	}
	defer input.Close()
	hasOwn := false
	err = proof.ReadSavedBids(input, func(saved *proof.SavedBid) error {
		receipt := saved.GetReceipt()
		if receipt == nil {
			return nil
		}
		hasOwn = hasOwn || isOwn(receipt)
		return visit(saved)
	})
	if err == nil && !hasOwn {
		return fmt.Errorf("found no receipt for %s", subject)
	}
	return err
}

func printAudit(command *cobra.Command, audit *proof.Audit) error {
	warnIfIncomplete(command, audit.SignedRoot)
	opening := audit.Opening
	output := auditOutput{
		BidSet: audit.BidSet, Anchored: opening.Anchored, MayBeIncomplete: audit.SignedRoot.MayBeIncomplete, LostAnchor: audit.LostAnchor,
		AnchorStatus: opening.AnchorStatus, TriggerTime: opening.TriggerTime, OpenedAt: opening.OpenedAt,
	}
	return printResult(command, output, "valid: round %d opened by %s with %d bids, %s", audit.Round, formatTime(opening.OpenedAt),
		audit.BidCount, describeDetails(proof.Finding{AnchorStatus: opening.AnchorStatus, LostAnchor: audit.LostAnchor}))
}
