package client

import (
	"context"
	"fmt"
	"io"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/tuvalo-exchange/tuvalo/internal/wire/convert"
	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

// OpenedAuction is every bid of an auction. All of it has been verified, as in an OpenedRound.
type OpenedAuction struct {
	// Auction is locked.
	Auction *Auction
	// Sets has one element for each closing round, in ascending order. Each has the auction's release, whose round is the lock's number.
	Sets []*OpenedRound
}

// ListBids returns the bids of all closing rounds, in that order and then in the order of their commits.
func (a *OpenedAuction) ListBids() []OpenedBid {
	if len(a.Sets) == 1 {
		return a.Sets[0].Bids
	}
	return slices.Concat(convert.Map(a.Sets, func(set *OpenedRound) []OpenedBid { return set.Bids })...)
}

// GetAnchorStatus returns the weakest status of any closing round.
func (a *OpenedAuction) GetAnchorStatus() proof.AnchorStatus {
	status := proof.Anchored
	for _, set := range a.Sets {
		status = status.Combine(set.AnchorStatus)
	}
	return status
}

// ListIncompleteClosingRounds returns the closing rounds that may lack acknowledged bids after a recovery of the gateways.
// It is empty without Options.AcceptIncomplete.
func (a *OpenedAuction) ListIncompleteClosingRounds() (rounds []network.Round) {
	for _, set := range a.Sets {
		if set.Root.MayBeIncomplete {
			rounds = append(rounds, set.Root.Round)
		}
	}
	return rounds
}

// OpenAuction follows every change of the auction with name until it opens, and returns its bids.
// It fails with ErrAuctionCancelled once the auction is cancelled, and with ErrIncomplete if a recovery has marked a
// closing round and Options.AcceptIncomplete is not set. Call it before the opening for the lowest latency.
func (e *Exchange) OpenAuction(ctx context.Context, name string) (*OpenedAuction, error) {
	if err := e.holder.CheckScope(ScopeReadBids); err != nil {
		return nil, err
	}
	current, err := e.client.GetAuction(ctx, name)
	if err == nil {
		current, err = current.WaitLock(ctx)
	}
	if err != nil {
		return nil, err
	}
	opened := &OpenedAuction{Auction: current, Sets: make([]*OpenedRound, len(current.ClosingRounds))}
	sets, ctx := errgroup.WithContext(ctx)
	sets.SetLimit(workingRoundCount)
	for index, closingRound := range current.ClosingRounds {
		sets.Go(func() (err error) {
			opened.Sets[index], err = e.openClosingRound(ctx, current, closingRound)
			return err
		})
	}
	if err := sets.Wait(); err != nil {
		return nil, fmt.Errorf("auction %q: %w", name, err)
	}
	return opened, nil
}

func (e *Exchange) openClosingRound(ctx context.Context, locked *Auction, closingRound network.Round) (*OpenedRound, error) {
	var early *EarlyRound
	if err := e.openRound(ctx, locked.getScope(), closingRound, newThrottle(unlimited), func(opened *EarlyRound) { early = opened }); err != nil {
		return nil, err
	}
	if early.release == nil {
		proven, err := locked.WaitProof(ctx)
		if err != nil {
			return nil, err
		}
		early.release = &proven.Proof.Release
	}
	early.Release = *early.release
	return &early.OpenedRound, locked.getScope().checkMark(early.Root)
}

// ExportAuction waits for the proof of an opened auction, and writes it with the auction's history, and with the
// sealed bids and the anchor of each closing round. proof.AuditAuction checks the result offline. opened must be unmodified.
func (c *Client) ExportAuction(ctx context.Context, output io.Writer, opened *OpenedAuction) error {
	proven, err := opened.Auction.WaitProof(ctx)
	if err != nil {
		return err
	}
	sets := make([]proof.RoundExport, len(opened.Sets))
	for index, set := range opened.Sets {
		entry, err := c.GetScheduleEntry(ctx, set.BidSet.Round)
		if err == nil {
			sets[index], err = bidScope{c, proven.Auction}.prepareExport(ctx, entry, set, proof.Proof{})
		}
		if err != nil {
			return fmt.Errorf("export closing round %d of auction %q: %w", set.BidSet.Round, proven.Name, err)
		}
	}
	return proof.ExportAuction(output, c.GetChain().ID, proven.Auction, sets)
}
