package anchor

import (
	"cmp"
	"slices"
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/protocol/trigger"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const (
	// ClockQueryInterval is how often a gateway queries the registry's clocks.
	ClockQueryInterval = time.Second
	// keptSampleCount queries take part in the estimate, so that a delayed one does not move the cutoff.
	keptSampleCount = 4
)

// Cutoff estimates which rounds are past their cutoff, from the registry's clocks and the local
// monotonic clock. A wrong estimate costs an anchor or some bidding time, never a promise.
// The zero value has no estimate.
type Cutoff struct{ samples []trigger.Sample }

// AddQuery updates the estimate with a finished query.
func (c *Cutoff) AddQuery(query *trigger.ClockQuery) {
	if sample, found := query.FindNearestSample(); found {
		c.samples = append(c.samples[max(len(c.samples)-keptSampleCount+1, 0):], sample)
	}
}

// EstimateTime returns the registry's time at uptime.
func (c *Cutoff) EstimateTime(uptime time.Duration) (now time.Time, found bool) {
	if len(c.samples) == 0 {
		return time.Time{}, false
	}
	best := slices.MinFunc(c.samples, func(a, b trigger.Sample) int { return cmp.Compare(a.GetRoundTrip(), b.GetRoundTrip()) })
	// The clock was read before its answer arrived, so this is a lower bound. Adding half of the round trip
	// would refuse bids before the published cutoff whenever the request is slower than the answer.
	return best.Wall.Add(uptime - best.Received), true
}

// IsOverdue reports whether the trigger time of round has certainly passed at uptime.
func (c *Cutoff) IsOverdue(genesis *network.Genesis, round network.Round, uptime time.Duration) bool {
	now, hasEstimate := c.EstimateTime(uptime)
	return hasEstimate && now.Sub(genesis.GetTriggerTime(round)) > trigger.ClockTolerance
}

// FindLastRound returns the highest round that should be closed at uptime, and
// the time until the next cutoff. The caller also asks again after each trigger.
func (c *Cutoff) FindLastRound(genesis *network.Genesis, margin time.Duration, triggered network.Round, uptime time.Duration) (last network.Round, wait time.Duration) {
	now, hasEstimate := c.EstimateTime(uptime)
	// Without a trigger, only the first round of a new network can be ahead.
	if margin == 0 || !hasEstimate || triggered == 0 && genesis.GetDueRound(now) > 1 {
		return triggered, ClockQueryInterval
	}
	horizon := now.Add(margin)
	last = max(genesis.GetDueRound(horizon), triggered)
	// Whatever the estimate, no round closes more than the margin and one period beyond the trigger.
	if limit := min(triggered+1+network.Round(margin/genesis.GetPeriod()), genesis.GetMaxRound()); last >= limit {
		return limit, ClockQueryInterval
	}
	return last, min(genesis.GetTriggerTime(last+1).Sub(horizon), ClockQueryInterval)
}
