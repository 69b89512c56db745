package admission

import (
	"cmp"
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/compute/cpu"
)

const (
	// Pairings run at a low priority, so a gateway without idle time admits bids faster than it opens them.
	// It therefore keeps minIdleShare of its cores' time idle on average.
	minIdleShare = 0.15
	// maxSaturation is how long the cores may be fully busy, as they are while a round opens.
	maxSaturation = time.Second
	// The kernel counts idle time in units of 10 ms.
	headroomSampleInterval = 50 * time.Millisecond
)

type cpuTimes struct {
	// idle and process are cumulative seconds.
	idle, process float64
	// quota is in cores.
	quota float64
}

// newCPUReader returns a function that reads the process's CPU time and the idle time of the CPUs that it may use.
// If the idle time is unknown, only the process's own use limits the headroom.
func newCPUReader(meter cpu.Meter, coreCount int) func() cpuTimes {
	start := time.Now()
	return func() cpuTimes {
		idle := cmp.Or(meter.ReadIdleSeconds(), float64(coreCount)*time.Since(start).Seconds())
		return cpuTimes{idle: idle, process: meter.ReadProcessTime().Seconds(), quota: meter.ReadQuota()}
	}
}

// headroom tracks whether the cores have had enough idle time.
type headroom struct {
	coreCount int
	readCPU   func() cpuTimes
	sample    cpuTimes
	sampledAt time.Time
	// credit is the idle time per core beyond minIdleShare, in seconds.
	credit float64
}

const maxCredit = minIdleShare * float64(maxSaturation) / float64(time.Second)

func newHeadroom(coreCount int, readCPU func() cpuTimes, now time.Time) *headroom {
	return &headroom{coreCount: coreCount, readCPU: readCPU, sample: readCPU(), sampledAt: now, credit: maxCredit}
}

func (h *headroom) isExhausted(now time.Time) bool {
	if elapsed := now.Sub(h.sampledAt); elapsed >= headroomSampleInterval {
		next := h.readCPU()
		coreCount := min(float64(h.coreCount), next.quota)
		// Under a container's CPU quota, the host has idle time that the process cannot use.
		idle := min(next.idle-h.sample.idle, coreCount*elapsed.Seconds()-(next.process-h.sample.process))
		h.credit = min(max(h.credit+idle/coreCount-minIdleShare*elapsed.Seconds(), -maxCredit), maxCredit)
		h.sample, h.sampledAt = next, now
	}
	return h.credit < 0
}

// getDeficit returns the idle time that was lacking at the last sample, from 0 to 1 of the most that is remembered.
func (h *headroom) getDeficit() float64 { return max(-h.credit, 0) / maxCredit }
