package intake

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/admission"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidlog"
	"github.com/tuvalo-exchange/tuvalo/internal/node"
	"github.com/tuvalo-exchange/tuvalo/internal/node/registrysync"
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

// SpaceConfig holds what a SpaceMonitor reads.
type SpaceConfig struct {
	Retention time.Duration
	// MeasureUsage measures the file system that holds the bids.
	MeasureUsage func() datadir.Usage
	Follower     *registrysync.Follower
	Group        *replication.Group
	Log          *bidlog.Log
}

// SpaceMonitor turns the disks' free space into limits on new bids.
type SpaceMonitor struct {
	config SpaceConfig
	// usage is the latest result of config.MeasureUsage.
	usage atomic.Pointer[datadir.Usage]
}

// StartSpaceMonitor returns a monitor that measures the disk while runtime runs, and reports low space in its status.
func StartSpaceMonitor(runtime *node.Runtime, config SpaceConfig) *SpaceMonitor {
	monitor := &SpaceMonitor{config: config}
	monitor.usage.Store(new(config.MeasureUsage()))
	runtime.OnStatus(func(status *tuvalov1.NodeStatus) { addSpaceProblems(status, runtime, config.Group) })
	runtime.Go("disk space", func(ctx context.Context) error {
		for wakeup.Sleep(ctx, spacePollInterval) {
			monitor.usage.Store(new(config.MeasureUsage()))
		}
		return nil
	})
	return monitor
}

// GetSpace implements admission.Config.GetSpace.
func (m *SpaceMonitor) GetSpace() admission.Space {
	usage, gatewayCount := *m.usage.Load(), len(m.config.Follower.GetChain().GetGateways())
	firstScheduled, _ := m.config.Follower.GetScheduledRange()
	// A client takes one gateway's refusal for the group's, so one short disk must cause none.
	freeFileCount := max(usage.CountFreeFiles(), m.config.Group.GetFreeFileCount())
	return admission.Space{
		IsLow:          m.config.Group.GetStatus().IsLowOnSpace,
		BytesPerSecond: computeTraderByteRate(usage, m.config.Retention, gatewayCount),
		LastRound:      computeLastRound(freeFileCount, max(firstScheduled, m.config.Log.GetProgress().ClosedThrough)),
		HasFewFiles:    freeFileCount/2 < minOpenRoundCount,
	}
}

// computeLastRound returns the last round that may get a bid. The first bid of a round takes an inode and
// a block, however small it is. Bids for future rounds may take half of those, so that they never block near ones.
func computeLastRound(freeFileCount uint64, closedThrough network.Round) network.Round {
	return closedThrough + network.Round(max(minOpenRoundCount, freeFileCount/2))
}

// computeTraderByteRate returns the rate per gateway at which a trader takes half of the free space before its
// first bids expire, or 0 while space is plentiful. One trader therefore never fills the disk.
func computeTraderByteRate(usage datadir.Usage, retention time.Duration, gatewayCount int) float64 {
	if usage.AvailableBytes >= min(scarceBytes, usage.TotalBytes/2) {
		return 0
	}
	return max(float64(usage.AvailableBytes)/2/retention.Seconds()/float64(gatewayCount), 1)
}

func addSpaceProblems(status *tuvalov1.NodeStatus, runtime *node.Runtime, group *replication.Group) {
	if runtime.Data.IsFull() {
		status.Problems = append(status.Problems, "the disk is full; free some bytes or inodes, or wait for bids to expire")
	}
	for _, usage := range runtime.GetVolumeUsages() {
		if usage.IsNearlyFull() {
			status.Problems = append(status.Problems, fmt.Sprintf("low on disk space: %s", usage))
		}
	}
	if group.GetStatus().IsLowOnSpace {
		status.Problems = append(status.Problems, "the gateways are low on disk space and refuse new bids")
	}
}
