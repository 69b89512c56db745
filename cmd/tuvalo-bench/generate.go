package main

import (
	"cmp"
	"crypto/ed25519"
	"errors"
	"fmt"
	"path/filepath"
	"runtime/debug"

	"github.com/spf13/cobra"

	"github.com/tuvalo-exchange/tuvalo/client"
	"github.com/tuvalo-exchange/tuvalo/internal/cli/devnet"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/scenario"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// networkFlags select a running network.
type networkFlags struct{ networkFile, keyFile string }

func (f *networkFlags) addFlags(command *cobra.Command) {
	command.Flags().StringVar(&f.networkFile, "network", "", "network file of a running network")
	command.Flags().StringVar(&f.keyFile, "key", "", "the exchange's key for --network (default: exchange.key beside the network file)")
}

func (f *networkFlags) loadNetwork() (*network.Genesis, ed25519.PrivateKey, error) {
	if f.networkFile == "" {
		return nil, nil, errors.New("--network is required")
	}
	genesis, err := network.LoadGenesis(f.networkFile)
	if err != nil {
		return nil, nil, err
	}
	key, err := client.LoadKey(cmp.Or(f.keyFile, filepath.Join(filepath.Dir(f.networkFile), devnet.ExchangeKeyFileName)))
	return genesis, key, err
}

func newGenerateCommand() *cobra.Command {
	var flags networkFlags
	command := &cobra.Command{
		Use:   "generate HOST:PORT",
		Short: `Send one share of the bids of a "run --generators N --listen HOST:PORT"`,
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			genesis, key, err := flags.loadNetwork()
			if err != nil {
				return err
			}
			debug.SetGCPercent(generatorGCPercent)
			bidCount, err := scenario.Generate(command.Context(), arguments[0], genesis, key)
			if err == nil {
				fmt.Fprintf(command.OutOrStdout(), "reported the outcomes of %d bids\n", bidCount)
			}
			return err
		},
	}
	flags.addFlags(command)
	return command
}
