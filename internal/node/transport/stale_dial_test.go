package transport_test

import (
	"crypto/ed25519"
	"io"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/nodesim/simnet"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// The kernel of a hung peer takes the first message of a handshake. After a power loss, nothing ends the wait for the second.
func TestHandshakeWithARebootedPeerIsRepeatedOnceThePeerConnects(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		links := simnet.New(io.Discard)
		hosts := []*simnet.Host{links.AddHost(), links.AddHost()}
		var keys []ed25519.PrivateKey
		var peers []transport.Peer
		for _, host := range hosts {
			_, key, err := ed25519.GenerateKey(nil)
			require.NoError(t, err)
			keys = append(keys, key)
			peers = append(peers, transport.Peer{Identity: network.GetIdentity(key), Role: network.RoleRegistry, Address: host.Address.String() + ":1"})
		}
		startMesh := func(index int) *transport.Mesh {
			listener, err := hosts[index].Listen(peers[index].Address)
			require.NoError(t, err)
			mesh, err := transport.New(transport.Config{
				Key: keys[index], Role: network.RoleRegistry, Listener: listener, Dial: hosts[index].Dial, Log: slog.New(slog.DiscardHandler),
			})
			require.NoError(t, err)
			mesh.SetPeers(peers)
			go func() { assert.NoError(t, mesh.Run(t.Context())) }()
			return mesh
		}

		_, err := hosts[1].Listen(peers[1].Address)
		require.NoError(t, err)
		dialer := startMesh(0)
		time.Sleep(4 * time.Second)
		hosts[1].PowerOff()
		hosts[1].PowerOn()
		startMesh(1)
		time.Sleep(time.Second)
		require.True(t, dialer.IsConnected(peers[1].Identity))
	})
}
