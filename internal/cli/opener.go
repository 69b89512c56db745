package cli

import (
	"fmt"
	"log/slog"
	"net"
	"os"
	"runtime/debug"

	"github.com/spf13/cobra"

	"github.com/tuvalo-exchange/tuvalo/internal/compute/keypool"
	"github.com/tuvalo-exchange/tuvalo/internal/crypto/pairing"
	"github.com/tuvalo-exchange/tuvalo/internal/node"
	"github.com/tuvalo-exchange/tuvalo/internal/node/loglimit"
	"github.com/tuvalo-exchange/tuvalo/internal/opener"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/keyfile"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// An opener's live heap is a few megabytes, so by default it would collect every thousand keys.
// A far higher value is slower again, because it keeps allocating pages that are not resident.
const openerGarbagePercent = 400

// NewOpenerCommand returns the command opener, with the subcommand run.
func NewOpenerCommand() *cobra.Command {
	run := &cobra.Command{
		Use: "run", Short: "Run the opener until SIGINT or SIGTERM", Args: cobra.NoArgs,
		Long: "Computes bid keys for the exchange's client, and for nobody else. To use it, add\n" +
			`{"url": "https://HOST:PORT", "identity": "IDENTITY"} to the list "openers" in the client's --openers file.`,
		Example: "  tuvalo key generate opener.key    # Prints IDENTITY.\n" +
			"  tuvalo opener run --network network.json --key opener.key --listen :7400",
	}
	networkPath := addNetworkFlag(run)
	keyPath := run.Flags().String("key", "", "the opener's own key `FILE`")
	address := run.Flags().String("listen", "", "serve the exchange at this `HOST:PORT`")
	adminAddress := run.Flags().String("admin-listen", "", "serve /metrics and /readyz at this `HOST:PORT`")
	var exchange network.Identity
	run.Flags().Func("exchange", "the `IDENTITY` of the exchange's root key, if it has been replaced and the opener reaches no node",
		func(text string) error { return exchange.UnmarshalText([]byte(text)) })
	requireFlags(run, "key", "listen")
	run.RunE = func(command *cobra.Command, _ []string) (err error) {
		prepareServerProcess(command)
		config := opener.Config{Exchange: exchange, Logger: loglimit.AddLimit(slog.New(slog.NewJSONHandler(command.ErrOrStderr(), nil))).With("role", "opener")}
		config.Dial = node.NewEnvironment().Dial
		if config.Genesis, err = network.LoadGenesis(*networkPath); err != nil {
			return err
		}
		if config.Key, err = keyfile.Load(*keyPath); err != nil {
			return err
		}
		if config.Listener, err = net.Listen("tcp", *address); err != nil {
			return fmt.Errorf("--listen: %w", err)
		}
		defer config.Listener.Close()
		if *adminAddress != "" {
			if config.AdminListener, err = net.Listen("tcp", *adminAddress); err != nil {
				return fmt.Errorf("--admin-listen: %w", err)
			}
			defer config.AdminListener.Close()
		}
		if os.Getenv("GOGC") == "" {
			debug.SetGCPercent(openerGarbagePercent)
		}
		config.ThreadCount = keypool.ReserveCores()
		config.Logger.Info("starting", "listen", config.Listener.Addr().String(), "identity", network.GetIdentity(config.Key),
			"cores", config.ThreadCount)
		pairing.LogImplementation(config.Logger)
		return opener.Run(command.Context(), config)
	}
	return newGroup("opener", "Run an opener: adds cores to the exchange's client", run)
}
