package simnet

import (
	"net"
	"net/netip"
	"syscall"
)

type listener struct {
	host    *Host
	address netip.AddrPort
	// backlog is closed with the listener.
	backlog chan *conn
}

// Listen binds address, which is the host's IP address and a port.
func (h *Host) Listen(address string) (net.Listener, error) {
	h.network.mutex.Lock()
	defer h.network.mutex.Unlock()
	parsed, err := netip.ParseAddrPort(address)
	switch {
	case err != nil || parsed.Addr() != h.Address:
		return nil, newSocketError("listen", syscall.EADDRNOTAVAIL)
	case h.listeners[parsed.Port()] != nil:
		return nil, newSocketError("listen", syscall.EADDRINUSE)
	}
	h.listeners[parsed.Port()] = &listener{host: h, address: parsed, backlog: make(chan *conn, listenBacklog)}
	return h.listeners[parsed.Port()], nil
}

func (l *listener) Accept() (net.Conn, error) {
	if accepted, isOpen := <-l.backlog; isOpen {
		return accepted, nil
	}
	return nil, net.ErrClosed
}

func (l *listener) Close() error {
	l.host.network.mutex.Lock()
	defer l.host.network.mutex.Unlock()
	if l.host.listeners[l.address.Port()] != l {
		return net.ErrClosed
	}
	delete(l.host.listeners, l.address.Port())
	close(l.backlog)
	for unaccepted := range l.backlog {
		unaccepted.closeLocked()
	}
	return nil
}

func (l *listener) Addr() net.Addr { return net.TCPAddrFromAddrPort(l.address) }
