package upgradetest

import (
	"crypto/rand"
	"flag"
	"maps"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/internal/cli/devnet"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/segment"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/segment/segmenttest"
	nodeconfig "github.com/tuvalo-exchange/tuvalo/internal/node"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/devnettest"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/faultfs"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/faultnode"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/wait"
	"github.com/tuvalo-exchange/tuvalo/network"
)

var firstDirectory = flag.String("first-directory", "", "absolute directory of the first version's tuvalo-bench, which writes format 1")

// payloadsByRound holds the acknowledged bids.
type payloadsByRound map[network.Round]map[bid.ID][]byte

// settleLargeBids adds count bids to payloads, and returns once their rounds have a key.
func (n *fixture) settleLargeBids(payloads payloadsByRound, count int) {
	var traders errgroup.Group
	var mutex sync.Mutex
	for range count {
		traders.Go(func() error {
			payload := make([]byte, bid.MaxPayloadSize)
			rand.Read(payload)
			receipt, err := devnettest.SubmitBurstBid(n.ctx, n.client, n.TraderKey, payload)
			if err != nil {
				return err
			}
			mutex.Lock()
			defer mutex.Unlock()
			if payloads[receipt.Round] == nil {
				payloads[receipt.Round] = map[bid.ID][]byte{}
			}
			payloads[receipt.Round][receipt.BidID] = payload
			return nil
		})
	}
	require.NoError(n.t, traders.Wait())
	_, err := n.client.GetRelease(n.ctx, slices.Max(slices.Collect(maps.Keys(payloads))))
	require.NoError(n.t, err)
}

func TestPowerLossDuringTheMigrationFromFormat1(t *testing.T) {
	n := startNetwork(t, *firstDirectory, devnet.Options{
		KeyperCount: 1, RegistryCount: 1, GatewayCount: 3, Period: 250 * time.Millisecond,
		Configure: func(_ string, _ network.Role, config *nodeconfig.Config) {
			config.Gateway = nodeconfig.GatewayConfig{} // The first version refuses the newer keys.
		},
	})
	nodes, gateways, expected := n.GetNodes(), n.GetNodes(network.RoleGateway), payloadsByRound{}
	const batchCount, batchBidCount = 8, 100
	for range batchCount {
		n.settleLargeBids(expected, batchBidCount)
	}
	rounds := slices.Sorted(maps.Keys(expected))
	hasSegment := func(round network.Round) bool {
		return slices.ContainsFunc(gateways, func(node *devnet.Node) bool {
			return segmenttest.FindRound(vfs.Default, node.Config.DataDirectory, round).Path != ""
		})
	}

	runConcurrently(nodes, (*devnet.Node).Stop)
	for _, node := range gateways {
		// The copying blocks at half of the payload bytes, so the first power loss cannot miss it. SyncDelay leaves writes unsynced.
		limit := faultfs.WriteLimit{
			Directory: filepath.Join(node.Config.DataDirectory, segment.DefaultRoot),
			ByteCount: batchCount / 2 * batchBidCount * bid.MaxPayloadSize,
		}
		require.NoError(t, faultnode.WriteFaults(node.Config, faultnode.Faults{WrapDisk: true, SyncDelay: 200 * time.Millisecond, WriteLimit: limit}))
	}
	for _, node := range nodes {
		node.Command[0] = filepath.Join(*currentDirectory, "tuvalo-bench")
		require.NoError(t, node.Start())
	}
	lastRound := rounds[len(rounds)-1]
	// Buffered rounds are written in any order, so a given one may be behind the blocked write.
	wait.Until(t, wait.NewCheck("a segment after the first round's", func() bool { return slices.ContainsFunc(rounds[1:], hasSegment) }))
	runConcurrently(gateways, (*devnet.Node).Kill)
	require.False(t, hasSegment(lastRound), "the copying reached round %d before the power loss", lastRound)
	for _, node := range gateways {
		require.NoError(t, faultnode.WriteFaults(node.Config, faultnode.Faults{WrapDisk: true}))
	}
	n.applyPowerLoss(nodes...)
	// By now the migration deletes bids from the state database whose segments may not be synced.
	wait.Until(t, wait.NewCheck("a segment of the last round", func() bool { return hasSegment(lastRound) }))
	n.applyPowerLoss(nodes...)

	n.waitForAdminText("/metrics", "\ntuvalo_gateway_migrating 0\n", gateways...)
	n.waitForAdminText("/metrics", "\ntuvalo_gateway_history_complete 1\n", gateways...)
	n.settleLargeBids(expected, 1)
	_, exchange := devnettest.Connect(t, n.Cluster)
	for round, payloads := range expected {
		opened, err := exchange.OpenRound(n.ctx, round)
		require.NoError(t, err)
		actual := map[bid.ID][]byte{}
		for _, openedBid := range opened.Bids {
			actual[openedBid.ID] = openedBid.Payload
		}
		require.Len(t, opened.Bids, len(payloads), "round %d", round)
		require.True(t, maps.EqualFunc(payloads, actual, slices.Equal), "round %d has other bids than were acknowledged", round)
	}
}
