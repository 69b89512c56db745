package node

import (
	"fmt"
	"net/http"

	"github.com/tuvalo-exchange/tuvalo/network"
)

// MarketAssignment is the error with which a gateway's setup or task makes Run set the node up again, for
// the market that Chain selects. The mesh, the metrics and every signer bind the market ID when they are built.
type MarketAssignment struct{ Chain *network.Chain }

func (a *MarketAssignment) Error() string {
	return fmt.Sprintf("the roster lists this gateway in market %q", a.Chain.GetMarketName())
}

// selectMarket binds a gateway to the market that lists it. Until one does, it is a peer of the default market.
func (r *Runtime) selectMarket() {
	if marketID, isListed := r.Chain.FindGatewayMarket(r.Self); isListed {
		r.Chain = r.Chain.SelectMarketID(marketID)
	}
	r.MarketID = r.Chain.MarketID
	r.Admin.HandleFunc("GET /markets/{market}", r.serveMarket)
}

// serveMarket lets an operator's command check that it has reached a gateway of the intended market.
func (r *Runtime) serveMarket(writer http.ResponseWriter, request *http.Request) {
	if r.Chain.SelectMarket(request.PathValue("market")).MarketID != r.MarketID {
		http.NotFound(writer, request)
	}
}
