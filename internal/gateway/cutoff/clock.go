// Package cutoff closes each round at its cutoff, by the registry's clocks.
//
// A gateway's own wall clock may be wrong, so nothing here reads it.
package cutoff

import (
	"context"
	"errors"
	"sync"
	"time"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidlog"
	"github.com/tuvalo-exchange/tuvalo/internal/node"
	"github.com/tuvalo-exchange/tuvalo/internal/node/registrysync"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/anchor"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// MaxShortMargin is the longest margin that is allowed also if an epoch is shorter.
const MaxShortMargin = time.Second

// Clock tells which rounds are past their cutoff. It never reads this gateway's wall clock.
type Clock struct {
	follower *registrysync.Follower
	log      *bidlog.Log

	mutex  sync.Mutex
	cutoff anchor.Cutoff
}

// StartClock returns a clock that queries the registry while runtime runs. log holds the cutoff margin.
func StartClock(runtime *node.Runtime, follower *registrysync.Follower, log *bidlog.Log) *Clock {
	c := &Clock{follower: follower, log: log}
	runtime.Go("cutoff clock", c.runQueries)
	runtime.OnStatus(c.fillStatus)
	return c
}

func (c *Clock) runQueries(ctx context.Context) error {
	for {
		query := c.follower.QueryClocks(ctx)
		c.mutex.Lock()
		c.cutoff.AddQuery(query)
		c.mutex.Unlock()
		if !wakeup.Sleep(ctx, anchor.ClockQueryInterval) {
			return nil
		}
	}
}

// FindLastRound returns the highest round that should be closed, and the time until the next cutoff.
func (c *Clock) FindLastRound() (last network.Round, wait time.Duration) {
	return c.findRoundDueWithin(c.log.GetProgress().Cutoff.Margin)
}

// FindLastOfferedRound returns the highest round that the registry would countersign.
func (c *Clock) FindLastOfferedRound() network.Round {
	last, _ := c.findRoundDueWithin(anchor.OfferLead)
	return last
}

func (c *Clock) findRoundDueWithin(lead time.Duration) (last network.Round, wait time.Duration) {
	latest, _ := c.follower.GetTrigger()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.cutoff.FindLastRound(c.follower.GetChain().Genesis, lead, latest.GetRound(), registrysync.GetUptime())
}

func (c *Clock) isOverdue(round network.Round) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.cutoff.IsOverdue(c.follower.GetChain().Genesis, round, registrysync.GetUptime())
}

// EstimateTime returns the registry's current time, if any clock query has been answered.
func (c *Clock) EstimateTime() (now time.Time, found bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.cutoff.EstimateTime(registrysync.GetUptime())
}

// GetTime returns a close lower bound of the registry's time. Access depends on it, because this gateway's clock may be wrong.
func (c *Clock) GetTime() (time.Time, error) {
	now, hasEstimate := c.EstimateTime()
	// Clocks that differ by more than their round trips give no estimate, but still give triggers.
	if latest, receivedAt := c.follower.GetTrigger(); latest.GetRound() > 0 {
		if triggered := c.follower.GetChain().Genesis.GetTriggerTime(latest.GetRound()).Add(time.Since(receivedAt)); triggered.After(now) {
			return triggered, nil
		}
	} else if !hasEstimate {
		return now, errors.New("this gateway has not learnt the time from the registry yet")
	}
	return now, nil
}

// fillStatus reports the estimate, because a follower learns of the close itself only after the commit.
func (c *Clock) fillStatus(status *tuvalov1.NodeStatus) {
	last, _ := c.FindLastRound()
	progress := c.log.GetProgress()
	status.CutoffMarginMs, status.CutoffRound = uint32(progress.Cutoff.Margin.Milliseconds()), uint64(max(last, progress.ClosedThrough))
}
