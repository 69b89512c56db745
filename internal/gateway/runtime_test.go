package gateway

import (
	"os"
	"runtime"
	"runtime/debug"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/testing/wait"
)

func TestGarbageTakesNewMemoryGradually(t *testing.T) {
	const liveBytes = 100 << 20
	require.Equal(t, 212, chooseGarbagePercent(liveBytes, 3*liveBytes, time.Second/2), "a sudden load")
	require.Equal(t, maxGarbagePercent, chooseGarbagePercent(liveBytes, 3*liveBytes, time.Minute), "a light load")
	require.Equal(t, maxGarbagePercent, chooseGarbagePercent(liveBytes, 6*liveBytes, time.Second/2), "a grown heap")
	require.Equal(t, minGarbagePercent, chooseGarbagePercent(liveBytes, liveBytes, time.Millisecond), "a growing live heap")
}

func TestMemoryLimitFollowsTheLiveHeap(t *testing.T) {
	if os.Getenv("GOGC")+os.Getenv("GOMEMLIMIT") != "" {
		t.Skip("the environment sets the collector's parameters")
	}
	tuneRuntime()
	waitForLimit := func(description string, isRaised bool) {
		wait.Until(t, wait.NewCheck(description, func() bool {
			runtime.GC()
			return (debug.SetMemoryLimit(-1) >= 2*memoryLimit) == isRaised
		}))
	}
	live := make([]byte, memoryLimit)
	waitForLimit("a raised limit", true)
	runtime.KeepAlive(live)
	waitForLimit("a lowered limit", false)
}
