package transport_test

import (
	"bytes"
	"context"
	"sync"
	"testing"

	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/network"
)

func TestOnlyConcurrentSnapshotChunksOpenStripes(t *testing.T) {
	cluster := startCluster(t, network.RoleGateway, network.RoleGateway)
	sender, receiver := cluster.Meshes[0], cluster.Meshes[1]
	initialCount := cluster.CountConnections(0, 1)
	for _, step := range []struct {
		kind                               transport.Kind
		callCount, expectedConnectionCount int
	}{
		{transport.KindSnapshotChunk, 1, 1},
		{transport.KindSnapshotChunk, 1, 1},
		{transport.KindTestBulk, 8, 1},
		{transport.KindSnapshotChunk, 2, 2},
		{transport.KindSnapshotChunk, 8, 4},
	} {
		var calls sync.WaitGroup
		arrived, allArrived := make(chan struct{}, step.callCount), make(chan struct{})
		receiver.HandleCall(step.kind, func(_ context.Context, _ network.Identity, request []byte) ([]byte, error) {
			arrived <- struct{}{}
			<-allArrived
			return request, nil
		})
		for index := range byte(step.callCount) {
			calls.Go(func() {
				if response, err := sender.Call(t.Context(), receiver.GetSelf(), step.kind, []byte{index}); err != nil || !bytes.Equal(response, []byte{index}) {
					t.Errorf("call %d returned %v, %v", index, response, err)
					arrived <- struct{}{}
				}
			})
		}
		for range step.callCount {
			<-arrived
		}
		close(allArrived)
		calls.Wait()
		if count := cluster.CountConnections(0, 1) - initialCount; count != step.expectedConnectionCount {
			t.Fatalf("%d connections after %d calls of %s, expected %d", count, step.callCount, step.kind, step.expectedConnectionCount)
		}
	}
}
