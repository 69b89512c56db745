package damagetest_test

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/client"
	"github.com/tuvalo-exchange/tuvalo/internal/cli/devnet"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/segment"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/segment/segmenttest"
	nodeconfig "github.com/tuvalo-exchange/tuvalo/internal/node"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/devnettest"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/faultfs"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/wait"
	"github.com/tuvalo-exchange/tuvalo/network"
)

var (
	firstBinary    = flag.String("first-binary", "", "path of the first version's tuvalo, which writes data of format 1")
	previousBinary = flag.String("previous-binary", "", "path of the previous version's tuvalo, for a rolling upgrade")
)

func (a *auction) waitForMetric(name string, nodes ...*devnet.Node) {
	for _, node := range nodes {
		wait.Until(a, func() error { return devnettest.CheckMetricAtLeast(a.Context(), node, name, 1) })
	}
}

func (a *auction) wipeNodes(nodes ...*devnet.Node) {
	for _, node := range nodes {
		node.Kill()
		require.NoError(a, os.RemoveAll(node.Config.DataDirectory))
	}
	a.startNodes(nodes...)
	a.waitForMetric("tuvalo_replication_voting", nodes...)
}

func TestHistorySurvivesDamageAndTheLossOfEveryDisk(t *testing.T) {
	a := startAuction(t, devnet.Options{GatewayCount: 5, RegistryCount: 1})
	gateways := a.cluster.GetNodes(network.RoleGateway)
	a.settleBids(150)
	var largest network.Round
	for round, bids := range a.opened {
		if len(bids) > len(a.opened[largest]) {
			largest = round
		}
	}
	for _, node := range gateways {
		node.Stop()
	}
	for index, node := range gateways {
		stored := segmenttest.FindRound(vfs.Default, node.Config.DataDirectory, largest)
		require.NoError(t, stored.FlipBit(len(stored.Data)*(2*index+1)/10))
	}
	a.startNodes(gateways...)
	a.requireSameBids()
	a.waitForMetric("tuvalo_gateway_history_fetched_bytes_total", gateways...)
	for _, node := range gateways {
		require.LessOrEqual(t, devnettest.RequireMetric(t, node, "tuvalo_gateway_history_fetched_bytes_total"), float64(64<<10), node.Name)
		require.NotRegexp(t, `(?m)^tuvalo_replication_rejoins_total\S* [1-9]`, devnettest.RequireMetricsPage(t, node), node.Name)
	}
	for pair := range slices.Chunk(gateways, 2) {
		a.waitForMetric("tuvalo_gateway_history_complete", gateways...)
		a.wipeNodes(pair...)
		a.settleBids(1)
	}
	a.requireSameBids()
}

func TestEachGatewayRepairsAnotherRoundOfOnePack(t *testing.T) {
	a := startAuction(t, devnet.Options{RegistryCount: 1})
	gateways := a.cluster.GetNodes(network.RoleGateway)
	for len(a.opened) < len(gateways) {
		a.settleBids(3)
	}
	rounds := slices.Sorted(maps.Keys(a.opened))
	findRound := func(index int) segmenttest.StoredRound {
		return segmenttest.FindRound(vfs.Default, gateways[index].Config.DataDirectory, rounds[index])
	}
	for _, node := range gateways {
		node.Stop()
	}
	var originals [][]byte
	for index := range gateways {
		stored := findRound(index)
		originals = append(originals, stored.Data)
		require.Equal(t, ".pack", filepath.Ext(stored.Path))
		pack, err := os.ReadFile(stored.Path)
		require.NoError(t, err)
		// The node simulation limits its damage by these paths.
		position := bytes.Index(pack, stored.Data[:256])
		expectedPath := filepath.Join(gateways[index].Config.DataDirectory, segment.GetBidsID(rounds[index]).String())
		require.Equal(t, []string{expectedPath}, segmenttest.ListSegmentPaths(vfs.Default, stored.Path, position-1, position+256))
		require.Contains(t, segmenttest.ListSegmentPaths(vfs.Default, stored.Path, 0, 1), expectedPath)
		require.NoError(t, stored.Overwrite(0, make([]byte, len(stored.Data))))
	}
	a.startNodes(gateways...)
	a.requireSameBids()
	for index, node := range gateways {
		wait.Until(t, wait.NewCheck("the repair at "+node.Name, func() bool { return bytes.Equal(originals[index], findRound(index).Data) }))
	}
}

