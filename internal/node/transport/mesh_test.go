package transport_test

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"encoding/binary"
	"errors"
	"log/slog"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"go.uber.org/goleak"

	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/node/transport/transporttest"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/network"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

func createKey(index byte) ed25519.PrivateKey {
	return ed25519.NewKeyFromSeed(bytes.Repeat([]byte{index}, ed25519.SeedSize))
}

func startCluster(t *testing.T, roles ...network.Role) *transporttest.Cluster {
	var nodes []transporttest.Node
	for index, role := range roles {
		nodes = append(nodes, transporttest.Node{Key: createKey(byte(index)), Role: role})
	}
	return transporttest.NewCluster(t, nodes...)
}

func echo(_ context.Context, _ network.Identity, request []byte) ([]byte, error) { return request, nil }

// watchPeer returns a handler and a channel that receives its calls for identity.
func watchPeer(identity network.Identity) (func(network.Identity), <-chan struct{}) {
	events := make(chan struct{}, 1024)
	return func(peer network.Identity) {
		if peer == identity {
			events <- struct{}{}
		}
	}, events
}

func TestMessagesArriveInOrderFromTheirAuthor(t *testing.T) {
	meshes := startCluster(t, network.RoleKeyper, network.RoleKeyper).Meshes
	for _, receiver := range meshes { // Includes the sender itself.
		received := make(chan uint32, 1000)
		receiver.Handle(transport.KindTestLive, func(from network.Identity, payload []byte) {
			if from != meshes[0].GetSelf() {
				t.Errorf("from is %s", from)
			}
			received <- binary.BigEndian.Uint32(payload)
		})
		for index := range uint32(1000) {
			if !meshes[0].Send(receiver.GetSelf(), transport.KindTestLive, binary.BigEndian.AppendUint32(nil, index)) {
				t.Fatalf("message %d was dropped", index)
			}
		}
		for expected := range uint32(1000) {
			if actual := <-received; actual != expected {
				t.Fatalf("received %d, expected %d", actual, expected)
			}
		}
	}
}

func TestCallCarriesLargestPayloadAndErrors(t *testing.T) {
	meshes := startCluster(t, network.RoleKeyper, network.RoleGateway).Meshes
	target := meshes[1].GetSelf()
	meshes[1].HandleCall(transport.KindTestBulk, echo)
	request := bytes.Repeat([]byte("0123456789abcdef"), transport.MaxMessageSize/16)
	if response, err := meshes[0].Call(t.Context(), target, transport.KindTestBulk, request); err != nil || !bytes.Equal(response, request) {
		t.Fatalf("response has %d bytes, error %v", len(response), err)
	}
	for expected, call := range map[string]struct {
		kind    transport.Kind
		request []byte
	}{
		"limit 1024":            {transport.KindTestLive, make([]byte, 1025)},
		"a keyper may not send": {transport.KindTestRegistryOnly, nil},
		"does not serve":        {transport.KindTestLive, nil},
	} {
		if _, err := meshes[0].Call(t.Context(), target, call.kind, call.request); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected %q", err, expected)
		}
	}
}

func TestReceiverEnforcesTheRosterRole(t *testing.T) {
	cluster := startCluster(t, network.RoleRegistry, network.RoleGateway)
	sender, receiver := cluster.Meshes[0], cluster.Meshes[1]
	receiver.HandleCall(transport.KindTestRegistryOnly, echo)
	receiver.HandleCall(transport.KindTestLive, echo)
	receiver.Handle(transport.KindTestRegistryOnly, func(network.Identity, []byte) { t.Error("a keyper's registry message was delivered") })
	handler, connected := watchPeer(receiver.GetSelf())
	sender.HandleConnect(handler)
	peers := slices.Clone(cluster.Peers)
	peers[0].Role = network.RoleKeyper
	receiver.SetPeers(peers)
	<-connected

	sender.Send(receiver.GetSelf(), transport.KindTestRegistryOnly, nil)
	_, err := sender.Call(t.Context(), receiver.GetSelf(), transport.KindTestRegistryOnly, nil)
	if _, remote := errors.AsType[transport.RemoteError](err); !remote {
		t.Fatalf("error is %v, expected the receiver's refusal", err)
	}
}

func TestCancellationReachesTheHandler(t *testing.T) {
	meshes := startCluster(t, network.RoleKeyper, network.RoleKeyper).Meshes
	ctx, cancel := context.WithCancel(t.Context())
	ended := make(chan struct{})
	meshes[1].HandleCall(transport.KindTestBulk, func(ctx context.Context, _ network.Identity, _ []byte) ([]byte, error) {
		cancel()
		<-ctx.Done()
		close(ended)
		return nil, ctx.Err()
	})
	if _, err := meshes[0].Call(ctx, meshes[1].GetSelf(), transport.KindTestBulk, nil); !errors.Is(err, context.Canceled) {
		t.Fatal(err)
	}
	<-ended
}

