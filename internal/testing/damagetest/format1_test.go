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

// enrollTraders returns the traders in the order of their keys.
func (a *auction) enrollTraders() []network.Identity {
	traders := make([]network.Identity, 3000) // A block has about 400.
	for index := range traders {
		_, key, err := ed25519.GenerateKey(nil)
		require.NoError(a, err)
		traders[index] = network.GetIdentity(key)
	}
	slices.SortFunc(traders, func(a, b network.Identity) int { return bytes.Compare(a[:], b[:]) })
	a.requireOutput(*firstBinary, append([]string{"trader", "enroll"}, convert.Map(traders, network.Identity.String)...)...)
	return traders
}

// A gateway reads all traders before it applies an entry, so each stays at the index of its last flush.
func TestUpgradeRepairsOtherTradersOnEveryGateway(t *testing.T) {
	a, current := startOldVersion(t, *firstBinary)
	traders := a.enrollTraders()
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

// A recovery from empty directories is the last resort of "Damaged data of format 1" in docs/guides/recovery.md.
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
	a.upgradeWithLostBlock(current, func(node *devnet.Node) { a.flipBits(node, tablePattern, 0) })
	a.salvageGateways(current)
	rounds := slices.Sorted(maps.Keys(a.opened))
	for _, round := range rounds[:len(rounds)-1] {
		if _, err := a.runAsExchange(current, "round", "open", fmt.Sprint(round)); err != nil {
			require.ErrorContains(t, err, "incomplete")
			delete(a.opened, round)
		}
	}
	a.requireSameBids()
	a.requireBidAfterRecovery(current)
}

// No gateway can load its state, so none runs its replica.
func TestUpgradeWithoutACopyOfATraderKeepsEveryRound(t *testing.T) {
	a, current := startOldVersion(t, *firstBinary)
	traders := a.enrollTraders()
	a.settleBids(150)
	a.upgradeWithLostBlock(current, func(node *devnet.Node) { a.damageTrader(node, traders[1500]) })
	a.salvageGateways(current)
	a.requireSameBids()
	listed := a.requireOutput(current, "trader", "list", "--json")
	require.Contains(t, listed, traders[0].String())
	require.Contains(t, listed, traders[len(traders)-1].String())
	require.NotContains(t, listed, traders[1500].String())
	a.requireBidAfterRecovery(current)
}

func (a *auction) recoverAt(node *devnet.Node, flags ...string) error {
	arguments := append([]string{"admin", "recover", "--admin", node.AdminURL}, flags...)
	_, err := devnettest.RunCommand(devnettest.NewCommand(a.ctx, arguments...), "")
	return err
}

// salvageGateways follows "Damaged data of format 1" in docs/guides/recovery.md.
func (a *auction) salvageGateways(current string) {
	gateways := a.cluster.GetNodes(network.RoleGateway)
	source := slices.IndexFunc(gateways, func(node *devnet.Node) bool {
		err := a.recoverAt(node, "--discard-lost-rounds")
		if strings.Contains(fmt.Sprint(err), "has a newer log") {
			return false
		}
		require.ErrorContains(a, err, "has salvaged")
		return true
	})
	require.GreaterOrEqual(a, source, 0)
	a.recoverWithEmptyNodes(gateways[source], slices.Concat(gateways[:source], gateways[source+1:]))
	a.requireOutput(current, "trader", "enroll", network.GetIdentity(a.cluster.TraderKey).String())
}

func (a *auction) recoverWithEmptyNodes(source *devnet.Node, emptied []*devnet.Node) {
	for _, node := range emptied {
		node.Stop()
	}
	for _, node := range emptied {
		require.NoError(a, os.Rename(node.Config.DataDirectory, node.Config.DataDirectory+".damaged"))
		require.NoError(a, node.Start())
	}
	wait.Until(a, func() error { return a.recoverAt(source) })
}

func (a *auction) upgradeWithLostBlock(current string, damage func(*devnet.Node)) {
	nodes, gateways := a.cluster.GetNodes(), a.cluster.GetNodes(network.RoleGateway)
	for _, node := range nodes {
		node.Stop()
		node.Command[0] = current
	}
	for _, node := range gateways {
		damage(node)
	}
	for _, node := range nodes {
		require.NoError(a, node.Start())
	}
	for _, node := range gateways {
		wait.Until(a, wait.NewCheck("a failed repair at "+node.Name, func() bool {
			return strings.Contains(node.ReadLogTail(100), "not repaired")
		}))
	}
}

func (a *auction) recoverWithoutFirstBlock(current string) {
	gateways := a.cluster.GetNodes(network.RoleGateway)
	a.upgradeWithLostBlock(current, func(node *devnet.Node) { a.flipBits(node, tablePattern, 0) })
	a.recoverWithEmptyNodes(gateways[0], gateways)
	a.requireOutput(current, "trader", "enroll", network.GetIdentity(a.cluster.TraderKey).String())
	for round := range a.opened {
		_, err := a.runAsExchange(current, "round", "open", fmt.Sprint(round))
		require.ErrorContains(a, err, "incomplete")
	}
	a.requireBidAfterRecovery(current)
}

func (a *auction) requireBidAfterRecovery(current string) {
	receipt, err := devnettest.SubmitBid(a.ctx, a.connection, a.cluster.TraderKey, []byte("after the recovery"))
	require.NoError(a, err)
	a.requireOutput(current, "round", "open", fmt.Sprint(receipt.Round), "--accept-incomplete")
}
