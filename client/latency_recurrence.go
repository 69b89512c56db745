package client

import "time"

// estimateLifetime is how long a latency estimate holds after the last sample that has reached half of it.
const estimateLifetime = 3 * time.Second

// latencyRecurrence tells a latency that recurs, as that of a slow link, from that of a past fault.
// A moving average cannot, because it decays with each request and not with time. The TypeScript SDK's HighLatency has the same rule.
type latencyRecurrence struct {
	// A burst is a run of overlapping requests, all of which one fault can delay. These are the highest samples of the last two.
	burstPeak, previousBurstPeak time.Duration
	sampledAt, confirmedAt       time.Time
}

// addSample takes the latency of a request that has just ended, and the estimate that includes it.
func (r *latencyRecurrence) addSample(sample, estimate time.Duration) {
	now := time.Now()
	if now.Sub(r.sampledAt) >= sample {
		r.burstPeak, r.previousBurstPeak = 0, r.burstPeak
	}
	r.burstPeak, r.sampledAt = max(r.burstPeak, sample), now
	if 2*sample >= estimate {
		r.confirmedAt = now
	}
}

// limitEstimate lowers an outdated estimate to twice the latency that both of the last bursts have had, but not below firstLatency.
func (r *latencyRecurrence) limitEstimate(estimate, firstLatency time.Duration) time.Duration {
	if time.Since(r.confirmedAt) < estimateLifetime {
		return estimate
	}
	return min(estimate, max(firstLatency, 2*min(r.burstPeak, r.previousBurstPeak)))
}
