package replication

import (
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/datadir"
)

// usageFS reports a large disk, which is nearly full while isLow is set.
type usageFS struct {
	vfs.FS
	isLow *atomic.Bool
}

func (f usageFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	usage := vfs.DiskUsage{TotalBytes: 1 << 40, AvailBytes: datadir.MaxHeadroomBytes}
	if f.isLow.Load() {
		usage.AvailBytes--
	}
	return usage, nil
}

func TestGroupIsLowOnSpaceWhenItDependsOnNearlyFullDisk(t *testing.T) {
	runStoppedCluster(t, 5, 1, func(c *cluster) {
		var isLow [5]atomic.Bool
		c.wrapDisk = func(index int, disk vfs.FS) vfs.FS { return usageFS{disk, &isLow[index]} }
		c.start(c.listDesired()...)
		c.waitHealthy()
		isReported := func(index int) bool { return c.getStatus(index).IsLowOnSpace }
		isLow[0].Store(true)
		isLow[1].Store(true)
		c.requireNever("a shortage with three voters that have space", func() bool { return slices.ContainsFunc(c.listDesired(), isReported) })
		c.kill(2)
		c.WaitUntil("a shortage at every node", func() bool { return isReported(0) && isReported(1) && isReported(3) && isReported(4) })
		isLow[0].Store(false)
		c.WaitUntil("the end of the shortage", func() bool { return !slices.ContainsFunc(c.listDesired(), isReported) })
	})
}

func TestFreeFileCountIsThatOfARunningMajority(t *testing.T) {
	runStoppedCluster(t, 3, 1, func(c *cluster) {
		const fileCount = 1000
		c.wrapDisk = func(index int, disk vfs.FS) vfs.FS { return freeFilesFS{disk, uint64(index) * fileCount} }
		c.start(c.listDesired()...)
		c.waitHealthy()
		c.WaitUntil("the median count", func() bool {
			return c.getGroup(0).GetFreeFileCount() == fileCount && c.getGroup(2).GetFreeFileCount() == fileCount
		})
		c.kill(1)
		c.WaitUntil("the count of the full voter", func() bool { return c.getGroup(2).GetFreeFileCount() == 0 })
	})
}

// freeFilesFS reports the space for fileCount small files beyond the headroom.
type freeFilesFS struct {
	vfs.FS
	fileCount uint64
}

func (f freeFilesFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: 1 << 40, AvailBytes: datadir.MaxHeadroomBytes + f.fileCount*datadir.BlockSize}, nil
}

func TestLeaderWithoutSpaceKeepsNoLongerLogForSlowFollower(t *testing.T) {
	runStoppedCluster(t, 3, 1, func(c *cluster) {
		var isLow atomic.Bool
		c.wrapDisk = func(_ int, disk vfs.FS) vfs.FS { return usageFS{disk, &isLow} }
		c.start(c.listDesired()...)
		leader := c.waitHealthy()
		slow := c.listOthers(leader)[0]
		// Its status messages keep the follower live.
		c.network.setFilter(func(_, to int, kind transport.Kind, _ []byte) verdict {
			if to == slow && (kind == transport.KindRaftMessage || kind == transport.KindSnapshotChunk) {
				return dropMessage
			}
			return deliverMessage
		})
		c.propose(leader, 4*testLimits.retainedEntries)
		isCompacted := func() bool {
			base, last := c.getGroup(leader).getReplica().raftLog.GetBounds()
			return last.Index-base.Index < 2*uint64(testLimits.retainedEntries)
		}
		c.requireNever("a compaction of the follower's entries while there is space", isCompacted)
		isLow.Store(true)
		c.WaitUntil("a log of the usual length", isCompacted)
		c.network.heal()
		c.checkConverged()
	})
}

func TestDamagedFilesYieldSpaceToTheirReplacement(t *testing.T) {
	runCluster(t, 3, func(c *cluster) {
		leader := c.waitHealthy()
		faulty := c.listOthers(leader)[0]
		c.proposeThroughCompaction(leader)
		c.kill(faulty)
		disk := c.nodes[faulty].disk
		if err := disk.RemoveAll("/data/replication/current/log"); err != nil {
			c.t.Fatal(err)
		}
		var isLow atomic.Bool
		isLow.Store(true)
		c.wrapDisk = func(_ int, disk vfs.FS) vfs.FS { return usageFS{disk, &isLow} }
		isRemoved := func() bool { return !c.hasDamagedFiles(faulty) }
		c.network.isolate(dropMessage, faulty)
		c.start(faulty)
		c.WaitUntil("damaged files", func() bool { return c.hasDamagedFiles(faulty) })
		c.requireNever("a removal before the group has shown that it works", isRemoved)
		c.network.setFilter(func(_, _ int, kind transport.Kind, _ []byte) verdict {
			if kind == transport.KindSnapshotChunk {
				return holdMessage
			}
			return deliverMessage
		})
		c.WaitUntil("the removal of damaged files during the transfer", isRemoved)
		c.network.heal()
		c.checkConverged()
	})
}

func TestLeaderWithAFullDiskHoldsUpNoRequest(t *testing.T) {
	runCluster(t, 3, func(c *cluster) {
		leader := c.waitHealthy()
		c.nodes[leader].directory.RetryWhileFull(c.t.Context())
		c.nodes[leader].disk.SetHook(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileWriteAt {
				return syscall.ENOSPC
			}
			return nil
		})
		start, follower := time.Now(), c.listOthers(leader)[0]
		_, _, _ = c.tryPropose(follower) // Its outcome is unknown.
		c.propose(follower, 1)
		require.ErrorIs(c.t, c.getGroup(leader).WaitReadIndex(c.t.Context()), ErrDiskFull)
		require.Less(c.t, time.Since(start), time.Second/2, "virtual time")
		c.nodes[leader].disk.SetHook(nil)
		c.checkConverged()
	})
}
