package recoverytest

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/client"
	"github.com/tuvalo-exchange/tuvalo/internal/cli/devnet"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/devnettest"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/wait"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// TestSeedsWithLostRegistryDisks is TestSeeds for faults that hit the registry and the gateways together.
func TestSeedsWithLostRegistryDisks(t *testing.T) {
	t.Parallel()
	registryFaults := []struct {
		name   string
		inject func(*run)
	}{
		{"the registry starts alone from a backup", (*run).startRestoredRegistryAlone},
		{"a minority of the registry is wiped", func(r *run) { r.wipeRegistryNodes(false) }},
		{"a majority of the registry is wiped", func(r *run) { r.wipeRegistryNodes(true) }},
	}
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			options := devnet.Options{KeyperCount: 1, RegistryCount: 5 - 2*int(seed%2), EpochDuration: time.Hour}
			r := newRun(t, devnettest.Start(t, options), "", seed)
			for _, index := range r.random.Perm(len(registryFaults)) {
				r.Log(registryFaults[index].name)
				r.runStep(registryFaults[index].inject)
			}
			r.checkPlaintexts()
		})
	}
}

// stopAndDamageGateways restores all gateways or wipes a majority. They stay down.
func (r *run) stopAndDamageGateways() {
	nodes, backup := r.shuffleGateways(), r.drawBackup()
	killNodes(nodes...)
	restoresAll := r.random.IntN(2) == 0
	r.Log("all gateways are restored:", restoresAll)
	for index, node := range nodes {
		if restoresAll {
			r.restoreDisk(node, backup)
		} else if index > 0 {
			r.wipeDisk(node)
		}
	}
}

// recoverGateways enrols the trader again, because a recovery revokes it if both groups have lost a revocation.
func (r *run) recoverGateways() {
	r.recoverGroup(r.gateways, false)
	require.NoError(r, r.exchange.EnrollTraders(r.ctx, client.Trader{Identity: getIdentity(r.TraderKey)}))
}

func (r *run) startRestoredRegistryAlone() {
	registries, keypers := r.GetNodes(network.RoleRegistry), r.GetNodes(network.RoleKeyper)
	r.stopAndDamageGateways()
	killNodes(registries...)
	keypers[0].Stop()
	r.restartNodes(registries, func(node *devnet.Node) { r.restoreDisk(node, r.backups[0]) })
	r.waitForRoundsOf(copyDuration)
	r.restartNodes(slices.Concat(r.gateways, keypers), keepDisk)
	r.recoverGateways()
}

func (r *run) wipeRegistryNodes(isMajority bool) {
	registries := r.GetNodes(network.RoleRegistry)
	r.random.Shuffle(len(registries), func(i, j int) { registries[i], registries[j] = registries[j], registries[i] })
	wipedCount := len(registries) / 2
	if isMajority {
		wipedCount += 1 + r.random.IntN(len(registries)-wipedCount)
	}
	r.stopAndDamageGateways()
	r.restartNodes(registries[:wipedCount], r.wipeDisk)
	r.restartNodes(r.gateways, keepDisk)
	stopOperators := r.startOperators(registries, false)
	defer stopOperators()
	wait.Until(r, func() error { return r.checkReady(registries) })
	r.recoverGateways()
}
