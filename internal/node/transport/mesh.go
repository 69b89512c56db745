// Package transport connects the nodes of a network with mutual TLS 1.3 and
// carries messages and calls between them.
//
// A peer is authenticated by its Ed25519 identity key alone; a handler's `from`
// is always the author of the connection. Each node dials its own connection
// per peer and lane and sends only on that one; responses return on it.
// Delivery is ordered per peer and lane but not guaranteed: whatever is queued
// when a connection fails is dropped. Every queue is bounded, and a stalled peer
// delays no other.
package transport

import (
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/tuvalo-exchange/tuvalo/internal/wire/pinnedtls"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// Errors of Call. After ErrNotConnected and ErrOverloaded the request was not sent.
var (
	ErrNotConnected   = errors.New("peer is not connected")
	ErrOverloaded     = errors.New("send queue is full")
	ErrConnectionLost = errors.New("connection lost before the response")
)

// RemoteError is the text of the error that a peer's call handler returned.
type RemoteError string

func (e RemoteError) Error() string { return string(e) }

// Peer is a node that may connect and is dialled.
type Peer struct {
	Identity network.Identity
	Role     network.Role
	Address  string
	// MarketID is that of a gateway's market, and zero for other roles.
	MarketID network.Hash
	// Name is used only in warnings.
	Name string
}

// Config holds the dependencies of a Mesh.
type Config struct {
	NetworkID network.Hash
	// MarketID is that of Peer for this node.
	MarketID network.Hash
	Key      ed25519.PrivateKey
	Role     network.Role
	Listener net.Listener
	Dial     func(ctx context.Context, address string) (net.Conn, error)
	Log      *slog.Logger
	// MaxHandshakes, unless 0, lowers the bound on connections that are not authenticated yet.
	MaxHandshakes int
	// Metrics may be nil.
	Metrics prometheus.Registerer
}

type (
	messageHandler = func(from network.Identity, payload []byte)
	callHandler    = func(ctx context.Context, from network.Identity, request []byte) ([]byte, error)
	peerHandler    = func(peer network.Identity)
)

// Mesh is one node's set of peer connections. It is safe for concurrent use.
type Mesh struct {
	config      Config
	self        network.Identity
	certificate tls.Certificate

	messageHandlers [256]atomic.Pointer[messageHandler]
	callHandlers    [256]atomic.Pointer[callHandler]
	peers           atomic.Pointer[map[network.Identity]*peer]
	droppedFrames   *prometheus.CounterVec
	goroutines      sync.WaitGroup
	// ownAddress is the roster's address of this node, or empty.
	ownAddress  atomic.Pointer[string]
	isDuplicate atomic.Bool

	// handshakeSemaphore is full while a handshake computes.
	handshakeSemaphore chan struct{}
	// dialSemaphore is full while a dial waits for its interval.
	dialSemaphore chan struct{}
	isPaced       func() bool

	mutex              sync.Mutex
	running            bool
	connectHandlers    []peerHandler
	disconnectHandlers []peerHandler
}

// New returns a mesh whose only peer is the node itself.
func New(config Config) (*Mesh, error) {
	certificate, err := pinnedtls.CreateCertificate(config.Key)
	if err != nil {
		return nil, err
	}
	mesh := &Mesh{
		config: config, self: network.GetIdentity(config.Key), certificate: certificate,
		handshakeSemaphore: make(chan struct{}, 1), dialSemaphore: make(chan struct{}, 1),
	}
	mesh.peers.Store(&map[network.Identity]*peer{})
	mesh.SetPeers(nil)
	factory := promauto.With(config.Metrics)
	mesh.droppedFrames = factory.NewCounterVec(prometheus.CounterOpts{
		Name: "tuvalo_mesh_dropped_messages_total", Help: "Peer messages dropped because a queue was full or the message was not allowed.",
	}, []string{"reason"})
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "tuvalo_mesh_connected_peers", Help: "Peers whose live lane is connected."}, func() (count float64) {
		for identity := range *mesh.peers.Load() {
			if identity != mesh.self && mesh.IsConnected(identity) {
				count++
			}
		}
		return count
	})
	return mesh, nil
}

// GetSelf returns the node's own identity.
func (m *Mesh) GetSelf() network.Identity { return m.self }

// Handle sets the handler of a message kind. It runs on the connection's read
// goroutine, so blocking delays that peer's lane. It owns payload.
func (m *Mesh) Handle(kind Kind, handler func(from network.Identity, payload []byte)) {
	m.messageHandlers[kind].Store(&handler)
}

// HandleCall sets the handler of a call kind. Each call has its own goroutine,
// and ctx ends when the caller cancels or disconnects.
func (m *Mesh) HandleCall(kind Kind, handler func(ctx context.Context, from network.Identity, request []byte) ([]byte, error)) {
	m.callHandlers[kind].Store(&handler)
}

// HandleConnect adds a handler that runs whenever the live lane to a peer has
// come up. Earlier messages may have been lost. The handler must not block.
func (m *Mesh) HandleConnect(handler func(peer network.Identity)) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.connectHandlers = append(m.connectHandlers, handler)
}

// HandleDisconnect adds a handler that runs whenever the live lane to a peer
// has failed. The handler must not block.
func (m *Mesh) HandleDisconnect(handler func(peer network.Identity)) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.disconnectHandlers = append(m.disconnectHandlers, handler)
}

func (m *Mesh) notify(handlers *[]peerHandler, identity network.Identity) {
	m.mutex.Lock()
	snapshot := *handlers
	m.mutex.Unlock()
	for _, handler := range snapshot {
		handler(identity)
	}
}

