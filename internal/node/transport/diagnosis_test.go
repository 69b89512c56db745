package transport_test

import (
	"context"
	"crypto/ed25519"
	"errors"
	"log/slog"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/node/transport/transporttest"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/wait"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/network"
)

func TestPeerNamesDuplicateUntilItDisconnectsItself(t *testing.T) {
	_, observerKey, _ := ed25519.GenerateKey(nil)
	_, sharedKey, _ := ed25519.GenerateKey(nil)
	cluster := transporttest.NewCluster(
		t,
		transporttest.Node{
			Key:  observerKey,
			Role: network.RoleKeyper,
		},
		transporttest.Node{Key: sharedKey, Role: network.RoleKeyper},
	)
	observer, original := cluster.Meshes[0], cluster.Meshes[1]
	require.Empty(t, observer.ListWarnings())

	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	duplicate, err := transport.New(transport.Config{
		Key: sharedKey, Role: network.RoleKeyper, Listener: listener, Log: slog.New(slog.DiscardHandler),
		Dial: func(ctx context.Context, address string) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, "tcp", address)
		},
	})
	require.NoError(t, err)
	duplicate.SetPeers(cluster.Peers)
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	running.Go(func() { _ = duplicate.Run(t.Context()) })
	wait.Until(t, wait.NewCheck("a warning about two processes", func() bool {
		return strings.Contains(strings.Join(observer.ListWarnings(), "\n"), "two processes")
	}))

	original.CheckDuplicate(t.Context())
	require.False(t, original.IsDuplicate())
	wait.Until(t, wait.NewCheck("a disconnected duplicate", func() bool {
		duplicate.CheckDuplicate(t.Context())
		return duplicate.IsDuplicate() && !duplicate.IsConnected(observer.GetSelf())
	}))
}

func TestRestartingPeerCausesNoWarning(t *testing.T) {
	var isDown atomic.Bool
	var failureCount atomic.Int64
	var peers [2]transport.Peer
	var peerAddress atomic.Pointer[string]
	startMesh := func(index int, dial func(context.Context, string) (net.Conn, error)) (mesh *transport.Mesh, stop func()) {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		mesh, err = transport.New(transport.Config{
			Key: createKey(byte(index)), Role: network.RoleKeyper, Listener: listener, Log: slog.New(slog.DiscardHandler), Dial: dial,
		})
		require.NoError(t, err)
		peers[index].Address = listener.Addr().String()
		mesh.SetPeers(peers[:])
		var running sync.WaitGroup
		t.Cleanup(running.Wait)
		ctx, cancel := context.WithCancel(t.Context())
		running.Go(func() { _ = mesh.Run(ctx) })
		return mesh, func() { cancel(); running.Wait() }
	}
	for index := range peers {
		peers[index] = transport.Peer{Identity: network.GetIdentity(createKey(byte(index))), Role: network.RoleKeyper}
	}
	dialTCP := func(ctx context.Context, address string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "tcp", address)
	}
	isDown.Store(true)
	observer, _ := startMesh(0, func(ctx context.Context, _ string) (net.Conn, error) {
		if isDown.Load() {
			failureCount.Add(1)
			return nil, errors.New("the peer is down")
		}
		return dialTCP(ctx, *peerAddress.Load())
	})
	received := make(chan struct{}, 1)
	observer.Handle(transport.KindTicks, func(network.Identity, []byte) { wakeup.Signal(received) })
	for range 4 {
		peer, stop := startMesh(1, dialTCP)
		peerAddress.Store(new(peers[1].Address))
		isDown.Store(false)
		wait.Until(t, wait.NewCheck("a connection in each direction", func() bool {
			return observer.IsConnected(peer.GetSelf()) && peer.Send(observer.GetSelf(), transport.KindTicks, nil)
		}))
		<-received
		failureCount.Store(0)
		isDown.Store(true)
		stop()
		wait.Until(t, wait.NewCheck("two failed dials", func() bool { return failureCount.Load() >= 2 }))
		require.Empty(t, observer.ListWarnings())
	}
}

func TestUnresolvedPeerAddressIsReportedUntilItResolves(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	var isResolved atomic.Bool
	mesh, err := transport.New(transport.Config{
		Key: ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), Role: network.RoleKeyper, Listener: listener, Log: slog.New(slog.DiscardHandler),
		Dial: func(context.Context, string) (net.Conn, error) {
			if isResolved.Load() {
				return nil, errors.New("connection refused")
			}
			return nil, &net.OpError{Op: "dial", Err: &net.DNSError{Name: "keyper.test", Err: "no such host"}}
		},
	})
	require.NoError(t, err)
	mesh.SetPeers([]transport.Peer{{Identity: network.Identity{1}, Role: network.RoleKeyper, Name: "keyper-1", Address: "keyper.test:7400"}})
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	running.Go(func() { _ = mesh.Run(t.Context()) })
	wait.Until(t, wait.NewCheck("a warning", func() bool { return len(mesh.ListWarnings()) > 0 }))
	require.Equal(t, []string{"the peer address of keyper-1 does not resolve: lookup keyper.test: no such host"}, mesh.ListWarnings())
	isResolved.Store(true)
	wait.Until(t, wait.NewCheck("no warning", func() bool { return len(mesh.ListWarnings()) == 0 }))
}
