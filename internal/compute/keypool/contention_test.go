//go:build linux

package keypool

import (
	"log/slog"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestStarvedThreadsAreTakenOutOfUseAndReturn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const threadCount = 8
		pool := New(threadCount)
		go pool.RunAtLowPriority(t.Context(), slog.New(slog.DiscardHandler))
		// Virtual time passes only while a task sleeps, so exactly those tasks count as starved.
		countThreads := func() int {
			var runningCount atomic.Int64
			gate := make(chan struct{})
			job := pool.StartJob(t.Context(), Priority{}, 2*threadCount, func(int) {
				runningCount.Add(1)
				<-gate
			})
			synctest.Wait()
			count := int(runningCount.Load())
			close(gate)
			require.NoError(t, job.Wait())
			return count
		}
		require.Equal(t, threadCount, countThreads())
		require.NoError(t, pool.StartJob(t.Context(), Priority{}, 2*threadCount, func(int) { time.Sleep(time.Minute) }).Wait())
		require.Equal(t, 1, countThreads())
		require.Equal(t, threadCount, countThreads())
	})
}
