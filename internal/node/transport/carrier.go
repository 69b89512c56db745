package transport

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/node/fairshare"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/congestion"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/pinnedtls"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const (
	// maxHandshakes bounds the connections that are not authenticated yet. The
	// address that has the most loses its oldest, so idle sockets cannot keep a peer out.
	maxHandshakes    = 2048
	acceptRetryDelay = 50 * time.Millisecond
)

func (m *Mesh) dial(ctx context.Context, target *peer, address string, lane Lane) (connection, error) {
	if m.IsDuplicate() {
		return nil, ErrDuplicate
	}
	dialContext, cancelDial := context.WithTimeout(ctx, dialTimeout)
	defer cancelDial()
	socket, err := m.config.Dial(dialContext, address)
	if err != nil {
		return nil, err
	}
	switch lane {
	case Live:
		m.waitToDial(ctx, target.Peer)
	case Raft:
		socket = congestion.NewRouteCheckedConn(socket, func(roundTrip, minRoundTrip time.Duration) {
			m.config.Log.Info("dialling again, because the route has become longer", "peer", target.Name, "round_trip", roundTrip, "previous_round_trip", minRoundTrip)
		})
	case Bulk:
		congestion.SelectForThroughput(socket)
	}
	config := m.createTLSConfig(func(identity network.Identity) bool { return identity == target.Identity })
	config.NextProtos = m.listProtocols(lane)
	// A keyper's connections carry no bid, and nothing that stays secret after its round. They
	// need no post-quantum key exchange, which is nearly half of a handshake's cost.
	if m.config.Role == network.RoleKeyper || target.Role == network.RoleKeyper {
		config.CurvePreferences = []tls.CurveID{tls.CurveP256}
	}
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	m.goroutines.Go(func() { m.cancelOvertakenHandshake(ctx, cancel, target, address) })
	stream, err := m.runHandshake(ctx, socket, tls.Client, config)
	if err != nil {
		socket.Close()
		return nil, err
	}
	conn := newFramedConnection(stream, socket, lane)
	_, conn.level = m.parseProtocol(stream.ConnectionState().NegotiatedProtocol)
	if err := target.checkWireLevel(conn.level); err != nil {
		conn.close()
		return nil, err
	}
	defer context.AfterFunc(ctx, conn.close)()
	// In TLS 1.3 the client finishes before the server has checked it, so the
	// connection counts only once the server has answered a ping.
	if err = conn.send([]frame{{frameType: framePing}}); err == nil {
		_, err = conn.receive(admitControl)
	}
	if err != nil {
		conn.close()
		return nil, err
	}
	return conn, nil
}

func (m *Mesh) accept(ctx context.Context) {
	config := m.createTLSConfig(func(identity network.Identity) bool { return m.getPeer(identity) != nil })
	for lane := range laneCount {
		config.NextProtos = append(config.NextProtos, m.listProtocols(lane)...)
	}
	defer context.AfterFunc(ctx, func() { m.config.Listener.Close() })()
	capacity := min(cmp.Or(m.config.MaxHandshakes, maxHandshakes), maxHandshakes)
	handshakes := fairshare.NewPool(int64(capacity), func(fairshare.Client) {})
	for {
		socket, err := m.config.Listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil {
			// Running out of file descriptors must not stop the node.
			m.config.Log.Warn("accept peer connection", "error", err)
			time.Sleep(acceptRetryDelay)
			continue
		}
		// An eviction closes the socket at once. A cancellation would let this loop outrun the closing.
		lease := handshakes.NewLease(fairshare.ParseClient(socket.RemoteAddr().String()), func() { socket.Close() })
		lease.Grow(1)
		m.goroutines.Go(func() {
			defer lease.Release()
			handshakeContext, cancel := context.WithTimeout(ctx, handshakeTimeout)
			defer cancel()
			defer socket.Close()
			if err := m.serveSocket(handshakeContext, socket, config, lease); err != nil {
				m.config.Log.Debug("refused peer connection", "address", socket.RemoteAddr(), "error", err)
			}
		})
	}
}

func (m *Mesh) serveSocket(handshakeContext context.Context, socket net.Conn, config *tls.Config, lease *fairshare.Lease) error {
	stream, err := m.runHandshake(handshakeContext, socket, tls.Server, config)
	if err != nil {
		return err
	}
	state := stream.ConnectionState()
	identity, err := pinnedtls.GetRemoteIdentity(&state)
	if err != nil {
		return err
	}
	source := m.getPeer(identity)
	lane, level := m.parseProtocol(state.NegotiatedProtocol)
	if identity == m.self && !m.isOwnCertificate(&state) {
		host, _, _ := net.SplitHostPort(socket.RemoteAddr().String())
		source.symptoms.duplicate.record(host)
	}
	if source == nil || level == 0 {
		return fmt.Errorf("identity %s left the roster or named no lane", identity)
	}
	if m.IsDuplicate() {
		return ErrDuplicate // Peers that know this process's address as a former one move on to the other.
	}
	if err := source.checkWireLevel(level); err != nil {
		return err
	}
	source.symptoms.recordProcess(state.PeerCertificates[0].Raw)
	lease.Release()
	var frames io.ReadWriter = stream
	switch lane {
	case Bulk:
		congestion.SelectForThroughput(socket) // Only this lane has large responses.
	case Raft:
		raftLane := &raftLaneStream{ReadWriter: stream, source: source}
		source.inboundRaftLane.Store(raftLane)
		frames = raftLane
	}
	conn := newFramedConnection(frames, socket, lane)
	conn.level = level
	source.serve(conn, lane)
	return nil
}
