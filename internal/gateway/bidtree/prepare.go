package bidtree

import (
	"context"
	"maps"
	"sync"
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/protocol/roundlimit"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/setkey"
	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

const (
	// preparedRoundCount open rounds after the closed one may have a preparation, of 64 bytes per bid.
	// PrepareAhead raises that number, and the further rounds are read every farPrepareInterval.
	preparedRoundCount = 2
	prepareInterval    = 100 * time.Millisecond
	farPrepareInterval = 500 * time.Millisecond
)

// PrepareAhead gives a large round as much time for its preparation as a period of 1 s would. Call it during setup.
func (c *Cache) PrepareAhead(period time.Duration) {
	c.farRoundCount = roundlimit.Scale[network.Round](preparedRoundCount, period) - preparedRoundCount
}

// preparation holds the leaves of a prefix of a round's bids. A committed prefix changes only with the log's load count.
type preparation struct {
	mutex   sync.Mutex
	builder proof.BidTreeBuilder
}

// prepareUntilClosed adds the bids of round to its preparation as they are committed, until the round closes or ctx ends.
func (c *Cache) prepareUntilClosed(ctx context.Context, round network.Round) {
	for {
		interval := prepareInterval
		if setkey.GetRound(round) > c.log.GetProgress().ClosedThrough+preparedRoundCount {
			interval = farPrepareInterval
		}
		waitContext, cancel := context.WithTimeout(ctx, interval)
		err := c.log.WaitClosed(waitContext, round)
		cancel()
		if err == nil || ctx.Err() != nil {
			return
		}
		if prepared := c.findPreparation(round); prepared != nil && prepared.mutex.TryLock() {
			_ = c.addNewLeaves(prepared, round) // buildTree reads what is missing, and reports a lasting error.
			prepared.mutex.Unlock()
		}
	}
}

// findPreparation returns the preparation of round, or nil if round is not about to close.
func (c *Cache) findPreparation(round network.Round) *preparation {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.clearIfStateReplaced()
	closed := c.log.GetProgress().ClosedThrough
	// These were abandoned before their close.
	maps.DeleteFunc(c.preparations, func(other network.Round, _ *preparation) bool { return setkey.GetRound(other) < closed })
	// An auction has gathered its bids for weeks, so its callers start early.
	if setkey.GetRound(round) <= closed || !setkey.IsAuction(round) && round > closed+preparedRoundCount+c.farRoundCount {
		return nil
	}
	if c.preparations[round] == nil {
		c.preparations[round] = &preparation{}
	}
	return c.preparations[round]
}

// takePreparation removes the preparation of a closed round, or returns an empty one.
func (c *Cache) takePreparation(round network.Round) *preparation {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	prepared := c.preparations[round]
	if prepared == nil {
		return &preparation{}
	}
	delete(c.preparations, round)
	return prepared
}

// addNewLeaves requires the mutex of prepared.
func (c *Cache) addNewLeaves(prepared *preparation, round network.Round) error {
	hashes, err := c.log.ReadBidHashes(round, uint64(prepared.builder.GetCount()))
	if err == nil {
		prepared.builder.AddHashes(hashes)
	}
	return err
}
