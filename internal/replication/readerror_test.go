package replication

import (
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/replication/store"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/transfer"
)

// failReads makes each node that starts from now on fail the reads for which shouldFail is true.
// readCount counts that node's reads below its replication directory.
func (c *cluster) failReads(shouldFail func(path string, readCount int64) bool) {
	c.wrapDisk = func(_ int, disk vfs.FS) vfs.FS {
		var readCount atomic.Int64
		return errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			isRead := operation.Kind == errorfs.OpFileRead || operation.Kind == errorfs.OpFileReadAt
			if isRead && strings.HasPrefix(operation.Path, "/data/replication/") && shouldFail(operation.Path, readCount.Add(1)) {
				return syscall.EIO
			}
			return nil
		}))
	}
}

// restartWithReadErrors restarts every member with errors that last for duration, and then restarts those that have exited.
func (c *cluster) restartWithReadErrors(duration time.Duration, shouldFail func(path string, readCount int64) bool) {
	c.kill(c.listDesired()...)
	endsAt := time.Now().Add(duration)
	c.failReads(func(path string, readCount int64) bool {
		return time.Now().Before(endsAt) && shouldFail(path, readCount)
	})
	for _, index := range c.listDesired() {
		if err := c.tryStart(index); err != nil {
			require.ErrorIs(c.t, err, syscall.EIO)
		}
	}
	<-time.After(duration)
	for _, index := range c.listDesired() {
		select {
		case <-c.nodes[index].stopped:
			_ = c.shutDown(index) // It repeats the read error.
			c.start(index)
		default:
		}
	}
}

func TestTransientReadErrorsAtAStartDiscardNothing(t *testing.T) {
	run := func(name string, duration time.Duration, shouldFail func(path string, readCount int64) bool) {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runCluster(t, 3, func(c *cluster) {
				c.propose(c.waitHealthy(), 10)
				<-time.After(2 * flushInterval)
				c.propose(c.waitHealthy(), 20)
				c.restartWithReadErrors(duration, shouldFail)
				c.checkConverged()
				require.Zero(c.t, c.countRejoins(0, 1, 2))
			})
		})
	}
	run("all files", 3*transfer.LossTimeout, func(string, int64) bool { return true })
	run("the log", 3*transfer.LossTimeout, func(path string, _ int64) bool { return isLogFile(path) })
	run("the state", 3*transfer.LossTimeout, func(path string, _ int64) bool { return !isLogFile(path) })
	for limit := int64(1); limit < 64; limit += 6 {
		run(fmt.Sprint("after read ", limit), time.Second, func(_ string, readCount int64) bool { return readCount > limit })
		run(fmt.Sprint("until read ", limit), time.Second, func(_ string, readCount int64) bool { return readCount <= limit })
	}
	for period := int64(2); period < 6; period++ {
		run(fmt.Sprint("one read in ", period), transfer.LossTimeout/2, func(_ string, readCount int64) bool { return readCount%period == 0 })
	}
}

func TestUnreadableLogIsGivenUpWhileAMajorityRuns(t *testing.T) {
	runCluster(t, 3, func(c *cluster) {
		c.propose(0, 5)
		c.kill(0)
		c.failReads(func(path string, _ int64) bool {
			return isLogFile(path) && !c.hasDamagedFiles(0) && c.getStatus(0).AppliedIndex == 0
		})
		c.start(0)
		c.checkConverged()
		require.Equal(c.t, 1, c.countRejoins(0))
	})
}

// Wiped peers have no membership from which the survivor could learn that all voters are up.
func TestSoleSurvivorGivesUpADamagedEntry(t *testing.T) {
	runCluster(t, 3, func(c *cluster) {
		c.propose(c.waitHealthy(), 10)
		c.kill(0, 1, 2)
		c.overwriteText(0, ".segment", c.acknowledged[6])
		c.wipeAndStart(1, 2)
		c.start(0)
		require.True(c.t, c.surveyReplicas(1).IsPending)
		c.WaitUntil("a new Raft ID", func() bool { return c.countRejoins(0) == 1 })
		<-time.After(transfer.MaxRepairDelay)
		require.Equal(c.t, getTestIdentity(0), c.surveyReplicas(1).Newest)
	})
}

