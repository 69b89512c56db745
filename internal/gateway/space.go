package gateway

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/admission"
	"github.com/tuvalo-exchange/tuvalo/internal/replication"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
)

const (
	// Below scarceBytes of free space, or half of a smaller disk, traders' byte rates follow the free space.
	scarceBytes       = 32 << 30
	spacePollInterval = 250 * time.Millisecond
)

// spaceMonitor turns the disk's free space into limits on new bids.
type spaceMonitor struct {
	*gateway
	retention time.Duration
	usage     atomic.Pointer[vfs.DiskUsage]
}

func (g *gateway) startSpaceMonitor(retention time.Duration) *spaceMonitor {
	monitor := &spaceMonitor{gateway: g, retention: retention}
	monitor.usage.Store(&vfs.DiskUsage{})
	g.runtime.OnStatus(monitor.fillStatus)
	g.runtime.Go("disk space", func(ctx context.Context) error {
		for isRunning := true; isRunning; isRunning = wakeup.Sleep(ctx, spacePollInterval) {
			// A file system that reports no usage imposes no limit.
			if usage, err := g.runtime.Env.FS.GetDiskUsage(g.runtime.Config.DataDirectory); err == nil {
				monitor.usage.Store(&usage)
			}
		}
		return nil
	})
	return monitor
}

func (m *spaceMonitor) getSpace() admission.Space {
	gatewayCount := len(m.follower.GetChain().GetGateways())
	return admission.Space{
		IsLow: m.group.GetStatus().IsLowOnSpace, BytesPerSecond: computeTraderByteRate(*m.usage.Load(), m.retention, gatewayCount),
	}
}

// computeTraderByteRate returns the rate per gateway at which a trader takes half of the free space before its
// first bids expire, or 0 while space is plentiful. One trader therefore never fills the disk.
func computeTraderByteRate(usage vfs.DiskUsage, retention time.Duration, gatewayCount int) float64 {
	if usage.AvailBytes >= min(scarceBytes, usage.TotalBytes/2) {
		return 0
	}
	return max(float64(usage.AvailBytes)/2/retention.Seconds()/float64(gatewayCount), 1)
}

func (m *spaceMonitor) fillStatus(status *tuvalov1.NodeStatus) {
	if usage := m.usage.Load(); replication.IsNearlyFull(*usage) {
		status.Problems = append(status.Problems, fmt.Sprintf("low on disk space: %d MiB are free", usage.AvailBytes>>20))
	}
	if m.group.GetStatus().IsLowOnSpace {
		status.Problems = append(status.Problems, "the gateways are low on disk space and refuse new bids")
	}
}
