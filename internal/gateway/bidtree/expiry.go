package bidtree

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tuvalo-exchange/tuvalo/proof"
)

// One command deletes few bids, so that it hardly delays acknowledgements. With one
// in flight, the commit latency would limit the deletion rate to less than the bid
// rate, and the disk would fill. The commands are therefore pipelined.
const (
	// The next command starts when its predecessor has been applied, or after this
	// interval. That spaces the deletions between the bids, and allows 64,000 a second.
	expiryCommandInterval = 4 * time.Millisecond
	maxExpiryCommands     = 64
	expiryCommandTimeout  = 10 * time.Second
	// A command that overtakes that of an earlier round expires nothing, nor do the
	// rest of its pass. The next pass starts from the stored state.
	maxPassRounds = 256
)

// ExpireNext runs one pass of replacing the bids of rounds that opened more than
// retentionRounds ago by their roots. It reports whether it found such a round.
func (c *Cache) ExpireNext(ctx context.Context, retentionRounds uint64) (bool, error) {
	steps, err := c.log.PlanExpiry(retentionRounds, maxPassRounds)
	if err != nil {
		return false, err
	}
	commands, ctx := errgroup.WithContext(ctx)
	commands.SetLimit(maxExpiryCommands + 1)
	commands.Go(func() error {
		for _, step := range steps {
			root, err := c.WaitRoot(ctx, step.Round)
			if err != nil {
				return err
			}
			for i := uint64(0); i < step.CommandCount && ctx.Err() == nil; i++ {
				c.startExpiryCommand(ctx, commands, root)
			}
		}
		return ctx.Err()
	})
	err = commands.Wait()
	return err == nil && len(steps) > 0, err
}

// startExpiryCommand returns when the next command may start.
func (c *Cache) startExpiryCommand(ctx context.Context, commands *errgroup.Group, root proof.BidRoot) {
	ctx, cancel := context.WithTimeout(ctx, expiryCommandTimeout)
	commands.Go(func() error {
		defer cancel()
		return c.log.ExpireRounds(ctx, root.Round, root.Root)
	})
	select {
	case <-ctx.Done():
	case <-time.After(expiryCommandInterval):
	}
}
