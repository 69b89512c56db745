package client

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const (
	// maxWindowValues fit TCP's initial congestion window of ten packets at an MTU of 1,500.
	maxWindowValues = 64
	// keyConnectionCount initial windows hold the values that 8 cores compute in 40 ms, which is their share of 14,000 bids.
	keyConnectionCount = 32
	// keyConnectionInterval is below the idle timeout of the transport, and of common proxies.
	keyConnectionInterval = 20 * time.Second
)

// keyConnections holds additional connections to each distant gateway, for the pairing values of live rounds.
//
// A connection is idle between rounds, so TCP resets its congestion window, and the gateway can send only ten packets
// before it waits for a round trip. No socket option prevents that, but each connection has a window of its own.
type keyConnections struct {
	// requested is signalled by live rounds that need workers. A client that opens none has no such connections.
	requested chan struct{}
	// rotations maps the network.Member of a connected distant gateway to its *connectionRotation.
	rotations sync.Map
}

// connectionRotation has one endpoint per connection to a gateway.
type connectionRotation struct {
	endpoints    []*endpoint
	requestCount atomic.Uint32
}

func (r *connectionRotation) getNextEndpoint() *endpoint {
	return r.endpoints[r.requestCount.Add(1)%uint32(len(r.endpoints))]
}

// getRotation returns nil unless the round is urgent, gateway is distant and all its connections are established.
func (o *opening) getRotation(gateway *endpoint) *connectionRotation {
	if !o.isUrgent() {
		return nil
	}
	value, _ := o.exchange.client.keyConnections.rotations.Load(gateway.member)
	rotation, _ := value.(*connectionRotation)
	return rotation
}

// maintainKeyConnections keeps the connections open from the first such round until ctx ends.
func (c *Client) maintainKeyConnections(ctx context.Context) {
	select {
	case <-ctx.Done():
		return
	case <-c.keyConnections.requested:
	}
	c.distances.rechecksNear.Store(true)
	pools := make([]*endpointPool, keyConnectionCount)
	for index := range pools {
		pools[index] = newEndpointPool(c.GetChain, c.options)
	}
	for isRunning := true; isRunning; isRunning = wakeup.Sleep(ctx, keyConnectionInterval) {
		c.distances.requestMeasurement()
		wakeup.Wait(ctx, c.distances.allKnown, keyConnectionInterval)
		var probes sync.WaitGroup
		for _, gateway := range c.nodes.getMembers(network.RoleGateway) {
			if c.distances.getDistance(gateway) == 0 {
				c.keyConnections.rotations.Delete(gateway.member)
				continue
			}
			probes.Go(func() { c.keyConnections.connectGateway(ctx, gateway, c.GetChain().ID, pools) })
		}
		probes.Wait()
	}
	for _, pool := range pools {
		pool.httpClient.CloseIdleConnections()
	}
}

// connectGateway sends a distant gateway one request through each of pools, so that no round waits for a handshake.
func (k *keyConnections) connectGateway(ctx context.Context, gateway *endpoint, networkID network.Hash, pools []*endpointPool) {
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	var probes errgroup.Group
	rotation := &connectionRotation{}
	for _, pool := range pools {
		connection := pool.getEndpoint(gateway.member)
		rotation.endpoints = append(rotation.endpoints, connection)
		probes.Go(func() error {
			_, err := connection.fetchStatus(ctx, networkID)
			return err
		})
	}
	if probes.Wait() != nil {
		k.rotations.Delete(gateway.member)
		return
	}
	k.rotations.LoadOrStore(gateway.member, rotation)
}

// requestValues calls request concurrently for every maxWindowValues of indexes, each on the next connection, and concatenates the values.
func (r *connectionRotation) requestValues(ctx context.Context, indexes []uint32,
	request func(context.Context, *endpoint, []uint32) ([]byte, error),
) ([]byte, error) {
	requests, ctx := errgroup.WithContext(ctx)
	chunks := slices.Collect(slices.Chunk(indexes, maxWindowValues))
	values := make([][]byte, len(chunks))
	for index, chunk := range chunks {
		connection := r.getNextEndpoint()
		requests.Go(func() (err error) {
			values[index], err = request(ctx, connection, chunk)
			return err
		})
	}
	if err := requests.Wait(); err != nil {
		return nil, err
	}
	return slices.Concat(values...), nil
}
