package gateway

import (
	"context"

	"github.com/tuvalo-exchange/tuvalo/internal/node"
)

// findMarketAssignment returns nil while no known roster lists this gateway.
func (g *gateway) findMarketAssignment() *node.MarketAssignment {
	chain := g.follower.GetChain()
	if marketID, isListed := chain.FindGatewayMarket(g.runtime.Self); isListed {
		return &node.MarketAssignment{Chain: chain.SelectMarketID(marketID)}
	}
	return nil
}

// waitForMarket is the only task, beside the follower's, of a gateway that no roster lists yet. The roster
// alone says which market a gateway serves, so no configuration can make it open its bid log for another.
func (g *gateway) waitForMarket(ctx context.Context, changes <-chan struct{}) error {
	for {
		if assignment := g.findMarketAssignment(); assignment != nil {
			return assignment
		}
		select {
		case <-ctx.Done():
			return nil
		case <-changes:
		}
	}
}
