package gateway

import (
	"cmp"
	"context"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidlog"
	"github.com/tuvalo-exchange/tuvalo/internal/node"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/replicaadmin"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const (
	expiryInterval = time.Second
	// expiryLogInterval keeps the log readable: in a steady state a round expires every period.
	expiryLogInterval = time.Minute
	// Each step covers all due rounds up to the next late opening.
	maxLocalExpirySteps = 1 << 16
)

func newRetentionSetting(config node.GatewayConfig) *replicaadmin.Setting {
	return &replicaadmin.Setting{
		Key: "bid_retention", Rule: "bids expire only after the longest value of all gateways",
		Value:       uint64(cmp.Or(config.BidRetention.Duration, DefaultBidRetention)),
		FormatValue: func(value uint64) string { return time.Duration(value).String() },
	}
}

// getCloseLead returns how far a long margin puts the closed round, which measures the
// retention, ahead of the trigger. The rounds stay closed when that margin is lowered again.
func (g *gateway) getCloseLead() time.Duration {
	progress := g.log.GetProgress()
	latest, _ := g.follower.GetTrigger()
	leadRoundCount := progress.ClosedThrough - min(latest.GetRound(), progress.ClosedThrough)
	lead := min(time.Duration(leadRoundCount)*g.runtime.Chain.Genesis.GetPeriod(), network.MaxCutoffMargin)
	return max(max(lead, progress.Cutoff.Margin)-maxShortMargin, 0)
}

// expiryPlanner finds the rounds that are due. One goroutine uses it.
type expiryPlanner struct {
	*gateway
	// applied reads the state also while the replica is not caught up. A prefix of the log makes no round due too early.
	applied *bidlog.Log
	clock   *bidlog.RetentionClock
}

func (g *gateway) newExpiryPlanner() expiryPlanner {
	applied := g.log.WithGroup(g.group)
	return expiryPlanner{g, applied, bidlog.NewRetentionClock(applied, g.runtime.Chain.Genesis.GetPeriod())}
}

// findLimits returns the arguments of bidlog.Log.PlanExpiry. Both apply, because the clock runs ahead while a backlog opens.
func (p expiryPlanner) findLimits(retention time.Duration) (retentionRounds uint64, last network.Round, err error) {
	period := p.runtime.Chain.Genesis.GetPeriod()
	last, err = p.clock.FindLastDueRound(uint64(retention/period) + 1)
	return uint64((retention+p.getCloseLead())/period) + 1, last, err
}

func (p expiryPlanner) expireNext(ctx context.Context, retention time.Duration) (bool, error) {
	retentionRounds, last, err := p.findLimits(retention)
	if err != nil {
		return false, err
	}
	return p.trees.ExpireNext(ctx, retentionRounds, last)
}

// deleteDueRounds has the store delete the settled rounds that the leader would expire.
func (p expiryPlanner) deleteDueRounds(retention time.Duration) error {
	forkID, _ := p.store.GetAppliedExpiry()
	retentionRounds, last, err := p.findLimits(retention)
	if err != nil {
		return err
	}
	steps, err := p.applied.PlanExpiry(retentionRounds, min(last, p.applied.GetProgress().SettledThrough), maxLocalExpirySteps)
	if err == nil && len(steps) > 0 {
		p.store.LearnExpiry(forkID, steps[len(steps)-1].Round)
	}
	return err
}

// runRetention makes the leader expire the rounds that every gateway's bid_retention allows it to.
// A deletion cannot be undone, so nothing expires while a voter's value is unknown.
func (g *gateway) runRetention(ctx context.Context) error {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	tasks.Go(func() { g.runLocalExpiry(ctx) })
	logSchedule, planner := rate.Sometimes{Interval: expiryLogInterval}, g.newExpiryPlanner()
	for wakeup.Sleep(ctx, expiryInterval) {
		for more := true; more && g.group.IsLeader(); {
			values := g.retention.GetRange()
			if !values.IsComplete {
				break
			}
			retention := time.Duration(values.Highest)
			var err error
			if more, err = planner.expireNext(ctx, retention); err != nil && ctx.Err() == nil {
				g.runtime.Log.Warn("expired bids not deleted yet", "error", err)
			} else if more {
				logSchedule.Do(func() {
					g.runtime.Log.Info("bids expired", "through_round", g.log.GetProgress().ExpiredThrough, "bid_retention", retention.String())
				})
			}
		}
	}
	return nil
}

// runLocalExpiry frees a disk whose reserve is used up. If a majority's are, no command can commit until files are deleted.
func (g *gateway) runLocalExpiry(ctx context.Context) {
	for planner := g.newExpiryPlanner(); wakeup.Sleep(ctx, expiryInterval); {
		if values := g.retention.GetRange(); values.IsComplete && g.runtime.Data.IsBlocked() {
			if err := planner.deleteDueRounds(time.Duration(values.Highest)); err != nil {
				g.runtime.Log.Debug("due bids not deleted yet", "error", err)
			}
		}
	}
}
