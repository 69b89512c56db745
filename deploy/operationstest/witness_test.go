package operationstest_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/network"
)

// Only one registry node has failed at any time.
func TestRevocationSurvivesRegistryNodesThatAreWipedInTurn(t *testing.T) {
	t.Parallel()
	d := newDeployment(t)
	nodes := d.foundNetwork(countNodes(3, 1))
	gateway, revoked := nodes[network.RoleGateway][0], d.runCommand("key generate revoked.key")
	d.runCommand("trader enroll %s --key exchange.key %s", revoked, networkFlags)
	restoreBackup := d.backUpNodes(gateway)
	d.runCommand("trader revoke %s --key exchange.key %s", revoked, networkFlags)
	d.requireBid(d.submitBid("lost"), "lost", "")
	gateway.Stop()
	for _, registry := range nodes[network.RoleRegistry] {
		d.wipeNodes(registry)
		d.startNodes(registry)
		d.waitForVote(registry)
	}
	restoreBackup()
	d.submitBid("new")
	require.NotContains(t, string(d.runCommand("trader list --key exchange.key %s", networkFlags)), string(bytes.TrimSpace(revoked)))
}

// The wiped node and the one that was down are a majority, and neither has heard of the lost bid.
func TestWipedRegistryNodeDoesNotWitnessARestoreAsCurrent(t *testing.T) {
	t.Parallel()
	d := newDeployment(t)
	nodes := d.foundNetwork(countNodes(3, 1))
	gateway, registries := nodes[network.RoleGateway][0], nodes[network.RoleRegistry]
	absent, wiped, intact := registries[0], registries[1], registries[2]
	absent.Stop()
	restoreBackup := d.backUpNodes(gateway)
	round := d.submitBid("lost")
	d.requireBid(round, "lost", "")
	gateway.Stop()
	intact.Stop()
	d.wipeNodes(wiped)
	d.startNodes(absent, wiped)
	restoreBackup()
	// A gateway that does not wait for the intact node elects itself within this time.
	time.Sleep(5 * time.Second)
	d.startNodes(intact)
	d.requireFailure("may be incomplete", "round open %d --key exchange.key %s", round, networkFlags)
}

// The keyper runs throughout.
func TestRestoreOfTheGatewaysAndTheRegistryIsDetected(t *testing.T) {
	t.Parallel()
	d := newDeployment(t)
	nodes := d.foundNetwork(countNodes(1, 1))
	restoreBackups := d.backUpNodes(nodes[network.RoleRegistry][0], nodes[network.RoleGateway][0])
	round := d.submitBid("lost")
	d.runCommand("round get %d %s", round+20, networkFlags)
	restoreBackups()
	d.requireFailure("may be incomplete", "round open %d --key exchange.key %s", round, networkFlags)
}
