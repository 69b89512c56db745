package damagetest_test

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/cli/devnet"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/devnettest"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/faultfs"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/knownbug"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/wait"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/convert"
	"github.com/tuvalo-exchange/tuvalo/network"
)

func (a *auction) runAsExchange(binary string, arguments ...string) (string, error) {
	flags := []string{"--network", a.cluster.Join(devnet.NetworkFileName), "--key", a.cluster.Join(devnet.ExchangeKeyFileName)}
	output, err := devnettest.RunCommand(exec.CommandContext(a.ctx, binary, slices.Concat(arguments, flags)...), "")
	return string(output), err
}

func (a *auction) requireOutput(binary string, arguments ...string) string {
	output, err := a.runAsExchange(binary, arguments...)
	require.NoError(a, err)
	return output
}

// damageTrader first compacts the stopped node's state, so that no replay of its log can restore the record.
func (a *auction) damageTrader(node *devnet.Node, trader network.Identity) {
	listTables := func() []string {
		paths, err := filepath.Glob(filepath.Join(node.Config.DataDirectory, tablePattern))
		require.NoError(a, err)
		return paths
	}
	db, err := pebble.Open(filepath.Dir(listTables()[0]), nil)
	require.NoError(a, err)
	require.NoError(a, errors.Join(db.Compact(a.ctx, nil, []byte{0xff, 0xff, 0xff}, false), db.Close()))
	require.Len(a, listTables(), 1)
	require.NoError(a, faultfs.RewriteFile(vfs.Default, listTables()[0], func(data []byte) []byte {
		suffix := trader[8:] // A block stores only once what neighbouring keys share.
		clear(data[bytes.Index(data, suffix):][:len(suffix)])
		return data
	}))
}

// A gateway reads all traders before it applies an entry, so each stays at the index of its last flush.
func TestUpgradeRepairsOtherTradersOnEveryGateway(t *testing.T) {
	a, current := startOldVersion(t, *firstBinary)
	traders := make([]network.Identity, 3000) // A block has about 400.
	for index := range traders {
		_, key, err := ed25519.GenerateKey(nil)
		require.NoError(t, err)
		traders[index] = network.GetIdentity(key)
	}
	slices.SortFunc(traders, func(a, b network.Identity) int { return bytes.Compare(a[:], b[:]) })
	a.requireOutput(*firstBinary, append([]string{"trader", "enroll"}, convert.Map(traders, network.Identity.String)...)...)
	a.settleBids(1)

	nodes, gateways := a.cluster.GetNodes(), a.cluster.GetNodes(network.RoleGateway)
	gateways[1].Stop()
	a.startNodes(gateways[1])
	a.settleBids(1)
	gateways[0].Stop()
	// The flushed states of two gateways still have this trader.
	a.requireOutput(*firstBinary, "trader", "revoke", traders[501].String())
	a.settleBids(1)
	expectedTraders := a.requireOutput(*firstBinary, "trader", "list", "--json")
	gateways[1].Kill()
	for _, node := range nodes {
		node.Stop()
		node.Command[0] = current
	}
	for index, node := range gateways {
		a.damageTrader(node, traders[500+1000*index])
	}
	a.startNodes(nodes...)
	a.settleBids(1)
	a.requireSameBids()
	require.Equal(t, expectedTraders, a.requireOutput(*firstBinary, "trader", "list", "--json"))
}

// These are the steps of "Damaged data of format 1" in docs/guides/recovery.md.
func TestUpgradeWithoutACopyOfABlockEndsByARecovery(t *testing.T) {
	a, current := startOldVersion(t, *firstBinary)
	a.settleBids(1)
	a.recoverWithoutFirstBlock(current)
}

// The first block of each table holds attestations and the oldest bids, so those of the last round are intact.
func TestUpgradeWithoutACopyOfABlockKeepsTheOtherRounds(t *testing.T) {
	a, current := startOldVersion(t, *firstBinary)
	a.settleBids(150)
	a.settleBids(150)
	a.recoverWithoutFirstBlock(current)
	last := slices.Max(slices.Collect(maps.Keys(a.opened)))
	output := a.requireOutput(current, "round", "open", fmt.Sprint(last), "--accept-incomplete", "--json")
	knownbug.ExpectFailure(t, "the recovery from one lost block of format 1 empties all earlier rounds", func(t require.TestingT) {
		require.Equal(t, len(a.opened[last]), strings.Count(output, `"bid_id"`))
	})
}

func (a *auction) recoverWithoutFirstBlock(current string) {
	t := a.T
	nodes, gateways := a.cluster.GetNodes(), a.cluster.GetNodes(network.RoleGateway)
	for _, node := range nodes {
		node.Stop()
		node.Command[0] = current
	}
	for _, node := range gateways {
		a.flipBits(node, tablePattern, 0)
	}
	for _, node := range nodes {
		require.NoError(t, node.Start())
	}
	for _, node := range gateways {
		wait.Until(t, wait.NewCheck("a failed repair at "+node.Name, func() bool {
			return strings.Contains(node.ReadLogTail(100), "not repaired")
		}))
	}

	for _, node := range gateways {
		node.Stop()
	}
	for _, node := range gateways {
		require.NoError(t, os.Rename(node.Config.DataDirectory, node.Config.DataDirectory+".damaged"))
		require.NoError(t, node.Start())
	}
	wait.Until(t, func() error {
		_, err := devnettest.RunCommand(devnettest.NewCommand(a.ctx, "admin", "recover", "--admin", gateways[0].AdminURL), "")
		return err
	})
	a.requireOutput(current, "trader", "enroll", network.GetIdentity(a.cluster.TraderKey).String())
	for round := range a.opened {
		_, err := a.runAsExchange(current, "round", "open", fmt.Sprint(round))
		require.ErrorContains(t, err, "incomplete")
	}
	receipt, err := devnettest.SubmitBid(a.ctx, a.connection, a.cluster.TraderKey, []byte("after the recovery"))
	require.NoError(t, err)
	a.requireOutput(current, "round", "open", fmt.Sprint(receipt.Round), "--accept-incomplete")
}