// SetPeers replaces the set of peers and closes the connections of removed
// ones. If an identity occurs twice, its last entry counts, but the peer is dialled at each of its addresses:
// it may not have moved yet. A gateway ignores those of other markets.
func (m *Mesh) SetPeers(peers []Peer) {
	expected, addresses := map[network.Identity]Peer{}, map[network.Identity][]string{}
	for _, description := range peers {
		// Nothing spans markets. Without a connection, no kind of message can reach another market's group.
		if description.Role != network.RoleGateway || m.config.Role != network.RoleGateway ||
			description.MarketID == m.config.MarketID {
			identity, address := description.Identity, description.Address
			former := slices.DeleteFunc(addresses[identity], func(other string) bool { return other == address })
			description.Address = ""
			expected[identity], addresses[identity] = description, slices.Insert(former, 0, address)
		}
	}
	addresses[m.self] = append(addresses[m.self], "")
	m.ownAddress.Store(&addresses[m.self][0])
	expected[m.self] = Peer{Identity: m.self, Role: m.config.Role, MarketID: m.config.MarketID}

	m.mutex.Lock()
	defer m.mutex.Unlock()
	next := make(map[network.Identity]*peer, len(expected))
	for identity, existing := range *m.peers.Load() {
		if existing.Peer == expected[identity] {
			next[identity] = existing
		} else {
			existing.cancel()
		}
	}
	for identity, description := range expected {
		isNew := next[identity] == nil
		if isNew {
			next[identity] = newPeer(m, description)
		}
		next[identity].addresses.Store(new(addresses[identity]))
		if isNew && m.running {
			m.goroutines.Go(next[identity].maintain)
		}
	}
	m.peers.Store(&next)
}

func (m *Mesh) getPeer(identity network.Identity) *peer { return (*m.peers.Load())[identity] }

// GetPeerMarket returns the market ID of a gateway, or zero if identity is not a gateway among the peers.
func (m *Mesh) GetPeerMarket(identity network.Identity) network.Hash {
	if target := m.getPeer(identity); target != nil {
		return target.MarketID
	}
	return network.Hash{}
}

// getSession returns nil unless the live lane to identity is connected.
func (m *Mesh) getSession(identity network.Identity) *session {
	if target := m.getPeer(identity); target != nil {
		return target.session.Load()
	}
	return nil
}

// IsConnected reports whether the live lane to the peer is up. It turns false
// at once for a closed connection and after silenceTimeout for a silent peer.
func (m *Mesh) IsConnected(identity network.Identity) bool { return m.getSession(identity) != nil }

// Send queues a message without blocking and reports whether it did. The caller
// must not modify payload afterwards.
func (m *Mesh) Send(to network.Identity, kind Kind, payload []byte) bool {
	return m.sendOnLane(to, kind.selectLane(len(payload)), kind, payload)
}

// SendUrgent is Send for a small message that may overtake earlier ones of its kind.
func (m *Mesh) SendUrgent(to network.Identity, kind Kind, payload []byte) bool {
	if kind.isAllowedOn(Live, len(payload)) {
		return m.sendOnLane(to, Live, kind, payload)
	}
	return m.Send(to, kind, payload)
}

func (m *Mesh) sendOnLane(to network.Identity, lane Lane, kind Kind, payload []byte) bool {
	if err := kind.checkOutgoing(m.config.Role, len(payload)); err != nil {
		m.config.Log.Error("message not sent", "error", err)
		return false
	}
	current := m.getSession(to)
	if current == nil || !kind.IsKnownAt(current.level) {
		return false
	}
	queued := current.getLink(lane).queue.push(frame{frameType: frameMessage, kind: kind, payload: payload})
	if !queued {
		m.droppedFrames.WithLabelValues("queue_full").Inc()
	}
	return queued
}

// Call sends a request and waits for its response.
func (m *Mesh) Call(ctx context.Context, to network.Identity, kind Kind, request []byte) ([]byte, error) {
	if err := kind.checkOutgoing(m.config.Role, len(request)); err != nil {
		return nil, err
	}
	var response []byte
	err := ErrNotConnected
	if current := m.getSession(to); current != nil && !kind.IsKnownAt(current.level) {
		err = ErrUnsupportedKind
	} else if current != nil {
		response, err = current.getLink(kind.selectLane(len(request))).call(ctx, kind, request)
	}
	if err != nil {
		return nil, fmt.Errorf("call %s on peer %.8s: %w", kind, to, err)
	}
	return response, nil
}

// Run accepts and dials connections until ctx ends, then closes the listener
// and waits for every connection and handler.
func (m *Mesh) Run(ctx context.Context) error {
	m.mutex.Lock()
	m.running = true
	for _, target := range *m.peers.Load() {
		m.goroutines.Go(target.maintain)
	}
	m.mutex.Unlock()
	m.goroutines.Go(func() { m.monitorSilence(ctx) })

	m.accept(ctx)

	m.mutex.Lock()
	m.running = false
	for _, target := range *m.peers.Load() {
		target.cancel()
	}
	m.mutex.Unlock()
	m.goroutines.Wait()
	return nil
}

func (m *Mesh) monitorSilence(ctx context.Context) {
	ticker := time.NewTicker(monitorInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		for _, target := range *m.peers.Load() {
			target.checkSilence()
			if target.Identity != m.self && isSameGroup(target.Role, m.config.Role) {
				target.checkRaftLane()
			}
		}
	}
}
