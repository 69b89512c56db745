package gateway

import (
	"os"
	"runtime/debug"
	"sync"

	"github.com/tuvalo-exchange/tuvalo/internal/opener/keypool"
)

// Each collection stops the world twice, and has to wait for opening threads that
// the kernel has preempted. These settings make it rare while memory stays under
// 1 GiB. See journal/gateway-latency.md.
const (
	garbagePercent = 500
	memoryLimit    = 800 << 20
)

// tuneRuntime adjusts the Go runtime once per process, and returns the number of opening workers: one per core.
var tuneRuntime = sync.OnceValue(func() int {
	if os.Getenv("GOGC") == "" && os.Getenv("GOMEMLIMIT") == "" {
		debug.SetGCPercent(garbagePercent)
		debug.SetMemoryLimit(memoryLimit)
	}
	return keypool.ReserveCores()
})
