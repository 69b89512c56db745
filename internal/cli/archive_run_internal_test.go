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
