package client

import (
	"cmp"
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const (
	// nearMargin separates the round trips within a region from those between regions.
	nearMargin = 25 * time.Millisecond
	// distanceInterval is the shortest time between two measurements of the gateways' round trips.
	distanceInterval = 20 * time.Second
	// distanceTimeout bounds how long a call waits for the first measurement.
	distanceTimeout = 2 * hedgeDelay
	// roundTripProbeCount is above 1 because a probe may include a handshake or a pause of either process.
	roundTripProbeCount = 3
	// A longer route replaces the estimate after three measurements. Fewer could all meet a queue.
	roundTripSampleCount = 3 * roundTripProbeCount
)

// distanceMeter keeps the client's one estimate of each gateway's round trip, in endpoint.roundTrip. Submissions,
// releases, the scheduling of an opening and the key connections all read it. It measures only on request.
type distanceMeter struct {
	nodes     *endpointPool
	requested chan struct{}
	// nearestKnown is closed nearMargin after the first answer, and allKnown after the first measurement.
	nearestKnown, allKnown chan struct{}
	// rechecksNear is set by a client that opens live rounds with workers. A trader asks for
	// measurements when its uplink is congested, which would make its own region look distant.
	rechecksNear atomic.Bool
}

func newDistanceMeter(nodes *endpointPool) *distanceMeter {
	return &distanceMeter{nodes: nodes, requested: make(chan struct{}, 1), nearestKnown: make(chan struct{}), allKnown: make(chan struct{})}
}

func (m *distanceMeter) requestMeasurement() { wakeup.Signal(m.requested) }

// waitForNearest returns within distanceTimeout.
func (m *distanceMeter) waitForNearest(ctx context.Context) {
	m.requestMeasurement()
	wakeup.Wait(ctx, m.nearestKnown, distanceTimeout)
}

// measureOnRequest runs until ctx ends.
func (m *distanceMeter) measureOnRequest(ctx context.Context) {
	onAnswer := sync.OnceFunc(func() { time.AfterFunc(nearMargin, func() { close(m.nearestKnown) }) })
	onMeasurement := sync.OnceFunc(func() { close(m.allKnown) })
	for isRunning := true; isRunning; isRunning = wakeup.Sleep(ctx, distanceInterval) {
		select {
		case <-ctx.Done():
			return
		case <-m.requested:
		}
		var probes sync.WaitGroup
		for _, gateway := range m.nodes.getMembers(network.RoleGateway) {
			probes.Go(func() { m.probeGateway(ctx, gateway, onAnswer) })
		}
		probes.Wait()
		onMeasurement()
	}
}

// probeGateway times status calls, until one shows that gateway is in the client's region.
func (m *distanceMeter) probeGateway(ctx context.Context, gateway *endpoint, onAnswer func()) {
	if known := gateway.getRoundTrip(); known > 0 && known < nearMargin && !m.rechecksNear.Load() {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, roundTripProbeCount*probeTimeout)
	defer cancel()
	for range roundTripProbeCount {
		sentAt := time.Now()
		if _, err := gateway.fetchStatus(ctx, m.nodes.getChain().ID); err != nil {
			return
		}
		sample := time.Since(sentAt)
		gateway.addRoundTrip(sample)
		if onAnswer(); sample < nearMargin {
			return
		}
	}
}

// getDistance returns the round trip to a gateway in another region, and otherwise 0.
func (m *distanceMeter) getDistance(gateway *endpoint) time.Duration {
	if roundTrip := m.nodes.getEndpoint(gateway.member).getRoundTrip(); roundTrip >= nearMargin {
		return roundTrip
	}
	return 0
}

// putNearFirst moves the candidates that are healthy and among the nearest of gateways to the front.
func putNearFirst(candidates, gateways []*endpoint) []*endpoint {
	lowest := attemptTimeout
	for _, gateway := range gateways {
		lowest = min(lowest, cmp.Or(gateway.getRoundTrip(), lowest))
	}
	var near, others []*endpoint
	for _, node := range candidates {
		if roundTrip := node.getRoundTrip(); node.isHealthy() && roundTrip > 0 && roundTrip <= lowest+nearMargin {
			near = append(near, node)
		} else {
			others = append(others, node)
		}
	}
	return append(near, others...)
}
