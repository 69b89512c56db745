// Package cli implements the tuvalo command.
//
// Results go to standard output, as one JSON object per line under --json.
// Progress and errors go to standard error. Every failure has a non-zero exit status.
package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"runtime"
	"strings"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/tuvalo-exchange/tuvalo/client"
	"github.com/tuvalo-exchange/tuvalo/internal/crypto/pairing"
	"github.com/tuvalo-exchange/tuvalo/internal/node"
)

// Exit statuses other than 0.
const (
	exitFailure = 1
	// exitUnknownOutcome means that a submitted bid may be stored, or that a change may have taken effect.
	exitUnknownOutcome = 3
)

// NewCommand returns the tuvalo command.
func NewCommand() *cobra.Command {
	root := newGroup("tuvalo", "Sealed-bid auctions on a threshold keyper network")
	root.Version = node.GetVersion()
	root.PersistentFlags().Bool(jsonFlag, false, "print one JSON object per line")
	for _, group := range []struct {
		title    string
		commands []*cobra.Command
	}{
		{"Try it:", []*cobra.Command{newDemoCommand(), newDevnetCommand()}},
		{"Use a network:", []*cobra.Command{
			newBidCommand(), newRoundCommand(), newAuctionCommand(), newArchiveCommand(), newProofCommand(), newVerifyCommand(), newStatusCommand(),
			newKeyCommand(), newTraderCommand(), newCutoffCommand(), newConsumerCommand(), newCredentialCommand(), newTokenCommand(),
		}},
		{"Operate a network:", append(NewNodeCommands(runProductionNode),
			NewOpenerCommand(), newNodeCommand(), newGenesisCommand(), newCommitteeCommand(), newMarketCommand(),
			newAdminCommand(), newStoreCommand())},
	} {
		root.AddGroup(&cobra.Group{ID: group.title, Title: group.title})
		for _, command := range group.commands {
			command.GroupID = group.title
			root.AddCommand(command)
		}
	}
	root.AddCommand(newVersionCommand())
	return root
}

// Execute runs root until it ends or the process gets SIGINT, SIGTERM or SIGHUP,
// prints its error and returns the exit status. A second signal kills the process.
func Execute(root *cobra.Command) int {
	signals := []os.Signal{syscall.SIGINT, syscall.SIGTERM}
	if !signal.Ignored(syscall.SIGHUP) { // A subscription would undo nohup.
		signals = append(signals, syscall.SIGHUP)
	}
	ctx, stop := signal.NotifyContext(context.Background(), signals...)
	defer stop()
	context.AfterFunc(ctx, stop)
	// A write to a closed pipe must return its error, so that a command can report what it has changed.
	signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE)
	root.SilenceErrors, root.SilenceUsage = true, true
	wrapFlagValues(root)
	root.SetFlagErrorFunc(func(command *cobra.Command, err error) error {
		return fmt.Errorf("%w (see %s --help)", err, command.CommandPath())
	})
	command, err := root.ExecuteContextC(ctx)
	defer flushErrorOutput(command)
	if err == nil {
		return 0
	}
	printNote(command, "%s: %v", command.CommandPath(), err)
	if errors.As(err, new(*client.UnknownOutcomeError)) || errors.As(err, new(unknownOutcomeError)) ||
		errors.Is(err, client.ErrUnknownOutcome) {
		return exitUnknownOutcome
	}
	return exitFailure
}

// unknownOutcomeError gives exitUnknownOutcome to a failure after which the command's subject may have taken effect.
type unknownOutcomeError struct{ error }

func (e unknownOutcomeError) Unwrap() error { return e.error }

// markChanged gives exitUnknownOutcome to a failure that follows a change, such as that of its output. It keeps nil.
func markChanged(err error) error {
	if err == nil {
		return nil
	}
	return unknownOutcomeError{fmt.Errorf("the change has taken effect, but: %w", err)}
}

// newGroup returns a command that only has subcommands. Cobra alone would
// answer a missing or misspelt subcommand with help and exit status 0.
func newGroup(name, summary string, subcommands ...*cobra.Command) *cobra.Command {
	group := &cobra.Command{
		Use: name, Short: summary, Args: cobra.ArbitraryArgs, SuggestionsMinimumDistance: 2,
		FParseErrWhitelist: cobra.FParseErrWhitelist{UnknownFlags: true},
		RunE: func(command *cobra.Command, arguments []string) error {
			if len(arguments) == 0 {
				command.PrintErr(command.UsageString())
				return errors.New("a subcommand is required")
			}
			if suggestions := command.SuggestionsFor(arguments[0]); len(suggestions) > 0 {
				return fmt.Errorf("unknown command %q; did you mean %s?", arguments[0], strings.Join(suggestions, " or "))
			}
			return fmt.Errorf("unknown command %q (see %s --help)", arguments[0], command.CommandPath())
		},
	}
	group.AddCommand(subcommands...)
	return group
}

// requireFlags marks flags that the command has defined as required.
func requireFlags(command *cobra.Command, names ...string) {
	for _, name := range names {
		if err := command.MarkFlagRequired(name); err != nil {
			panic(err) // The name is a constant of the caller.
		}
	}
}

// ignoreInterrupt turns the end of a stream by a signal into success.
func ignoreInterrupt(command *cobra.Command, err error) error {
	if command.Context().Err() != nil {
		return nil
	}
	return err
}

func newVersionCommand() *cobra.Command {
	return &cobra.Command{
		Use: "version", Short: "Print the version", Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			version, platform := node.GetVersion(), runtime.GOOS+"/"+runtime.GOARCH
			kernel := pairing.GetImplementation()
			output := map[string]string{"version": version, "go": runtime.Version(), "platform": platform, "pairing_kernel": kernel}
			return printResult(command, output, "tuvalo %s (%s, %s, pairing kernel %s)", version, runtime.Version(), platform, kernel)
		},
	}
}
