package priority

import (
	"log/slog"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func getAttributes(t *testing.T) *unix.SchedAttr {
	attributes, err := unix.SchedGetAttr(0, 0)
	assert.NoError(t, err)
	return attributes
}

func TestOnlyTheWorkRunsAtLowPriority(t *testing.T) {
	normal := getAttributes(t)
	if normal.Policy != unix.SCHED_NORMAL {
		t.Skipf("the test was started with scheduling policy %d", normal.Policy)
	}
	for range 50 {
		var lowered, nested *unix.SchedAttr
		RunLow(slog.Default(), func() {
			lowered = getAttributes(t)
			result := make(chan *unix.SchedAttr)
			go func() { result <- getAttributes(t) }()
			nested = <-result
		})
		require.EqualValues(t, unix.SCHED_BATCH, lowered.Policy)
		require.Equal(t, normal, nested)
		require.Equal(t, normal, getAttributes(t))
	}
}

// Both threads run on one core, so other load on it does not change the ratio of their CPU times.
func TestLowPriorityThreadIsNotStarvedByABusyThread(t *testing.T) {
	const busyTime = 300 * time.Millisecond
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(4))
	var allowed, core unix.CPUSet
	require.NoError(t, unix.SchedGetaffinity(0, &allowed))
	core.Set(findCore(&allowed, 0))
	var isDone atomic.Bool
	var busy sync.WaitGroup
	var lowTime time.Duration
	RunLow(slog.Default(), func() {
		assert.NoError(t, unix.SchedSetaffinity(0, &core))
		busy.Go(func() {
			runtime.LockOSThread() // The thread ends with its narrow mask.
			assert.NoError(t, unix.SchedSetaffinity(0, &core))
			for end := readThreadTime() + busyTime; !isDone.Load(); {
				isDone.Store(readThreadTime() >= end)
			}
		})
		for start := readThreadTime(); !isDone.Load(); {
			lowTime = readThreadTime() - start
		}
	})
	busy.Wait()
	require.Greater(t, lowTime, busyTime/2, "CPU time of the thread of low priority while the busy thread had %s", busyTime)
}
