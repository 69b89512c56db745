package cli

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

func newVerifyCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "verify FILE...", Short: "Verify any saved evidence offline", Args: cobra.MinimumNArgs(1),
		Long: "Reads proof files, exports, auctions, and the receipts, inclusion proofs and releases of the CLI, either SDK or the HTTP API.\n" +
			"It also fails if two files disagree on the bids of a round. The files are valid only if the exit status is 0.",
		Example: "  tuvalo verify receipt.json check.json round-42.jsonl --network network.json",
	}
	loadChain := addVerifierFlags(command)
	anchors := addRequireAnchorFlag(command)
	assumesSortedLeaves := command.Flags().Bool("assume-sorted-leaves", false,
		"accept a proof of absence that lacks its round's bid hashes, and so trust its gateway")
	command.MarkFlagsMutuallyExclusive("assume-sorted-leaves", "require-anchor")
	command.RunE = func(command *cobra.Command, paths []string) error {
		chain, err := loadChain()
		if err != nil {
			return err
		}
		set := proof.NewEvidenceSet(chain, len(paths), func(path string, finding proof.Finding) error {
			anchors.addFinding(finding)
			return printFinding(command, path, finding)
		})
		savedBidsEnd := len(paths)
		for savedBidsEnd > 0 && isRoundEvidenceFile(paths[savedBidsEnd-1]) {
			savedBidsEnd--
		}
		for index, path := range paths {
			if index == savedBidsEnd {
				set.EndSavedBids()
			}
			if err := addEvidenceFile(command, set, path); err != nil {
				return err
			}
		}
		if err = set.Finish(); errors.Is(err, network.ErrUnknownRoster) {
			return fmt.Errorf("%w; add --rosters, or the output of \"bid check --json\", which holds the rosters", err)
		} else if errors.Is(err, proof.ErrUnprovenAbsence) && !*assumesSortedLeaves {
			return fmt.Errorf("%w; add the round's export, save the proof again, or pass --assume-sorted-leaves", err)
		}
		return cmp.Or(proof.AssumeSortedLeaves(err), anchors.checkRounds())
	}
	return command
}

// isRoundEvidenceFile reports false for input that can be read only once.
func isRoundEvidenceFile(path string) bool {
	if info, err := os.Stat(path); err != nil || !info.Mode().IsRegular() || path == "-" {
		return false
	}
	file, err := os.Open(path)
	if err != nil {
		return false
	}
	defer file.Close()
	start := make([]byte, 256)
	size, _ := file.ReadAt(start, 0) // addEvidenceFile reports an error.
	return proof.IsRoundEvidence(start[:size])
}

func addEvidenceFile(command *cobra.Command, set *proof.EvidenceSet, path string) error {
	input, err := openInput(command, path)
	if err != nil {
		return err
	}
	defer input.Close()
	return set.AddFile(command.Context(), path, input)
}

func printFinding(command *cobra.Command, path string, finding proof.Finding) error {
	output := struct {
		File string `json:"file"`
		proof.Finding
	}{path, finding}
	description := describeFinding(finding)
	if len(finding.Unsigned) > 0 {
		description += "; NOT signed: " + strings.Join(finding.Unsigned, ", ")
	}
	return printResult(command, output, "%s: %s", path, description)
}

func describeAnchor(status proof.AnchorStatus) string {
	switch status {
	case proof.Anchored:
		return "anchored"
	case proof.Unanchored:
		return "NOT anchored"
	default:
		return "UNDECIDED (no anchor or denials)"
	}
}

func describeMembership(included bool) string {
	if included {
		return "is"
	}
	return "is NOT"
}

// describeDetails says how far the round's bids can be trusted, and how a kept bid opens.
func describeDetails(finding proof.Finding) string {
	details := describeAnchor(finding.AnchorStatus)
	if finding.AssumesSortedLeaves {
		details += "; that needs the round's bid hashes from other evidence"
	}
	if finding.MayBeIncomplete {
		details += "; the round MAY LACK acknowledged bids"
	}
	if lost := finding.LostAnchor; lost != nil {
		details += fmt.Sprintf("; the registry had countersigned ANOTHER set of %d bids (root %s)", lost.BidCount, lost.Root)
	}
	switch finding.Status {
	case proof.BidOK:
		details += fmt.Sprint("; it opens to ", payloadBytes(*finding.Payload))
	case proof.BidInvalid:
		details += "; it opens as INVALID"
	}
	return details
}

// describeBidSet names the round of finding, or its auction's closing round.
func describeBidSet(finding proof.Finding) string {
	if finding.Auction != nil {
		return fmt.Sprintf("closing round %d of auction %s", finding.Round, finding.Auction.Name)
	} else if finding.AuctionIdentity != (network.Hash{}) {
		return fmt.Sprintf("closing round %d of the auction with the identity %s", finding.Round, finding.AuctionIdentity)
	}
	return fmt.Sprint("round ", finding.Round)
}

func describeFinding(finding proof.Finding) string {
	details, genesis := describeDetails(finding), finding.GetChain().Genesis
	switch finding.Kind {
	case proof.FindingAuction:
		return fmt.Sprintf("auction %s, at version %d, %s; by its terms it %s",
			finding.Auction.Name, finding.Auction.Version, describeAuctionState(genesis, finding.Auction), describeTerms(genesis, finding.Auction.Terms))
	case proof.FindingUnsigned:
		return "an entry without a receipt"
	case proof.FindingRelease:
		return fmt.Sprintf("round %d was released with the key %.16s...", finding.Round, finding.Release.Key)
	case proof.FindingProof:
		return fmt.Sprintf("round %d opened by %s, %s", finding.Round, formatTime(finding.Opening.OpenedAt), details)
	case proof.FindingExport:
		return fmt.Sprintf("%s opened by %s with %d bids, %s", describeBidSet(finding), formatTime(finding.Opening.OpenedAt), *finding.BidCount, details)
	case proof.FindingReceipt:
		description := fmt.Sprintf("bid %s of trader %s was acknowledged for %s", finding.Receipt.BidID, finding.Receipt.Trader, describeBidSet(finding))
		if finding.Auction != nil {
			description += ", which " + describeAuctionState(genesis, finding.Auction)
		}
		return description
	}
	subject := fmt.Sprint("bid hash ", finding.BidHash)
	if finding.Receipt != nil {
		subject = fmt.Sprint("acknowledged bid ", finding.Receipt.BidID)
	}
	return fmt.Sprintf("%s %s among the %d bids of %s, %s", subject, describeMembership(*finding.Included), *finding.BidCount, describeBidSet(finding), details)
}
