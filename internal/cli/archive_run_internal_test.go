package cli

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/tuvalo-exchange/tuvalo/client"
	"github.com/tuvalo-exchange/tuvalo/client/archive"
)

// WriteArchiveRounds runs the part of "archive run" that holds the lease. Its test needs a devnet, whose package imports this one.
func WriteArchiveRounds(ctx, leaseContext context.Context, connection *client.Client, exchange *client.Exchange, writer *archive.Writer) error {
	run := &archiveRun{session: &session{ctx: ctx, client: connection, command: &cobra.Command{}}, isLast: func() bool { return false }}
	return run.writeRounds(leaseContext, &serviceExchange{session: run.session, exchange: exchange}, writer)
}

// NewPeriodicRefill returns the hourly step of a running "archive run", followed by what it does after storing a file.
func NewPeriodicRefill(ctx context.Context, connection *client.Client, exchange *client.Exchange, store archive.Store, options archive.WriterOptions) func() {
	run := &archiveRun{session: &session{ctx: ctx, client: connection, command: &cobra.Command{}}, consumerName: "archive", store: store}
	refill := newArchiveRefill(run, &serviceExchange{session: run.session, exchange: exchange}, 0)
	return func() {
		refill.refillAndHold(ctx, run.storeFlags, options)
		refill.releaseRounds(0)
	}
}
