package transport_test

import (
	"context"
	"crypto/ed25519"
	"log/slog"
	"net"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/node/transport/transporttest"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/wait"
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
