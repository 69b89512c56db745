package gateway_test

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1/tuvalov1connect"
	"github.com/tuvalo-exchange/tuvalo/client"
	"github.com/tuvalo-exchange/tuvalo/internal/cli/devnet"
	"github.com/tuvalo-exchange/tuvalo/internal/node/descriptor"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/devnettest"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/wait"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// startSmallNetwork runs one keyper and one registry node.
func startSmallNetwork(t *testing.T, gatewayCount int, epochDuration time.Duration) *fixture {
	cluster := devnettest.OpenInProcess(t.Context(), t, devnet.Options{
		KeyperCount: 1, RegistryCount: 1, GatewayCount: gatewayCount, Period: 100 * time.Millisecond, EpochDuration: epochDuration,
	})
	cluster.StartNodes()
	n := &fixture{InProcessCluster: cluster, t: t, ctx: devnettest.NewContext(t), gateways: cluster.GetNodes(network.RoleGateway)}
	n.client, n.exchange = devnettest.Connect(t, n.Cluster)
	require.NoError(t, n.exchange.EnrollTraders(n.ctx, client.Trader{Identity: network.GetIdentity(n.TraderKey)}))
	requireValue(n.client.GetLatestRelease(n.ctx))(t)
	return n
}

func (n *fixture) replaceGateway(removed, successor *devnettest.InProcessNode) {
	added := []descriptor.Descriptor{successor.Descriptor}
	roster := requireValue(descriptor.DeriveRoster(n.client.GetChain(), []string{removed.Name}, added, 0))(n.t)
	requireValue(n.client.ApproveRoster(n.ctx, n.ExchangeKey, roster))(n.t)
	wait.Until(n.t, func() error {
		_, err := n.client.GetProgress(n.ctx)
		if version := n.client.GetChain().GetLatestRoster().Version; err == nil && version < roster.Version {
			return fmt.Errorf("the client has roster version %d", version)
		}
		return err
	})
}

func (n *fixture) fetchStatus(member *devnettest.InProcessNode) (status *tuvalov1.NodeStatus) {
	wait.Until(n.t, func() error {
		service := tuvalov1connect.NewNodeServiceClient(http.DefaultClient, member.URL)
		response, err := service.GetStatus(n.ctx, connect.NewRequest(&tuvalov1.GetStatusRequest{}))
		if err == nil {
			status = response.Msg.GetStatus()
		}
		return err
	})
	return status
}

func (n *fixture) waitForStatus(member *devnettest.InProcessNode, description string, condition func(*tuvalov1.NodeStatus) bool) {
	n.t.Helper()
	wait.Until(n.t, wait.NewCheck(description+" at "+member.Name, func() bool { return condition(n.fetchStatus(member)) }))
}

// waitForDisconnection returns once every node would have disconnected a retired member of the first roster.
func (n *fixture) waitForDisconnection() {
	const roundCount = 50
	registry := n.GetNodes(network.RoleRegistry)[0]
	n.waitForStatus(registry, "an erasure", func(status *tuvalov1.NodeStatus) bool {
		return status.GetOldestRosterVersion() > 0 && status.GetTriggeredRound() > 0
	})
	expected := n.fetchStatus(registry).GetTriggeredRound() + roundCount
	n.waitForStatus(registry, "a later round", func(status *tuvalov1.NodeStatus) bool { return status.GetTriggeredRound() >= expected })
}

func isRetired(status *tuvalov1.NodeStatus) bool {
	return strings.Contains(strings.Join(status.GetProblems(), " "), "retired")
}

func TestRemovedGatewayServesUntilItsSuccessorHoldsTheHistory(t *testing.T) {
	t.Parallel()
	n := startSmallNetwork(t, 1, time.Second)
	removed, successor := n.gateways[0], n.AddNode(network.RoleGateway)
	stored := n.storeBid([]byte("before"))
	requireValue(n.exchange.OpenRound(n.ctx, stored.Round))(t)
	n.replaceGateway(removed, successor)

	// The successor has never run, so no gateway of the roster has named the voters.
	n.waitForDisconnection()
	devnettest.StopNodes(n.GetNodes()...)
	blocked, resumeBackfill := context.WithCancel(n.ctx)
	defer resumeBackfill()
	successor.Environment.FS = errorfs.Wrap(successor.Environment.FS, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite && strings.Contains(operation.Path, "history/bids/0") {
			<-blocked.Done()
		}
		return nil
	}))
	n.StartNodes()
	n.waitForDisconnection()
	n.waitForStatus(removed, "readiness", func(status *tuvalov1.NodeStatus) bool {
		require.False(t, isRetired(status))
		return len(status.GetProblems()) == 0
	})
	require.False(t, n.fetchStatus(successor).GetHistoryComplete())

	resumeBackfill()
	n.waitForStatus(successor, "a complete history", (*tuvalov1.NodeStatus).GetHistoryComplete)
	removed.Stop()
	requireValue(n.exchange.OpenRound(n.ctx, n.storeBid(nil).Round))(t)
	token := requireValue(n.exchange.IssueToken(time.Hour))(t)
	require.Equal(t, [][]byte{[]byte("before")}, requireValue(n.openRound(successor, stored.Round, token))(t))

	// The mesh refuses it by then, so it learns of its removal from a public listener.
	n.waitForDisconnection()
	for _, member := range n.GetNodes(network.RoleKeyper, network.RoleRegistry) {
		require.Zero(t, member.Server.Runtime.Mesh.GetPeerMarket(removed.Identity), member.Name)
	}
	removed.Start()
	n.waitForStatus(removed, "the retirement", isRetired)
}

