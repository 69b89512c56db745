// Package simnet is an in-memory model of TCP between hosts, for programs on virtual time.
//
// Bytes arrive in order or not at all. Loss and partitions therefore show as delays, as they do through a real socket.
// The network has no goroutines, so it keeps accepting connections and bytes for a paused process, as a kernel does.
package simnet

import (
	"context"
	"encoding/binary"
	"io"
	"net"
	"net/netip"
	"os"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
)

const (
	// retransmissionTimeout is Linux's minimum. It doubles with each loss of a segment, but not during a partition.
	retransmissionTimeout = 200 * time.Millisecond
	// maxRetransmissionTimeout bounds the delay of one segment to 3 s.
	maxRetransmissionTimeout = 8 * retransmissionTimeout
	listenBacklog            = 1024
	firstEphemeralPort       = 32768
)

// Link describes what one host sends to another.
type Link struct {
	// Each write takes Latency plus a random part of Jitter.
	Latency, Jitter time.Duration
	// LossRate is the probability that a transmission must be repeated.
	LossRate float64
	// BytesPerSecond is shared by the link's connections. 0 means no limit.
	BytesPerSecond int
	// IsBlocked drops everything silently.
	IsBlocked bool
}

// Rule changes link if it applies to the hosts.
type Rule func(from, to *Host, link *Link)

// Network connects hosts. It is safe for concurrent use.
type Network struct {
	// OnSegment, if set, is called under the network's lock with the two parts of each segment's time to its arrival.
	OnSegment func(from, to *Host, sendDelay, retransmissionDelay time.Duration)

	trace io.Writer

	// mutex also guards the hosts, listeners and connections.
	mutex sync.Mutex
	hosts map[netip.Addr]*Host
	rules []*Rule
}

// New returns a network whose links have no delay. It writes the time, the hosts and the size of each transmission between hosts to trace.
func New(trace io.Writer) *Network { return &Network{trace: trace, hosts: map[netip.Addr]*Host{}} }

// AddRule applies rule, after the earlier ones, to the links between different hosts until remove is called.
func (n *Network) AddRule(rule Rule) (remove func()) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.rules = append(n.rules, &rule)
	return func() {
		n.mutex.Lock()
		defer n.mutex.Unlock()
		n.rules = slices.DeleteFunc(n.rules, func(other *Rule) bool { return other == &rule })
		n.retransmitSegments()
	}
}

// GetLink returns what the rules make of a link. It ignores whether the hosts have power.
func (n *Network) GetLink(from, to *Host) Link {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.applyRules(from, to)
}

func (n *Network) getLink(from, to *Host) Link {
	link := n.applyRules(from, to)
	link.IsBlocked = link.IsBlocked || (from != to && (from.isOff || to.isOff))
	return link
}

func (n *Network) applyRules(from, to *Host) (link Link) {
	if from == to {
		return link
	}
	for _, rule := range n.rules {
		(*rule)(from, to, &link)
	}
	return link
}

func (n *Network) retransmitSegments() {
	for _, host := range n.hosts {
		for _, socket := range slices.Clone(host.conns) {
			socket.transmitSegments(drawDuration(retransmissionTimeout))
		}
	}
}

func (n *Network) traceTransmission(from, to *Host, size int) {
	if from == to {
		return // An admin call carries an absolute path, whose length differs between runs.
	}
	record := binary.BigEndian.AppendUint64(make([]byte, 0, 20), uint64(time.Now().UnixNano()))
	record = binary.BigEndian.AppendUint32(record, uint32(size))
	_, _ = n.trace.Write(append(append(record, from.Address.AsSlice()...), to.Address.AsSlice()...)) // The trace is a hash.
}

// Host is one machine with one address.
type Host struct {
	Address netip.Addr

	network   *Network
	isOff     bool
	listeners map[uint16]*listener
	// conns holds the connections that are open or still have segments to send.
	conns     []*conn
	dialCount int
	// busyUntil is when the link to each host will have sent its queue.
	busyUntil    map[*Host]time.Time
	lastArrivals map[*Host]time.Time
}

