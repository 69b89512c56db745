package client

import (
	"runtime"
	"runtime/metrics"
	"time"
)

const (
	// garbagePerKey is allocated after the trigger, mostly by the standard library's AES-GCM.
	garbagePerKey = 2 << 10
	// A collection that starts minCollectionLead before the trigger time ends in time if it scans at most maxScannedBytes per P.
	minCollectionLead = 50 * time.Millisecond
	maxScannedBytes   = 16 << 20
)

// heapSizes are in bytes. used includes garbage, and scanned is the part of the memory that has pointers.
type heapSizes struct{ live, used, goal, scanned uint64 }

func readHeapSizes() heapSizes {
	samples := []metrics.Sample{
		{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/objects:bytes"}, {Name: "/gc/heap/goal:bytes"}, {Name: "/gc/scan/total:bytes"},
	}
	metrics.Read(samples)
	return heapSizes{samples[0].Value.Uint64(), samples[1].Value.Uint64(), samples[2].Value.Uint64(), samples[3].Value.Uint64()}
}

// needsEarlyCollection reports whether decrypting with keyCount keys is likely to start a
// garbage collection, and whether that could instead run in the time until the trigger.
func (h heapSizes) needsEarlyCollection(keyCount int, untilTrigger time.Duration) bool {
	// The runtime starts a collection after 70 to 95% of the way from the live size to the goal.
	startSize := h.live + (max(h.goal, h.live)-h.live)/10*7
	return h.used+uint64(keyCount)*garbagePerKey > startSize && untilTrigger >= minCollectionLead &&
		h.scanned <= maxScannedBytes*uint64(runtime.GOMAXPROCS(0))
}

// collectAheadOfTrigger brings forward a collection that would otherwise stop the client's threads in the middle of the round.
func (o *opening) collectAheadOfTrigger(keyCount int) {
	if o.isLive && readHeapSizes().needsEarlyCollection(keyCount, time.Until(o.triggerTime)) {
		runtime.GC()
	}
}
