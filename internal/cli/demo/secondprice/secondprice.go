// Package secondprice settles one opened round as a second-price auction. A
// bid's payload is its price in cents, in decimal.
package secondprice

import (
	"cmp"
	"slices"
	"strconv"
	"strings"

	"github.com/tuvalo-exchange/tuvalo/client"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// Sale is the outcome of an auction that has a winner.
type Sale struct {
	Winner     network.Identity `json:"winner"`
	HighestBid uint64           `json:"highest_bid"`
	// Price is the highest bid of any other trader, and at least the reserve price.
	Price uint64 `json:"price"`
}

// Settle returns the sale, or nil if no valid bid reaches reservePrice. Of two
// equal bids the one that was committed first wins.
func Settle(bids []client.OpenedBid, reservePrice uint64) *Sale {
	type offer struct {
		trader network.Identity
		price  uint64
	}
	var offers []offer
	for _, bid := range bids {
		// A trader can seal any bytes, so a bad payload must not stop the auction.
		price, err := strconv.ParseUint(strings.TrimSpace(string(bid.Payload)), 10, 64)
		if !bid.Invalid && err == nil && price >= reservePrice {
			offers = append(offers, offer{bid.Trader, price})
		}
	}
	if len(offers) == 0 {
		return nil
	}
	slices.SortStableFunc(offers, func(a, b offer) int { return cmp.Compare(b.price, a.price) })
	sale := &Sale{Winner: offers[0].trader, HighestBid: offers[0].price, Price: reservePrice}
	if second := slices.IndexFunc(offers, func(other offer) bool { return other.trader != sale.Winner }); second >= 0 {
		sale.Price = offers[second].price
	}
	return sale
}