// AddHost returns a new host. Its address is a loopback address, at which a node may serve without a certificate.
func (n *Network) AddHost() *Host {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	number := len(n.hosts) + 1
	host := &Host{
		Address: netip.AddrFrom4([4]byte{127, 1, byte(number >> 8), byte(number)}),
		network: n, listeners: map[uint16]*listener{}, busyUntil: map[*Host]time.Time{}, lastArrivals: map[*Host]time.Time{},
	}
	n.hosts[host.Address] = host
	return host
}

// GetLastArrival returns when all segments that are in flight from the host to peer will have arrived.
func (h *Host) GetLastArrival(peer *Host) time.Time {
	h.network.mutex.Lock()
	defer h.network.mutex.Unlock()
	return h.lastArrivals[peer]
}

// CloseSockets closes all listeners and connections, as the end of the host's process does.
func (h *Host) CloseSockets() {
	h.network.mutex.Lock()
	defer h.network.mutex.Unlock()
	clear(h.listeners)
	for _, socket := range slices.Clone(h.conns) {
		socket.closeLocked()
	}
}

// PowerOff forgets all listeners and connections without telling the peers. The host is silent until PowerOn.
func (h *Host) PowerOff() {
	h.network.mutex.Lock()
	defer h.network.mutex.Unlock()
	clear(h.listeners)
	for _, socket := range h.conns {
		socket.isClosed, socket.unsent = true, nil
	}
	h.isOff, h.conns = true, nil
}

// PowerOn undoes PowerOff. The host resets each forgotten connection on which it receives a segment.
func (h *Host) PowerOn() {
	h.network.mutex.Lock()
	defer h.network.mutex.Unlock()
	h.isOff = false
	h.network.retransmitSegments()
}

func newSocketError(operation string, number syscall.Errno) error {
	return &net.OpError{Op: operation, Net: "tcp", Err: os.NewSyscallError(operation, number)}
}

// DialContext is Dial with the signature of net.Dialer's method.
func (h *Host) DialContext(ctx context.Context, _, address string) (net.Conn, error) {
	return h.Dial(ctx, address)
}

// Dial connects to address, which is an IP address and a port. It waits while either direction is blocked.
func (h *Host) Dial(ctx context.Context, address string) (net.Conn, error) {
	target, err := netip.ParseAddrPort(address)
	if err != nil {
		return nil, &net.OpError{Op: "dial", Net: "tcp", Err: err}
	}
	h.network.mutex.Lock()
	defer h.network.mutex.Unlock()
	peer := h.network.hosts[target.Addr()]
	if peer == nil {
		return nil, newSocketError("dial", syscall.EHOSTUNREACH)
	}
	for hasSentHandshake := false; ; {
		outbound, inbound := h.network.getLink(h, peer), h.network.getLink(peer, h)
		delay := retransmissionTimeout
		if outbound.IsBlocked || inbound.IsBlocked {
			hasSentHandshake = false
		} else if hasSentHandshake {
			return h.connect(peer, target)
		} else {
			hasSentHandshake, delay = true, outbound.drawLatency()+outbound.drawRetransmissionDelay()+inbound.drawLatency()+inbound.drawRetransmissionDelay()
		}
		h.network.mutex.Unlock()
		isWaiting := wakeup.Sleep(ctx, delay)
		h.network.mutex.Lock()
		if !isWaiting {
			return nil, &net.OpError{Op: "dial", Net: "tcp", Err: ctx.Err()}
		}
	}
}

func (h *Host) connect(peer *Host, target netip.AddrPort) (net.Conn, error) {
	server := peer.listeners[target.Port()]
	if server == nil || len(server.backlog) == listenBacklog {
		return nil, newSocketError("dial", syscall.ECONNREFUSED)
	}
	h.dialCount++
	dialed, accepted := h.newConn(uint16(firstEphemeralPort+h.dialCount%firstEphemeralPort)), peer.newConn(target.Port())
	dialed.peer, accepted.peer = accepted, dialed
	server.backlog <- accepted
	return dialed, nil
}
