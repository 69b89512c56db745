package client

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"sync"
	"time"
)

// resampleInterval is how often one request measures a gateway that is not near.
const resampleInterval = 5 * time.Second

// submitLatencies tracks how long submissions take, so that a client in one
// region does not add a round trip to another. It is safe for concurrent use.
type submitLatencies struct {
	mutex sync.Mutex
	// mean is a moving average over all gateways.
	mean     time.Duration
	gateways map[*endpoint]gatewayLatency
}

type gatewayLatency struct {
	// minimum covers the samples since windowStartedAt, and previousMinimum those of the window before.
	// A mean would measure queues too, and under load send all bids to the gateways whose queues happen to be short.
	minimum, previousMinimum  time.Duration
	windowStartedAt, chosenAt time.Time
}

// getCost counts the distance twice. A remote leader answers as fast as a local follower that
// forwards to it, but only bids at the follower make the leadership move to the client's region.
func (g gatewayLatency) getCost(gateway *endpoint) time.Duration {
	return min(g.minimum, g.previousMinimum) + gateway.getRoundTrip()
}

func (l *submitLatencies) getMean() time.Duration {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.mean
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
	l.mean, l.gateways[gateway] = l.mean+(sample-l.mean)/16, latency
}

// preferNear moves to the front the healthy gateway with the fewest pending bids among those that
// are near, have no sample yet or are due for one. The other candidates keep their order.
// A gateway is near if its cost is within nearMargin, or an eighth, of the lowest.
func (l *submitLatencies) preferNear(candidates []*endpoint) []*endpoint {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	lowest, now := attemptTimeout, time.Now()
	for _, gateway := range candidates {
		if latency, found := l.gateways[gateway]; found && gateway.isHealthy() {
			lowest = min(lowest, latency.getCost(gateway))
		}
	}
	eligible := slices.DeleteFunc(slices.Clone(candidates), func(gateway *endpoint) bool {
		latency := l.gateways[gateway]
		return !gateway.isHealthy() || (latency.getCost(gateway) > lowest+max(nearMargin, lowest/8) && now.Sub(latency.chosenAt) < resampleInterval)
	})
	if len(eligible) == 0 {
		return candidates
	}
	rand.Shuffle(len(eligible), func(i, j int) { eligible[i], eligible[j] = eligible[j], eligible[i] })
	chosen := slices.MinFunc(eligible, func(a, b *endpoint) int { return cmp.Compare(a.pendingBidCount.Load(), b.pendingBidCount.Load()) })
	if latency, found := l.gateways[chosen]; found {
		latency.chosenAt = now
		l.gateways[chosen] = latency
	}
	index := slices.Index(candidates, chosen)
	return slices.Insert(slices.Delete(candidates, index, index+1), 0, chosen)
}