func TestStoppedGroupResumesAfterTheReplacementOfItsDeadVoter(t *testing.T) {
	t.Parallel()
	n := startSmallNetwork(t, 3, time.Second)
	stored, dead, successor := n.storeBid([]byte("before")), n.gateways[0], n.AddNode(network.RoleGateway)
	devnettest.StopNodes(n.gateways...)
	successor.Name = dead.Name
	successor.Start()
	n.replaceGateway(dead, successor)
	n.gateways[1].Start()
	n.gateways[2].Start()

	n.waitForStatus(successor, "a complete history", (*tuvalov1.NodeStatus).GetHistoryComplete)
	require.Len(t, requireValue(n.exchange.OpenRound(n.ctx, stored.Round))(t).Bids, 1)
	require.Len(t, requireValue(n.exchange.OpenRound(n.ctx, n.storeBid([]byte("after")).Round))(t).Bids, 1)
}

func TestReplacedVotersOfAStoppedGroupAreDeclaredLost(t *testing.T) {
	t.Parallel()
	n := startSmallNetwork(t, 3, time.Second)
	stored, dead, successor := n.storeBid([]byte("before")), n.gateways[0], n.AddNode(network.RoleGateway)
	devnettest.StopNodes(n.gateways...)
	successor.Name = dead.Name
	successor.Start()
	n.replaceGateway(dead, successor)
	// Unless one of them is being replaced too, the other two resume by themselves.
	secondSuccessor := n.AddNode(network.RoleGateway)
	secondSuccessor.Start()
	n.replaceGateway(n.gateways[2], secondSuccessor)
	n.gateways[1].Start()
	n.gateways[2].Start()

	service := tuvalov1connect.NewReplicaAdminServiceClient(devnettest.NewAdminClient(), n.gateways[1].AdminURL)
	n.waitForStatus(n.gateways[1], "the new roster", func(status *tuvalov1.NodeStatus) bool { return status.GetRosterVersion() == 2 })
	n.waitForProblem(n.gateways[1], "declare them lost", true)
	requireValue(service.DeclareReplicaLost(n.ctx, connect.NewRequest(&tuvalov1.DeclareReplicaLostRequest{Name: dead.Name})))(t)
	n.waitForStatus(successor, "a complete history", (*tuvalov1.NodeStatus).GetHistoryComplete)
	require.Len(t, requireValue(n.exchange.OpenRound(n.ctx, stored.Round))(t).Bids, 1)
}

// requireRecoveryAdvice waits for a status with advice, which must have NeedsRecovery.
// A later status may lack both, because a peer that is silent for a second counts as starting.
func (n *fixture) requireRecoveryAdvice(member *devnettest.InProcessNode, advice string) {
	n.t.Helper()
	wait.Until(n.t, func() error {
		status := n.fetchStatus(member)
		if problems := strings.Join(status.GetProblems(), "; "); !strings.Contains(problems, advice) {
			return fmt.Errorf("the problems of %s are %q", member.Name, problems)
		}
		require.True(n.t, status.GetNeedsRecovery())
		return nil
	})
}

func TestStatusNamesTheRecoveryOfAGroupWithAWipedAndADeadGateway(t *testing.T) {
	t.Parallel()
	n := startSmallNetwork(t, 3, time.Second)
	survivor, wiped, dead := n.gateways[0], n.gateways[1], n.gateways[2]
	n.waitForProblem(survivor, "caught up", false)
	devnettest.StopNodes(wiped, dead)
	require.NoError(t, os.RemoveAll(wiped.Config.DataDirectory))
	wiped.Start()
	n.requireRecoveryAdvice(survivor, fmt.Sprintf(`start %s or, if that is impossible, run "tuvalo admin recover --ignore-unreachable" at %s`,
		dead.Name, survivor.Name))
}

// No voter of the survivor's membership is wiped: the others have been replaced and stopped.
func TestStatusNamesTheRecoveryFromADiskThatPredatesTwoReplacements(t *testing.T) {
	t.Parallel()
	n := startSmallNetwork(t, 3, time.Second)
	survivor := n.gateways[0]
	n.storeBid([]byte("before"))
	n.waitForProblem(survivor, "caught up", false)
	survivor.Stop()
	var successors []*devnettest.InProcessNode
	for _, removed := range n.gateways[1:] {
		successor := n.AddNode(network.RoleGateway)
		successor.Start()
		n.replaceGateway(removed, successor)
		n.waitForStatus(successor, "a complete history", (*tuvalov1.NodeStatus).GetHistoryComplete)
		successors = append(successors, successor)
	}
	devnettest.StopNodes(append(successors, n.gateways[1:]...)...)
	for _, successor := range successors {
		require.NoError(t, os.RemoveAll(successor.Config.DataDirectory))
		successor.Start()
	}
	survivor.Start()
	n.requireRecoveryAdvice(survivor, `run "tuvalo admin recover --ignore-unreachable" at `+survivor.Name)
}

func TestWipedRemovedGatewayAsksForNoRecovery(t *testing.T) {
	t.Parallel()
	n := startSmallNetwork(t, 1, time.Hour)
	removed, successor := n.gateways[0], n.AddNode(network.RoleGateway)
	successor.Start()
	n.replaceGateway(removed, successor)
	n.waitForStatus(successor, "a complete history", (*tuvalov1.NodeStatus).GetHistoryComplete)
	removed.Stop()
	require.NoError(t, os.RemoveAll(removed.Config.DataDirectory))
	removed.Start()
	// A loss is reported after four seconds.
	lastRound := n.fetchStatus(successor).GetTriggeredRound() + 60
	n.waitForStatus(removed, "a later round", func(status *tuvalov1.NodeStatus) bool {
		require.False(t, status.GetNeedsRecovery(), "%s", status.GetProblems())
		require.NotContains(t, strings.Join(status.GetProblems(), " "), "founded before")
		return status.GetTriggeredRound() >= lastRound
	})
}
