// Package retention expires bids after bid_retention, and reports when a retiring market has none left.
package retention

import (
	"cmp"
	"context"
	"log/slog"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidlog"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidtree"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/cutoff"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/segment"
	"github.com/tuvalo-exchange/tuvalo/internal/node"
	"github.com/tuvalo-exchange/tuvalo/internal/node/registrysync"
	"github.com/tuvalo-exchange/tuvalo/internal/replication"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/replicaadmin"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// DefaultDuration is the default of bid_retention.
const DefaultDuration = 7 * 24 * time.Hour

const (
	expiryInterval = time.Second
	// expiryLogInterval keeps the log readable: in a steady state a round expires every period.
	expiryLogInterval = time.Minute
	// Each step covers all due rounds up to the next late opening.
	maxLocalExpirySteps = 1 << 16
)

// NewSetting returns the bid_retention of config, which the gateways compare.
func NewSetting(config node.GatewayConfig) *replicaadmin.Setting {
	return &replicaadmin.Setting{
		Key: "bid_retention", Rule: "bids expire only after the longest value of all gateways",
		Value:       uint64(cmp.Or(config.BidRetention.Duration, DefaultDuration)),
		FormatValue: func(value uint64) string { return time.Duration(value).String() },
	}
}

// Expirer deletes the bids that are past their retention.
type Expirer struct {
	// Setting is the result of NewSetting.
	Setting    *replicaadmin.Setting
	Period     time.Duration
	Group      *replication.Group
	Log        *bidlog.Log
	Store      *segment.Store
	Trees      *bidtree.Cache
	Follower   *registrysync.Follower
	IsDiskFull func() bool
	Logger     *slog.Logger
}

// getCloseLead returns how far a long margin puts the closed round, which measures the
// retention, ahead of the trigger. The rounds stay closed when that margin is lowered again.
func (e *Expirer) getCloseLead() time.Duration {
	progress := e.Log.GetProgress()
	latest, _ := e.Follower.GetTrigger()
	leadRoundCount := progress.ClosedThrough - min(latest.GetRound(), progress.ClosedThrough)
	lead := min(time.Duration(leadRoundCount)*e.Period, network.MaxCutoffMargin)
	return max(max(lead, progress.Cutoff.Margin)-cutoff.MaxShortMargin, 0)
}

// expiryPlanner finds the rounds that are due. One goroutine uses it.
type expiryPlanner struct {
	*Expirer
	// applied reads the state also while the replica is not caught up. A prefix of the log makes no round due too early.
	applied *bidlog.Log
	clock   *bidlog.RetentionClock
}

func (e *Expirer) newExpiryPlanner() expiryPlanner {
	applied := e.Log.WithGroup(e.Group)
	return expiryPlanner{e, applied, bidlog.NewRetentionClock(applied, e.Period)}
}

// findLimits returns the arguments of bidlog.Log.PlanExpiry. Both apply, because the clock runs ahead while a backlog opens.
func (p expiryPlanner) findLimits(retention time.Duration) (retentionRounds uint64, last network.Round, err error) {
	period := p.Period
	last, err = p.clock.FindLastDueRound(uint64(retention/period) + 1)
	return uint64((retention+p.getCloseLead())/period) + 1, last, err
}

func (p expiryPlanner) expireNext(ctx context.Context, retention time.Duration) (bool, error) {
	retentionRounds, last, err := p.findLimits(retention)
	if err != nil {
		return false, err
	}
	return p.Trees.ExpireNext(ctx, retentionRounds, last)
}

// deleteDueRounds has the store delete the settled rounds that the leader would expire.
func (p expiryPlanner) deleteDueRounds(retention time.Duration) error {
	forkID, _ := p.Store.GetAppliedExpiry()
	retentionRounds, last, err := p.findLimits(retention)
	if err != nil {
		return err
	}
	steps, err := p.applied.PlanExpiry(retentionRounds, min(last, p.applied.GetProgress().SettledThrough), maxLocalExpirySteps)
	if err == nil && len(steps) > 0 {
		p.Store.LearnExpiry(forkID, steps[len(steps)-1].Round)
	}
	return err
}

// Run makes the leader expire the rounds that every gateway's bid_retention allows it to.
// A deletion cannot be undone, so nothing expires while a voter's value is unknown.
func (e *Expirer) Run(ctx context.Context) error {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	tasks.Go(func() { e.runLocalExpiry(ctx) })
	logSchedule, planner := rate.Sometimes{Interval: expiryLogInterval}, e.newExpiryPlanner()
	for wakeup.Sleep(ctx, expiryInterval) {
		for more := true; more && e.Group.IsLeader(); {
			values := e.Setting.GetRange()
			if !values.IsComplete {
				break
			}
			retention := time.Duration(values.Highest)
			var err error
			if more, err = planner.expireNext(ctx, retention); err != nil && ctx.Err() == nil {
				e.Logger.Warn("expired bids not deleted yet", "error", err)
			} else if more {
				logSchedule.Do(func() {
					e.Logger.Info("bids expired", "through_round", e.Log.GetProgress().ExpiredThrough, "bid_retention", retention.String())
				})
			}
		}
	}
	return nil
}

// runLocalExpiry frees a disk whose reserve is used up. If a majority's are, no command can commit until files are deleted.
func (e *Expirer) runLocalExpiry(ctx context.Context) {
	for planner := e.newExpiryPlanner(); wakeup.Sleep(ctx, expiryInterval); {
		if values := e.Setting.GetRange(); values.IsComplete && e.IsDiskFull() {
			if err := planner.deleteDueRounds(time.Duration(values.Highest)); err != nil {
				e.Logger.Debug("due bids not deleted yet", "error", err)
			}
		}
	}
}
