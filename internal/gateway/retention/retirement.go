package retention

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidlog"
	"github.com/tuvalo-exchange/tuvalo/internal/node"
	"github.com/tuvalo-exchange/tuvalo/internal/node/registrysync"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/setkey"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const retirementScanInterval = time.Second

// IsRetiring reports whether the market of chain is retiring, or already removed.
func IsRetiring(chain *network.Chain) bool { return getRetirement(chain).IsRetiring }

func getRetirement(chain *network.Chain) bidlog.Retirement {
	market, isListed := chain.FindMarket(chain.GetLatestRoster())
	return bidlog.Retirement{RosterVersion: chain.GetLatestRoster().Version, IsRetiring: market.Retiring || !isListed}
}

// retirementMonitor copies the market's retirement from the roster to the log, and finds its last bid.
type retirementMonitor struct {
	follower *registrysync.Follower
	log      *bidlog.Log
}

// replicateRetirement makes the log follow the roster, and reports whether both say that the market is retiring.
func (m retirementMonitor) replicateRetirement(ctx context.Context) bool {
	expected := getRetirement(m.follower.GetChain())
	applied, err := m.log.ReadRetirement()
	if err == nil && applied.IsRetiring != expected.IsRetiring && applied.RosterVersion < expected.RosterVersion {
		_ = m.log.SetRetirement(ctx, expected) // The next scan finds it applied, or tries again.
	}
	return applied.IsRetiring && expected.IsRetiring
}

// StartRetirementMonitor shows in a retiring market's status whether any of its bids is still retained.
func StartRetirementMonitor(runtime *node.Runtime, follower *registrysync.Follower, log *bidlog.Log) {
	m := retirementMonitor{follower, log}
	var reported atomic.Pointer[uint64]
	runtime.OnStatus(func(status *tuvalov1.NodeStatus) { status.LastBidRound = reported.Load() })
	runtime.Go("market retirement", func(ctx context.Context) error {
		var lastBidRound, scannedThrough network.Round
		for wakeup.Sleep(ctx, retirementScanInterval) {
			if !m.replicateRetirement(ctx) || m.log.WaitCurrent(ctx) != nil || m.follower.SyncSchedule(ctx) != nil {
				reported.Store(nil)
				continue
			}
			// Open rounds are scanned again, because admission may have been resumed meanwhile.
			progress := m.log.GetProgress()
			lastBidRound = max(lastBidRound, m.findLastBidRound(max(scannedThrough, lastBidRound, progress.ExpiredThrough)))
			scannedThrough = progress.ClosedThrough
			if lastBidRound <= progress.ExpiredThrough {
				lastBidRound = 0
			}
			if closingRound, err := m.findLastClosingRound(); err == nil {
				reported.Store(new(uint64(max(lastBidRound, closingRound))))
			} else {
				reported.Store(nil)
			}
		}
		return nil
	})
}

// findLastBidRound returns the highest round above floor that has bids, or 0. An unreadable round may have some.
func (m retirementMonitor) findLastBidRound(floor network.Round) network.Round {
	first, last := m.follower.GetScheduledRange()
	for round := last; round > floor && round >= first; round-- {
		if bidCount, err := m.log.ReadBidCount(round); bidCount > 0 || err != nil {
			return round
		}
	}
	return 0
}

// findLastClosingRound returns the highest closing round of an auction that has retained bids, or 0.
func (m retirementMonitor) findLastClosingRound() (last network.Round, _ error) {
	retained, err := m.log.ListRetainedAuctions()
	for _, stored := range retained {
		last = max(last, setkey.GetRound(slices.Max(stored.SetKeys)))
	}
	return last, err
}
