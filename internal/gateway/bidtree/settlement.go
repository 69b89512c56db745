package bidtree

import (
	"context"
	"errors"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

const (
	// One command of the migration moves 256 bids, so this interval allows 32,000 a second.
	migrationCommandInterval = 8 * time.Millisecond
	// A live bid waits behind at most this many, however slowly a disk reads the old bids.
	maxMigrationCommands = 4
	// A pass ends after about two seconds, so that the next one notices a disk that is filling.
	maxPassCommands = 256
)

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
		ctx, cancel := context.WithTimeout(ctx, commandTimeout)
		defer cancel()
		err = errors.Join(err, c.log.SettleRounds(ctx, sets))
	}
	return err == nil && len(sets) == maxPassRounds, err
}

// MigrateNext runs one pass of the migration from bidlog.LegacyFormat, and reports whether it had work.
// Without mayCopy it only frees space.
func (c *Cache) MigrateNext(ctx context.Context, mayCopy bool) (bool, error) {
	commands, ctx := errgroup.WithContext(ctx)
	commands.SetLimit(maxMigrationCommands)
	count := 0
	for ; count < maxPassCommands && c.log.GetProgress().CanMigrate(mayCopy); count++ {
		commands.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, commandTimeout)
			defer cancel()
			return c.log.Migrate(ctx, mayCopy)
		})
		if !wakeup.Sleep(ctx, migrationCommandInterval) {
			break
		}
	}
	err := commands.Wait()
	return err == nil && count > 0, err
}
