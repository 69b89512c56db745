// Package garbage runs a garbage collection before a round's trigger, if it would otherwise fall into the opening.
//
// A collection stops every thread of the process, and has to wait for those that the kernel has preempted.
package garbage

import (
	"runtime"
	"runtime/metrics"
	"time"
)

const (
	// garbagePerKey is allocated during an opening: in a client mostly by the standard library's AES-GCM, and in a gateway by its intake.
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

// needsEarlyCollection reports whether an opening of keyCount keys is likely to start a
// garbage collection, and whether that could instead run in the time until the trigger.
func (h heapSizes) needsEarlyCollection(keyCount int, untilTrigger time.Duration) bool {
	// The runtime starts a collection after 70 to 95% of the way from the live size to the goal.
	startSize := h.live + (max(h.goal, h.live)-h.live)/10*7
	return h.used+uint64(keyCount)*garbagePerKey > startSize && untilTrigger >= minCollectionLead &&
		h.scanned <= maxScannedBytes*uint64(runtime.GOMAXPROCS(0))
}

// CollectAheadOfTrigger brings forward a collection that is likely to start while a round of keyCount keys is being opened.
func CollectAheadOfTrigger(keyCount int, triggerTime time.Time) {
	if readHeapSizes().needsEarlyCollection(keyCount, time.Until(triggerTime)) {
		runtime.GC()
	}
}
