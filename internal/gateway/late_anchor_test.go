package gateway_test

import (
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/registry"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/devnettest"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/faultfs"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/wait"
	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

// The disks of a registry majority stall from before a round's cutoff until after its opening.
func TestRoundThatGetsItsAnchorLateOpensAsUndecided(t *testing.T) {
	t.Parallel()
	n, registries := openSearchNetwork(t)
	var syncMutex sync.RWMutex
	for _, signer := range registries[:2] {
		disk := faultfs.NewCrashFS(1)
		disk.SetHook(func(operation errorfs.Op) error {
			if faultfs.IsSync(operation) && strings.Contains(strings.TrimPrefix(operation.Path, signer.Config.DataDirectory), registry.AnchorSubdirectory) {
				syncMutex.RLock()
				defer syncMutex.RUnlock()
			}
			return nil
		})
		signer.Environment.FS = disk
	}
	n.StartNodes()
	n.client, n.exchange = devnettest.Connect(t, n.Cluster)
	requireValue(n.client.GetLatestRelease(n.ctx))(t)
	openDuringStall := func() (network.Round, proof.AnchorStatus) {
		syncMutex.Lock()
		defer syncMutex.Unlock()
		round := n.Genesis.GetDueRound(time.Now()) + 2
		return round, requireValue(n.exchange.OpenRound(n.ctx, round))(t).AnchorStatus
	}
	var served proof.AnchorStatus
	// On a busy machine a round can close too late for its countersignatures.
	wait.Until(t, wait.NewCheck("a round that is countersigned during the stall", func() bool {
		var round network.Round
		round, served = openDuringStall()
		requireValue(n.client.GetProof(n.ctx, round+4))(t)
		// A round that opens with its anchor has not got it late.
		return served != proof.Anchored && n.hasAnchor(n.gateways[0], round)
	}))
	require.Equal(t, proof.Undecided, served)
}
