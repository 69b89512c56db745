package client

import (
	"cmp"
	"context"
	"fmt"
	"io"

	"github.com/tuvalo-exchange/tuvalo/internal/protocol/anchor"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

// ExportRound waits for the proof of an opened round, and writes it with the round's sealed
// bids and anchor. proof.AuditRound checks the result offline. opened must be unmodified.
func (c *Client) ExportRound(ctx context.Context, output io.Writer, opened *OpenedRound) error {
	round := opened.Release.Round
	proofs, entry, err := c.fetchProofs(ctx, proof.Range{First: round, Last: round}, false)
	if err != nil {
		return err
	}
	export := proof.RoundExport{
		Chain: c.GetChain(), Entry: entry, Proof: proofs[0].Proof, BidSet: opened.BidSet, Root: opened.Root, GetBid: opened.GetSealedBid,
	}
	// The export has its own fields for the mark and the lost anchor.
	export.Proof.Anchor = cmp.Or(opened.Anchor, export.Proof.Anchor, export.Proof.LostAnchor)
	export.Proof.IncompleteRoot, export.Proof.LostAnchor = nil, nil
	if opened.Root.MayBeIncomplete {
		decision := anchor.Decision{Anchor: export.Proof.Anchor}
		if decision, export.LostAnchor, err = c.reconcileAnchor(ctx, entry, opened.Root, decision); err != nil {
			return fmt.Errorf("export round %d: %w", round, err)
		}
		export.Proof.Anchor = decision.Anchor
	}
	if export.Proof.Anchor == nil && export.Proof.Denials == nil {
		export.Proof.Denials = opened.Denials
	}
	export.Proof.Denials = c.filterDenials(export.Proof.Denials)
	if export.Proof.Anchor != nil {
		if err := export.Proof.Anchor.VerifyBidSet(export.Chain, entry, opened.BidSet.BidSet); err != nil {
			return fmt.Errorf("export round %d: %w", round, markInvalid(err))
		}
	}
	return proof.ExportRound(output, export)
}
