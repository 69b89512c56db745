package gateway_test

import (
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/testing/devnettest"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/faultfs"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/wait"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// maxReadyLag is how far a ready gateway may be behind.
const maxReadyLag = 3 * time.Second

// blockLinks cuts member off from the other nodes of role.
func (n *fixture) blockLinks(member *devnettest.InProcessNode, role network.Role) (reconnect func()) {
	peers := n.GetNodes(role)
	n.Links.Block(func(from, to string) bool {
		return from == member.PeerAddress && slices.ContainsFunc(peers, func(peer *devnettest.InProcessNode) bool { return peer.PeerAddress == to })
	})
	return func() { n.Links.Block(func(_, _ string) bool { return false }) }
}

func (n *fixture) waitUntilReady(member *devnettest.InProcessNode) {
	wait.Until(n.t, func() error {
		if problems := member.Server.Runtime.GetStatus().GetProblems(); len(problems) > 0 {
			return fmt.Errorf("the problems of %s are %q", member.Name, problems)
		}
		return nil
	})
}

func TestReturningGatewayIsNotReadyWhileFarBehind(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, time.Hour)
	member := n.gateways[3] // It has no vote, so it never leads.
	member.Stop()
	disk := requireValue(faultfs.NewFS(member.Config.DataDirectory))(t)
	member.Environment.FS = disk
	member.Start()
	getAppliedIndex := func(gateway *devnettest.InProcessNode) float64 {
		return devnettest.RequireRuntimeMetric(t, gateway.Server.Runtime, "tuvalo_replication_applied_index")
	}
	// The order in which the leader's first heartbeat and its first status arrive varies.
	for range 3 {
		n.waitUntilReady(member)
		reconnect := n.blockLinks(member, network.RoleGateway)
		n.waitForProblem(member, "no leader", true)
		n.storeBid(nil)
		missedIndex := getAppliedIndex(n.gateways[0])
		time.Sleep(maxReadyLag)
		disk.SetSyncDelay(time.Second)
		reconnect()
		wait.Until(t, wait.NewCheck("the missed entries", func() bool {
			isReady := len(member.Server.Runtime.GetStatus().GetProblems()) == 0
			isCurrent := getAppliedIndex(member) >= missedIndex
			require.True(t, isCurrent || !isReady, "the gateway is ready before it has applied entry %v", missedIndex)
			return isCurrent
		}))
		disk.SetSyncDelay(0)
	}
}

func TestGatewayWithoutARegistryMajorityIsNotReady(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, time.Hour)
	member := n.gateways[0]
	n.waitUntilReady(member)
	reconnect := n.blockLinks(member, network.RoleRegistry)
	time.Sleep(maxReadyLag + time.Millisecond)
	require.NotEmpty(t, member.Server.Runtime.GetStatus().GetProblems())
	n.waitForProblem(member, "a registry majority", true)
	reconnect()
	n.waitUntilReady(member)
}

func TestWipedGatewayIsNeitherReadyNorCompleteBeforeItVotes(t *testing.T) {
	t.Parallel()
	n := startSmallNetwork(t, 3, time.Hour)
	for _, member := range n.gateways {
		member.Stop()
		require.NoError(t, os.RemoveAll(member.Config.DataDirectory))
		member.Start()
		wait.Until(t, wait.NewCheck("the readiness of "+member.Name, func() bool {
			status := member.Server.Runtime.GetStatus()
			isDone := len(status.GetProblems()) == 0 || status.GetHistoryComplete()
			// The gauge is read after the status, so a promotion in between cannot fail the test.
			isVoting := devnettest.RequireRuntimeMetric(t, member.Server.Runtime, "tuvalo_replication_voting") == 1
			require.True(t, isVoting || !isDone, "%s has no vote, and the status %v", member.Name, status)
			return len(status.GetProblems()) == 0 && status.GetHistoryComplete()
		}))
	}
}