// The errors outlast LossTimeout, and only the newest segment of each log has the last commands.
func TestLongReadErrorsAtTheEndOfEveryLogDiscardNothing(t *testing.T) {
	runCluster(t, 3, func(c *cluster) {
		c.propose(c.waitHealthy(), 10)
		<-time.After(2 * flushInterval)
		c.propose(c.waitHealthy(), 100)
		c.kill(0, 1, 2)
		endsAt := time.Now().Add(3 * transfer.LossTimeout)
		for index := range 3 {
			segments := c.listFilesWithSuffix(index, ".segment")
			require.Greater(c.t, len(segments), 1)
			c.failReads(func(path string, _ int64) bool { return path == slices.Max(segments) && time.Now().Before(endsAt) })
			c.start(index)
		}
		<-time.After(time.Until(endsAt))
		c.checkConverged()
		require.Zero(c.t, c.countRejoins(0, 1, 2))
	})
}

func TestUnreadableSegmentBeforeTheEndOfEveryLogIsRepaired(t *testing.T) {
	runCluster(t, 3, func(c *cluster) {
		c.propose(c.waitHealthy(), 10)
		<-time.After(2 * flushInterval)
		c.propose(c.waitHealthy(), 300)
		c.kill(0, 1, 2)
		for index := range 3 {
			segments := slices.Sorted(slices.Values(c.listFilesWithSuffix(index, ".segment")))
			c.failReads(func(path string, _ int64) bool { return path == segments[len(segments)-2-index] })
			c.start(index)
		}
		<-time.After(2 * transfer.LossTimeout)
		c.checkConverged()
		require.Zero(c.t, c.countRejoins(0, 1, 2))
	})
}

// The errors end while the replica observes the voters, which run throughout.
func TestFilesAreReadAgainBeforeTheyAreGivenUp(t *testing.T) {
	runCluster(t, 3, func(c *cluster) {
		c.propose(c.waitHealthy(), 10)
		c.kill(0)
		endsAt := time.Now().Add(time.Second)
		c.failReads(func(string, int64) bool { return time.Now().Before(endsAt) })
		c.start(0)
		c.checkConverged()
		require.Zero(c.t, c.countRejoins(0))
	})
}

// startSurvivorWithUnreadableEnd leaves the only copy of the last commands in a segment whose reads fail while isFailing is set.
func (c *cluster) startSurvivorWithUnreadableEnd(isFailing *atomic.Bool) (lastIndex uint64) {
	c.propose(c.waitHealthy(), 10)
	<-time.After(2 * flushInterval)
	c.propose(c.waitHealthy(), 100)
	c.checkConverged()
	lastIndex = c.getStatus(0).AppliedIndex
	c.kill(0, 1, 2)
	c.wipeAndStart(1, 2)
	lastSegment := slices.Max(c.listFilesWithSuffix(0, ".segment"))
	isFailing.Store(true)
	c.failReads(func(path string, _ int64) bool { return path == lastSegment && isFailing.Load() })
	c.start(0)
	<-time.After(3 * transfer.LossTimeout)
	require.Zero(c.t, c.countRejoins(0))
	require.True(c.t, c.surveyReplicas(1).IsPending)
	return lastIndex
}

func TestSoleSurvivorKeepsAnUnreadableEndUntilItsReadsSucceed(t *testing.T) {
	runCluster(t, 3, func(c *cluster) {
		var isFailing atomic.Bool
		lastIndex := c.startSurvivorWithUnreadableEnd(&isFailing)
		isFailing.Store(false)
		c.WaitUntil("the survivor's replica", func() bool { return !c.surveyReplicas(1).IsPending })
		require.GreaterOrEqual(c.t, c.surveyReplicas(1).NewestIndex, lastIndex)
	})
}

func TestOperatorDiscardsAnUnreadableEndAndTheFilesStay(t *testing.T) {
	runCluster(t, 3, func(c *cluster) {
		var isFailing atomic.Bool
		c.startSurvivorWithUnreadableEnd(&isFailing)
		require.Contains(c.t, c.getStatus(0).Waiting, "--discard-lost-rounds")
		segmentCount := len(c.listFilesWithSuffix(0, ".segment"))
		require.NoError(c.t, c.getGroup(0).DiscardUnreadableLog(c.t.Context()))
		c.WaitUntil("the survivor's replica", func() bool { return !c.surveyReplicas(1).IsPending })
		require.Equal(c.t, getTestIdentity(0), c.surveyReplicas(1).Newest)

		require.NoError(c.t, c.getGroup(0).Rebuild(c.t.Context(), NewGeneration(0), nil, func(ReplicaSetStatus) error { return nil }))
		c.waitHealthy()
		c.WaitUntil("the removal of the damaged files", func() bool { return !c.hasDamagedFiles(0) })
		kept := slices.DeleteFunc(listFiles(c.t, c.nodes[0].disk, "/data/replication"), func(path string) bool {
			return !strings.Contains(path, store.SupersededPrefix) || !strings.HasSuffix(path, ".segment")
		})
		require.Len(c.t, kept, segmentCount)
	})
}
