package demo

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tuvalo-exchange/tuvalo/client"
	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

const (
	postponedTender, cancelledTender = "bridge", "tunnel"
	// tenderRounds leave a slow machine twelve seconds for the postponement, since changes end ten seconds before the opening.
	tenderRounds    = 22
	postponedRounds = 3
	// latestRounds bounds the postponement, and is when the cancelled tender would have opened.
	latestRounds = 3600
)

// startTenders creates two auctions with keys of their own. It postpones one and cancels the other, and returns the prices of the first.
func (d *demo) startTenders(ctx context.Context) (prices map[network.Hash]uint64, _ error) {
	if err := d.exchange.PrepareAuctions(ctx); err != nil {
		return nil, err
	}
	closingRound, err := d.client.FindRoundAfter(ctx, tenderRounds)
	if err != nil {
		return nil, err
	}
	tender, err := d.exchange.CreateAuction(ctx, postponedTender, client.AuctionOptions{ClosingRound: closingRound, LatestRound: closingRound + latestRounds})
	if err != nil {
		return nil, err
	}
	d.printf("  Tender %q has a key of its own. By its terms it opens between %s and %s, and cannot be cancelled.",
		tender.Name, d.formatTriggerTime(tender.Terms.EarliestRound), d.formatTriggerTime(tender.Terms.LatestRound))
	prices = map[network.Hash]uint64{}
	if err := d.submitPrices(ctx, d.traders[:2], tender.Seal, prices); err != nil {
		return nil, err
	}
	if tender, err = d.exchange.PostponeAuction(ctx, tender.Name, closingRound+postponedRounds, 0); err != nil {
		return nil, err
	}
	d.printf("  Postponed to %s. The bids so far stay valid, and more arrive:", d.formatTriggerTime(tender.OpeningRound))
	if err := d.submitPrices(ctx, d.traders[2:], tender.Seal, prices); err != nil {
		return nil, err
	}
	if _, err = d.exchange.CancelAuction(ctx, tender.Name); err == nil {
		return nil, fmt.Errorf("tender %q was cancelled against its terms", tender.Name)
	}
	d.printf("  The exchange cannot break the terms: %v.", err)
	return prices, d.runCancelledTender(ctx, closingRound+latestRounds)
}

func (d *demo) runCancelledTender(ctx context.Context, closingRound network.Round) error {
	tender, err := d.exchange.CreateAuction(ctx, cancelledTender, client.AuctionOptions{ClosingRound: closingRound, IsCancellable: true})
	if err != nil {
		return err
	}
	d.printf("  Tender %q opens at %s, unless it is cancelled.", tender.Name, d.formatTriggerTime(tender.OpeningRound))
	if err := d.submitPrices(ctx, d.traders[:2], tender.Seal, map[network.Hash]uint64{}); err != nil {
		return err
	}
	if tender, err = d.exchange.CancelAuction(ctx, tender.Name); err != nil {
		return err
	}
	if _, _, err := tender.Verify(network.NewChain(d.cluster.Genesis)); err != nil {
		return err
	}
	if _, err = d.exchange.OpenAuction(ctx, tender.Name); !errors.Is(err, client.ErrAuctionCancelled) {
		return errors.Join(fmt.Errorf("opening tender %q did not fail for its cancellation", tender.Name), err)
	}
	d.printf("  Cancelled, which verifies offline. No keyper ever computes a share of its key, so nobody reads these bids.")
	return nil
}

// openTender opens the postponed tender, which has prices, and audits its export.
func (d *demo) openTender(ctx context.Context, prices map[network.Hash]uint64) error {
	opened, err := d.exchange.OpenAuction(ctx, postponedTender)
	if err != nil {
		return err
	}
	d.printf("  Tender %q opened at its new time, %s:", postponedTender, d.formatTriggerTime(opened.Auction.OpeningRound))
	if _, err := d.settlePrices(opened.ListBids(), prices); err != nil {
		return err
	}
	var file bytes.Buffer
	if err := d.client.ExportAuction(ctx, &file, opened); err != nil {
		return err
	}
	audit, err := proof.AuditAuction(ctx, network.NewChain(d.cluster.Genesis), &file, func(proof.AuditedBid) error { return nil })
	if err != nil {
		return err
	}
	d.printf("  Verified offline from the genesis: the terms, the postponement, both bid sets (%s), and that %d keypers signed the key by %s.",
		audit.GetAnchorStatus(), len(audit.Auction.Signers), audit.Auction.OpenedAt.Local().Format("15:04:05.000"))
	return nil
}

func (d *demo) formatTriggerTime(round network.Round) string {
	return d.cluster.Genesis.GetTriggerTime(round).Local().Format(time.TimeOnly)
}
