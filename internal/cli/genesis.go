package cli

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/tuvalo-exchange/tuvalo/internal/cli/devnet"
	"github.com/tuvalo-exchange/tuvalo/internal/node/descriptor"
	"github.com/tuvalo-exchange/tuvalo/network"
)

func newGenesisCommand() *cobra.Command {
	return newGroup("genesis", "Assemble and confirm the network file", newGenesisAssembleCommand(), newGenesisShowCommand(), newGenesisConfirmCommand())
}

func loadDescriptors(paths []string) ([]descriptor.Descriptor, error) {
	descriptors := make([]descriptor.Descriptor, len(paths))
	for index, path := range paths {
		var err error
		if descriptors[index], err = descriptor.Load(path); err != nil {
			return nil, err
		}
	}
	return descriptors, nil
}

func newGenesisAssembleCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "assemble DESCRIPTOR...", Short: "Write the network file from the nodes' public descriptors", Args: cobra.MinimumNArgs(1),
		Long: "The result does not depend on the order of the descriptors. An existing file with other contents is not overwritten.",
	}
	var parameters descriptor.Parameters
	flags := command.Flags()
	exchange := flags.String("exchange", "", "the exchange's public `IDENTITY`, from \"tuvalo key generate\"")
	genesisTime := flags.String("genesis-time", "", "the RFC 3339 `TIME` at which round 1 is due (default: now)")
	outputPath := flags.StringP("output", "o", devnet.NetworkFileName, "the `FILE` to write")
	flags.DurationVar(&parameters.Period, "period", devnet.DefaultPeriod, "time between rounds")
	flags.DurationVar(&parameters.EpochDuration, "epoch-duration", devnet.DefaultEpochDuration, "time between key changes")
	flags.IntVar(&parameters.Threshold, "threshold", 0, "keypers needed for a release (default: more than two thirds)")
	requireFlags(command, "exchange")
	command.RunE = func(command *cobra.Command, arguments []string) (err error) {
		if err := refuseZeroFlags(command, "threshold"); err != nil {
			return err
		}
		if err := parameters.Exchange.UnmarshalText([]byte(*exchange)); err != nil {
			return fmt.Errorf("--exchange: %w", err)
		}
		if parameters.Time = time.Now().Truncate(time.Second); *genesisTime != "" {
			if parameters.Time, err = parseTime(*genesisTime); err != nil {
				return err
			}
		}
		descriptors, err := loadDescriptors(arguments)
		if err != nil {
			return err
		}
		genesis, err := descriptor.AssembleGenesis(parameters, descriptors)
		if err != nil {
			return err
		}
		err = writeOutput(command, *outputPath, writeIndented(genesis), func(saved, _ io.Reader) (bool, error) {
			existing, err := io.ReadAll(saved)
			if err != nil || len(bytes.TrimSpace(existing)) == 0 {
				return true, err
			}
			if previous, err := network.ParseGenesis(existing); err != nil || previous.ComputeID() != genesis.ComputeID() {
				return false, errors.New("it is not the file of this network")
			}
			return true, nil
		})
		if err != nil {
			return err
		}
		return markChanged(printGenesis(command, genesis))
	}
	return command
}

func printGenesis(command *cobra.Command, genesis *network.Genesis) error {
	roster, id := &genesis.Roster, genesis.ComputeID()
	return printResult(command, map[string]any{
		"network_id": id, "genesis_time": genesis.Time.UTC(), "period_ms": genesis.PeriodMillis, "epoch_rounds": genesis.EpochRounds, "exchange": genesis.Exchange,
		"threshold": roster.Threshold, "keyper_count": len(roster.Keypers), "registry_count": len(roster.Registries), "gateway_count": len(roster.Gateways),
	}, "network ID    %s\ngenesis time  %s\nperiod        %s, %d rounds per epoch\nexchange      %s\nnodes         %d keypers (threshold %d), %d registry nodes, %d gateways",
		id, formatTime(genesis.Time), genesis.GetPeriod(), genesis.EpochRounds, genesis.Exchange, len(roster.Keypers), roster.Threshold, len(roster.Registries), len(roster.Gateways))
}

func newGenesisShowCommand() *cobra.Command {
	return &cobra.Command{
		Use: "show FILE", Short: "Validate a network file and print its network ID and parameters", Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			genesis, err := network.LoadGenesis(arguments[0])
			if err != nil {
				return err
			}
			return printGenesis(command, genesis)
		},
	}
}

func newGenesisConfirmCommand() *cobra.Command {
	command := &cobra.Command{Use: "confirm FILE", Short: "Check that a network file has the agreed ID and lists your nodes unchanged", Args: cobra.ExactArgs(1)}
	expected := command.Flags().String("id", "", "the network `ID` that the operators have agreed on")
	paths := command.Flags().StringArray("descriptor", nil, "a descriptor `FILE` of yours; may be repeated")
	requireFlags(command, "id")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		var expectedID network.Hash
		genesis, genesisError := network.LoadGenesis(arguments[0])
		descriptors, descriptorError := loadDescriptors(*paths)
		if err := errors.Join(genesisError, descriptorError, network.DecodeHex("--id", expectedID[:], []byte(*expected))); err != nil {
			return err
		}
		if id := genesis.ComputeID(); id != expectedID {
			return fmt.Errorf("%s has the network ID %s, expected %s", arguments[0], id, expectedID)
		}
		for _, own := range descriptors {
			chain := network.NewChain(genesis).SelectMarket(own.Market)
			listed, found := chain.FindMember(&genesis.Roster, own.Role, own.Identity)
			if !found {
				return fmt.Errorf("%s does not list the %s %q with identity %s", arguments[0], own.Role, own.Name, own.Identity)
			}
			if listed != own.Member {
				return fmt.Errorf("%s lists %+v, but the descriptor says %+v", arguments[0], listed, own.Member)
			}
		}
		return printGenesis(command, genesis)
	}
	return command
}
