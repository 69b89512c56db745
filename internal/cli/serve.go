package cli

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/tuvalo-exchange/tuvalo/internal/node"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// NewNodeCommands returns the commands registry, keyper and gateway, each with
// the subcommand run. runNode runs a node once its configuration is loaded.
func NewNodeCommands(runNode func(context.Context, network.Role, node.Config, func(*node.Runtime) error) error) []*cobra.Command {
	var commands []*cobra.Command
	for _, server := range []struct {
		role    network.Role
		summary string
	}{
		{network.RoleRegistry, "Run a registry node: triggers, DKG board and schedule"},
		{network.RoleKeyper, "Run a keyper: holds a secret share and releases round keys"},
		{network.RoleGateway, "Run a gateway: stores and opens bids"},
	} {
		run := &cobra.Command{Use: "run", Short: "Run the node until SIGINT or SIGTERM", Args: cobra.NoArgs}
		path := run.Flags().String("config", "", "the node's TOML `FILE`")
		requireFlags(run, "config")
		var bootstrap bool
		if server.role != network.RoleKeyper {
			run.Flags().BoolVar(&bootstrap, "bootstrap", false, "found the Raft group of a new network; has no effect once any member has data")
		}
		run.RunE = func(command *cobra.Command, _ []string) error {
			prepareServerProcess(command)
			config, err := node.LoadConfig(*path)
			if err != nil {
				return err
			}
			config.Bootstrap = bootstrap
			return runNode(command.Context(), server.role, config, NodeSetups[server.role])
		}
		commands = append(commands, newGroup(string(server.role), server.summary, run))
	}
	return commands
}

func runProductionNode(ctx context.Context, role network.Role, config node.Config, setup func(*node.Runtime) error) error {
	return node.Run(ctx, role, config, node.NewEnvironment(), setup)
}
