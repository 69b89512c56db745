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

// startStallingNetwork gives every node a crashable disk. While syncMutex is locked, two of three registry nodes sync no countersignature.
func startStallingNetwork(t *testing.T, syncMutex *sync.RWMutex) (n *fixture, disks map[*devnettest.InProcessNode]*faultfs.CrashFS) {
	n, registries := openSearchNetwork(t)
	disks = map[*devnettest.InProcessNode]*faultfs.CrashFS{}
	for _, member := range n.GetNodes(network.RoleRegistry, network.RoleGateway) {
		disks[member] = faultfs.NewCrashFS(1)
		member.Environment.FS = disks[member]
	}
	for _, signer := range registries[:2] {
		disks[signer].SetHook(func(operation errorfs.Op) error {
			if faultfs.IsSync(operation) && strings.Contains(strings.TrimPrefix(operation.Path, signer.Config.DataDirectory), registry.AnchorSubdirectory) {
				syncMutex.RLock()
				defer syncMutex.RUnlock()
			}
			return nil
		})
	}
	n.StartNodes()
	n.client, n.exchange = devnettest.Connect(t, n.Cluster)
	requireValue(n.client.GetLatestRelease(n.ctx))(t)
	return n, disks
}

// The gateway fetches all countersignatures from the one registry node that syncs, and serves the anchor once it has committed it.
func TestAnchorThatIsServedDuringAStallOfTheRegistryIsCommitted(t *testing.T) {
	t.Parallel()
	var syncMutex sync.RWMutex
	n, disks := startStallingNetwork(t, &syncMutex)
	gateway, holder := n.gateways[0], n.GetNodes(network.RoleRegistry)[2]
	syncMutex.Lock()
	endStall := sync.OnceFunc(syncMutex.Unlock)
	defer endStall()
	var round network.Round
	wait.Until(t, wait.NewCheck("an anchor during the stall", func() bool {
		round = n.getUnsignedRound()
		// Slow syncs after the round's close put the power loss before the commit, if the anchor is served without it.
		triggerTime := n.Genesis.GetTriggerTime(round)
		disks[gateway].SetHook(func(operation errorfs.Op) error {
			if faultfs.IsSync(operation) && time.Now().After(triggerTime) {
				time.Sleep(200 * time.Millisecond)
			}
			return nil
		})
		// On a busy machine a round can close too late for its countersignatures.
		return wait.Poll(time.Until(n.Genesis.GetTriggerTime(round+6)), wait.NewCheck("the anchor", func() bool {
			return n.fetchSummary(gateway, round).GetAnchor() != nil
		})) == nil
	}))
	slowDisk := disks[gateway]
	for member, disk := range disks {
		disks[member] = disk.LosePowerKeeping(0)
	}
	slowDisk.SetHook(nil)
	require.Equal(t, proof.Anchored, requireValue(n.exchange.OpenRound(n.ctx, round))(t).AnchorStatus)

	endStall()
	devnettest.StopNodes(n.GetNodes()...)
	require.NoError(t, disks[holder].RemoveAll(getAnchorPath(holder)))
	for member, disk := range disks {
		member.Environment.FS = disk
	}
	n.StartNodes()
	require.Equal(t, statusAnchored, n.fetchAnchorStatus(gateway, round))
}

// The disks of a registry majority stall from before a round's cutoff until after its opening.
func TestRoundThatGetsItsAnchorLateOpensAsUndecided(t *testing.T) {
	t.Parallel()
	var syncMutex sync.RWMutex
	n, disks := startStallingNetwork(t, &syncMutex)
	openDuringStall := func() (network.Round, proof.AnchorStatus) {
		syncMutex.Lock()
		defer syncMutex.Unlock()
		round := n.Genesis.GetDueRound(time.Now()) + 2
		// The gateway fetches the anchor from the third node, and must be too slow to commit it before the opening.
		disk, slowFrom := disks[n.gateways[0]], n.Genesis.GetTriggerTime(round).Add(-150*time.Millisecond)
		disk.SetHook(func(operation errorfs.Op) error {
			if faultfs.IsSync(operation) && time.Now().After(slowFrom) {
				time.Sleep(500 * time.Millisecond)
			}
			return nil
		})
		defer disk.SetHook(nil)
		return round, requireValue(n.exchange.OpenRound(n.ctx, round))(t).AnchorStatus
	}
	var served proof.AnchorStatus
	// On a busy machine a round can close too late for its countersignatures.
	wait.Until(t, wait.NewCheck("a round that is countersigned during the stall", func() bool {
		var round network.Round
		round, served = openDuringStall()
		requireValue(n.client.GetProof(n.ctx, round+4))(t)
		// The gateway may fetch and commit the anchor before the release. Such a round has not got it late.
		return served != proof.Anchored && n.hasAnchor(n.gateways[0], round)
	}))
	require.Equal(t, proof.Undecided, served)
}