// startOldVersion runs the tuvalo at oldBinary, and also returns the path of the current version.
func startOldVersion(t *testing.T, oldBinary string) (*auction, string) {
	if oldBinary == "" {
		t.Skip("needs -first-binary and -previous-binary; run `make test-upgrade`")
	}
	t.Parallel()
	current, err := os.Executable()
	require.NoError(t, err)
	a := startAuction(t, devnet.Options{Command: []string{oldBinary},
		Configure: func(_ string, _ network.Role, config *nodeconfig.Config) {
			config.Gateway = nodeconfig.GatewayConfig{} // The previous version refuses the newer keys.
		}})
	// The exchange keeps the previous version throughout. A line of its output stands for a bid.
	a.openBids = func(round network.Round) (bids []client.OpenedBid) {
		output, err := exec.CommandContext(a.ctx, oldBinary, "round", "open", fmt.Sprint(round), "--json",
			"--network", a.cluster.Join(devnet.NetworkFileName), "--key", a.cluster.Join(devnet.ExchangeKeyFileName)).Output()
		require.NoError(t, err)
		for line := range bytes.Lines(output) {
			if bytes.Contains(line, []byte(`"bid_id"`)) {
				bids = append(bids, client.OpenedBid{Payload: line})
			}
		}
		return bids
	}
	return a, current
}

// The previous version wrote no parity, and the migration reads every block while it applies commands.
func TestUpgradeRepairsLatentDamageOnEveryGateway(t *testing.T) {
	upgradeWithDamage(t, func(a *auction, index int, node *devnet.Node) {
		a.flipBits(node, tablePattern, (float64(index)+0.5)/4)
	})
}

// A destroyed table hides all keys of the older ones, and keeps its gateway from running.
func TestUpgradeRepairsBidsThatDamagedTablesHide(t *testing.T) {
	upgradeWithDamage(t, func(_ *auction, index int, node *devnet.Node) {
		paths, err := filepath.Glob(filepath.Join(node.Config.DataDirectory, tablePattern))
		require.NoError(t, err)
		// The added table repeats the first and the last key, so it changes nothing.
		db, err := pebble.Open(filepath.Dir(paths[0]), &pebble.Options{DisableAutomaticCompactions: true})
		require.NoError(t, err)
		iterator, err := db.NewIter(nil)
		require.NoError(t, err)
		require.True(t, iterator.SeekLT([]byte("c")))
		lastBid := slices.Clone(iterator.Value())
		for _, seek := range []func() bool{iterator.First, iterator.Last} {
			require.True(t, seek())
			require.NoError(t, db.Set(iterator.Key(), iterator.Value(), nil))
		}
		require.NoError(t, errors.Join(iterator.Close(), db.Flush(), db.Close()))

		paths, err = filepath.Glob(filepath.Join(node.Config.DataDirectory, tablePattern))
		require.NoError(t, err)
		for _, path := range paths {
			require.NoError(t, faultfs.RewriteFile(vfs.Default, path, func(data []byte) []byte {
				if offset := bytes.Index(data, lastBid); index == 0 && offset >= 0 {
					clear(data[offset:][:len(lastBid)])
				} else if index > 0 && path == slices.Max(paths) {
					clear(data)
				}
				return data
			}))
		}
	})
}

const tablePattern = "replication/current/state-*/*.sst"

func upgradeWithDamage(t *testing.T, damageGateway func(a *auction, index int, node *devnet.Node)) {
	a, current := startOldVersion(t, *firstBinary)
	for range 10 {
		a.settleBids(150)
	}
	nodes := a.cluster.GetNodes()
	for _, node := range nodes {
		node.Stop()
		node.Command[0] = current
	}
	gateways := a.cluster.GetNodes(network.RoleGateway)
	for index, node := range gateways {
		damageGateway(a, index, node)
	}
	a.startNodes(nodes...)
	for _, node := range gateways {
		wait.Until(t, wait.NewCheck("a segment of the last round", func() bool {
			return segmenttest.FindRound(vfs.Default, node.Config.DataDirectory, slices.Max(slices.Collect(maps.Keys(a.opened)))).Path != ""
		}))
	}
	a.settleBids(1)
	a.requireSameBids()
}

// A wiped node needs a snapshot, from a leader of either version to a receiver of the other.
func TestSnapshotsDuringARollingUpgrade(t *testing.T) {
	a, current := startOldVersion(t, *previousBinary)
	// This much needs several chunks.
	a.retriesShedBids = true
	for range 30 {
		a.settleBids(150)
	}
	a.retriesShedBids = false
	for _, role := range []network.Role{network.RoleKeyper, network.RoleRegistry, network.RoleGateway} {
		nodes := a.cluster.GetNodes(role)
		for index, node := range nodes {
			if role != network.RoleKeyper && index == len(nodes)-1 {
				a.wipeNodes(node)
			}
			node.Stop()
			node.Command[0] = current
			a.startNodes(node)
			if role != network.RoleKeyper && index == 0 {
				a.wipeNodes(node)
			}
			a.settleBids(5)
		}
	}
	a.requireSameBids()
	for _, node := range a.cluster.GetNodes(network.RoleGateway) {
		a.wipeNodes(node)
		a.waitForMetric("tuvalo_gateway_history_complete", node)
	}
	a.requireSameBids()
}
