package admission

import (
	"context"
	"fmt"
	"slices"

	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidlog"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/auction"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// Auctions is the market's part of the auction log.
type Auctions interface {
	// WaitCurrent returns once FindByKey shows every change that was acknowledged before the call, and the bid log takes auctions' bids.
	WaitCurrent(context.Context) error
	FindByKey(network.Round) *auction.Auction
	CheckKey(*auction.Auction) error
	IsKeyErased(*auction.Auction) bool
}

// findAuctions sets the Auction of each undecided bid for one, or refuses the bid. It precedes the queue, because the
// signature covers the auction's identity, and so that the bids of other requests never wait for the auction log.
func (a *Admitter) findAuctions(ctx context.Context, outcomes []Outcome) error {
	isCurrent := false
	for i := range outcomes {
		outcome := &outcomes[i]
		if outcome.Verdict != 0 || !outcome.Sealed.IsAuction() {
			continue
		}
		if !isCurrent {
			if err := a.Auctions.WaitCurrent(ctx); err != nil {
				return err
			}
			isCurrent = true
		}
		if outcome.Auction = a.Auctions.FindByKey(outcome.GetSetKey()); outcome.Auction == nil {
			outcome.decide(bidlog.VerdictUnknownAuction,
				fmt.Sprintf("the market has no auction with the number %d and the closing round %d", outcome.Sealed.Epoch, outcome.Sealed.Round))
		}
	}
	return nil
}

// selectUnsuspended takes over the bids of halted and cancelled auctions and of those without a key, and returns the others.
func (b *batch) selectUnsuspended(ctx context.Context, outcomes []*Outcome) []*Outcome {
	var halted, cancelled []*Outcome
	outcomes = slices.DeleteFunc(outcomes, func(outcome *Outcome) bool {
		var keyError error
		if outcome.Auction != nil {
			keyError = b.Auctions.CheckKey(outcome.Auction)
		}
		switch {
		case keyError != nil:
			outcome.Explanation, cancelled = keyError.Error(), append(cancelled, outcome)
			return true
		case outcome.Auction != nil && outcome.Auction.IsHalted:
			halted = append(halted, outcome)
		case outcome.Auction != nil && outcome.Auction.Status == auction.StatusCancelled:
			cancelled = append(cancelled, outcome)
		case outcome.Auction != nil && b.Auctions.IsKeyErased(outcome.Auction):
			outcome.Explanation = fmt.Sprintf("auction %q takes no bids until the keypers' takeover has decided whether its key is lost", outcome.Auction.Name)
			halted = append(halted, outcome)
			return true
		default:
			return false
		}
		outcome.Explanation = fmt.Sprintf("auction %q is %s", outcome.Auction.Name, auction.DescribeStatus(outcome.Auction.Status, outcome.Auction.IsHalted))
		return true
	})
	b.refuseUnlessStored(ctx, halted, bidlog.VerdictAuctionHalted)
	b.refuseUnlessStored(ctx, cancelled, bidlog.VerdictAuctionCancelled)
	return outcomes
}

// GetSigningID returns what the signatures on the bid and on its receipt have as their market ID.
func (o *Outcome) GetSigningID(marketID network.Hash) network.Hash {
	if o.Auction != nil {
		return o.Auction.Identity
	}
	return marketID
}

// DescribeSet names the bid's round or auction in a message.
func (o *Outcome) DescribeSet() string {
	if o.Auction != nil {
		return fmt.Sprintf("closing round %d of auction %q", o.Sealed.Round, o.Auction.Name)
	}
	return fmt.Sprintf("round %d", o.Sealed.Round)
}

// isBeyondSchedule is false for the bid of an auction, which needs no epoch.
func (o *Outcome) isBeyondSchedule(lastScheduled network.Round) bool {
	return o.Auction == nil && o.Sealed.Round > lastScheduled
}
