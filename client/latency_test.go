package client

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSubmissionsPreferNearGateways(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gateways := []*endpoint{{}, {}, {}}
		delays := []time.Duration{250 * time.Millisecond, 170 * time.Millisecond, 180 * time.Millisecond}
		latencies := submitLatencies{gateways: map[*endpoint]gatewayLatency{}}
		countRequests := func() (counts [3]int) {
			for range 2000 {
				ordered := latencies.preferNear(slices.Clone(gateways))
				if slices.ContainsFunc(gateways, func(gateway *endpoint) bool { return !slices.Contains(ordered, gateway) }) {
					t.Fatal("a candidate was dropped")
				}
				index := slices.Index(gateways, ordered[0])
				latencies.addSample(ordered[0], delays[index])
				counts[index]++
				time.Sleep(10 * time.Millisecond)
			}
			return counts
		}
		if counts := countRequests(); counts[0] > 40 || min(counts[1], counts[2]) < 500 {
			t.Errorf("request counts are %v, expected only samples at the far gateway 0", counts)
		}
		delays[0] = delays[1]
		if counts := countRequests(); counts[0] < 200 {
			t.Errorf("request counts are %v, expected a share at gateway 0, which has become near", counts)
		}
		delays[0] = time.Second
		gateways[1].markFailed()
		gateways[2].markFailed()
		if counts := countRequests(); counts[0] != 2000 {
			t.Errorf("request counts are %v, expected all at the only healthy gateway 0", counts)
		}
	})
}

func TestLocalFollowerIsPreferredToAnEquallyFastRemoteLeader(t *testing.T) {
	follower, leader := &endpoint{}, &endpoint{}
	latencies := submitLatencies{gateways: map[*endpoint]gatewayLatency{}}
	latencies.addSample(follower, 250*time.Millisecond)
	latencies.addSample(leader, 245*time.Millisecond)
	follower.addRoundTrip(2 * time.Millisecond)
	follower.addRoundTrip(200 * time.Millisecond)
	leader.addRoundTrip(80 * time.Millisecond)
	for range 100 {
		require.Same(t, follower, latencies.preferNear([]*endpoint{leader, follower})[0])
	}
}

func TestQueuesDoNotMakeAGatewayFar(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		busy, recovered := &endpoint{}, &endpoint{}
		latencies := submitLatencies{gateways: map[*endpoint]gatewayLatency{}}
		latencies.addSample(busy, 10*time.Millisecond)
		latencies.addSample(recovered, 10*time.Millisecond)
		for range 50 {
			latencies.addSample(recovered, 300*time.Millisecond)
		}
		busy.pendingBidCount.Store(100)
		for range 20 {
			if latencies.preferNear([]*endpoint{busy, recovered})[0] != recovered {
				t.Fatal("the gateway with 100 pending bids is first, expected the one with none")
			}
		}
	})
}

func TestBusyGatewayDoesNotKeepAnEqualOneOut(t *testing.T) {
	busy, idle := &endpoint{}, &endpoint{}
	latencies := submitLatencies{gateways: map[*endpoint]gatewayLatency{}}
	latencies.addSample(idle, 500*time.Millisecond)
	latencies.addSample(busy, 100*time.Millisecond)
	for range 50 {
		latencies.addSample(busy, 500*time.Millisecond)
	}
	busy.pendingBidCount.Store(100)
	require.Same(t, idle, latencies.preferNear([]*endpoint{busy, idle})[0])
}

func TestOverloadSendsNoBidToAnotherRegion(t *testing.T) {
	near, far := &endpoint{}, &endpoint{}
	latencies := submitLatencies{gateways: map[*endpoint]gatewayLatency{}}
	near.addRoundTrip(2 * time.Millisecond)
	far.addRoundTrip(80 * time.Millisecond)
	latencies.addSample(near, time.Second)
	near.pendingBidCount.Store(1000)
	require.Same(t, near, latencies.preferNear([]*endpoint{far, near})[0])
	near.markFailed()
	require.Same(t, far, latencies.preferNear([]*endpoint{far, near})[0])
}

func TestReleasesAreReadFromNearGatewaysFirst(t *testing.T) {
	far, near, failed, keyper := &endpoint{}, &endpoint{}, &endpoint{}, &endpoint{}
	far.addRoundTrip(80 * time.Millisecond)
	near.addRoundTrip(2 * time.Millisecond)
	failed.addRoundTrip(time.Millisecond)
	failed.markFailed()
	ordered := putNearFirst([]*endpoint{far, near, keyper, failed}, []*endpoint{failed, near, far})
	if !slices.Equal(ordered, []*endpoint{near, far, keyper, failed}) {
		t.Fatal("the order is not near gateway, far gateway, keyper, failed gateway")
	}
}

func TestDeniedHedgeStillFailsOverAfterAnError(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		nodes := []*endpoint{{}, {}}
		plan, start := callPlan{listNodes: func() []*endpoint { return nodes }, allowHedge: func() bool { return false }}, time.Now()
		elapsed, err := callNodes(t.Context(), &Client{lifetime: t.Context()}, plan, func(ctx context.Context, node *endpoint) (time.Duration, error) {
			if node == nodes[0] {
				<-ctx.Done()
			}
			return time.Since(start), ctx.Err()
		})
		if err != nil || elapsed != attemptTimeout {
			t.Fatalf("the second node answered after %s with %v, expected after the first attempt's timeout of %s", elapsed, err, attemptTimeout)
		}
	})
}
