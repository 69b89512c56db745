package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/client"
	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

// maxPendingChecks hides the round trips of a file with many receipts.
const maxPendingChecks = 64

// checkOutput is what "bid check" and "bid inclusion" print. proof.ReadSavedBids reads it.
type checkOutput struct {
	Round    network.Round   `json:"round"`
	BidID    *bid.ID         `json:"bid_id,omitempty"`
	BidHash  network.Hash    `json:"bid_hash"`
	Status   proof.BidStatus `json:"status,omitempty"`
	Payload  *proof.HexBytes `json:"payload,omitempty"`
	Anchored bool            `json:"anchored"`
	// AnchorStatus is set only with --include-denials, because earlier verifiers refuse it.
	AnchorStatus proof.AnchorStatus `json:"anchor_status,omitempty"`
	Included     bool               `json:"included"`
	proof.BidEvidence
}

func newBidCheckCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "check RECEIPTS", Short: "Verify saved receipts and that their bids are in the closed rounds", Args: cobra.ExactArgs(1),
		Long: "Reads one receipt, or the lines of \"bid stream\". A bid that was kept with --keep-sealed is also opened.\n" +
			"The receipt of an auction's bid names its auction, except one from the HTTP API of an earlier release, which needs --auction.\n" +
			"Keep the output of --json: \"tuvalo verify\" checks it offline, also after the bids' retention has passed.",
	}
	anchors := addRequireAnchorFlag(command)
	return attachSession(command, sessionFlags{readsBids: true, savesEvidence: true, takesAuction: true}, func(s *session, arguments []string) error {
		input, err := openInput(command, arguments[0])
		if err != nil {
			return err
		}
		defer input.Close()
		checker := &bidChecker{session: s, path: arguments[0], anchors: anchors, printedRoots: map[printedRound]network.Hash{}}
		err = runInOrder(s.ctx, bufferOutput(command), maxPendingChecks, func(ctx context.Context, start startFunc) error {
			err := proof.ReadSavedBids(newCancellableReader(ctx, input), func(saved *proof.SavedBid) error {
				return checker.startCheck(ctx, saved, start)
			})
			if err != nil {
				return fmt.Errorf("receipt %s: %w", checker.path, err)
			}
			return nil
		})
		if err != nil {
			return errors.Join(err, checker.getUncheckedError())
		}
		return errors.Join(checker.getVerdict(), checker.getUncheckedError())
	})
}

// bidChecker checks the bids of one file.
type bidChecker struct {
	*session
	path    string
	anchors *anchorRequirement

	// Only startCheck uses these.
	announcedRound network.Round
	skippedCount   int
	// Only the results use these.
	checkedCount, missingCount, uncheckedCount int
	// firstUncheckedErr is the cause of the first of uncheckedCount bids, and uncheckedRound the round of the last.
	firstUncheckedErr error
	uncheckedRound    network.Round
	// printedRoots has the root of each round whose bid hashes are in the output.
	printedRoots map[printedRound]network.Hash
}

type printedRound struct {
	auctionIdentity network.Hash
	round           network.Round
}

func (c *bidChecker) startCheck(ctx context.Context, saved *proof.SavedBid, start startFunc) error {
	if receipt := saved.GetReceipt(); receipt != nil && c.auction != nil {
		receipt.AuctionIdentity = cmp.Or(receipt.AuctionIdentity, c.auction.Identity)
	}
	subject, err := saved.Verify(c.client.GetChain())
	if errors.Is(err, network.ErrUnknownRoster) {
		updateContext, cancel := withTimeout(ctx, max(c.timeout, defaultTimeout))
		defer cancel()
		if _, err = c.client.UpdateChain(updateContext); err == nil {
			subject, err = saved.Verify(c.client.GetChain())
		}
	}
	// The check fetches its own proof.
	if err := proof.AssumeSortedLeaves(err); err != nil {
		return err
	}
	// A line of "bid stream" with an unknown outcome has no receipt, but its sealed bid.
	if subject.BidHash == (network.Hash{}) {
		c.skippedCount++
		return nil
	}
	if _, isAuction := findAuctionWait(subject); !isAuction && subject.Round > c.announcedRound {
		c.announcedRound = subject.Round
		c.announceWait(subject.Round)
	}
	return start(func() printFunc {
		evidence, finding, err := c.fetchBidEvidence(ctx, subject)
		return func() error {
			// These concern one round, so the later receipts can still be checked.
			if errors.Is(err, client.ErrExpired) || errors.Is(err, client.ErrIncomplete) {
				c.recordUncheckedBid(subject.Round, err)
				return nil
			} else if err != nil {
				return err
			} else if evidence.Inclusion == nil {
				c.checkedCount++
				return printResult(c.command, evidence, "%s", describeFinding(finding))
			}
			if c.checkedCount++; finding.Receipt != nil && !*finding.Included {
				c.missingCount++
			}
			c.anchors.addFinding(finding)
			c.omitPrintedHashes(evidence.Inclusion)
			return printCheck(c.command, evidence, finding)
		}
	})
}

// omitPrintedHashes keeps a round's bid hashes only in its first proof of absence. "verify" applies them to the others.
func (c *bidChecker) omitPrintedHashes(inclusion *proof.Inclusion) {
	root, round := inclusion.Root, printedRound{inclusion.AuctionIdentity, inclusion.Root.Round}
	if c.printedRoots[round] == root.Root {
		inclusion.BidHashes = nil
	} else if inclusion.BidHashes != nil {
		c.printedRoots[round] = root.Root
	}
}

func (c *bidChecker) recordUncheckedBid(round network.Round, cause error) {
	if c.uncheckedCount++; c.firstUncheckedErr == nil {
		c.firstUncheckedErr = cause
	} else if round != c.uncheckedRound {
		printNote(c.command, "not checked: %v", cause)
	}
	c.uncheckedRound = round
}

