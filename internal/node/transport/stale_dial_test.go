package transport_test

import (
	"crypto/ed25519"
	"io"
	"log/slog"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/nodesim/simnet"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// simulatedPair is two registry nodes on a network in virtual time.
type simulatedPair struct {
	t     *testing.T
	links *simnet.Network
	hosts []*simnet.Host
	keys  []ed25519.PrivateKey
	peers []transport.Peer
}

func newSimulatedPair(t *testing.T, latency time.Duration) *simulatedPair {
	p := &simulatedPair{t: t, links: simnet.New(io.Discard)}
	p.links.AddRule(func(_, _ *simnet.Host, link *simnet.Link) { link.Latency = latency })
	for range 2 {
		_, key, err := ed25519.GenerateKey(nil)
		require.NoError(t, err)
		host := p.links.AddHost()
		p.hosts, p.keys = append(p.hosts, host), append(p.keys, key)
		p.peers = append(p.peers, transport.Peer{Identity: network.GetIdentity(key), Role: network.RoleRegistry, Address: host.Address.String() + ":1"})
	}
	return p
}

func (p *simulatedPair) startMesh(index int) *transport.Mesh {
	listener, err := p.hosts[index].Listen(p.peers[index].Address)
	require.NoError(p.t, err)
	mesh, err := transport.New(transport.Config{
		Key: p.keys[index], Role: network.RoleRegistry, Listener: listener, Dial: p.hosts[index].Dial, Log: slog.New(slog.DiscardHandler),
	})
	require.NoError(p.t, err)
	mesh.SetPeers(p.peers)
	var running sync.WaitGroup
	running.Go(func() { assert.NoError(p.t, mesh.Run(p.t.Context())) })
	p.t.Cleanup(running.Wait)
	return mesh
}

// The kernel of a hung peer takes the first message of a handshake. After a power loss, nothing ends the wait for the second.
func TestHandshakeWithARebootedPeerIsRepeatedOnceThePeerConnects(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newSimulatedPair(t, 0)
		_, err := p.hosts[1].Listen(p.peers[1].Address)
		require.NoError(t, err)
		dialer := p.startMesh(0)
		time.Sleep(4 * time.Second)
		p.hosts[1].PowerOff()
		p.hosts[1].PowerOn()
		p.startMesh(1)
		time.Sleep(time.Second)
		require.True(t, dialer.IsConnected(p.peers[1].Identity))
	})
}

// Neither node connects, so neither shows the other that its handshake is stale.
func TestHandshakesThatAreDroppedInBothDirectionsAreRepeated(t *testing.T) {
	const latency = 10 * time.Millisecond
	// A dial takes three round trips: for TCP, for TLS and for the first ping.
	for name, dropDelay := range map[string]time.Duration{"during TLS": 5 * latency / 2, "before the first pong": 9 * latency / 2} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				p := newSimulatedPair(t, latency)
				first, second := p.startMesh(0), p.startMesh(1)
				time.Sleep(dropDelay)
				require.Equal(t, 2, p.hosts[0].DropConnections(func(*simnet.Host, bool) bool { return true }))
				require.False(t, first.IsConnected(p.peers[1].Identity) || second.IsConnected(p.peers[0].Identity))
				time.Sleep(3 * time.Second)
				require.True(t, first.IsConnected(p.peers[1].Identity))
				require.True(t, second.IsConnected(p.peers[0].Identity))
			})
		})
	}
}

func TestSlowHandshakeIsNotAbandoned(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const latency = 700 * time.Millisecond
		p := newSimulatedPair(t, latency)
		first := p.startMesh(0)
		p.peers[0].Address = p.hosts[0].Address.String() + ":2" // Nobody listens there, so only the first node connects.
		p.startMesh(1)
		time.Sleep(6*latency + time.Millisecond)
		require.True(t, first.IsConnected(p.peers[1].Identity))
	})
}
