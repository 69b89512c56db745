package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/tuvalo-exchange/tuvalo/client"
	"github.com/tuvalo-exchange/tuvalo/internal/node/descriptor"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// addVerifierFlags is addChainFlags for a command that verifies evidence. A market's name can be reused, so the
// evidence must not resolve it. --rosters does, or else the network.
func addVerifierFlags(command *cobra.Command) (loadChain func() (*network.Chain, error)) {
	loadGenesis := addChainFlags(command)
	rosterPath := command.Flags().String("rosters", "",
		"the `FILE` of a recent \"committee export\", for evidence that lacks a later roster, or to look a market's name up offline")
	return func() (*network.Chain, error) {
		chain, err := loadGenesis()
		switch {
		case err != nil:
			return nil, err
		case *rosterPath != "":
			return descriptor.ExtendChainFromFile(chain, *rosterPath)
		case isMarketFixed(command, chain):
			return chain, nil
		}
		current, err := fetchCurrentChain(command, chain.Genesis)
		if err != nil {
			return nil, fmt.Errorf(`look up market %.80q: %w; offline, add --rosters, or give --market the ID that "tuvalo market list" prints`, chain.GetMarketName(), err)
		}
		current = current.SelectMarket(chain.GetMarketName())
		return chain.SelectMarketID(current.MarketID), current.CheckMarket()
	}
}

// isMarketFixed reports whether --market, which has selected the market of chain, can never mean another. Any name can, also one of the network file.
func isMarketFixed(command *cobra.Command, chain *network.Chain) bool {
	market, _ := command.Flags().GetString("market")
	return chain.IsDefaultMarket() || new(network.Hash).UnmarshalText([]byte(market)) == nil
}

func fetchCurrentChain(command *cobra.Command, genesis *network.Genesis) (*network.Chain, error) {
	ctx, cancel := withTimeout(command.Context(), defaultTimeout)
	defer cancel()
	connection, err := client.Connect(ctx, genesis, client.Options{})
	if err != nil {
		return nil, err
	}
	defer connection.Close()
	return connection.UpdateChain(ctx)
}
