package proof

import (
	"fmt"

	"github.com/tuvalo-exchange/tuvalo/network"
)

// pinMarket returns chain with its market selected by ID, before a verifier adds the rosters of a file.
// A name can be reused, so a file that resolved it could be a former market's, and omit the later rosters.
func pinMarket(chain *network.Chain) (*network.Chain, error) {
	if chain.MarketID == (network.Hash{}) {
		return nil, fmt.Errorf("%w; to verify evidence, select a market by its ID, or supply the current rosters", chain.CheckMarket())
	}
	return chain.SelectMarketID(chain.MarketID), nil
}
