// Package transporttest connects meshes over loopback for tests.
package transporttest

import (
	"context"
	"crypto/ed25519"
	"log/slog"
	"net"
	"sync"
	"testing"

	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/faultnet"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// Node describes one member of a cluster.
type Node struct {
	Key  ed25519.PrivateKey
	Role network.Role
}

// Cluster is a set of running meshes that have each other as peers.
type Cluster struct {
	Meshes []*transport.Mesh
	Peers  []transport.Peer

	links faultnet.Links
}

// NewCluster starts one mesh per node and returns once all have reported their
// connections, so a handler that is added later sees only later ones. The meshes
// stop when the test ends.
func NewCluster(t testing.TB, nodes ...Node) *Cluster {
	t.Helper()
	cluster := &Cluster{}
	changed := make(chan struct{}, 1)
	var reported sync.Map // The keys are pairs of a mesh's and a peer's identity.
	for _, node := range nodes {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		address := listener.Addr().String()
		mesh, err := transport.New(transport.Config{
			Key: node.Key, Role: node.Role, Listener: listener, Log: slog.New(slog.DiscardHandler),
			Dial: cluster.links.WrapDial(address, dialTCP),
		})
		if err != nil {
			t.Fatal(err)
		}
		mesh.HandleConnect(func(peer network.Identity) {
			reported.Store([2]network.Identity{mesh.GetSelf(), peer}, true)
			wakeup.Signal(changed)
		})
		cluster.Meshes = append(cluster.Meshes, mesh)
		cluster.Peers = append(cluster.Peers, transport.Peer{Identity: mesh.GetSelf(), Role: node.Role, Address: address})
	}
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	for _, mesh := range cluster.Meshes {
		mesh.SetPeers(cluster.Peers)
	}
	for _, mesh := range cluster.Meshes {
		running.Go(func() {
			if err := mesh.Run(t.Context()); err != nil {
				t.Error(err)
			}
		})
	}
	for _, mesh := range cluster.Meshes {
		for _, peer := range cluster.Peers {
			for {
				if _, isReported := reported.Load([2]network.Identity{mesh.GetSelf(), peer.Identity}); isReported {
					break
				}
				<-changed
			}
		}
	}
	return cluster
}

func dialTCP(ctx context.Context, address string) (net.Conn, error) {
	return new(net.Dialer).DialContext(ctx, "tcp", address)
}

// Partition separates the nodes at indexes from the others. Without arguments
// it heals the partition.
func (c *Cluster) Partition(indexes ...int) {
	isIsolated := map[string]bool{}
	for _, index := range indexes {
		isIsolated[c.Peers[index].Address] = true
	}
	c.links.Block(func(from, to string) bool { return isIsolated[from] != isIsolated[to] })
}

// CountConnections returns the number of connections that the node at index from has dialled to the one at index to.
func (c *Cluster) CountConnections(from, to int) int {
	return c.links.CountConnections(c.Peers[from].Address, c.Peers[to].Address)
}
