package transport_test

import (
	"context"
	"log/slog"
	"net"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/network"
)

func TestPacingDelaysOnlyConnectionsToKeypers(t *testing.T) {
	cluster := startCluster(t, network.RoleKeyper, network.RoleGateway)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	mesh, err := transport.New(transport.Config{
		Key: createKey(9), Role: network.RoleKeyper, Listener: listener, Log: slog.New(slog.DiscardHandler),
		Dial: func(ctx context.Context, address string) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, "tcp", address)
		},
	})
	require.NoError(t, err)
	isWaiting, resume := make(chan struct{}), make(chan struct{})
	mesh.PaceDials(sync.OnceValue(func() bool { close(isWaiting); <-resume; return true }))
	keyperHandler, keyperConnected := watchPeer(cluster.Peers[0].Identity)
	gatewayHandler, gatewayConnected := watchPeer(cluster.Peers[1].Identity)
	mesh.HandleConnect(keyperHandler)
	mesh.HandleConnect(gatewayHandler)
	peers := append(cluster.Peers, transport.Peer{Identity: mesh.GetSelf(), Role: network.RoleKeyper, Address: listener.Addr().String()})
	for _, member := range append(cluster.Meshes, mesh) {
		member.SetPeers(peers)
	}
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	running.Go(func() { require.NoError(t, mesh.Run(t.Context())) })

	<-isWaiting
	<-gatewayConnected
	if mesh.IsConnected(cluster.Peers[0].Identity) {
		t.Error("the keyper is connected before its dial interval has ended")
	}
	close(resume)
	<-keyperConnected
}

func TestIdleSocketsDelayNoHandshake(t *testing.T) {
	cluster := startCluster(t, network.RoleKeyper, network.RoleKeyper)
	handler, connected := watchPeer(cluster.Peers[0].Identity)
	cluster.Meshes[1].HandleConnect(handler)
	// Each of them would hold the semaphore until its handshake times out.
	for range 100 {
		socket, err := new(net.Dialer).DialContext(t.Context(), "tcp", cluster.Peers[0].Address)
		require.NoError(t, err)
		t.Cleanup(func() { socket.Close() })
	}
	cluster.Partition(1)
	cluster.Partition()
	<-connected
}
