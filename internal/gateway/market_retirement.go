package gateway

import (
	"context"
	"sync/atomic"
	"time"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidlog"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const retirementScanInterval = time.Second

// isRetiring reports whether the market is retiring, or already removed.
func (g *gateway) isRetiring() bool { return g.getRetirement().IsRetiring }

func (g *gateway) getRetirement() bidlog.Retirement {
	chain := g.follower.GetChain()
	market, isListed := chain.FindMarket(chain.GetLatestRoster())
	return bidlog.Retirement{RosterVersion: chain.GetLatestRoster().Version, IsRetiring: market.Retiring || !isListed}
}

// replicateRetirement makes the log follow the roster, and reports whether both say that the market is retiring.
func (g *gateway) replicateRetirement(ctx context.Context) bool {
	expected := g.getRetirement()
	applied, err := g.log.ReadRetirement()
	if err == nil && applied.IsRetiring != expected.IsRetiring && applied.RosterVersion < expected.RosterVersion {
		_ = g.log.SetRetirement(ctx, expected) // The next scan finds it applied, or tries again.
	}
	return applied.IsRetiring && expected.IsRetiring
}

// reportLastBidRound shows in a retiring market's status whether any of its bids is still retained.
func (g *gateway) reportLastBidRound() {
	var reported atomic.Pointer[uint64]
	g.runtime.OnStatus(func(status *tuvalov1.NodeStatus) { status.LastBidRound = reported.Load() })
	g.runtime.Go("market retirement", func(ctx context.Context) error {
		var lastBidRound, scannedThrough network.Round
		for wakeup.Sleep(ctx, retirementScanInterval) {
			if !g.replicateRetirement(ctx) || g.log.WaitCurrent(ctx) != nil || g.follower.SyncSchedule(ctx) != nil {
				reported.Store(nil)
				continue
			}
			// Open rounds are scanned again, because admission may have been resumed meanwhile.
			progress := g.log.GetProgress()
			lastBidRound = max(lastBidRound, g.findLastBidRound(max(scannedThrough, lastBidRound, progress.ExpiredThrough)))
			scannedThrough = progress.ClosedThrough
			if lastBidRound <= progress.ExpiredThrough {
				lastBidRound = 0
			}
			reported.Store(new(uint64(lastBidRound)))
		}
		return nil
	})
}

// findLastBidRound returns the highest round above floor that has bids, or 0. An unreadable round may have some.
func (g *gateway) findLastBidRound(floor network.Round) network.Round {
	first, last := g.follower.GetScheduledRange()
	for round := last; round > floor && round >= first; round-- {
		if bidCount, err := g.log.ReadBidCount(round); bidCount > 0 || err != nil {
			return round
		}
	}
	return 0
}
