package cli

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/tuvalo-exchange/tuvalo/internal/node/descriptor"
	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

func newVerifyCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "verify FILE...", Short: "Verify any saved evidence offline", Args: cobra.MinimumNArgs(1),
		Long: "Reads proof files, round exports, and the receipts and inclusion proofs of the CLI, either SDK or the HTTP API.\n" +
			"It also fails if two files state different bids for one round. The files are valid only if the exit status is 0.",
		Example: "  tuvalo verify receipt.json check.json round-42.jsonl --network network.json",
	}
	loadChain := addChainFlags(command)
	rosterPath := command.Flags().String("rosters", "", "the `FILE` of \"committee export\", for a receipt that was signed after a roster change")
	command.RunE = func(command *cobra.Command, paths []string) error {
		chain, err := loadChain()
		if err != nil {
			return err
		}
		verifier := evidenceVerifier{command: command, chain: chain}
		if *rosterPath != "" {
			if verifier.chain, err = descriptor.ExtendChainFromFile(verifier.chain, *rosterPath); err != nil {
				return err
			}
		}
		if len(paths) > 1 {
			verifier.roots = map[network.Round]statedRoot{}
		}
		for _, path := range paths {
			if err := verifier.verifyFile(path); errors.Is(err, network.ErrUnknownRoster) {
				return fmt.Errorf("%s: %w; add --rosters, or verify the output of \"bid check --json\", which holds the rosters", path, err)
			} else if err != nil {
				return fmt.Errorf("%s: %w", path, err)
			}
		}
		return nil
	}
	return command
}

type statedRoot struct {
	root network.Hash
	path string
}

type evidenceVerifier struct {
	command *cobra.Command
	chain   *network.Chain
	// roots is nil for a single file, which cannot contradict itself and may cover millions of rounds.
	roots map[network.Round]statedRoot
}

func (v *evidenceVerifier) verifyFile(path string) error {
	input, err := openInput(v.command, path)
	if err != nil {
		return err
	}
	defer input.Close()
	return proof.VerifyEvidence(v.command.Context(), v.chain, input, func(finding proof.Finding) error {
		output := struct {
			File string `json:"file"`
			proof.Finding
		}{path, finding}
		if err := printResult(v.command, output, "%s: %s", path, describeFinding(finding)); err != nil || finding.BidCount == nil || v.roots == nil {
			return err
		}
		if other, found := v.roots[finding.Round]; found && other.root != finding.BidRoot {
			return fmt.Errorf("contradicts %s: both are validly signed, but round %d has the bid roots %s and %s",
				other.path, finding.Round, finding.BidRoot, other.root)
		}
		v.roots[finding.Round] = statedRoot{finding.BidRoot, path}
		return nil
	})
}

func describeAnchor(isAnchored bool) string {
	if isAnchored {
		return "anchored"
	}
	return "NOT anchored"
}

func describeLostAnchor(lost *proof.Anchor) string {
	if lost == nil {
		return ""
	}
	return fmt.Sprintf("; the registry had countersigned ANOTHER set of %d bids (root %s)", lost.BidCount, lost.Root)
}

func describeMembership(included bool) string {
	if included {
		return "is"
	}
	return "is NOT"
}

func describeFinding(finding proof.Finding) string {
	anchored := describeAnchor(finding.Anchored)
	if finding.MayBeIncomplete {
		anchored += "; the round MAY LACK acknowledged bids"
	}
	anchored += describeLostAnchor(finding.LostAnchor)
	switch finding.Kind {
	case proof.FindingProof:
		return fmt.Sprintf("round %d opened by %s, %s", finding.Round, formatTime(finding.Opening.OpenedAt), anchored)
	case proof.FindingExport:
		return fmt.Sprintf("round %d opened by %s with %d bids, %s", finding.Round, formatTime(finding.Opening.OpenedAt), *finding.BidCount, anchored)
	case proof.FindingReceipt:
		return fmt.Sprintf("bid %s of trader %s was acknowledged for round %d", finding.Receipt.BidID, finding.Receipt.Trader, finding.Round)
	}
	subject := fmt.Sprint("bid hash ", finding.BidHash)
	if finding.Receipt != nil {
		subject = fmt.Sprint("acknowledged bid ", finding.Receipt.BidID)
	}
	return fmt.Sprintf("%s %s among the %d bids of round %d, %s", subject, describeMembership(*finding.Included), *finding.BidCount, finding.Round, anchored)
}
