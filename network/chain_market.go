package network

import (
	"errors"
	"fmt"
	"maps"
	"slices"
)

// ErrUnknownMarket marks a selected market that no roster of a chain lists.
var ErrUnknownMarket = errors.New("unknown market")

// marketRecord is the part of a market that never changes.
type marketRecord struct {
	id             Hash
	name           string
	createdVersion uint64
}

// marketHistory indexes every market and gateway that a chain's rosters have listed. It is immutable.
type marketHistory struct {
	// records are in the order of creation.
	records        []*marketRecord
	gatewayMarkets map[Identity]Hash
}

// addRoster returns the history that includes roster.
func (h marketHistory) addRoster(networkID Hash, roster *Roster) marketHistory {
	next := marketHistory{records: slices.Clip(h.records), gatewayMarkets: map[Identity]Hash{}}
	maps.Copy(next.gatewayMarkets, h.gatewayMarkets)
	for _, market := range roster.ListMarkets() {
		id := market.ComputeID(networkID)
		if market.CreatedVersion == roster.Version {
			next.records = append(next.records, &marketRecord{id, market.Name, market.CreatedVersion})
		}
		for _, gateway := range market.Gateways {
			next.gatewayMarkets[gateway.Identity] = id
		}
	}
	return next
}

// checkGatewayMarkets refuses to move an identity, whose disk and whose peers would still act for its former market.
func (c *Chain) checkGatewayMarkets(next *Roster) error {
	for _, market := range next.ListMarkets() {
		id := market.ComputeID(c.ID)
		for _, gateway := range market.Gateways {
			if former, found := c.FindGatewayMarket(gateway.Identity); found && former != id {
				return fmt.Errorf("lists gateway %q in market %q, but its identity has served another market",
					gateway.Name, market.GetDisplayName())
			}
		}
	}
	return nil
}

// FindGatewayMarket returns the ID of the market in which any roster of the chain lists the gateway identity.
func (c *Chain) FindGatewayMarket(identity Identity) (marketID Hash, found bool) {
	marketID, found = c.markets.gatewayMarkets[identity]
	return marketID, found
}

// SelectMarket returns a view of the chain for one market: whatever is verified against the view, or against its
// extensions, must belong to that market. market is a name, a market ID in hex, or empty for the default market.
//
// A name means the newest market of this chain that has had it, so select by name only from current rosters.
// The market may still be unknown to the chain; see CheckMarket.
func (c *Chain) SelectMarket(market string) *Chain {
	view := *c
	view.selector, view.selected, view.MarketID = market, nil, Hash{}
	if market == DefaultMarketName {
		market = ""
	}
	var id Hash
	if id.UnmarshalText([]byte(market)) == nil {
		view.MarketID = id
	}
	for _, record := range slices.Backward(c.markets.records) {
		if record.name == market || record.id == view.MarketID {
			view.selected, view.MarketID = record, record.id
			break
		}
	}
	return &view
}

// SelectMarketID is SelectMarket for a market ID.
func (c *Chain) SelectMarketID(marketID Hash) *Chain { return c.SelectMarket(marketID.String()) }

// SelectAuction returns a view in which receipts, roots, bid sets, anchors and denials must be those of the auction that has
// identity. The auction must be one of the selected market, whose gateways sign them. The view is not for any other use.
func (c *Chain) SelectAuction(identity Hash) *Chain {
	view := *c
	view.MarketID = identity
	return &view
}

// Rewind returns the chain that holds only the genesis, with the same selection.
// If later rosters have resolved a name, it keeps that meaning.
func (c *Chain) Rewind() *Chain {
	if len(c.changes) > 1 && c.selected != nil {
		return NewChain(c.Genesis).SelectMarketID(c.MarketID)
	}
	return NewChain(c.Genesis).SelectMarket(c.selector)
}

// CheckMarket returns ErrUnknownMarket unless a roster of the chain lists the selected market.
func (c *Chain) CheckMarket() error {
	if c.selected != nil {
		return nil
	}
	latest := c.GetLatestRoster()
	var names []string
	for _, market := range latest.ListMarkets() {
		names = append(names, market.GetDisplayName())
	}
	return fmt.Errorf("%w %.80q: roster version %d has the markets %q", ErrUnknownMarket, c.selector, latest.Version, names)
}

// GetMarketName returns the display name of the selected market, or the selector while the market is unknown.
func (c *Chain) GetMarketName() string {
	if c.selected == nil {
		return c.selector
	}
	return (&Market{Name: c.selected.name}).GetDisplayName()
}

// IsDefaultMarket reports whether the default market is selected.
func (c *Chain) IsDefaultMarket() bool { return c.MarketID == c.ID }

// GetFoundingRoster returns the roster that created the selected market, which CheckMarket must have accepted.
// For the default market it is that of the genesis.
func (c *Chain) GetFoundingRoster() *Roster { return &c.changes[c.selected.createdVersion].Roster }

// FindMarket returns the selected market as roster lists it.
func (c *Chain) FindMarket(roster *Roster) (market Market, found bool) {
	if c.selected != nil {
		if market, found = roster.FindMarket(c.selected.name); found && market.CreatedVersion == c.selected.createdVersion {
			return market, true
		}
	}
	return Market{}, false
}

// GetMembers is that of roster, except that the gateways are those of the selected market.
func (c *Chain) GetMembers(roster *Roster, role Role) []Member {
	if role != RoleGateway {
		return roster.GetMembers(role)
	}
	market, _ := c.FindMarket(roster)
	return market.Gateways
}

// FindMember returns the member of GetMembers that has identity.
func (c *Chain) FindMember(roster *Roster, role Role, identity Identity) (member Member, found bool) {
	for _, member := range c.GetMembers(roster, role) {
		if member.Identity == identity {
			return member, true
		}
	}
	return Member{}, false
}

// GetGateways returns the selected market's gateways in the latest roster.
func (c *Chain) GetGateways() []Member { return c.GetMembers(c.GetLatestRoster(), RoleGateway) }
