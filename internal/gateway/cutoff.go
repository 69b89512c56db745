package gateway

import (
	"context"
	"errors"
	"sync"
	"time"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidlog"
	"github.com/tuvalo-exchange/tuvalo/internal/node/registrysync"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/anchor"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// cutoffClock tells which rounds are past their cutoff. It never reads this gateway's wall clock.
type cutoffClock struct {
	follower *registrysync.Follower
	log      *bidlog.Log

	mutex  sync.Mutex
	cutoff anchor.Cutoff
}

func newCutoffClock(g *gateway) *cutoffClock {
	c := &cutoffClock{follower: g.follower, log: g.log}
	g.runtime.Go("cutoff clock", c.runQueries)
	g.runtime.OnStatus(c.fillStatus)
	return c
}

func (c *cutoffClock) runQueries(ctx context.Context) error {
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

// findLastRound returns the highest round that should be closed, and the time until the next cutoff.
func (c *cutoffClock) findLastRound() (last network.Round, wait time.Duration) {
	return c.findRoundDueWithin(c.log.GetProgress().Cutoff.Margin)
}

// findLastOfferedRound returns the highest round that the registry would countersign.
func (c *cutoffClock) findLastOfferedRound() network.Round {
	last, _ := c.findRoundDueWithin(anchor.OfferLead)
	return last
}

func (c *cutoffClock) findRoundDueWithin(lead time.Duration) (last network.Round, wait time.Duration) {
	latest, _ := c.follower.GetTrigger()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.cutoff.FindLastRound(c.follower.GetChain().Genesis, lead, latest.GetRound(), registrysync.GetUptime())
}

// estimateTime returns the registry's current time, if any clock query has been answered.
func (c *cutoffClock) estimateTime() (now time.Time, found bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.cutoff.EstimateTime(registrysync.GetUptime())
}

// getTime returns a close lower bound of the registry's time. Access depends on it, because this gateway's clock may be wrong.
func (c *cutoffClock) getTime() (time.Time, error) {
	now, hasEstimate := c.estimateTime()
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
func (c *cutoffClock) fillStatus(status *tuvalov1.NodeStatus) {
	last, _ := c.findLastRound()
	progress := c.log.GetProgress()
	status.CutoffMarginMs, status.CutoffRound = uint32(progress.Cutoff.Margin.Milliseconds()), uint64(max(last, progress.ClosedThrough))
}
