package gateway_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/client"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/devnettest"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/wait"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// replaceAndWaitForRemoval returns the running successor of removed, once removed has no vote.
func (n *fixture) replaceAndWaitForRemoval(removed *devnettest.InProcessNode) *devnettest.InProcessNode {
	successor := n.AddNode(network.RoleGateway)
	successor.Start()
	n.replaceGateway(removed, successor)
	n.waitForStatus(removed, "the end of the vote", func(status *tuvalov1.NodeStatus) bool {
		return status.GetRosterVersion() == 1 && !strings.Contains(strings.Join(status.GetWarnings(), " "), "may still vote")
	})
	return successor
}

func (n *fixture) requireRecoveredBid(round network.Round) {
	connection := requireValue(client.Connect(n.ctx, n.Genesis, client.Options{AcceptIncomplete: true}))(n.t)
	defer connection.Close()
	exchange := requireValue(connection.NewExchange(n.ExchangeKey))(n.t)
	require.Len(n.t, requireValue(exchange.OpenRound(n.ctx, round))(n.t).Bids, 1)
}

func TestRemovedGatewayIsNotRetiredWhileItsGroupAwaitsARecovery(t *testing.T) {
	t.Parallel()
	n := startSmallNetwork(t, 3, time.Second)
	removed, stored := n.gateways[0], n.storeBid([]byte("before"))
	requireValue(n.exchange.OpenRound(n.ctx, stored.Round))(t)
	// No epoch of the next roster starts while the keypers are down.
	keypers := n.GetNodes(network.RoleKeyper)
	devnettest.SetKeyperMinimum(t, n.Cluster, "lift")
	devnettest.StopNodes(keypers...)
	n.restartWithoutData(n.gateways[1], n.gateways[2], n.replaceAndWaitForRemoval(removed))
	n.waitForProblem(n.gateways[1], fmt.Sprintf(`run "tuvalo admin recover" at %s (removed)`, removed.Name), true)
	for _, keyper := range keypers {
		keyper.Start()
	}
	devnettest.SetKeyperMinimum(t, n.Cluster, "restore")
	n.waitForDisconnection()
	require.False(t, isRetired(n.fetchStatus(removed)))
	require.NoError(t, n.runRecovery(removed))
	n.requireRecoveredBid(stored.Round)
	n.waitForStatus(removed, "the retirement", isRetired)
}

func TestRecoveryCopiesHistoryFromARemovedGateway(t *testing.T) {
	t.Parallel()
	n := startSmallNetwork(t, 3, time.Hour)
	stored := n.storeBid([]byte("before"))
	requireValue(n.exchange.OpenRound(n.ctx, stored.Round))(t)
	successor := n.replaceAndWaitForRemoval(n.gateways[0])
	devnettest.StopNodes(n.gateways[1], n.gateways[2])
	successor.Stop()
	historyDirectory := filepath.Join(successor.Config.DataDirectory, "history")
	require.DirExists(t, historyDirectory)
	require.NoError(t, os.RemoveAll(historyDirectory))
	successor.Start()
	n.restartWithoutData(n.gateways[1], n.gateways[2])
	n.waitForProblem(successor, `run "tuvalo admin recover" at `+successor.Name, true)
	// The flag is for the rounds that were settled after the removal.
	require.NoError(t, n.runRecovery(successor, "--discard-lost-rounds"))
	n.requireRecoveredBid(stored.Round)
}

// The roster adds and removes a gateway that never runs. Only the claim puts the registry's record ahead of the survivor.
func TestClaimDoesNotMakeARecoveryExpectARemovedGateway(t *testing.T) {
	t.Parallel()
	n := startSmallNetwork(t, 3, time.Hour)
	survivor := n.gateways[0]
	n.storeBid([]byte("before"))
	n.gateways[2].Stop()
	n.storeBid([]byte("acknowledged by the survivor"))
	n.gateways[1].Stop()
	unstarted := n.AddNode(network.RoleGateway)
	n.replaceGateway(n.gateways[2], unstarted)
	n.replaceGateway(unstarted, n.gateways[2])
	n.restartWithoutData(n.gateways[1], n.gateways[2])
	n.waitForProblem(survivor, `run "tuvalo admin recover" at `+survivor.Name, true)
	require.NoError(t, n.runRecovery(survivor))
}

func TestRemovedGatewayIsNotRetiredWhileEveryMemberIsDown(t *testing.T) {
	t.Parallel()
	n := startSmallNetwork(t, 3, time.Second)
	removed, keypers := n.gateways[0], n.GetNodes(network.RoleKeyper)
	stored := n.storeBid([]byte("before"))
	requireValue(n.exchange.OpenRound(n.ctx, stored.Round))(t)
	devnettest.SetKeyperMinimum(t, n.Cluster, "lift")
	devnettest.StopNodes(keypers...)
	members := []*devnettest.InProcessNode{n.gateways[1], n.gateways[2], n.replaceAndWaitForRemoval(removed)}
	devnettest.StopNodes(members...)
	for _, keyper := range keypers {
		keyper.Start()
	}
	n.waitForDisconnection()
	require.False(t, isRetired(n.fetchStatus(removed)))

	n.restartWithoutData(members...)
	devnettest.SetKeyperMinimum(t, n.Cluster, "restore")
	n.waitForDisconnection()
	n.waitForProblem(members[0], fmt.Sprintf(`run "tuvalo admin recover" at %s (removed)`, removed.Name), true)
	require.NoError(t, n.runRecovery(removed))
	n.requireRecoveredBid(stored.Round)
	n.waitForStatus(removed, "the retirement", isRetired)
}

// The members have lost their record of the retirement, and get it from the registry.
func TestRecoveryDoesNotExpectARetiredGateway(t *testing.T) {
	t.Parallel()
	n := startSmallNetwork(t, 3, time.Second)
	removed := n.gateways[0]
	members := []*devnettest.InProcessNode{n.gateways[1], n.gateways[2], n.replaceAndWaitForRemoval(removed)}
	n.waitForStatus(removed, "the retirement", isRetired)
	n.waitForDisconnection()
	removed.Stop()
	n.restartWithoutData(members...)
	wait.Until(t, func() error {
		members = append(members[1:], members[0]) // The survey chooses one of them.
		return n.runRecovery(members[0])
	})
}
