package client

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// resampleInterval is how often one request measures a gateway that was slow.
const resampleInterval = 5 * time.Second

// submitLatencies tracks how long submissions take, so that a client in one
// region does not add a round trip to another. It is safe for concurrent use.
type submitLatencies struct {
	mutex sync.Mutex
	// mean is a moving average over all gateways, and deviation that of the samples' distance from it.
	mean, deviation time.Duration
	recurrence      latencyRecurrence
	gateways        map[*endpoint]gatewayLatency
	// pinned gets the ordered bids.
	pinned atomic.Pointer[endpoint]
}

type gatewayLatency struct {
	// minimum covers the samples since windowStartedAt, and previousMinimum those of the window before.
	// A mean would measure queues too, and under load send all bids to the gateways whose queues happen to be short.
	minimum, previousMinimum  time.Duration
	windowStartedAt, chosenAt time.Time
}

func (g gatewayLatency) getMinimum() time.Duration {
	return min(g.minimum, g.previousMinimum, attemptTimeout)
}

func (l *submitLatencies) getMean() time.Duration {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.mean
}

// estimateHighLatency returns a time that few requests exceed, or firstLatency before the first sample.
func (l *submitLatencies) estimateHighLatency(firstLatency time.Duration) time.Duration {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.mean == 0 {
		return firstLatency
	}
	return l.recurrence.limitEstimate(l.mean+2*l.deviation, firstLatency)
}

func (l *submitLatencies) addSample(gateway *endpoint, sample time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	latency, now := l.gateways[gateway], time.Now()
	if age := now.Sub(latency.windowStartedAt); age >= resampleInterval {
		latency.minimum, latency.previousMinimum, latency.windowStartedAt = sample, sample, now
	} else if age >= resampleInterval/2 {
		latency.minimum, latency.previousMinimum, latency.windowStartedAt = sample, latency.minimum, now
	}
	if latency.chosenAt.IsZero() {
		latency.chosenAt = now
	}
	latency.minimum = min(latency.minimum, sample)
	l.mean = cmp.Or(l.mean, sample)
	l.deviation += ((sample - l.mean).Abs() - l.deviation) / 16
	l.mean, l.gateways[gateway] = l.mean+(sample-l.mean)/16, latency
	l.recurrence.addSample(sample, l.mean+2*l.deviation)
}

// preferNear puts the healthy gateways of the nearest region first. Bids for a farther one would cross the
// link between the regions once more, and no admission window limits what a client sends over it.
func (l *submitLatencies) preferNear(candidates []*endpoint) []*endpoint {
	near, others := splitByDistance(candidates)
	if len(near) > 0 {
		index := slices.Index(near, l.chooseGateway(near))
		near[0], near[index] = near[index], near[0]
	}
	return append(near, others...)
}

// preferPinned is preferNear for ordered bids. A bid whose predecessor is at another gateway waits for that one's commit.
// So the choice stays while its gateway is near and has pending bids, and all hedges go to the same second one.
func (l *submitLatencies) preferPinned(candidates []*endpoint) []*endpoint {
	near, others := splitByDistance(candidates)
	if len(near) == 0 {
		return others
	}
	pinned := l.pinned.Load()
	if !slices.Contains(near, pinned) || pinned.pendingBidCount.Load() == 0 {
		l.pinned.CompareAndSwap(pinned, l.chooseGateway(near))
	}
	slices.SortFunc(near, func(a, b *endpoint) int { return cmp.Compare(a.member.Name, b.member.Name) })
	index := max(slices.Index(near, l.pinned.Load()), 0)
	return slices.Concat(near[index:], near[:index], others)
}

// splitByDistance returns the healthy gateways of the nearest region, and the other candidates.
func splitByDistance(candidates []*endpoint) (near, others []*endpoint) {
	getRoundTrip := func(gateway *endpoint) time.Duration { return cmp.Or(gateway.getRoundTrip(), attemptTimeout) }
	lowest := attemptTimeout
	for _, gateway := range candidates {
		if gateway.isHealthy() {
			lowest = min(lowest, getRoundTrip(gateway))
		}
	}
	for _, gateway := range candidates {
		if gateway.isHealthy() && getRoundTrip(gateway) <= lowest+nearMargin {
			near = append(near, gateway)
		} else {
			others = append(others, gateway)
		}
	}
	return near, others
}

// chooseGateway returns the gateway with the fewest pending bids among those that are fast, have no sample
// yet or are due for one. A gateway is fast if its latency is within nearMargin, or an eighth, of the usual one.
func (l *submitLatencies) chooseGateway(gateways []*endpoint) *endpoint {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	lowest, now := attemptTimeout, time.Now()
	for _, gateway := range gateways {
		if latency, found := l.gateways[gateway]; found {
			lowest = min(lowest, latency.getMinimum())
		}
	}
	// The gateway in use has far more samples, so its minimum alone would keep the others out under load.
	usual := max(lowest, l.mean)
	eligible := slices.DeleteFunc(slices.Clone(gateways), func(gateway *endpoint) bool {
		latency := l.gateways[gateway]
		return latency.getMinimum() > usual+max(nearMargin, usual/8) && now.Sub(latency.chosenAt) < resampleInterval
	})
	rand.Shuffle(len(eligible), func(i, j int) { eligible[i], eligible[j] = eligible[j], eligible[i] })
	chosen := slices.MinFunc(eligible, func(a, b *endpoint) int { return cmp.Compare(a.pendingBidCount.Load(), b.pendingBidCount.Load()) })
	if latency, found := l.gateways[chosen]; found {
		latency.chosenAt = now
		l.gateways[chosen] = latency
	}
	return chosen
}
