package simulation

import (
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/protocol/anchor"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/networktest"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const (
	marketName = "closing"
	// marketMargin exceeds the registry's signing window, so the market's anchors depend on repeated offers.
	marketMargin = 3 * anchor.OfferLead
)

// getMarketGatewayCount returns the number of gateways outside the default market.
func (p Plan) getMarketGatewayCount() int {
	if p.HasMarket {
		return gatewayCount
	}
	return 0
}

// createsMarket reports whether a roster change creates the market. The model has no roster changes, so its genesis does.
func (p Plan) createsMarket() bool { return p.HasMarket && p.Cryptography != ModelOnly }

// addMarket adds the named market to roster. Its gateways follow those of the default market in fixture.
func addMarket(fixture *networktest.Network, roster *network.Roster) {
	market := network.Market{Name: marketName, CreatedVersion: roster.Version}
	for index := range gatewayCount {
		market.Gateways = append(market.Gateways, fixture.NewNode(network.RoleGateway, gatewayCount+index).Member)
	}
	roster.Markets = []network.Market{market}
}

// scheduleMarketCreation creates the market in the middle of the faults.
func (s *simulation) scheduleMarketCreation() {
	s.cluster.Schedule(s.sampleDuration(0, s.plan.FaultDuration/2), func() {
		s.log.changeRoster(func(next *network.Roster) { addMarket(s.fixture, next) })
		for _, n := range filterNodes(s.gateways, func(n *node) bool { return n.isSpare }) {
			n.start()
		}
		s.updateConnections(false)
		s.countEvent("market created")
	})
}

// areInDifferentMarkets is true for the gateways that the mesh never connects.
func areInDifferentMarkets(a, b *node) bool {
	return a.role == network.RoleGateway && b.role == network.RoleGateway && a.market != b.market
}

func (n *node) getCutoffMargin() time.Duration {
	if n.market != "" {
		return marketMargin
	}
	return network.DefaultCutoffMargin
}

// findSignedMarket returns the market in which a verifier would accept the countersignature of server,
// whichever market has offered the set.
func (c *checker) findSignedMarket(server *node, signed anchor.Countersignature) string {
	if !c.plan.HasMarket {
		return ""
	}
	chain := c.log.view.chain
	for _, market := range chain.GetLatestRoster().ListMarkets() {
		if server.Member.Identity.Verify(signed.Offer.ComputeAnchorDigest(market.ComputeID(chain.ID)), signed.Signature) {
			return market.Name
		}
	}
	c.fail(checkAnchor, "%s countersigns round %d for no market", server.Member.Name, signed.Offer.Round)
	return ""
}
