package gateway

import (
	"cmp"
	"context"
	"time"

	"golang.org/x/time/rate"

	"github.com/tuvalo-exchange/tuvalo/internal/node"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/replicaadmin"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
)

const (
	expiryInterval = time.Second
	// expiryLogInterval keeps the log readable: in a steady state a round expires every period.
	expiryLogInterval = time.Minute
)

func newRetentionSetting(config node.GatewayConfig) *replicaadmin.Setting {
	return &replicaadmin.Setting{
		Key: "bid_retention", Rule: "bids expire only after the longest value of all voters",
		Value:       uint64(cmp.Or(config.BidRetention.Duration, DefaultBidRetention)),
		FormatValue: func(value uint64) string { return time.Duration(value).String() },
	}
}

// runRetention makes the leader expire the rounds that every voter's bid_retention allows it to.
// A deletion cannot be undone, so nothing expires while a voter's value is unknown.
func (g *gateway) runRetention(ctx context.Context) error {
	logSchedule := rate.Sometimes{Interval: expiryLogInterval}
	for wakeup.Sleep(ctx, expiryInterval) {
		for more := true; more && g.group.IsLeader(); {
			values := g.retention.GetRange()
			if !values.IsComplete {
				break
			}
			retention := time.Duration(values.Highest)
			// The closed round measures the retention, and jumps ahead when the margin is raised.
			closeLead := max(g.log.GetProgress().Cutoff.Margin-maxShortMargin, 0)
			var err error
			more, err = g.trees.ExpireNext(ctx, uint64((retention+closeLead)/g.runtime.Chain.Genesis.GetPeriod())+1)
			if err != nil && ctx.Err() == nil {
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
