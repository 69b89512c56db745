package transport_test

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/wait"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// A blocked read goroutine stands for a connection that a firewall has forgotten. All others work.
func TestDroppedConnectionIsReplacedSoonAfterItsUse(t *testing.T) {
	t.Parallel()
	for _, kind := range []transport.Kind{transport.KindTestLive, transport.KindTestBulk} {
		t.Run(fmt.Sprint(kind), func(t *testing.T) {
			t.Parallel()
			meshes := startCluster(t, network.RoleRegistry, network.RoleKeyper).Meshes
			sender, receiver := meshes[0], meshes[1]
			receiver.Handle(kind, func(network.Identity, []byte) { <-t.Context().Done() })
			onConnect, reconnected := watchPeer(receiver.GetSelf())
			sender.HandleConnect(onConnect)
			require.True(t, sender.Send(receiver.GetSelf(), kind, nil))
			select {
			case <-reconnected:
			case <-time.After(10 * time.Second):
				t.Fatal("the connection is still in use after 10 s, expected about 2 s")
			}
		})
	}
}

func TestPeerIsReachedAtItsFormerAddressUntilItMoves(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, network.RoleKeyper, network.RoleKeyper)
	observer, original := cluster.Meshes[0], cluster.Meshes[1]
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	moved, err := transport.New(transport.Config{
		Key: createKey(1), Role: network.RoleKeyper, Listener: listener, Log: slog.New(slog.DiscardHandler),
		Dial: func(ctx context.Context, address string) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, "tcp", address)
		},
	})
	require.NoError(t, err)
	peers := append(cluster.Peers[:2:2], cluster.Peers[1])
	peers[2].Address = listener.Addr().String()
	for name, mesh := range map[string]*transport.Mesh{"observer": observer, "original": original, "moved": moved} {
		mesh.HandleCall(transport.KindTestBulk, func(context.Context, network.Identity, []byte) ([]byte, error) { return []byte(name), nil })
		mesh.SetPeers(peers)
	}
	call := func() string {
		response, _ := observer.Call(t.Context(), original.GetSelf(), transport.KindTestBulk, nil)
		return string(response)
	}
	require.Equal(t, "original", call())
	cluster.Partition(0)
	cluster.Partition()
	wait.Until(t, wait.NewCheck("a new connection to the former address", func() bool { return call() == "original" }))

	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	running.Go(func() { _ = moved.Run(t.Context()) })
	wait.Until(t, wait.NewCheck("a connection to the new address", func() bool {
		original.CheckDuplicate(t.Context())
		return call() == "moved"
	}))
}
