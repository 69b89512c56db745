package replication

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// testNetwork is an in-memory network with delay, loss, reordering and held
// messages. Nodes are numbered by the first byte of their identity.
type testNetwork struct {
	mutex  sync.Mutex
	meshes map[network.Identity]*testMesh
	random *rand.Rand
	// delay is one way. A jitter above zero reorders messages.
	delay, jitter time.Duration
	lossPercent   int
	// timePerByte limits the rate of each link.
	timePerByte time.Duration
	// The Raft lanes of slowSenders take timePerCommand for each command of startLoad. Their control messages overtake those.
	slowSenders    []int
	timePerCommand time.Duration
	// stalledSenders are the nodes whose Raft lanes their peers report as stalled.
	stalledSenders []int
	// filter decides on each message when it arrives.
	filter func(from, to int, kind transport.Kind, payload []byte) verdict
	// changed is closed when held messages should be offered to filter again.
	changed  chan struct{}
	lastSent map[testLane]chan struct{}
	closed   chan struct{}
	messages sync.WaitGroup
}

// testLane delivers its messages in order.
type testLane struct {
	from, to  int
	isControl bool
}

type verdict int

const (
	deliverMessage verdict = iota
	dropMessage
	holdMessage
)

type callHandler = func(context.Context, network.Identity, []byte) ([]byte, error)

// testMesh is one process's endpoint.
type testMesh struct {
	network          *testNetwork
	self             network.Identity
	handlers         map[transport.Kind]func(network.Identity, []byte)
	callHandlers     map[transport.Kind]callHandler
	ctx              context.Context
	disconnect       context.CancelFunc
	handleDisconnect func(network.Identity)
}

func getTestIdentity(index int) network.Identity { return network.Identity{byte(index), 1} }

func newTestNetwork(seed uint64) *testNetwork {
	return &testNetwork{
		meshes:   make(map[network.Identity]*testMesh),
		random:   rand.New(rand.NewPCG(seed, 1)),
		delay:    250 * time.Microsecond,
		changed:  make(chan struct{}),
		closed:   make(chan struct{}),
		lastSent: make(map[testLane]chan struct{}),
	}
}

func (n *testNetwork) update(change func()) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	change()
	close(n.changed)
	n.changed = make(chan struct{})
}

func (n *testNetwork) setFilter(filter func(from, to int, kind transport.Kind, payload []byte) verdict) {
	n.update(func() { n.filter = filter })
}

// isolate applies a verdict to all messages between the given nodes and the rest.
// Connections stay open, as they do for a paused process.
func (n *testNetwork) isolate(result verdict, nodes ...int) {
	n.setFilter(func(from, to int, _ transport.Kind, _ []byte) verdict {
		if slices.Contains(nodes, from) != slices.Contains(nodes, to) {
			return result
		}
		return deliverMessage
	})
}

func (n *testNetwork) heal() { n.setFilter(nil) }

func (n *testNetwork) newMesh(index int) *testMesh {
	m := &testMesh{network: n, self: getTestIdentity(index), handlers: map[transport.Kind]func(network.Identity, []byte){}, callHandlers: map[transport.Kind]callHandler{}}
	m.handleDisconnect = func(network.Identity) {}
	m.ctx, m.disconnect = context.WithCancel(context.Background())
	return m
}

func (m *testMesh) connect() {
	m.network.update(func() { m.network.meshes[m.self] = m })
	context.AfterFunc(m.ctx, func() {
		m.network.mutex.Lock()
		defer m.network.mutex.Unlock()
		for _, peer := range m.network.meshes {
			time.AfterFunc(m.network.delay, func() { peer.handleDisconnect(m.self) })
		}
	})
}

func (m *testMesh) HandleDisconnect(handler func(network.Identity)) { m.handleDisconnect = handler }

func (m *testMesh) findRemote(identity network.Identity) *testMesh {
	m.network.mutex.Lock()
	defer m.network.mutex.Unlock()
	if remote := m.network.meshes[identity]; remote != nil && remote.ctx.Err() == nil && m.ctx.Err() == nil {
		return remote
	}
	return nil
}