func (c *bidChecker) getUncheckedError() error {
	if c.uncheckedCount == 0 {
		return nil
	}
	return fmt.Errorf("%d of %d bids could not be checked, first: %w", c.uncheckedCount, c.uncheckedCount+c.checkedCount, c.firstUncheckedErr)
}

func (c *bidChecker) getVerdict() error {
	if c.skippedCount > 0 {
		printNote(c.command, "skipped %d entries that have no receipt", c.skippedCount)
	}
	switch {
	case c.checkedCount+c.uncheckedCount == 0:
		return fmt.Errorf("%s has no receipt; expected the output of \"bid submit --json\", \"bid stream\", an SDK or the HTTP API", c.path)
	case c.missingCount > 0:
		return fmt.Errorf("an acknowledged bid is missing from its round (%d of %d bids); the output of --json is the signed evidence",
			c.missingCount, c.checkedCount)
	}
	return c.anchors.checkRounds()
}

// fetchBidEvidence waits for the inclusion proof of subject's bid and, if subject has the sealed bid, for the round key.
func (s *session) fetchBidEvidence(ctx context.Context, subject proof.Finding) (evidence proof.BidEvidence, finding proof.Finding, err error) {
	if subject.Receipt != nil {
		evidence.Receipt = new(*subject.Receipt)
		evidence.Receipt.TriggerTime = "" // Earlier verifiers know the field only in a receipt by itself.
	}
	if wait, isAuction := findAuctionWait(subject); isAuction {
		err = s.fetchAuctionEvidence(ctx, subject, wait, &evidence)
	} else {
		err = s.fetchRoundEvidence(ctx, subject, &evidence)
	}
	if err != nil {
		return evidence, finding, err
	}
	if finding, err = evidence.Verify(s.client.GetChain()); evidence.Inclusion != nil {
		finding.AnchorStatus = evidence.Inclusion.AnchorStatus // The client has verified denials that the evidence may omit.
	}
	return evidence, finding, err
}

func (s *session) fetchRoundEvidence(ctx context.Context, subject proof.Finding, evidence *proof.BidEvidence) (err error) {
	if s.auction != nil || subject.AuctionIdentity != (network.Hash{}) {
		return fmt.Errorf("bid hash %s: expected the receipt or the sealed bid of an auction", subject.BidHash)
	}
	ctx, cancel := withTimeout(ctx, max(s.timeout, s.getWaitLimit(subject.Round)))
	defer cancel()
	if _, evidence.Inclusion, err = s.client.CheckInclusion(ctx, subject.Round, subject.BidHash); err != nil || subject.Sealed == nil {
		return err
	}
	release, err := s.client.GetRelease(ctx, subject.Round)
	evidence.Sealed, evidence.Release = subject.Sealed.Bytes(), &release
	return err
}

func printCheck(command *cobra.Command, evidence proof.BidEvidence, finding proof.Finding) error {
	warnIfIncomplete(command, evidence.Inclusion.Root)
	output := checkOutput{
		Round: finding.Round, BidHash: finding.BidHash, Status: finding.Status, Payload: finding.Payload,
		Anchored: finding.Anchored, Included: *finding.Included, BidEvidence: evidence,
	}
	if includesDenials, _ := command.Flags().GetBool(includeDenialsFlag); includesDenials {
		output.AnchorStatus = finding.AnchorStatus
	} else if isJSON(command) && !finding.Anchored {
		printNote(command, "%s is %s", describeBidSet(finding), describeAnchor(finding.AnchorStatus))
	}
	subject := fmt.Sprint("bid hash ", finding.BidHash)
	if finding.Receipt != nil {
		output.BidID, subject = &finding.Receipt.BidID, fmt.Sprint("bid ", finding.Receipt.BidID)
	} else if finding.Sealed != nil {
		output.BidID, subject = &finding.Sealed.ID, fmt.Sprint("unacknowledged bid ", finding.Sealed.ID)
	}
	return printResult(command, output, "%s %s among the %d bids of %s (root %s), %s",
		subject, describeMembership(output.Included), *finding.BidCount, describeBidSet(finding), finding.BidRoot, describeDetails(finding))
}

func newBidInclusionCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "inclusion ROUND BID_HASH", Short: "Verify whether a closed round holds a bid, without a receipt", Args: cobra.ExactArgs(2),
		Long: "\"bid seal --json\" prints the round and the hash. Both verdicts are signed by a gateway, and both have exit status 0.\n" +
			"With --auction, ROUND is the closing round that the bid names.",
	}
	anchors := addRequireAnchorFlag(command)
	return attachSession(command, sessionFlags{readsBids: true, savesEvidence: true, takesAuction: true}, func(s *session, arguments []string) (err error) {
		var subject proof.Finding
		if err := network.DecodeHex("bid hash", subject.BidHash[:], []byte(arguments[1])); err != nil {
			return err
		}
		if subject.Round, err = s.resolveRound(arguments[0]); err != nil {
			return err
		}
		if s.auction == nil {
			s.announceWait(subject.Round)
		} else if _, err := s.auction.GetTarget(s.client.GetChain().ID, subject.Round); err != nil {
			return err
		} else {
			subject.Auction = s.auction.Auction
		}
		evidence, finding, err := s.fetchBidEvidence(s.ctx, subject)
		if err != nil {
			return err
		} else if evidence.Inclusion == nil {
			return fmt.Errorf("%w: %q counts no bid", client.ErrAuctionCancelled, evidence.Auction.Name)
		}
		anchors.addRound(finding.Round, finding.AnchorStatus)
		return errors.Join(printCheck(command, evidence, finding), anchors.checkRounds())
	})
}
