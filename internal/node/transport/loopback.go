package transport

import (
	"bytes"
	"net"
	"sync"
)

// loopback is one end of the in-memory connection from a node to itself.
type loopback struct {
	incoming <-chan frame
	outgoing chan<- frame
	closed   <-chan struct{}
	shutdown func()
}

func newLoopback() (local, remote connection) {
	forward, backward, closed := make(chan frame), make(chan frame), make(chan struct{})
	shutdown := sync.OnceFunc(func() { close(closed) })
	return &loopback{backward, forward, closed, shutdown}, &loopback{forward, backward, closed, shutdown}
}

func (l *loopback) send(frames []frame) error {
	for _, item := range frames {
		// The receiver owns its payload, and the sender may share it between peers.
		item.payload = bytes.Clone(item.payload)
		select {
		case l.outgoing <- item:
		case <-l.closed:
			return net.ErrClosed
		}
	}
	return nil
}

func (l *loopback) receive(admit admitFunc) (frame, error) {
	select {
	case item := <-l.incoming:
		item.refusal = admit(item, len(item.payload))
		return item, nil
	case <-l.closed:
		return frame{}, net.ErrClosed
	}
}

func (l *loopback) close() { l.shutdown() }

func (l *loopback) getLevel() int { return WireLevel }
