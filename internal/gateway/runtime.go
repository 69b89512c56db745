package gateway

import (
	"os"
	"runtime"
	"runtime/debug"
	runtimemetrics "runtime/metrics"
	"sync"
	"time"
)

// Each collection stops the world twice, and has to wait for opening threads that
// the kernel has preempted. These settings make it rare while memory normally stays under
// 1 GiB. See journal/gateway-latency.md.
const (
	maxGarbagePercent = 500
	memoryLimit       = 800 << 20
)

// In a virtual machine, the first use of memory can cost 4 ms per MiB, which is far more than collecting. After a sudden
// rise in load, the room for garbage therefore grows gradually. See journal/intake-beside-pairings.md.
const (
	minGarbagePercent        = 100
	heapGrowthBytesPerSecond = 24 << 20
)

// tuneRuntime adjusts the garbage collector once per process.
var tuneRuntime = sync.OnceFunc(func() {
	if os.Getenv("GOGC") == "" && os.Getenv("GOMEMLIMIT") == "" {
		followLiveMemory(time.Now())
	}
})

// followLiveMemory sets the collector's parameters now and after each collection. 10,000 connections or
// a large round need most of memoryLimit, and a fixed limit would then make the collector run continuously.
func followLiveMemory(previousCall time.Time) {
	liveBytes := sumMetrics("/gc/heap/live:bytes")
	debug.SetMemoryLimit(max(memoryLimit, 2*(liveBytes+sumMetrics("/memory/classes/heap/stacks:bytes"))))
	mappedBytes := sumMetrics(
		"/memory/classes/heap/objects:bytes", "/memory/classes/heap/unused:bytes", "/memory/classes/heap/free:bytes")
	debug.SetGCPercent(chooseGarbagePercent(liveBytes, mappedBytes, time.Since(previousCall)))
	runtime.AddCleanup(new(*byte), followLiveMemory, time.Now())
}

// chooseGarbagePercent assumes that the next cycle of the collector takes as long as the last.
func chooseGarbagePercent(liveBytes, mappedBytes int64, cycleTime time.Duration) int {
	goalBytes := mappedBytes + int64(heapGrowthBytesPerSecond*cycleTime.Seconds())
	return int(min(max(100*(goalBytes-liveBytes)/max(liveBytes, 1), minGarbagePercent), maxGarbagePercent))
}

func sumMetrics(names ...string) (sum int64) {
	samples := make([]runtimemetrics.Sample, len(names))
	for i, name := range names {
		samples[i].Name = name
	}
	runtimemetrics.Read(samples)
	for _, sample := range samples {
		sum += int64(sample.Value.Uint64())
	}
	return sum
}
