package client

import (
	"runtime"
	"runtime/metrics"
	"time"
)

const (
	// garbagePerKey is allocated after the trigger, mostly by the standard library's AES-GCM.
	garbagePerKey = 2 << 10
	// minCollectionLead before the trigger time, a collection of an ordinary heap still ends in time.
	minCollectionLead = 30 * time.Millisecond
)

// collectAheadOfTrigger brings forward the garbage collection that decrypting keyCount keys would
// otherwise start. In the middle of a round it would stop the client's threads for several milliseconds.
func (o *opening) collectAheadOfTrigger(keyCount int) {
	if time.Until(o.triggerTime) < minCollectionLead {
		return
	}
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/objects:bytes"}, {Name: "/gc/heap/goal:bytes"}}
	metrics.Read(samples)
	if startsCollection(uint64(keyCount)*garbagePerKey, samples[0].Value.Uint64(), samples[1].Value.Uint64(), samples[2].Value.Uint64()) {
		runtime.GC()
	}
}

// startsCollection reports whether allocating addedBytes is likely to start a collection.
// The runtime starts one after 70 to 95% of the way from liveBytes to goalBytes.
func startsCollection(addedBytes, liveBytes, usedBytes, goalBytes uint64) bool {
	return usedBytes+addedBytes > liveBytes+(max(goalBytes, liveBytes)-liveBytes)/10*7
}
