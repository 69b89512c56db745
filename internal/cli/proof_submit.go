package cli

import (
	"errors"

	"github.com/spf13/cobra"

	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

type submittedAnchorOutput struct {
	Round        network.Round      `json:"round"`
	AnchorStatus proof.AnchorStatus `json:"anchor_status"`
}

func newSubmitAnchorsCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "submit-anchors FILE...", Short: "Give the gateways the anchors in saved evidence, if the network has lost them", Args: cobra.MinimumNArgs(1),
		Long: "Reads the files that \"tuvalo verify\" reads. The gateways verify each anchor, so this needs no credential.",
	}
	return attachSession(command, sessionFlags{timeout: noTimeout}, func(s *session, paths []string) error {
		var lastRound network.Round
		set := proof.NewEvidenceSet(s.client.GetChain(), len(paths), func(_ string, finding proof.Finding) error {
			if finding.Anchor == nil || finding.Round == lastRound {
				return nil
			}
			ctx, cancel := withTimeout(s.ctx, defaultTimeout)
			defer cancel()
			if err := s.client.SubmitAnchor(ctx, finding.Anchor); err != nil {
				return err
			}
			lastRound = finding.Round
			return printResult(command, submittedAnchorOutput{finding.Round, proof.Anchored}, "the gateways have the anchor of round %d", finding.Round)
		})
		for _, path := range paths {
			if err := addEvidenceFile(command, set, path); err != nil {
				return err
			}
		}
		if err := proof.AssumeSortedLeaves(set.Finish()); err != nil || lastRound > 0 {
			return err
		}
		return errors.New("the files prove no anchor")
	})
}