// transmit calls deliver after the delay, unless the message is lost. A message
// outlives its sender.
func (n *testNetwork) transmit(from, to network.Identity, kind transport.Kind, payload []byte, deliver func()) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.random.IntN(100) < n.lossPercent {
		return
	}
	link := testLane{from: int(from[0]), to: int(to[0])}
	transferTime := time.Duration(len(payload)) * n.timePerByte
	if slices.Contains(n.slowSenders, link.from) {
		link.isControl = isControlMessage(kind, payload)
		transferTime += time.Duration(countLoadCommands(payload)) * n.timePerCommand
	}
	delay, previous, done := n.delay, n.lastSent[link], make(chan struct{})
	if n.lastSent[link] = done; n.jitter > 0 {
		delay, previous = delay+time.Duration(n.random.Int64N(int64(n.jitter))), nil
	}
	n.messages.Go(func() {
		release := sync.OnceFunc(func() { close(done) })
		defer release()
		<-time.After(delay)
		if previous != nil {
			<-previous
		}
		if transferTime > 0 {
			<-time.After(transferTime)
		}
		for {
			n.mutex.Lock()
			result, changed := deliverMessage, n.changed
			if n.filter != nil {
				result = n.filter(link.from, link.to, kind, payload)
			}
			n.mutex.Unlock()
			if result == deliverMessage {
				deliver()
			}
			if result != holdMessage {
				return
			}
			release()
			select {
			case <-changed:
			case <-n.closed:
				return
			}
		}
	})
}

func isControlMessage(kind transport.Kind, payload []byte) bool {
	if message := (&raftpb.Message{}); kind == transport.KindRaftMessage && proto.Unmarshal(payload, message) == nil {
		return message.GetType() != raftpb.MsgApp
	}
	return kind == transport.KindReplicaStatus || len(payload) == 0
}

func (m *testMesh) IsConnected(peer network.Identity) bool { return m.findRemote(peer) != nil }

func (m *testMesh) GetWireLevel(network.Identity) int { return transport.WireLevel }

func (m *testMesh) IsRaftLaneStalled(peer network.Identity) bool {
	m.network.mutex.Lock()
	defer m.network.mutex.Unlock()
	return slices.Contains(m.network.stalledSenders, int(peer[0]))
}

func (m *testMesh) Handle(kind transport.Kind, handler func(network.Identity, []byte)) {
	m.handlers[kind] = handler
}

func (m *testMesh) HandleCall(kind transport.Kind, handler callHandler) {
	m.callHandlers[kind] = handler
}

func (m *testMesh) Send(to network.Identity, kind transport.Kind, payload []byte) bool {
	if !m.IsConnected(to) {
		return false
	}
	m.network.transmit(m.self, to, kind, payload, func() {
		// A delayed message may reach a later process of the same node.
		m.network.mutex.Lock()
		remote := m.network.meshes[to]
		m.network.mutex.Unlock()
		if handler := remote.handlers[kind]; handler != nil && remote.ctx.Err() == nil {
			handler(m.self, payload)
		}
	})
	return true
}

func (m *testMesh) SendUrgent(to network.Identity, kind transport.Kind, payload []byte) bool {
	return m.Send(to, kind, payload)
}

func (m *testMesh) Call(ctx context.Context, to network.Identity, kind transport.Kind, request []byte) ([]byte, error) {
	remote := m.findRemote(to)
	if remote == nil {
		return nil, transport.ErrNotConnected
	}
	var result []byte
	failure := make(chan error, 1)
	m.network.transmit(m.self, to, kind, request, func() {
		m.network.messages.Go(func() {
			if remote.ctx.Err() != nil {
				return
			}
			response, err := remote.callHandlers[kind](remote.ctx, m.self, request)
			if remote.ctx.Err() == nil {
				m.network.transmit(to, m.self, kind, nil, func() { result = response; failure <- err })
			}
		})
	})
	select {
	case err := <-failure:
		return result, err
	case <-remote.ctx.Done():
		return nil, transport.ErrConnectionLost
	case <-m.ctx.Done():
		return nil, transport.ErrConnectionLost
	case <-time.After(5 * time.Second): // A connection that loses data is eventually reset.
		return nil, transport.ErrConnectionLost
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}
