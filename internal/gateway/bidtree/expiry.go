package bidtree

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

// While bids are in the state database, one command deletes few, so that it hardly delays
// acknowledgements. With one in flight, the commit latency would limit the deletion rate to less than the bid
// rate, and the disk would fill. The commands are therefore pipelined.
const (
	// The next command starts when its predecessor has been applied, or after this
	// interval. That spaces the deletions between the bids, and allows 64,000 a second.
	expiryCommandInterval = 4 * time.Millisecond
	maxExpiryCommands     = 64
	commandTimeout        = 10 * time.Second
	// A command that overtakes that of an earlier round expires nothing, nor do the
	// rest of its pass. The next pass starts from the stored state.
	maxPassRounds = 256
)

// ExpireNext runs one pass of replacing the bids of the rounds up to last that opened more than
// retentionRounds ago by their roots. It reports whether it found such a round.
func (c *Cache) ExpireNext(ctx context.Context, retentionRounds uint64, last network.Round) (bool, error) {
	steps, err := c.log.PlanExpiry(retentionRounds, last, maxPassRounds)
	if err != nil {
		return false, err
	}
	commands, ctx := errgroup.WithContext(ctx)
	commands.SetLimit(maxExpiryCommands + 1)
	commands.Go(func() error {
		for _, step := range steps {
			// The archive has the root of a settled round, which therefore expires even if no gateway can read it.
			root := proof.BidRoot{Round: step.Round}
			if step.Round > c.log.GetProgress().SettledThrough {
				var err error
				if root, err = c.WaitRoot(ctx, step.Round); err != nil {
					return err
				}
			}
			for i := uint64(0); i < step.CommandCount && ctx.Err() == nil; i++ {
				startCommand(ctx, commands, func(ctx context.Context) error { return c.log.ExpireRounds(ctx, root.Round, root.Root) })
			}
		}
		return ctx.Err()
	})
	err = commands.Wait()
	return err == nil && len(steps) > 0, err
}

// startCommand returns when the next command may start.
func startCommand(ctx context.Context, commands *errgroup.Group, propose func(context.Context) error) {
	ctx, cancel := context.WithTimeout(ctx, commandTimeout)
	commands.Go(func() error {
		defer cancel()
		return propose(ctx)
	})
	select {
	case <-ctx.Done():
	case <-time.After(expiryCommandInterval):
	}
}
