package gateway

import (
	"context"
	"errors"
	"net/http"

	"connectrpc.com/connect"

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

// refuseWithoutMarket replaces the status 404, which a client would take as final. The gateway may have lost its rosters with its disk.
func refuseWithoutMarket(writer http.ResponseWriter, request *http.Request) {
	err := convertError(errors.New("this gateway knows no roster that lists it yet"))
	_ = connect.NewErrorWriter().Write(writer, request, err) // The caller may be gone.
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
