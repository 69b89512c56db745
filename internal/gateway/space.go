package gateway

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/admission"
	"github.com/tuvalo-exchange/tuvalo/internal/node"
	"github.com/tuvalo-exchange/tuvalo/internal/replication"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/datadir"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const (
	// Below scarceBytes of free space, or half of a smaller disk, traders' byte rates follow the free space.
	scarceBytes       = 32 << 30
	spacePollInterval = 250 * time.Millisecond
	// The disk's headroom covers this many rounds, so one short disk does not refuse ordinary bids.
	minOpenRoundCount = 64
)

// reserveSpace precedes the first store's opening, so that a gateway also starts on a full disk.
func reserveSpace(runtime *node.Runtime) {
	runtime.Data.EnableReserve("replication", "rounds", "schedule", "history", "history/bids", "history/archive", "history/ids")
	runtime.OnStart(runtime.Data.RetryWhileFull)
	runtime.Go("disk reserve", runtime.Data.KeepReserve)
}

// cancelOnFullDisk ends a call that waits for the log while this gateway cannot store it, so that the
// caller tries another one. A call for what the gateway already has is over before the first check.
func (g *gateway) cancelOnFullDisk(ctx context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	var checks sync.WaitGroup
	checks.Go(func() {
		for wakeup.Sleep(ctx, spacePollInterval) {
			if g.runtime.Data.IsBlocked() {
				cancel(replication.ErrDiskFull)
			}
		}
	})
	return ctx, func() {
		cancel(nil)
		checks.Wait()
	}
}

// spaceMonitor turns the disks' free space into limits on new bids.
type spaceMonitor struct {
	*gateway
	retention time.Duration
	// usage is that of the file system that holds the bids.
	usage atomic.Pointer[datadir.Usage]
}

func (g *gateway) startSpaceMonitor(retention time.Duration) *spaceMonitor {
	monitor := &spaceMonitor{gateway: g, retention: retention}
	monitor.usage.Store(new(g.store.MeasureUsage()))
	g.runtime.OnStatus(monitor.fillStatus)
	g.runtime.Go("disk space", func(ctx context.Context) error {
		for wakeup.Sleep(ctx, spacePollInterval) {
			monitor.usage.Store(new(g.store.MeasureUsage()))
		}
		return nil
	})
	return monitor
}

func (m *spaceMonitor) getSpace() admission.Space {
	usage, gatewayCount := *m.usage.Load(), len(m.follower.GetChain().GetGateways())
	firstScheduled, _ := m.follower.GetScheduledRange()
	return admission.Space{
		IsLow:          m.group.GetStatus().IsLowOnSpace,
		BytesPerSecond: computeTraderByteRate(usage, m.retention, gatewayCount),
		LastRound:      computeLastRound(usage, max(firstScheduled, m.log.GetProgress().ClosedThrough)),
	}
}

// computeLastRound returns the last round that may get a bid. The first bid of a round takes an inode and
// a block, however small it is. Bids for future rounds may take half of those, so that they never block near ones.
func computeLastRound(usage datadir.Usage, closedThrough network.Round) network.Round {
	return closedThrough + network.Round(max(minOpenRoundCount, usage.CountFreeFiles()/2))
}

// computeTraderByteRate returns the rate per gateway at which a trader takes half of the free space before its
// first bids expire, or 0 while space is plentiful. One trader therefore never fills the disk.
func computeTraderByteRate(usage datadir.Usage, retention time.Duration, gatewayCount int) float64 {
	if usage.AvailableBytes >= min(scarceBytes, usage.TotalBytes/2) {
		return 0
	}
	return max(float64(usage.AvailableBytes)/2/retention.Seconds()/float64(gatewayCount), 1)
}

func (m *spaceMonitor) fillStatus(status *tuvalov1.NodeStatus) {
	if m.runtime.Data.IsFull() {
		status.Problems = append(status.Problems, "the disk is full; free some bytes or inodes, or wait for bids to expire")
	}
	for _, usage := range m.runtime.GetVolumeUsages() {
		if usage.IsNearlyFull() {
			status.Problems = append(status.Problems, fmt.Sprintf("low on disk space: %s", usage))
		}
	}
	if m.group.GetStatus().IsLowOnSpace {
		status.Problems = append(status.Problems, "the gateways are low on disk space and refuse new bids")
	}
}