func TestStalledLaneIsBoundedAndDelaysNoOther(t *testing.T) {
	meshes := startCluster(t, network.RoleKeyper, network.RoleKeyper).Meshes
	target := meshes[1].GetSelf()
	meshes[1].Handle(transport.KindTestBulk, func(network.Identity, []byte) { <-t.Context().Done() })
	meshes[1].HandleCall(transport.KindTestLive, echo)
	payload := make([]byte, 1<<20)
	for count := 0; meshes[0].Send(target, transport.KindTestBulk, payload); count++ {
		if count > 200 {
			t.Fatal("200 MiB were queued for a stalled peer")
		}
	}
	if _, err := meshes[0].Call(t.Context(), target, transport.KindTestLive, nil); err != nil {
		t.Fatal(err)
	}
}

func TestPartitionFailsCallsAndHeals(t *testing.T) {
	cluster := startCluster(t, network.RoleKeyper, network.RoleKeyper)
	caller, target := cluster.Meshes[0], cluster.Peers[1].Identity
	cluster.Meshes[1].HandleCall(transport.KindTestLive, echo)
	cluster.Meshes[1].HandleCall(transport.KindTestBulk, func(ctx context.Context, _ network.Identity, _ []byte) ([]byte, error) {
		cluster.Partition(0)
		<-ctx.Done()
		return nil, ctx.Err()
	})
	onConnect, connected := watchPeer(target)
	onDisconnect, disconnected := watchPeer(target)
	caller.HandleConnect(onConnect)
	caller.HandleDisconnect(onDisconnect)
	if _, err := caller.Call(t.Context(), target, transport.KindTestBulk, nil); !errors.Is(err, transport.ErrConnectionLost) {
		t.Fatal(err)
	}
	<-disconnected
	if _, err := caller.Call(t.Context(), target, transport.KindTestLive, nil); !errors.Is(err, transport.ErrNotConnected) {
		t.Fatal(err)
	}
	cluster.Partition()
	<-connected
	if _, err := caller.Call(t.Context(), target, transport.KindTestLive, nil); err != nil {
		t.Fatal(err)
	}
}

func TestSilentPeerIsDisconnected(t *testing.T) {
	meshes := startCluster(t, network.RoleKeyper, network.RoleKeyper).Meshes
	for _, mesh := range meshes {
		// A blocked read goroutine answers no ping, like a paused process.
		mesh.Handle(transport.KindTestLive, func(network.Identity, []byte) { <-t.Context().Done() })
	}
	handler, disconnected := watchPeer(meshes[1].GetSelf())
	meshes[0].HandleDisconnect(handler)
	meshes[0].Send(meshes[1].GetSelf(), transport.KindTestLive, nil)
	meshes[1].Send(meshes[0].GetSelf(), transport.KindTestLive, nil)
	<-disconnected
}

func TestStalledOutboundConnectionIsReplacedWhileThePeerKeepsSending(t *testing.T) {
	meshes := startCluster(t, network.RoleKeyper, network.RoleKeyper, network.RoleKeyper).Meshes
	sender, stalled, healthy := meshes[0], meshes[1], meshes[2]
	stalled.Handle(transport.KindTestLive, func(network.Identity, []byte) { <-t.Context().Done() })
	sender.HandleCall(transport.KindTestLive, echo)
	onStalledLost, stalledLost := watchPeer(stalled.GetSelf())
	onHealthyLost, healthyLost := watchPeer(healthy.GetSelf())
	sender.HandleDisconnect(onStalledLost)
	sender.HandleDisconnect(onHealthyLost)
	sender.Send(stalled.GetSelf(), transport.KindTestLive, nil)

	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	// A further second would also disconnect the healthy peer, if its answers did not count.
	for remainingCount := 20; remainingCount > 0; remainingCount -= len(stalledLost) {
		for _, peer := range []*transport.Mesh{stalled, healthy} {
			if _, err := peer.Call(ctx, sender.GetSelf(), transport.KindTestLive, nil); err != nil {
				t.Fatalf("after %d disconnections: %v", len(stalledLost), err)
			}
		}
		wakeup.Sleep(ctx, 50*time.Millisecond)
	}
	if len(healthyLost) > 0 {
		t.Error("a peer that answers pings was disconnected")
	}
}

