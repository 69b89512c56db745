package client

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/testing/knownbug"
)

// The durations in this file are in synctest's fake time.

func TestDroppedConnectionIsLeftSoonAfterABurst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		link := startDroppableLink(t)
		require.NoError(t, link.upload("gateway", 0))
		link.generation.Add(1)
		droppedAt := time.Now()
		require.Error(t, link.upload("gateway", 256<<10))
		silence := time.Since(droppedAt)
		require.LessOrEqual(t, silence, pingInterval+maxPingTimeout)
		knownbug.ExpectFailure(t, "the client cannot tell a dead connection from the queue of its upload", func(t require.TestingT) {
			require.Less(t, silence, 3*time.Second)
		})
	})
}

// A proxy answers pings itself, so its lost requests close no connection.
func TestUploadThatIsLostAtEveryGatewayIsRepeatedSoon(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gateways := []*endpoint{{}, {}, {}}
		plan := callPlan{listNodes: func() []*endpoint { return gateways }, isUpload: true, allowHedge: func() bool { return true }}
		var lostRequests sync.Map
		start := time.Now()
		elapsed, err := callNodes(t.Context(), &Client{lifetime: t.Context()}, plan, func(ctx context.Context, gateway *endpoint) (time.Duration, error) {
			if _, isRepeated := lostRequests.LoadOrStore(gateway, true); !isRepeated {
				<-ctx.Done()
			}
			return time.Since(start), ctx.Err()
		})
		require.NoError(t, err)
		knownbug.ExpectFailure(t, "no gateway is asked again before its attempt has timed out", func(t require.TestingT) {
			require.Less(t, elapsed, 3*time.Second)
		})
	})
}
