package admission

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyLastingSaturationExhaustsTheHeadroom(t *testing.T) {
	const coreCount = 4
	for name, saturated := range map[string]cpuTimes{
		"busy host":        {idle: 0, process: 1, quota: math.Inf(1)},
		"whole quota":      {idle: 60, process: coreCount, quota: coreCount},
		"fractional quota": {idle: 60, process: 3.1, quota: 3.1},
		"half a core":      {idle: 60, process: 0.5, quota: 0.5},
	} {
		var times cpuTimes
		now := time.Now()
		tracker := newHeadroom(coreCount, func() cpuTimes { return times }, now)
		advance := func(duration time.Duration, perSecond cpuTimes) (isExhausted bool) {
			times = cpuTimes{times.idle + duration.Seconds()*perSecond.idle, times.process + duration.Seconds()*perSecond.process, saturated.quota}
			now = now.Add(duration)
			return tracker.isExhausted(now)
		}
		halfIdle := cpuTimes{idle: 2, process: min(coreCount, saturated.quota) / 2}
		for range 10 {
			require.False(t, advance(500*time.Millisecond, saturated), name)
			require.False(t, advance(500*time.Millisecond, halfIdle), name)
		}
		require.True(t, advance(time.Minute, saturated), name)
		require.False(t, advance(500*time.Millisecond, halfIdle), name)
	}
}
