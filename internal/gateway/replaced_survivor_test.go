package gateway_test

import (
	"fmt"
	"io"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/client"
	"github.com/tuvalo-exchange/tuvalo/internal/cli/devnet"
	"github.com/tuvalo-exchange/tuvalo/internal/node/descriptor"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/keystore"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/devnettest"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/wait"
	"github.com/tuvalo-exchange/tuvalo/network"
)

func (n *fixture) runRecovery(member *devnettest.InProcessNode, flags ...string) error {
	return devnettest.RunCommandInProcess(n.ctx, "", io.Discard, append([]string{"admin", "recover", "--admin", member.AdminURL}, flags...)...)
}

func (n *fixture) restartWithoutData(members ...*devnettest.InProcessNode) {
	devnettest.StopNodes(members...)
	for _, member := range members {
		require.NoError(n.t, os.RemoveAll(member.Config.DataDirectory))
		member.Start()
	}
}

// requireRefusedRecovery waits until removed is the only node that member lacks. No status until then may advise a recovery without a flag.
func (n *fixture) requireRefusedRecovery(member, removed *devnettest.InProcessNode) {
	n.t.Helper()
	n.waitForStatus(member, "the advice to start the removed node", func(status *tuvalov1.NodeStatus) bool {
		problems := strings.Join(status.GetProblems(), " ")
		require.NotContains(n.t, problems, `run "tuvalo admin recover" at`)
		return status.GetNeedsRecovery() && strings.Contains(problems, fmt.Sprintf("start %s (removed) or", removed.Name))
	})
	require.ErrorContains(n.t, n.runRecovery(member), fmt.Sprintf("%s (removed), which may hold newer data", removed.Name))
}

// The replaced gateway still votes and has the only copy of a bid. It is down while the empty members start.
func TestRecoveryWaitsForAReplacedGatewayWithTheOnlyCopy(t *testing.T) {
	for name, test := range map[string]struct{ isInterrupted, isEpochErased, isLost bool }{
		"stopped":                   {},
		"interrupted":               {isInterrupted: true},
		"interrupted, epoch erased": {isInterrupted: true, isEpochErased: true},
		"interrupted, lost":         {isInterrupted: true, isLost: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			epochDuration := time.Hour
			if test.isEpochErased {
				epochDuration = time.Second
			}
			n := startSmallNetwork(t, 3, epochDuration)
			removed, successor := n.gateways[1], n.AddNode(network.RoleGateway)
			members := []*devnettest.InProcessNode{n.gateways[0], n.gateways[2], successor}
			var isLogFailing atomic.Bool
			removed.Stop()
			removed.Environment.FS = errorfs.Wrap(removed.Environment.FS, errorfs.InjectorFunc(func(operation errorfs.Op) error {
				if isLogFailing.Load() && operation.Kind.ReadOrWrite() == errorfs.OpIsWrite && strings.Contains(operation.Path, "current/log") {
					return errorfs.ErrInjected
				}
				return nil
			}))
			removed.Start()
			stored := n.storeBid([]byte("before"))
			token := requireValue(n.exchange.IssueToken(time.Hour))(t)
			wait.Until(t, func() error {
				_, err := n.openRound(removed, stored.Round, token)
				return err
			})
			devnettest.StopNodes(members[:2]...)
			n.replaceGateway(removed, successor)
			n.restartWithoutData(members...)
			advice := fmt.Sprintf(`run "tuvalo admin recover" at %s (removed)`, removed.Name)
			n.waitForProblem(removed, advice, true)
			if test.isEpochErased {
				n.waitForDisconnection()
			}
			if test.isInterrupted {
				// The claim is committed, and the rebuild is not stored.
				isLogFailing.Store(true)
				require.ErrorContains(t, n.runRecovery(removed), "the outcome is unknown")
				require.Error(t, removed.Shutdown())
				isLogFailing.Store(false)
			} else {
				removed.Stop()
			}

			n.restartWithoutData(members...)
			n.requireRefusedRecovery(members[0], removed)
			if test.isLost {
				require.NoError(t, n.runRecovery(members[0], "--ignore-unreachable"))
				require.NoError(t, n.exchange.EnrollTraders(n.ctx, client.Trader{Identity: network.GetIdentity(n.TraderKey)}))
				n.storeBid([]byte("after"))
				return
			}

			removed.Start()
			n.waitForProblem(members[0], advice, true)
			n.waitForProblem(removed, advice, true)
			require.NoError(t, n.runRecovery(removed))
			connection := requireValue(client.Connect(n.ctx, n.Genesis, client.Options{AcceptIncomplete: true}))(t)
			defer connection.Close()
			exchange := requireValue(connection.NewExchange(n.ExchangeKey))(t)
			require.Len(t, requireValue(exchange.OpenRound(n.ctx, stored.Round))(t).Bids, 1)
		})
	}
}

func TestRecoveryOfTheRegistryWaitsForAReplacedNodeWithTheOnlyCopy(t *testing.T) {
	t.Parallel()
	cluster := devnettest.OpenInProcess(t.Context(), t, devnet.Options{
		KeyperCount: 1, RegistryCount: 3, GatewayCount: 1, Period: 100 * time.Millisecond, EpochDuration: time.Hour,
	})
	cluster.StartNodes()
	n := &fixture{InProcessCluster: cluster, t: t, ctx: devnettest.NewContext(t)}
	n.client, n.exchange = devnettest.Connect(t, n.Cluster)
	requireValue(n.client.GetLatestRelease(n.ctx))(t)
	registries := n.GetNodes(network.RoleRegistry)
	removed, successor := registries[0], n.AddNode(network.RoleRegistry)
	successor.Start()
	keys := requireValue(keystore.Load(n.GetNodes(network.RoleKeyper)[0].Config.KeyDirectory))(t)
	roster := requireValue(descriptor.DeriveRoster(n.client.GetChain(), []string{removed.Name}, []descriptor.Descriptor{successor.Descriptor}, 0))(t)
	requireValue(n.client.ApproveRoster(n.ctx, keys.Identity, roster))(t)
	for _, member := range n.GetNodes() {
		n.waitForStatus(member, "the new roster", func(status *tuvalov1.NodeStatus) bool { return status.GetRosterVersion() == 1 })
	}
	removed.Stop()
	n.restartWithoutData(registries[1], registries[2], successor)
	n.requireRefusedRecovery(successor, removed)

	removed.Start()
	n.waitForProblem(successor, fmt.Sprintf(`run "tuvalo admin recover" at %s (removed)`, removed.Name), true)
	removed.Stop()
	n.waitForProblem(successor, fmt.Sprintf("start %s (removed) or", removed.Name), true)
	require.NoError(t, n.runRecovery(successor, "--ignore-unreachable"))
}
