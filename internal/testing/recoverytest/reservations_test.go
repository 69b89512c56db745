package recoverytest

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/cli/devnet"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/wait"
	"github.com/tuvalo-exchange/tuvalo/network"
)

func TestRestartOrRestoreOfTheRegistryMarksNoFurtherRounds(t *testing.T) {
	t.Parallel()
	for name, isRestored := range map[string]bool{"restarted": false, "restored": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newRun(t, startCluster(t, 3), "", 1)
			r.waitForReport()
			r.backUpDisks()
			r.waitForReport()
			survivor := r.gateways[0]
			survivor.Stop()
			lost, err := r.submitBid(r.ctx, r.TraderKey, 9000)
			require.NoError(t, err)
			r.waitForRoundsOf(copyDuration)
			for _, gateway := range r.gateways {
				gateway.Kill()
			}
			for _, registry := range r.GetNodes(network.RoleRegistry) {
				registry.Stop()
			}
			r.restartNodes(r.GetNodes(network.RoleGateway, network.RoleRegistry), func(node *devnet.Node) {
				if node.Role == network.RoleGateway && node != survivor {
					r.wipeDisk(node)
				} else if node.Role == network.RoleRegistry && isRestored {
					r.restoreDisk(node, r.backups[0])
				}
			})
			r.recoverGroup(r.gateways, false)
			marked := r.checkInvariants().IncompleteRounds
			require.True(t, marked.Contains(lost.Round), "the marks are %v", marked)
			require.False(t, marked.Contains(lost.Round-3000), "the marks are %v", marked)
		})
	}
}

func TestRestartOfTheRegistryMarksNoFurtherRoundsIfNoGatewaySurvives(t *testing.T) {
	t.Parallel()
	r := newRun(t, startCluster(t, 1), "", 1)
	lost, err := r.submitBid(r.ctx, r.TraderKey, 9000)
	require.NoError(t, err)
	r.waitForReport()
	r.gateways[0].Kill()
	r.wipeDisk(r.gateways[0])
	for _, registry := range r.GetNodes(network.RoleRegistry) {
		registry.Stop()
	}
	r.restartNodes(r.GetNodes(network.RoleGateway, network.RoleRegistry), keepDisk)
	r.recoverGroup(r.gateways, false)
	marked := r.checkInvariants().IncompleteRounds
	require.True(t, marked.Contains(lost.Round), "the marks are %v", marked)
	require.False(t, marked.Contains(lost.Round-3000), "the marks are %v", marked)
}

func TestRollingRestartOfTheRegistryMarksNoFurtherRounds(t *testing.T) {
	t.Parallel()
	r := newRun(t, startCluster(t, 1), "", 1)
	lost, err := r.submitBid(r.ctx, r.TraderKey, 9000)
	require.NoError(t, err)
	r.waitForReport()
	r.gateways[0].Kill()
	for _, registry := range r.GetNodes(network.RoleRegistry)[:2] {
		r.restartNodes([]*devnet.Node{registry}, keepDisk)
		wait.Until(t, func() error { return r.checkMetric(registry, "tuvalo_witnessed_markets", 1) })
	}
	r.restartNodes(r.gateways, r.wipeDisk)
	r.recoverGroup(r.gateways, false)
	marked := r.checkInvariants().IncompleteRounds
	require.True(t, marked.Contains(lost.Round) && !marked.Contains(lost.Round-3000), "the marks are %v", marked)
}

// The registry's restart leaves only the keypers' reservations, and one holder of the lost bid's stays down.
func TestRecoveryMarksARoundThatWasReservedDuringAnOutageOfKeypers(t *testing.T) {
	runWithTolerableOutages(t, func(r *run, failing []*devnet.Node) {
		r.waitForReport()
		for _, keyper := range failing {
			keyper.Kill()
		}
		lost, err := r.submitBid(r.ctx, r.TraderKey, 9000)
		require.NoError(r, err)
		r.gateways[0].Kill()
		r.wipeDisk(r.gateways[0])
		if keypers := r.GetNodes(network.RoleKeyper); len(keypers) > len(failing) {
			keypers[len(failing)].Kill()
		}
		r.restartNodes(append(r.GetNodes(network.RoleGateway, network.RoleRegistry), failing...), keepDisk)
		wait.Until(r, func() error { return r.checkReady(r.GetNodes(network.RoleRegistry)) })
		r.recoverGroup(r.gateways, false)
		marked := r.checkInvariants().IncompleteRounds
		require.True(r, marked.Contains(lost.Round) && !marked.Contains(lost.Round+3000), "the marks are %v", marked)
	})
}
