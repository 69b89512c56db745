package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"

	"github.com/spf13/cobra"

	"github.com/tuvalo-exchange/tuvalo/client"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/scenario"
)

// generatorGCPercent keeps the generator's garbage collector out of the latencies that it measures.
const generatorGCPercent = 400

type runFlags struct {
	options scenario.Options
	networkFlags
	listenAddress, historyFile string
	openersFile                string
	asJSON, promisesOnly       bool
}

func newRunCommand() *cobra.Command {
	var flags runFlags
	command := &cobra.Command{
		Use:   "run SCENARIO.toml",
		Short: "Run a scenario against a new devnet or a running network",
		Args:  cobra.ExactArgs(1),
		RunE:  func(command *cobra.Command, arguments []string) error { return flags.run(command, arguments[0]) },
	}
	set := command.Flags()
	set.BoolVar(&flags.asJSON, "json", false, "print one JSON object per line; the last is the report")
	set.BoolVar(&flags.promisesOnly, "promises-only", false, "report missed expectations without failing")
	set.StringVar(&flags.options.Directory, "dir", "", "keep the devnet and its logs in this directory (default: a temporary one, kept unless the run passes)")
	flags.addFlags(command)
	set.StringVar(&flags.options.Market, "market", "", "load, open and check only this one of the scenario's markets")
	set.IntVar(&flags.options.GeneratorCount, "generators", 0, `leave the bids to this many "generate" processes; needs --network`)
	set.StringVar(&flags.listenAddress, "listen", "127.0.0.1:7500", "the address to which the generators connect")
	set.StringVar(&flags.openersFile, "openers", "", "JSON file that lists the openers for --network")
	set.DurationVar(&flags.options.ClockTolerance, "clock-tolerance", 0, "largest difference between this machine's clock and the registry's")
	set.DurationVar(&flags.options.BidRetention, "bid-retention", 0, "the gateways' bid_retention for --network, if it is shorter than the run")
	set.StringVar(&flags.options.OutageFile, "outages", "", "TOML file with the outages of --network, read after the run")
	set.StringVar(&flags.historyFile, "history", "", "write everything that clients sent and received to this file, as one line of JSON per market")
	command.MarkFlagsMutuallyExclusive("dir", "network")
	return command
}

func (f *runFlags) run(command *cobra.Command, path string) error {
	file, err := scenario.LoadFile(path)
	if err != nil {
		return err
	}
	if f.networkFile == "" && (f.options.OutageFile != "" || f.options.BidRetention != 0 || f.options.GeneratorCount > 0) {
		return errors.New("--outages, --bid-retention and --generators need --network")
	}
	if f.options.GeneratorCount > 0 {
		if f.options.GeneratorListener, err = net.Listen("tcp", f.listenAddress); err != nil {
			return fmt.Errorf("--listen: %w", err)
		}
		defer f.options.GeneratorListener.Close()
	}
	if f.openersFile != "" {
		if f.networkFile == "" {
			return errors.New("--openers needs --network; for a new devnet, set openers in the scenario's [network] table")
		}
		if f.options.Openers, err = client.LoadOpeners(f.openersFile); err != nil {
			return err
		}
	}
	isTemporary := f.networkFile == "" && f.options.Directory == ""
	if err := f.selectNetwork(isTemporary); err != nil {
		return err
	}
	defer limitGarbage(f.options.GeneratorCount == 0)()
	client.ReserveCores() // As the CLI does.
	output := &printer{output: command.OutOrStdout(), asJSON: f.asJSON}
	f.options.OnEvent = output.printEvent
	report, err := scenario.Run(command.Context(), file, f.options)
	if report != nil {
		output.printReport(report)
		err = errors.Join(err, f.writeHistory(report))
		if report.ViolationCount > 0 {
			err = errors.Join(err, fmt.Errorf("%d violations", report.ViolationCount))
		}
		if err == nil && report.MissedCount > 0 && !f.promisesOnly {
			err = fmt.Errorf("%d missed expectations", report.MissedCount)
		}
	}
	// An interrupted run also keeps its logs, because a supervisor's timeout is how a hung run ends.
	if err != nil && f.options.Directory != "" {
		return fmt.Errorf("%w; the nodes' logs are in %s", err, f.options.Directory)
	}
	if isTemporary {
		return os.RemoveAll(f.options.Directory)
	}
	return err
}

func (f *runFlags) selectNetwork(isTemporary bool) (err error) {
	if f.networkFile != "" {
		f.options.Genesis, f.options.ExchangeKey, err = f.loadNetwork()
		return err
	}
	if isTemporary {
		f.options.Directory, err = os.MkdirTemp("", "tuvalo-bench-")
	}
	return err
}

func (f *runFlags) writeHistory(report *scenario.Report) error {
	if f.historyFile == "" {
		return nil
	}
	file, err := os.Create(f.historyFile)
	if err != nil {
		return err
	}
	for _, history := range report.Histories {
		err = errors.Join(err, json.NewEncoder(file).Encode(history))
	}
	return errors.Join(err, file.Close())
}
