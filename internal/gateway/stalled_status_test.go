package gateway_test

import (
	"context"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/devnettest"
)

// The metrics include the status. A call that touched the disk would never return.
func TestMetricsAndStatusDoNotWaitForAHungDisk(t *testing.T) {
	t.Parallel()
	n := startSmallNetwork(t, 1, time.Second)
	var disk sync.RWMutex
	devnettest.StopNodes(n.GetNodes()...)
	for _, node := range n.GetNodes() {
		node.Environment.FS = errorfs.Wrap(node.Environment.FS, errorfs.InjectorFunc(func(errorfs.Op) error {
			disk.RLock()
			defer disk.RUnlock()
			return nil
		}))
	}
	n.StartNodes()
	// From then on, a gateway reads its archive to find overdue proofs.
	const overdueRoundCount = 90
	n.waitForStatus(n.gateways[0], "a round that is 8 s old", func(status *tuvalov1.NodeStatus) bool {
		return status.GetReleasedRound() > status.GetFirstScheduledRound()+overdueRoundCount
	})
	disk.Lock()
	defer disk.Unlock()
	// In these rounds every periodic task reaches the disk, and so does a DKG.
	const stalledRoundCount = 30
	for last := n.Genesis.GetDueRound(time.Now()) + stalledRoundCount; n.Genesis.GetDueRound(time.Now()) < last; {
		for _, node := range n.GetNodes() {
			ctx, cancel := context.WithTimeout(n.ctx, 10*time.Second)
			response, err := http.DefaultClient.Do(requireValue(http.NewRequestWithContext(ctx, http.MethodGet, node.AdminURL+"/metrics", nil))(t))
			require.NoError(t, err, node.Name)
			require.Equal(t, http.StatusOK, response.StatusCode)
			require.NoError(t, response.Body.Close())
			cancel()
		}
	}
}
