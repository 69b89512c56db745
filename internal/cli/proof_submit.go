package cli

import (
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/tuvalo-exchange/tuvalo/client"
	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

type submittedAnchorOutput struct {
	Round        network.Round      `json:"round"`
	AnchorStatus proof.AnchorStatus `json:"anchor_status"`
	// Auction is set if Round is a closing round.
	Auction string `json:"auction,omitempty"`
}

func newSubmitAnchorsCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "submit-anchors FILE...", Short: "Give the gateways the anchors in saved evidence, if the network has lost them", Args: cobra.MinimumNArgs(1),
		Long: "Reads the files that \"tuvalo verify\" reads. The gateways verify each anchor, so this needs no credential.",
	}
	return attachSession(command, sessionFlags{timeout: noTimeout}, func(s *session, paths []string) error {
		var lastSet printedRound
		auctionNames := map[network.Hash]string{{}: ""}
		set := proof.NewEvidenceSet(s.client.GetChain(), len(paths), func(_ string, finding proof.Finding) error {
			if finding.Anchor == nil || lastSet == (printedRound{finding.AuctionIdentity, finding.Round}) {
				return nil
			}
			ctx, cancel := withTimeout(s.ctx, defaultTimeout)
			defer cancel()
			name, err := s.findAuctionName(ctx, auctionNames, finding.AuctionIdentity)
			if err == nil {
				err = s.client.SubmitAuctionAnchor(ctx, name, finding.Anchor)
			}
			if err != nil {
				return err
			}
			lastSet = printedRound{finding.AuctionIdentity, finding.Round}
			subject := fmt.Sprint("round ", finding.Round)
			if name != "" {
				subject = fmt.Sprintf("closing round %d of auction %s", finding.Round, name)
			}
			return printResult(command, submittedAnchorOutput{finding.Round, proof.Anchored, name}, "the gateways have the anchor of %s", subject)
		})
		for _, path := range paths {
			if err := addEvidenceFile(command, set, path); err != nil {
				return err
			}
		}
		if err := proof.AssumeSortedLeaves(set.Finish()); err != nil || lastSet.round > 0 {
			return err
		}
		return errors.New("the files prove no anchor")
	})
}

// findAuctionName adds the market's auctions to names if that lacks identity. Evidence need not name its auction.
func (s *session) findAuctionName(ctx context.Context, names map[network.Hash]string, identity network.Hash) (string, error) {
	if name, found := names[identity]; found {
		return name, nil
	}
	listed, err := s.client.ListAuctions(ctx, false)
	for _, summary := range listed {
		names[summary.Identity] = summary.Name
	}
	if err == nil && names[identity] == "" {
		err = fmt.Errorf("%w: the market has none with the identity %s", client.ErrUnknownAuction, identity)
	}
	return names[identity], err
}
