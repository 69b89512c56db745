package bidtree

import (
	"context"
	"errors"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tuvalo-exchange/tuvalo/proof"
)

// While bids are in the state database, one command deletes or copies few, so that it hardly delays
// acknowledgements. With one in flight, the commit latency would limit the deletion rate to less than the bid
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
	// A pass of the migration takes about a second, after which the copied rounds are settled.
	maxPassCommands = 256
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

// MigrateNext runs one pass of the migration from bidlog.LegacyFormat, and reports whether it had work.
// Without mayCopy it only frees space.
func (c *Cache) MigrateNext(ctx context.Context, mayCopy bool) (bool, error) {
	commands, ctx := errgroup.WithContext(ctx)
	commands.SetLimit(maxExpiryCommands)
	count := 0
	for ; count < maxPassCommands && ctx.Err() == nil && c.log.GetProgress().CanMigrate(mayCopy); count++ {
		startCommand(ctx, commands, func(ctx context.Context) error { return c.log.Migrate(ctx, mayCopy) })
	}
	err := commands.Wait()
	return err == nil && count > 0, err
}

// SettleNext commits the bid sets of the next closed rounds, and reports whether more may be waiting.
func (c *Cache) SettleNext(ctx context.Context) (bool, error) {
	rounds, err := c.log.PlanSettlement(maxPassRounds)
	var sets []proof.BidSet
	for i := 0; i < len(rounds) && err == nil; i++ {
		var set proof.BidSet
		if set, err = c.WaitBidSet(ctx, rounds[i]); err == nil {
			sets = append(sets, set)
		}
	}
	if len(sets) > 0 {
		ctx, cancel := context.WithTimeout(ctx, expiryCommandTimeout)
		defer cancel()
		err = errors.Join(err, c.log.SettleRounds(ctx, sets))
	}
	return err == nil && len(sets) == maxPassRounds, err
}

// startCommand returns when the next command may start.
func startCommand(ctx context.Context, commands *errgroup.Group, propose func(context.Context) error) {
	ctx, cancel := context.WithTimeout(ctx, expiryCommandTimeout)
	commands.Go(func() error {
		defer cancel()
		return propose(ctx)
	})
	select {
	case <-ctx.Done():
	case <-time.After(expiryCommandInterval):
	}
}
