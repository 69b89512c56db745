package gateway

import (
	"cmp"
	"context"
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

// runRetention makes the leader expire the rounds that every gateway's bid_retention allows it to.
// A deletion cannot be undone, so nothing expires while a voter's value is unknown.
func (g *gateway) runRetention(ctx context.Context) error {
	logSchedule := rate.Sometimes{Interval: expiryLogInterval}
	period := g.runtime.Chain.Genesis.GetPeriod()
	clock := bidlog.NewRetentionClock(g.log, period)
	expireNext := func(retention time.Duration) (bool, error) {
		last, err := clock.FindLastDueRound(uint64(retention/period) + 1)
		if err != nil {
			return false, err
		}
		// Both limits apply, because the clock runs ahead while a backlog opens.
		return g.trees.ExpireNext(ctx, uint64((retention+g.getCloseLead())/period)+1, last)
	}
	for wakeup.Sleep(ctx, expiryInterval) {
		for more := true; more && g.group.IsLeader(); {
			values := g.retention.GetRange()
			if !values.IsComplete {
				break
			}
			retention := time.Duration(values.Highest)
			var err error
			if more, err = expireNext(retention); err != nil && ctx.Err() == nil {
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
