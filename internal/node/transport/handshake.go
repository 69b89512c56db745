package transport

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// Paced connections to keypers start dialInterval apart, but all within maxPacingTime.
// A live round does not wait for them, because the gateways relay its key.
const (
	dialInterval  = 30 * time.Millisecond
	maxPacingTime = 2 * time.Second
)

// maxHandshakeBytes bounds what a handshake reads, and so the certificates that an anonymous
// client can have parsed while it holds the semaphore. A peer sends under 4 KiB.
const maxHandshakeBytes = 8 << 10

// PaceDials spreads the handshakes with keypers over up to maxPacingTime while isPaced
// returns true. It may be called only before Run.
func (m *Mesh) PaceDials(isPaced func() bool) { m.isPaced = isPaced }

// waitToDial is called with a connected socket, so a peer that is down delays no other.
func (m *Mesh) waitToDial(ctx context.Context, target Peer) {
	if m.isPaced == nil || target.Role != network.RoleKeyper {
		return
	}
	m.dialSemaphore <- struct{}{}
	if m.isPaced() {
		wakeup.Sleep(ctx, min(dialInterval, maxPacingTime/time.Duration(len(*m.peers.Load()))))
	}
	<-m.dialSemaphore
}

// handshakeSocket is a socket whose handshake computes only while it holds the mesh's
// semaphore. Twenty returning peers then delay a live round by one step, not by forty
// handshakes. See journal/mass-restart.md.
type handshakeSocket struct {
	net.Conn
	// semaphore is nil outside the handshake.
	semaphore chan struct{}
	readCount int
}

func (s *handshakeSocket) Read(buffer []byte) (int, error) {
	if s.semaphore == nil {
		return s.Conn.Read(buffer)
	}
	if s.readCount == maxHandshakeBytes {
		return 0, fmt.Errorf("handshake exceeds %d bytes", maxHandshakeBytes)
	}
	count, err := s.transfer(s.Conn.Read, buffer[:min(len(buffer), maxHandshakeBytes-s.readCount)])
	s.readCount += count
	return count, err
}

func (s *handshakeSocket) Write(buffer []byte) (int, error) { return s.transfer(s.Conn.Write, buffer) }

// transfer releases the semaphore during call, so a stalled peer delays no other handshake.
func (s *handshakeSocket) transfer(call func([]byte) (int, error), buffer []byte) (int, error) {
	if s.semaphore != nil {
		<-s.semaphore
		defer func() { s.semaphore <- struct{}{} }()
	}
	return call(buffer)
}

// runHandshake runs the handshake of tls.Client or tls.Server, which is newStream, on conn.
func (m *Mesh) runHandshake(ctx context.Context, conn net.Conn, newStream func(net.Conn, *tls.Config) *tls.Conn, config *tls.Config) (*tls.Conn, error) {
	socket := &handshakeSocket{Conn: conn, semaphore: m.handshakeSemaphore}
	stream := newStream(socket, config)
	m.handshakeSemaphore <- struct{}{}
	err := stream.HandshakeContext(ctx)
	socket.semaphore = nil
	<-m.handshakeSemaphore
	return stream, err
}
