// Package setkey names each bid set of a market by one number.
//
// A market has one bid set for each round, and one for each closing round of each auction. Gateways and registry nodes
// store, reserve, mark and anchor both kinds with the same code, which takes a set key wherever it says round:
//
//	a round                        the round itself, below 2^40
//	a closing round of an auction  2^40 + closing round * 2^20 + the auction's number
//
// Two properties follow. An auction's key is above every watermark of rounds, so nothing settles or expires it together with
// them. And the sets that close in a range of rounds are one range of keys, so a roundset.Set holds them.
//
// A key never leaves the nodes. What a client sees, and what any signature covers, has the closing round in its place
// and the auction's identity in that of the market ID. See journal/auction-bids.md.
package setkey

import (
	"fmt"
	"slices"

	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/auction"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/roundset"
	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

const (
	// MaxRound is at least the last round of any genesis.
	MaxRound network.Round = 1<<40 - 1
	// MaxNumber is at least auction.MaxAuctionCount.
	MaxNumber auction.Number = 1<<numberBits - 1

	numberBits      = 20
	firstAuctionKey = MaxRound + 1
	lastAuctionKey  = firstAuctionKey + MaxRound<<numberBits + network.Round(MaxNumber)
)

// Make returns the key of an auction's closing round. Neither argument may exceed its maximum.
func Make(number auction.Number, closingRound network.Round) network.Round {
	return firstAuctionKey + closingRound<<numberBits + network.Round(number)
}

// GetBidKey returns the key of the set that sealed is for, or 0 if its fields are out of range.
func GetBidKey(sealed *bid.Sealed) network.Round {
	switch number := auction.Number(sealed.Epoch); {
	case sealed.Round == 0 || sealed.Round > MaxRound:
		return 0
	case !sealed.IsAuction():
		return sealed.Round
	case number == 0 || number > MaxNumber:
		return 0
	default:
		return Make(number, sealed.Round)
	}
}

// IsAuction reports whether key is that of an auction's closing round.
func IsAuction(key network.Round) bool { return key >= firstAuctionKey && key <= lastAuctionKey }

// GetRound returns the round at whose cutoff the set closes.
func GetRound(key network.Round) network.Round {
	if IsAuction(key) {
		return (key - firstAuctionKey) >> numberBits
	}
	return key
}

// GetNumber returns the number of the set's auction, or 0.
func GetNumber(key network.Round) auction.Number {
	if IsAuction(key) {
		return auction.Number(key) & MaxNumber
	}
	return 0
}

// Describe names the set in a message.
func Describe(key network.Round) string {
	if IsAuction(key) {
		return fmt.Sprintf("closing round %d of auction %d", GetRound(key), GetNumber(key))
	}
	return fmt.Sprintf("round %d", key)
}

// GetSignedForm returns set, whose Round is a key, as signatures cover it.
func GetSignedForm(set proof.BidSet) proof.BidSet {
	set.Round = GetRound(set.Round)
	return set
}

// SelectRounds returns keys without those of auctions.
func SelectRounds(keys roundset.Set) roundset.Set {
	return keys.IntersectRange(roundset.Range{First: 1, Last: MaxRound})
}

// SelectAuctions returns the auctions' keys among keys.
func SelectAuctions(keys roundset.Set) roundset.Set {
	return keys.IntersectRange(roundset.Range{First: firstAuctionKey, Last: lastAuctionKey})
}

// AddAuctions returns keys with every key that an auction can have for one of the rounds among them.
func AddAuctions(keys roundset.Set) roundset.Set {
	added := SelectRounds(keys)
	for index, span := range added {
		added[index] = roundset.Range{First: Make(0, span.First), Last: Make(MaxNumber, span.Last)}
	}
	return keys.Union(added)
}

// GetLastRound returns the highest round at which one of keys closes, or 0.
func GetLastRound(keys roundset.Set) network.Round {
	return max(SelectRounds(keys).GetHighest(), GetRound(SelectAuctions(keys).GetHighest()))
}

// SelectClosingRounds returns the closing rounds of current whose sets are among keys.
func SelectClosingRounds(current *auction.Auction, keys roundset.Set) []network.Round {
	return slices.DeleteFunc(slices.Clone(current.ClosingRounds), func(round network.Round) bool { return !keys.Contains(Make(current.Number, round)) })
}

// FindAuction returns the auction of marketID that has the set key in state, or nil.
func FindAuction(state *auction.State, marketID network.Hash, key network.Round) *auction.Auction {
	found := state.GetAuction(GetNumber(key))
	if found == nil || found.MarketID != marketID || !slices.Contains(found.ClosingRounds, GetRound(key)) {
		return nil
	}
	return found
}

// FindSigningID returns what the signatures on a set of marketID have as their market ID: that itself, or the identity of the
// set's auction. view is that of the node's auction log, and is not called for a round.
func FindSigningID(view func(func(*auction.State)), marketID network.Hash, key network.Round) (network.Hash, error) {
	if !IsAuction(key) {
		return marketID, nil
	}
	var found *auction.Auction
	if view(func(state *auction.State) { found = FindAuction(state, marketID, key) }); found == nil {
		return network.Hash{}, fmt.Errorf("%s: %w in this node's log", Describe(key), auction.ErrUnknown)
	}
	return found.Identity, nil
}
