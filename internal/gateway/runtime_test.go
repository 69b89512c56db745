package gateway

import (
	"os"
	"runtime"
	"runtime/debug"
	"testing"

	"github.com/tuvalo-exchange/tuvalo/internal/testing/wait"
)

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
