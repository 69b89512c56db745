package network_test

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/testing/networktest"
	"github.com/tuvalo-exchange/tuvalo/network"
)

func listGateways(n *networktest.Network, indexes ...int) (members []network.Member) {
	for _, index := range indexes {
		members = append(members, n.NewNode(network.RoleGateway, index).Member)
	}
	return members
}

// newMarketNetwork returns a network whose roster version 1 creates the market "bonds" with gateway 10.
func newMarketNetwork(t testing.TB) (n *networktest.Network, marketID network.Hash) {
	n = networktest.New(t, networktest.Options{})
	return n, n.CreateMarket("bonds", n.NewNode(network.RoleGateway, 10))
}

func TestMarketApprovals(t *testing.T) {
	n, _ := newMarketNetwork(t)
	for name, test := range map[string]struct {
		edit         func(*network.Roster)
		needsKeypers bool
	}{
		"creation": {func(next *network.Roster) {
			next.Markets = append(next.Markets, network.Market{Name: "fx", CreatedVersion: 2, Gateways: listGateways(n, 11, 12, 13)})
		}, true},
		"replaced gateway": {func(next *network.Roster) { next.Markets[0].Gateways = listGateways(n, 11) }, false},
		"retirement":       {func(next *network.Roster) { next.Markets[0].Retiring = true }, false},
	} {
		change := n.ProposeRoster(test.edit)
		_, err := n.Chain.Extend(change)
		require.NoError(t, err, name)

		withoutExchange := change
		withoutExchange.ExchangeApproval = network.Signature{}
		withoutExchange.Approvals = networktest.SignVotes(n.Keypers, 4, network.ComputeApprovalDigest(n.Chain.ID, &change.Roster))
		_, err = n.Chain.Extend(withoutExchange)
		require.ErrorContains(t, err, "approval of the exchange", name)

		change.Approvals = withoutExchange.Approvals[:n.Genesis.Roster.Threshold-1]
		_, err = n.Chain.Extend(change)
		require.Equal(t, test.needsKeypers, err != nil, name)
	}
}

func TestInvalidMarketChangesAreRefused(t *testing.T) {
	n, _ := newMarketNetwork(t)
	n.CreateMarket("old", n.NewNode(network.RoleGateway, 20))
	n.RetireMarket("old")
	addMarket := func(name string, age uint64, gatewayIndexes ...int) func(*network.Roster) {
		return func(next *network.Roster) {
			market := network.Market{Name: name, CreatedVersion: next.Version - age, Gateways: listGateways(n, gatewayIndexes...)}
			next.Markets = append(next.Markets, market)
		}
	}
	for _, test := range []struct {
		cause string
		edit  func(*network.Roster)
	}{
		{"reserved", addMarket("Default", 0, 11)},
		{"must match", addMarket("", 0, 11)},
		{"must match", addMarket("a b", 0, 11)},
		{"must match", addMarket(strings.Repeat("a", 64), 0, 11)},
		{"same name", addMarket("BONDS", 0, 11)},
		{"no voting gateway", addMarket("fx", 0)},
		{"is also used by", addMarket("fx", 0, 10)},
		{"is also used by", addMarket("fx", 0, 0)},
		{"created_version 2, expected 5", addMarket("old", 3, 20)},
		{"has served another market", addMarket("old", 0, 20)},
		{"has served another market", func(next *network.Roster) { next.Gateways = listGateways(n, 0, 1, 2, 20) }},
		{"has served another market", func(next *network.Roster) {
			next.Gateways, next.Markets[0].Gateways = listGateways(n, 0, 1), listGateways(n, 10, 2)
		}},
		{"created_version 5, expected 1", func(next *network.Roster) { next.Markets[0].CreatedVersion = next.Version }},
		{"adds 2 and removes 0", func(next *network.Roster) { next.Markets[0].Gateways = listGateways(n, 10, 11, 12) }},
		{"not retiring", func(next *network.Roster) { next.Markets = nil }},
	} {
		_, err := n.Chain.Extend(n.ProposeRoster(test.edit))
		require.ErrorContains(t, err, test.cause)
	}
}

func TestSelectionFollowsANameButNotAnID(t *testing.T) {
	n, firstID := newMarketNetwork(t)
	n.RetireMarket("bonds")
	secondID := n.CreateMarket("bonds", n.NewNode(network.RoleGateway, 11))
	require.NotEqual(t, firstID, secondID)

	for selector, expected := range map[string]struct {
		id       network.Hash
		gateways []network.Member
	}{
		"bonds":          {secondID, listGateways(n, 11)},
		firstID.String(): {firstID, nil},
	} {
		chain := network.NewChain(n.Genesis).SelectMarket(selector)
		require.ErrorIs(t, chain.CheckMarket(), network.ErrUnknownMarket)
		require.Empty(t, chain.GetGateways())
		for _, change := range n.Chain.GetChangesAfter(0) {
			var err error
			chain, err = chain.Extend(change)
			require.NoError(t, err)
		}
		require.Equal(t, "bonds", chain.GetMarketName())
		require.Equal(t, expected.id, chain.MarketID)
		require.Equal(t, expected.gateways, chain.GetGateways())
		require.Equal(t, n.Chain.ID, chain.SelectMarket(network.DefaultMarketName).MarketID)
	}
}

// Whatever list of markets is accepted, each of its markets is selected by its name and by its own ID.
func FuzzMarkets(f *testing.F) {
	n, _ := newMarketNetwork(f)
	seed, err := json.Marshal(n.Chain.GetLatestRoster().Markets)
	require.NoError(f, err)
	f.Add(seed, "bonds")
	f.Fuzz(func(t *testing.T, data []byte, selector string) {
		var markets []network.Market
		if network.DecodeJSON(data, &markets) != nil {
			return
		}
		chain, err := n.Chain.SelectMarket(selector).Extend(n.ProposeRoster(func(next *network.Roster) { next.Markets = markets }))
		if err != nil {
			return
		}
		require.Equal(t, chain.CheckMarket() == nil, len(chain.GetGateways()) > 0)
		for _, market := range chain.GetLatestRoster().ListMarkets() {
			require.Equal(t, market.Gateways, chain.SelectMarket(market.Name).GetGateways())
			require.Equal(t, market.Gateways, chain.SelectMarketID(market.ComputeID(chain.ID)).GetGateways())
		}
	})
}
