package gateway_test

import (
	"context"
	"math"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/internal/cli/devnet"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/devnettest"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/wait"
	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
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

func TestGaugesShowAHungDiskOfARegistryNode(t *testing.T) {
	t.Parallel()
	n := devnettest.OpenInProcess(t.Context(), t, devnet.Options{KeyperCount: 1, RegistryCount: 3, GatewayCount: 1, Period: 200 * time.Millisecond})
	hung, gateway := n.GetNodes(network.RoleRegistry)[0], n.GetNodes(network.RoleGateway)[0]
	var disk sync.RWMutex
	hung.Environment.FS = errorfs.Wrap(hung.Environment.FS, errorfs.InjectorFunc(func(errorfs.Op) error {
		disk.RLock()
		defer disk.RUnlock()
		return nil
	}))
	n.StartNodes()
	roster := n.Genesis.Roster
	waitForGauges := func(t *testing.T, failedCount int) {
		t.Run("spare signers", func(t *testing.T) {
			wait.Until(t, wait.NewCheck("the number of signers", func() bool {
				spareCount := devnettest.RequireRuntimeMetric(t, gateway.Server.Runtime, "tuvalo_gateway_spare_anchor_signers")
				return spareCount == float64(len(roster.Registries)-failedCount-proof.GetAnchorThreshold(&roster))
			}))
		})
		t.Run("free bytes", func(t *testing.T) {
			wait.Until(t, wait.NewCheck("a value only from a working disk", func() bool {
				return math.IsNaN(devnettest.RequireRuntimeMetric(t, hung.Server.Runtime, "tuvalo_disk_available_bytes")) == (failedCount > 0)
			}))
		})
	}
	wait.Until(t, wait.NewCheck("an anchor", func() bool {
		return devnettest.RequireRuntimeMetric(t, gateway.Server.Runtime, "tuvalo_gateway_anchors_total") > 0
	}))
	waitForGauges(t, 0)
	disk.Lock()
	waitForGauges(t, 1)
	disk.Unlock()
	waitForGauges(t, 0)
}
