// Package damagetest_test damages the files of real registry and gateway processes.
package damagetest_test

import (
	"context"
	"crypto/rand"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/tuvalo-exchange/tuvalo/client"
	"github.com/tuvalo-exchange/tuvalo/internal/cli/devnet"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/devnettest"
	"github.com/tuvalo-exchange/tuvalo/network"
)

func TestMain(m *testing.M) { devnettest.Main(m) }

// auction is a devnet and the rounds that it has opened.
type auction struct {
	*testing.T
	ctx        context.Context
	cluster    *devnet.Cluster
	connection *client.Client
	openBids   func(network.Round) []client.OpenedBid
	opened     map[network.Round][]client.OpenedBid
	// retriesShedBids is set only while no gateway runs this version, so it hides no overload of this one.
	retriesShedBids bool
}

func startAuction(t *testing.T, options devnet.Options) *auction {
	a := &auction{T: t, ctx: devnettest.NewContext(t), opened: map[network.Round][]client.OpenedBid{}}
	a.cluster = devnettest.Start(t, options)
	var exchange *client.Exchange
	a.connection, exchange = devnettest.Connect(t, a.cluster)
	a.openBids = func(round network.Round) []client.OpenedBid {
		opened, err := exchange.OpenRound(a.ctx, round)
		require.NoError(t, err)
		return opened.Bids
	}
	return a
}

// settleBids submits bids and records the rounds that they open in.
func (a *auction) settleBids(count int) {
	var traders errgroup.Group
	rounds := make([]network.Round, count)
	for index := range rounds {
		traders.Go(func() error {
			payload := make([]byte, 4<<10)
			rand.Read(payload)
			receipt, err := devnettest.SubmitBurstBid(a.ctx, a.connection, a.cluster.TraderKey, payload)
			for a.retriesShedBids && errors.Is(err, client.ErrOverloaded) && a.ctx.Err() == nil {
				receipt, err = devnettest.SubmitBurstBid(a.ctx, a.connection, a.cluster.TraderKey, payload)
			}
			if err == nil {
				rounds[index] = receipt.Round
			}
			return err
		})
	}
	require.NoError(a, traders.Wait())
	slices.Sort(rounds)
	for _, round := range slices.Compact(rounds) {
		a.opened[round] = a.openBids(round)
		count -= len(a.opened[round])
	}
	require.Zero(a, count, "acknowledged bids that did not open")
}

func (a *auction) requireSameBids() {
	for round, expected := range a.opened {
		require.Equal(a, expected, a.openBids(round))
	}
}

func (a *auction) startNodes(nodes ...*devnet.Node) {
	for _, node := range nodes {
		require.NoError(a, node.Start())
	}
	for _, node := range nodes {
		devnettest.WaitForReadiness(a, node, "ok")
	}
}

// flipBits flips one bit in each file that matches pattern, at the given fraction of its size.
func (a *auction) flipBits(node *devnet.Node, pattern string, fraction float64) {
	paths, err := filepath.Glob(filepath.Join(node.Config.DataDirectory, pattern))
	require.NoError(a, err)
	require.NotEmpty(a, paths, "%s of %s", pattern, node.Name)
	for _, path := range paths {
		data, err := os.ReadFile(path)
		require.NoError(a, err)
		data[int(fraction*float64(len(data)))] ^= 1
		require.NoError(a, os.WriteFile(path, data, 0o600))
	}
}

func TestFlippedBitsOnEveryReplica(t *testing.T) {
	a := startAuction(t, devnet.Options{GatewayCount: 5, EpochDuration: 3 * time.Second})
	replicas := a.cluster.GetNodes(network.RoleRegistry, network.RoleGateway)
	for _, step := range []struct {
		pattern string
		stop    func(*devnet.Node)
	}{
		// A killed node needs its log, because it has not flushed its state.
		{"replication/current/log/*.segment", (*devnet.Node).Kill},
		{"replication/current/state-*/*.sst", (*devnet.Node).Stop},
	} {
		a.settleBids(50)
		for _, node := range replicas {
			step.stop(node)
		}
		for _, role := range []network.Role{network.RoleRegistry, network.RoleGateway} {
			nodes := a.cluster.GetNodes(role)
			for index, node := range nodes {
				a.flipBits(node, step.pattern, (float64(index)+0.1)/float64(len(nodes)))
			}
		}
		a.startNodes(replicas...)
		a.requireSameBids()
	}
	a.settleBids(1)
}