func TestWrongIdentityOrNetworkNeverConnects(t *testing.T) {
	cluster := startCluster(t, network.RoleKeyper, network.RoleKeyper, network.RoleKeyper)
	cluster.Meshes[1].SetPeers(nil)
	cluster.Meshes[2].SetPeers(nil)
	wrongKeyPeer := transport.Peer{Identity: cluster.Peers[2].Identity, Role: network.RoleKeyper, Address: cluster.Peers[0].Address}
	for name, test := range map[string]struct {
		key       ed25519.PrivateKey
		networkID network.Hash
		peer      transport.Peer
	}{
		"client outside the roster": {createKey(9), network.Hash{}, cluster.Peers[0]},
		"another network":           {createKey(1), network.Hash{1}, cluster.Peers[0]},
		"server with another key":   {createKey(1), network.Hash{}, wrongKeyPeer},
	} {
		t.Run(name, func(t *testing.T) {
			listener, err := net.Listen("tcp", "127.0.0.1:0")
			if err != nil {
				t.Fatal(err)
			}
			ctx, cancel := context.WithCancel(t.Context())
			var dialCount atomic.Int32
			mesh, err := transport.New(transport.Config{
				NetworkID: test.networkID, Key: test.key, Role: network.RoleKeyper, Listener: listener, Log: slog.New(slog.DiscardHandler),
				Dial: func(ctx context.Context, address string) (net.Conn, error) {
					if dialCount.Add(1) == 3 {
						cancel()
					}
					return new(net.Dialer).DialContext(ctx, "tcp", address)
				},
			})
			if err != nil {
				t.Fatal(err)
			}
			mesh.HandleConnect(func(peer network.Identity) {
				if peer != mesh.GetSelf() {
					t.Error("the connection was established")
					cancel()
				}
			})
			mesh.SetPeers([]transport.Peer{test.peer})
			if err := mesh.Run(ctx); err != nil {
				t.Fatal(err)
			}
		})
	}
}

func TestReplicationKindsStayWithinOneRole(t *testing.T) {
	meshes := startCluster(t, network.RoleRegistry, network.RoleGateway, network.RoleKeyper, network.RoleRegistry, network.RoleGateway, network.RoleKeyper).Meshes
	for _, kind := range []transport.Kind{transport.KindRaftMessage, transport.KindReplicaStatus, transport.KindPropose, transport.KindReadIndex, transport.KindSnapshotChunk} {
		for receiverIndex, receiver := range meshes[3:] {
			receiver.HandleCall(kind, echo)
			for senderIndex, sender := range meshes[:3] {
				_, err := sender.Call(t.Context(), receiver.GetSelf(), kind, nil)
				if isAllowed := senderIndex == receiverIndex && senderIndex < 2; (err == nil) != isAllowed {
					t.Errorf("%s from mesh %d to mesh %d: error is %v, expected success to be %t", kind, senderIndex, 3+receiverIndex, err, isAllowed)
				}
			}
		}
	}
}

func TestResponseAboveItsKindsLimitIsDiscarded(t *testing.T) {
	meshes := startCluster(t, network.RoleKeyper, network.RoleKeyper).Meshes
	meshes[1].HandleCall(transport.KindFetchReleases, func(_ context.Context, _ network.Identity, request []byte) ([]byte, error) {
		return make([]byte, int(request[0])<<20), nil
	})
	if response, err := meshes[0].Call(t.Context(), meshes[1].GetSelf(), transport.KindFetchReleases, []byte{15}); err == nil {
		t.Fatalf("received a response of %d bytes, expected an error", len(response))
	}
	if _, err := meshes[0].Call(t.Context(), meshes[1].GetSelf(), transport.KindFetchReleases, []byte{0}); err != nil {
		t.Fatal(err)
	}
}

func TestKeyperHoldsFewCallsAtARegistryNode(t *testing.T) {
	meshes := startCluster(t, network.RoleKeyper, network.RoleRegistry).Meshes
	const callCount = 100
	admitted := make(chan bool, 2*callCount)
	meshes[1].HandleCall(transport.KindBoardFetch, func(ctx context.Context, _ network.Identity, _ []byte) ([]byte, error) {
		admitted <- true
		<-ctx.Done()
		return nil, ctx.Err()
	})
	for range callCount {
		go func() {
			_, _ = meshes[0].Call(t.Context(), meshes[1].GetSelf(), transport.KindBoardFetch, nil)
			admitted <- false
		}()
	}
	admittedCount := 0
	for range callCount {
		if <-admitted {
			admittedCount++
		}
	}
	if admittedCount != 32 {
		t.Fatalf("%d calls were admitted, expected 32", admittedCount)
	}
}
