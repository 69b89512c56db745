package gateway

import (
	"context"
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// A bid that is sent to the leader saves the round trip of forwarding it, but costs the leader's
// cores. See journal/gateway-latency.md.
const (
	// The CPU time of admission, for each request and for each bid in it.
	requestAdmissionCost = 500 * time.Microsecond
	bidAdmissionCost     = 200 * time.Microsecond
	// maxLeaderShare is the part of the leader's cores that admitting all bids may take.
	maxLeaderShare     = 0.25
	loadSampleInterval = 250 * time.Millisecond
)

// isLightLoad reports whether one gateway with coreCount cores can admit the requests and bids of elapsed.
func isLightLoad(requestCount, bidCount uint64, elapsed time.Duration, coreCount int) bool {
	cost := time.Duration(requestCount)*requestAdmissionCost + time.Duration(bidCount)*bidAdmissionCost
	return cost.Seconds() <= maxLeaderShare*float64(coreCount)*elapsed.Seconds()
}

// runLoadSampler measures the load of all gateways in the log, so the advice does not change what it depends on.
func (g *gateway) runLoadSampler(ctx context.Context, coreCount int) error {
	for {
		start := time.Now()
		requestsBefore, bidsBefore := g.log.GetSubmitCounts()
		if !wakeup.Sleep(ctx, loadSampleInterval) {
			return nil
		}
		requestCount, bidCount := g.log.GetSubmitCounts()
		g.isLoadHeavy.Store(!isLightLoad(requestCount-requestsBefore, bidCount-bidsBefore, time.Since(start), coreCount))
	}
}

// getPreferredGateway returns the identity to which clients should send their bids, or nil for any.
func (g *gateway) getPreferredGateway() []byte {
	leader := g.group.GetStatus().Leader
	if g.isLoadHeavy.Load() || leader == (network.Identity{}) {
		return nil
	}
	return leader[:]
}
