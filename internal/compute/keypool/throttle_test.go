package keypool

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPoolLeavesCoresToABusyProcess(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const coreCount, taskTime = 8, 2 * time.Millisecond
		var cpuTime, runningCount atomic.Int64
		pool := NewThrottled(coreCount, func() time.Duration { return time.Duration(cpuTime.Load()) })
		go pool.Run(t.Context())
		// startAfterPause returns a job of about half a second on all cores.
		startAfterPause := func(pause time.Duration, busyCoreCount float64) *Job {
			time.Sleep(pause)
			cpuTime.Add(int64(busyCoreCount * float64(pause)))
			return pool.StartJob(t.Context(), Priority{}, 2000, func(int) {
				runningCount.Add(1)
				time.Sleep(taskTime)
				cpuTime.Add(int64(taskTime))
				runningCount.Add(-1)
			})
		}
		countThreads := func() int {
			synctest.Wait()
			return int(runningCount.Load())
		}

		for _, step := range []struct {
			busyCoreCount       float64
			expectedThreadCount int
		}{{0, 8}, {1, 8}, {2.5, 3}, {0.5, 8}, {8, 1}} {
			job := startAfterPause(time.Second, step.busyCoreCount)
			require.Equal(t, step.expectedThreadCount, countThreads(), "%g busy cores", step.busyCoreCount)
			time.Sleep(maxThrottleTime + taskTime)
			require.Equal(t, coreCount, countThreads(), "a backlog uses every core")
			require.NoError(t, job.Wait())
		}

		job := startAfterPause(minIdleTime/2, coreCount)
		require.Equal(t, coreCount, countThreads(), "a short pause does not end a backlog")
		require.NoError(t, job.Wait())
	})
}
