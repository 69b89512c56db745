// Package uniformprice settles one round as a uniform-price auction: the highest
// orders share a fixed supply, and every winner pays the lowest winning price.
package uniformprice

import (
	"cmp"
	"encoding/json"
	"maps"
	"slices"

	"github.com/tuvalo-exchange/tuvalo/network"
)

// Bid is a trader's plaintext.
type Bid struct {
	Trader  network.Identity
	Payload []byte
}

// Order is the JSON in a payload. A sealed bid cannot be changed or withdrawn, so a trader amends an
// order by sealing a higher Revision under the same Name. A revision with Quantity 0 cancels it.
type Order struct {
	Name     string `json:"order"`
	Revision uint64 `json:"revision"`
	Quantity uint64 `json:"quantity"`
	// Price is the most that the trader pays for one unit, in cents.
	Price uint64 `json:"price"`
}

// Fill is what one order has bought.
type Fill struct {
	Trader   network.Identity `json:"trader"`
	Order    string           `json:"order"`
	Quantity uint64           `json:"quantity"`
}

// Result is the outcome of an auction. Price is 0 if nothing was sold.
type Result struct {
	Price uint64 `json:"price"`
	Fills []Fill `json:"fills"`
}

type traderOrder struct {
	Order
	trader      network.Identity
	commitIndex int
}

// Settle sells up to supply units at reservePrice or more. bids are in commit order, which decides between equal prices.
func Settle(bids []Bid, supply, reservePrice uint64) (result Result) {
	orders := listLatestRevisions(bids)
	slices.SortFunc(orders, func(a, b traderOrder) int {
		return cmp.Or(cmp.Compare(b.Price, a.Price), cmp.Compare(a.commitIndex, b.commitIndex))
	})
	for _, order := range orders {
		if quantity := min(order.Quantity, supply); quantity > 0 && order.Price >= reservePrice {
			result.Fills = append(result.Fills, Fill{order.trader, order.Name, quantity})
			result.Price, supply = order.Price, supply-quantity
		}
	}
	return result
}

// listLatestRevisions compares revisions, not the commit order, because a retry can commit an older bid later.
func listLatestRevisions(bids []Bid) []traderOrder {
	type orderKey struct {
		trader network.Identity
		name   string
	}
	latest := map[orderKey]traderOrder{}
	for index, bid := range bids {
		// A trader can seal any bytes, so a bad payload must not stop the auction.
		var order Order
		if json.Unmarshal(bid.Payload, &order) != nil || order.Name == "" {
			continue
		}
		key := orderKey{bid.Trader, order.Name}
		if known, found := latest[key]; !found || order.Revision > known.Revision {
			latest[key] = traderOrder{order, bid.Trader, index}
		}
	}
	return slices.Collect(maps.Values(latest))
}
