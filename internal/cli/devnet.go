package cli

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/tuvalo-exchange/tuvalo/internal/cli/demo"
	"github.com/tuvalo-exchange/tuvalo/internal/cli/devnet"
	"github.com/tuvalo-exchange/tuvalo/network"
)

func newDevnetCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "devnet", Short: "Run a whole network on this machine, in the foreground", Args: cobra.NoArgs,
		Long: "Starts one process per node on free loopback ports, or resumes the devnet in --dir. Writes network.json,\n" +
			"trader.key, exchange.key, openers.json and, once bids are accepted, devnet.json. A node that dies is not restarted.",
	}
	var options devnet.Options
	flags := command.Flags()
	flags.StringVar(&options.Directory, "dir", "", "the devnet's `DIRECTORY`")
	flags.IntVar(&options.KeyperCount, "keypers", 0, fmt.Sprintf("number of keypers (default %d)", devnet.DefaultKeyperCount))
	flags.IntVar(&options.Threshold, "threshold", 0, "keypers needed for a release (default: more than two thirds, 43 of 64)")
	flags.IntVar(&options.RegistryCount, "registries", 0, fmt.Sprintf("number of registry nodes (default %d)", devnet.DefaultRegistryCount))
	flags.IntVar(&options.GatewayCount, "gateways", 0, fmt.Sprintf("number of voting gateways (default %d)", devnet.DefaultGatewayCount))
	flags.IntVar(&options.NonVotingGatewayCount, "non-voting-gateways", 0, "number of further gateways that only add opening capacity")
	flags.StringSliceVar(&options.Markets, "markets", nil, "`NAMES` of markets beside the default one, each with --gateways nodes")
	flags.IntVar(&options.OpenerCount, "openers", 0, "number of openers, which openers.json lists")
	flags.DurationVar(&options.EpochDuration, "epoch-duration", 0, "time between key changes (default 1h)")
	flags.DurationVar(&options.Period, "period", 0, "time between rounds (default 1s)")
	margin := flags.Duration("cutoff-margin", network.DefaultCutoffMargin, "how long before its trigger a round closes; 0 turns anchors off")
	requireFlags(command, "dir")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if err := refuseZeroFlags(command, "keypers", "threshold", "registries", "gateways", "epoch-duration", "period"); err != nil {
			return err
		}
		if flags.Changed("cutoff-margin") {
			options.CutoffMargin = margin
		}
		options.OnExit = func(node *devnet.Node, err error) {
			if command.Context().Err() == nil {
				printNote(command, "%s exited (%v) and is not restarted; its log is %s", node.Name, describeExit(err), node.LogFile)
			}
		}
		cluster, err := devnet.Open(options)
		if err != nil {
			return err
		}
		return errors.Join(runDevnet(command, cluster), cluster.Stop())
	}
	return command
}

func describeExit(err error) string {
	if err == nil {
		return "exit status 0"
	}
	return err.Error()
}

func runDevnet(command *cobra.Command, cluster *devnet.Cluster) error {
	roster, verb := &cluster.Genesis.Roster, "starting"
	if cluster.Resumed {
		verb = "resuming"
	}
	printNote(command, "%s %d keypers (threshold %d), %d registry nodes and %d gateways in %s",
		verb, len(roster.Keypers), roster.Threshold, len(roster.Registries), len(cluster.GetNodes(network.RoleGateway)), cluster.Directory)
	if err := cluster.StartNodes(command.Context()); err != nil {
		return ignoreInterrupt(command, err)
	}
	networkFile, url := cluster.Join(devnet.NetworkFileName), cluster.GetNodes(network.RoleGateway)[0].URL
	err := printResult(command, map[string]any{"network_file": networkFile, "network_id": cluster.Genesis.ComputeID(), "gateway_url": url},
		"ready; the live page is at %s/ and Ctrl-C stops the nodes. Try:\n  printf 1250 | tuvalo bid submit --network %q --key %q --round +5",
		url, networkFile, cluster.Join(devnet.TraderKeyFileName))
	if err == nil {
		<-command.Context().Done()
	}
	return err
}

func newDemoCommand() *cobra.Command {
	command := &cobra.Command{Use: "demo", Short: "Run auctions on a temporary network: postponed, cancelled, across a key change and with failing keypers", Args: cobra.NoArgs}
	var options demo.Options
	command.Flags().IntVar(&options.KeyperCount, "keypers", 0, "number of keypers, at least 4 (default: sized to this machine)")
	command.Flags().BoolVar(&options.KeepRunning, "keep-running", false, "keep the network and its live page running until Ctrl-C")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if err := refuseZeroFlags(command, "keypers"); err != nil {
			return err
		}
		narration := command.OutOrStdout()
		if isJSON(command) {
			narration = command.ErrOrStderr()
			options.Report = func(auction demo.Auction) error { return printResult(command, auction, "") }
		}
		return demo.Run(command.Context(), narration, options)
	}
	return command
}
