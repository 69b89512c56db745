package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/tuvalo-exchange/tuvalo/internal/protocol/anchor"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/convert"
	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

// ExportRound waits for the proof of an opened round, and writes it with the round's sealed
// bids and anchor. proof.AuditRound checks the result offline. opened must be unmodified.
func (c *Client) ExportRound(ctx context.Context, output io.Writer, opened *OpenedRound) error {
	if opened.auction != nil {
		return fmt.Errorf("round %d is a closing round of auction %q, which ExportAuction exports", opened.BidSet.Round, opened.auction.Name)
	}
	round := opened.Release.Round
	proofs, entry, err := c.fetchProofs(ctx, proof.Range{First: round, Last: round}, false)
	if err != nil {
		return err
	}
	export, err := c.selectRounds().prepareExport(ctx, entry, opened, proofs[0].Proof)
	if err != nil {
		return fmt.Errorf("export round %d: %w", round, err)
	}
	return proof.ExportRound(output, export)
}

// prepareExport merges what opened and fetched show about the anchor.
func (c bidScope) prepareExport(ctx context.Context, entry *network.ScheduleEntry, opened *OpenedRound, fetched proof.Proof) (_ proof.RoundExport, err error) {
	export := proof.RoundExport{Entry: entry, Proof: fetched, BidSet: opened.BidSet, Root: opened.Root, GetBid: opened.GetSealedBid, IsGetBidConcurrent: true}
	if export.Times, err = c.VerifyTimes(ctx, opened); err != nil {
		return export, err
	}
	export.Chain = c.GetChain()
	// The export has its own fields for the mark and the lost anchor.
	export.Proof.Anchor = cmp.Or(opened.Anchor, export.Proof.Anchor, export.Proof.LostAnchor)
	export.Proof.IncompleteRoot, export.Proof.LostAnchor = nil, nil
	if opened.Root.MayBeIncomplete {
		decision := anchor.Decision{Anchor: export.Proof.Anchor}
		if decision, export.LostAnchor, err = c.reconcileAnchor(ctx, entry, opened.Root, decision); err != nil {
			return export, err
		}
		export.Proof.Anchor = decision.Anchor
	}
	if export.Proof.Anchor == nil && export.Proof.Denials == nil {
		export.Proof.Denials = opened.Denials
	}
	export.Proof.Denials = c.filterDenials(export.Proof.Denials)
	if export.Proof.Anchor != nil {
		if err := export.Proof.Anchor.VerifyBidSet(c.getBidChain(), entry, opened.BidSet.BidSet); err != nil {
			return export, markInvalid(err)
		}
	}
	return export, nil
}

// VerifyTimes returns the gateways' signatures on the ReceivedAt of the bids of opened. An opening leaves them unchecked, because
// each time comes from its signer. After ErrInvalidAnswer, open the round again.
func (c *Client) VerifyTimes(ctx context.Context, opened *OpenedRound) (proof.TimeRanges, error) {
	scope := bidScope{c, opened.auction}
	times, hashes := opened.decrypted.times, convert.Map(opened.Bids, func(bid OpenedBid) network.Hash { return bid.Hash })
	err := times.Verify(scope.getBidChain(), hashes)
	if errors.Is(err, network.ErrUnknownRoster) {
		if _, err := c.UpdateChain(ctx); err != nil {
			return nil, err
		}
		err = times.Verify(scope.getBidChain(), hashes)
	}
	return times, markInvalid(err)
}
