package client

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1/tuvalov1connect"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/network"
)

func TestRoundTripFollowsALongerRoute(t *testing.T) {
	const oldRoundTrip, newRoundTrip = 2 * nearMargin, 6 * nearMargin
	gateway := &endpoint{}
	gateway.addRoundTrip(oldRoundTrip)
	for range time.Hour / distanceInterval {
		gateway.addRoundTrip(newRoundTrip)
	}
	require.Equal(t, newRoundTrip, gateway.getRoundTrip())
}

// delayedNode answers a status call after roundTrip.
type delayedNode struct {
	tuvalov1connect.NodeServiceClient
	roundTrip time.Duration
}

func (n *delayedNode) GetStatus(ctx context.Context, _ *connect.Request[tuvalov1.GetStatusRequest]) (*connect.Response[tuvalov1.GetStatusResponse], error) {
	wakeup.Sleep(ctx, n.roundTrip)
	status := &tuvalov1.NodeStatus{NetworkId: new(network.Hash)[:], Identity: new(network.Identity)[:]}
	return connect.NewResponse(&tuvalov1.GetStatusResponse{Status: status}), nil
}

func TestANearGatewayBecomesDistantAfterThreeMeasurements(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const near, distant = 2 * time.Millisecond, 80 * time.Millisecond
		node := &delayedNode{}
		meter, gateway := newDistanceMeter(&endpointPool{getChain: func() *network.Chain { return &network.Chain{} }}), &endpoint{node: node}
		measureRoundTrip := func(roundTrip time.Duration, count int) time.Duration {
			node.roundTrip = roundTrip
			for range count {
				meter.probeGateway(t.Context(), gateway, func() {})
			}
			return gateway.getRoundTrip()
		}
		require.Equal(t, near, measureRoundTrip(near, 1))
		require.Equal(t, near, measureRoundTrip(distant, 10), "a trader's congested uplink")
		meter.rechecksNear.Store(true)
		require.Equal(t, near, measureRoundTrip(distant, 2), "a queue")
		require.Equal(t, distant, measureRoundTrip(distant, 1))
		require.Equal(t, near, measureRoundTrip(near, 1))
	})
}
