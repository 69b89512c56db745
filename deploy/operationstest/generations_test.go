package operationstest_test

import (
	"bytes"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/testing/wait"
	"github.com/tuvalo-exchange/tuvalo/network"
)

func countNodes(registryCount, gatewayCount int) map[network.Role]int {
	return map[network.Role]int{network.RoleRegistry: registryCount, network.RoleKeyper: 1, network.RoleGateway: gatewayCount}
}

// detachDisks restarts nodes with empty data directories. The result restarts them with their former ones.
func (d *deployment) detachDisks(nodes ...*operatedNode) (reattachDisks func()) {
	for _, node := range nodes {
		node.Kill()
	}
	for _, node := range nodes {
		require.NoError(d, os.Rename(node.join("data"), node.join("detached")))
	}
	d.startNodes(nodes...)
	return func() {
		d.wipeNodes(nodes...)
		for _, node := range nodes {
			require.NoError(d, os.Rename(node.join("detached"), node.join("data")))
		}
		d.startNodes(nodes...)
	}
}

func TestRestoreIsDetectedAfterEveryNodeHasRestarted(t *testing.T) {
	t.Parallel()
	d := newDeployment(t)
	nodes := d.foundNetwork(countNodes(1, 3))
	id := d.issueCredential("leaked", "read-bids", "exchange.key")
	restoreBackups := d.backUpNodes(nodes[network.RoleGateway]...)
	round := d.submitBid("lost")
	d.runCommand("credential revoke %s --key exchange.key %s", id, networkFlags)
	others := []*operatedNode{nodes[network.RoleRegistry][0], nodes[network.RoleKeyper][0]}
	for _, node := range others {
		node.Stop()
	}
	restoreBackups()
	d.waitForStatus(`gateway0 .* waiting for a majority of the registry`)
	d.startNodes(others...)
	d.requireFailure("may be incomplete", "round open %d --key exchange.key %s", round, networkFlags)
	d.requireFailure("revo", "round open %d --accept-incomplete --key leaked.credential %s", round, networkFlags)
}

func TestOldDisksThatReturnAfterARecoveryDropNoBid(t *testing.T) {
	t.Parallel()
	d := newDeployment(t)
	gateways := d.foundNetwork(countNodes(1, 5))[network.RoleGateway]
	firstRound := d.submitBid("first")
	d.requireBid(firstRound, "first", "")
	reattachDisks := d.detachDisks(gateways[:3]...)
	d.recoverGroup(d.findRecoveryTarget(gateways), "")
	secondRound := d.submitBid("second")
	d.requireBid(secondRound, "second", "--accept-incomplete")
	for _, gateway := range gateways {
		d.waitForVote(gateway)
	}

	reattachDisks()
	target := d.findRecoveryTarget(gateways)
	require.Contains(t, gateways[3:], target)
	d.requireFailure("the node is running", "admin declare-lost gateway3 --admin %s", gateways[0].AdminURL)
	d.requireFailure("has a newer replica", "admin recover --ignore-unreachable --admin %s", gateways[0].AdminURL)
	d.recoverGroup(target, "")
	d.waitForReadiness("ok", gateways...)
	d.requireBid(firstRound, "first", "--accept-incomplete")
	d.requireBid(secondRound, "second", "--accept-incomplete")
}

// findRecoveryTarget returns the node at which all of nodes advise a recovery.
func (d *deployment) findRecoveryTarget(nodes []*operatedNode) *operatedNode {
	d.Helper()
	const advice = `run "tuvalo admin recover" at `
	d.waitForStatus(fmt.Sprintf(`(?s)(%s.*){%d}`, advice, len(nodes)))
	status := d.runCommand("status --network network.json")
	for _, node := range nodes {
		if bytes.Count(status, []byte(advice+node.Name)) == len(nodes) {
			return node
		}
	}
	d.Fatalf("the nodes advise a recovery at different nodes:\n%s", status)
	return nil
}

// The second restore loses no close that the first has not marked, but it loses a later bid.
func TestRestoreIsDetectedInsideTheRoundsOfAnEarlierRecovery(t *testing.T) {
	t.Parallel()
	d := newDeployment(t)
	gateway := d.foundNetwork(countNodes(1, 1))[network.RoleGateway][0]
	d.wipeNodes(gateway)
	d.startNodes(gateway)
	d.waitForStatus(`needs_recovery`)
	round := d.recoverGroup(gateway, "").IncompleteRounds[0].Last + 1
	d.runCommand("trader enroll %s --key exchange.key %s", d.runCommand("key show trader.key"), networkFlags)
	restoreBackup := d.backUpNodes(gateway)
	wait.Until(d, func() error {
		_, err := d.tryCommand("lost", fmt.Sprintf("bid submit --round %d --key trader.key %s", round, networkFlags))
		if err != nil && strings.Contains(err.Error(), "too late") {
			round += 4
		}
		return err
	})
	gateway.Stop()
	restoreBackup()
	d.requireFailure("may be incomplete", "round open %d --key exchange.key %s", round, networkFlags)
}

func TestRestoreRevivesNoRevokedTrader(t *testing.T) {
	t.Parallel()
	d := newDeployment(t)
	gateway := d.foundNetwork(countNodes(1, 1))[network.RoleGateway][0]
	revoked, reenrolled := d.runCommand("key generate revoked.key"), d.runCommand("key show trader.key")
	d.runCommand("trader revoke %s --key exchange.key %s", reenrolled, networkFlags)
	d.runCommand("trader enroll %s %s --key exchange.key %s", revoked, reenrolled, networkFlags)
	restoreBackup := d.backUpNodes(gateway)
	d.runCommand("trader revoke %s --key exchange.key %s", revoked, networkFlags)
	d.submitBid("lost")
	restoreBackup()
	d.submitBid("new")
	require.NotContains(t, string(d.runCommand("trader list --key exchange.key %s", networkFlags)), string(bytes.TrimSpace(revoked)))
}
