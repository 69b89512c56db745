package api

import (
	"context"

	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidlog"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/auction"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/roundset"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/setkey"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// lookupScope is the bids among which an ID is unique: those of all rounds, or those of one auction.
type lookupScope struct {
	log       *bidlog.Log
	signingID network.Hash
	// auction is nil for the rounds.
	auction *auction.Auction
}

func (s *bidService) findLookupScope(ctx context.Context, auctionName string) (lookupScope, error) {
	if auctionName == "" {
		return lookupScope{log: s.log, signingID: s.marketID}, nil
	}
	found, err := s.rounds.fetchAuction(ctx, auctionName)
	if err != nil {
		return lookupScope{}, err
	}
	return lookupScope{s.log, found.Identity, found}, nil
}

func (s lookupScope) lookupBid(ctx context.Context, trader network.Identity, id bid.ID) (bidlog.Lookup, error) {
	if s.auction == nil {
		return s.log.LookupBid(ctx, trader, id)
	}
	lookup, err := s.log.LookupAuctionBid(ctx, s.auction.Number, trader, id)
	lookup.ExpiredThrough = min(lookup.ExpiredThrough, s.auction.GetClosingRound())
	return lookup, err
}

func (s lookupScope) getSetKey(round network.Round) network.Round {
	if s.auction == nil {
		return round
	}
	return setkey.Make(s.auction.Number, round)
}

// selectRounds returns the scope's rounds or closing rounds whose sets are among keys.
func (s lookupScope) selectRounds(keys roundset.Set) roundset.Set {
	if s.auction == nil {
		return setkey.SelectRounds(keys)
	}
	return roundset.CollectRounds(setkey.SelectClosingRounds(s.auction, keys))
}
