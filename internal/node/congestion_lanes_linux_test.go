package node

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"log/slog"
	"net"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/network"
)

func TestOnlySnapshotConnectionsSelectTheTransferCongestionControl(t *testing.T) {
	socket, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	require.NoError(t, err)
	defer unix.Close(socket)
	for _, name := range []string{congestionControl, transferCongestionControl} {
		if err := setCongestionControl(socket, name); err != nil {
			t.Skipf("select %s: %v", name, err)
		}
	}
	for _, testCase := range []struct {
		role     network.Role
		kind     transport.Kind
		expected string
	}{
		{network.RoleGateway, transport.KindSnapshotChunk, transferCongestionControl},
		{network.RoleGateway, transport.KindPropose, congestionControl},
		{network.RoleKeyper, transport.KindAttestations, congestionControl},
	} {
		t.Run(testCase.kind.String(), func(t *testing.T) {
			dialled, isConnected := make(chan net.Conn, 64), make(chan struct{}, 64)
			var meshes []*transport.Mesh
			var peers []transport.Peer
			for index := range byte(2) {
				listener, err := NewEnvironment().Listen("127.0.0.1:0")
				require.NoError(t, err)
				mesh, err := transport.New(transport.Config{
					Key: ed25519.NewKeyFromSeed(bytes.Repeat([]byte{index}, ed25519.SeedSize)), Role: testCase.role, Listener: listener, Log: slog.New(slog.DiscardHandler),
					Dial: func(ctx context.Context, address string) (net.Conn, error) {
						conn, err := NewEnvironment().Dial(ctx, address)
						if err == nil && index == 0 {
							dialled <- conn
						}
						return conn, err
					},
				})
				require.NoError(t, err)
				meshes, peers = append(meshes, mesh), append(peers, transport.Peer{Identity: mesh.GetSelf(), Role: testCase.role, Address: listener.Addr().String()})
			}
			meshes[0].HandleConnect(func(peer network.Identity) {
				if peer == peers[1].Identity {
					isConnected <- struct{}{}
				}
			})
			var running sync.WaitGroup
			t.Cleanup(running.Wait)
			for _, mesh := range meshes {
				mesh.SetPeers(peers)
			}
			for _, mesh := range meshes {
				running.Go(func() { _ = mesh.Run(t.Context()) }) // Run never fails.
			}
			<-isConnected
			meshes[0].Send(peers[1].Identity, testCase.kind, nil)
			for _, expected := range []string{congestionControl, testCase.expected} { // The live lane is first.
				raw, err := (<-dialled).(*net.TCPConn).SyscallConn()
				require.NoError(t, err)
				require.NoError(t, raw.Control(func(socket uintptr) {
					if actual, err := unix.GetsockoptString(int(socket), unix.IPPROTO_TCP, unix.TCP_CONGESTION); err != nil || actual != expected {
						t.Errorf("the socket uses %q, %v, expected %s", actual, err, expected)
					}
				}))
			}
		})
	}
}
