package cli

import (
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/tuvalo-exchange/tuvalo/internal/node/logqueue"
)

// prepareServerProcess makes the process of command outlive its terminal and its log collector.
func prepareServerProcess(command *cobra.Command) {
	// SIGHUP ends other commands.
	// Ignore removes the subscription of Execute. The new one keeps the default action off for good.
	signal.Ignore(syscall.SIGHUP)
	signal.Notify(make(chan os.Signal, 1), syscall.SIGHUP)
	command.SetErr(logqueue.NewWriter(command.ErrOrStderr()))
}

// flushErrorOutput writes what prepareServerProcess has queued, if the output accepts it.
func flushErrorOutput(command *cobra.Command) {
	if queue, isQueued := command.ErrOrStderr().(*logqueue.Writer); isQueued {
		queue.Close()
	}
}
