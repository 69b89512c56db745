package gateway

import (
	"os"
	"runtime"
	"runtime/debug"
	runtimemetrics "runtime/metrics"
	"sync"

	"github.com/tuvalo-exchange/tuvalo/internal/compute/keypool"
)

// Each collection stops the world twice, and has to wait for opening threads that
// the kernel has preempted. These settings make it rare while memory normally stays under
// 1 GiB. See journal/gateway-latency.md.
const (
	garbagePercent = 500
	memoryLimit    = 800 << 20
)

// tuneRuntime adjusts the Go runtime once per process, and returns the number of opening workers: one per core.
var tuneRuntime = sync.OnceValue(func() int {
	if os.Getenv("GOGC") == "" && os.Getenv("GOMEMLIMIT") == "" {
		debug.SetGCPercent(garbagePercent)
		followLiveMemory(struct{}{})
	}
	return keypool.ReserveCores()
})

// followLiveMemory sets the soft limit now and after each collection. 10,000 connections or a large round
// need most of memoryLimit, and a fixed limit would then make the collector run continuously.
func followLiveMemory(struct{}) {
	samples := []runtimemetrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/stacks:bytes"}}
	runtimemetrics.Read(samples)
	debug.SetMemoryLimit(max(memoryLimit, 2*int64(samples[0].Value.Uint64()+samples[1].Value.Uint64())))
	runtime.AddCleanup(new(*byte), followLiveMemory, struct{}{})
}
