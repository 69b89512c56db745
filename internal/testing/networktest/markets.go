package networktest

import (
	"slices"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/network"
)

// ProposeRoster returns the latest roster's successor, as edited, with the approvals that it requires.
func (n *Network) ProposeRoster(edit func(next *network.Roster)) network.RosterChange {
	current := n.Chain.GetLatestRoster()
	change := network.RosterChange{Roster: *current}
	next := &change.Roster
	next.Version, next.Previous, next.Markets = current.Version+1, current.ComputeHash(), slices.Clone(current.Markets)
	edit(next)
	message := network.ComputeApprovalDigest(n.Chain.ID, next)
	keyperCount, exchange := current.GetRequiredApprovals(next)
	change.Approvals = SignVotes(n.Keypers, keyperCount, message)
	if exchange {
		change.ExchangeApproval = network.Sign(n.ExchangeKey, message)
	}
	return change
}

// EditRoster extends Chain with the result of ProposeRoster.
func (n *Network) EditRoster(edit func(next *network.Roster)) network.RosterChange {
	n.t.Helper()
	change := n.ProposeRoster(edit)
	chain, err := n.Chain.Extend(change)
	require.NoError(n.t, err)
	n.Chain = chain
	return change
}

// CreateMarket extends Chain with a named market, and returns its ID.
func (n *Network) CreateMarket(name string, gateways ...Node) network.Hash {
	n.t.Helper()
	n.EditRoster(func(next *network.Roster) {
		next.Markets = append(next.Markets, network.Market{Name: name, CreatedVersion: next.Version, Gateways: listMembers(gateways)})
	})
	return n.Chain.SelectMarket(name).MarketID
}

// RetireMarket extends Chain with the two changes that remove a named market.
func (n *Network) RetireMarket(name string) {
	n.t.Helper()
	index := slices.IndexFunc(n.Chain.GetLatestRoster().Markets, func(market network.Market) bool { return market.Name == name })
	n.EditRoster(func(next *network.Roster) { next.Markets[index].Retiring = true })
	n.EditRoster(func(next *network.Roster) { next.Markets = slices.Delete(next.Markets, index, index+1) })
}
