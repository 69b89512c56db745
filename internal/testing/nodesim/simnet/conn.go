package simnet

import (
	"bytes"
	"io"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"slices"
	"sync"
	"syscall"
	"time"
)

const (
	// windowSize bounds the bytes that are written and not yet read, as the two socket buffers do.
	windowSize     = 512 << 10
	maxSegmentSize = 16 << 10
)

// segment carries data, or the err that ends the stream.
type segment struct {
	data      []byte
	err       error
	arrivesAt time.Time
}

// waiter is the one goroutine that may block in Read, or in Write.
type waiter struct {
	// turn is held for the whole call.
	turn     sync.Mutex
	timer    *time.Timer
	deadline time.Time
	// wakesAt is zero while the timer is stopped.
	wakesAt   time.Time
	isWaiting bool
}

// wakeAt ends the current wait at instant, unless it ends earlier. A zero instant means never.
func (w *waiter) wakeAt(instant time.Time) {
	if w.isWaiting && !instant.IsZero() && (w.wakesAt.IsZero() || instant.Before(w.wakesAt)) {
		w.wakesAt = instant
		w.timer.Reset(time.Until(instant))
	}
}

// waitUntil releases mutex until instant, the deadline, or an earlier wakeAt.
func (w *waiter) waitUntil(instant time.Time, mutex *sync.Mutex) {
	w.timer.Stop()
	w.isWaiting, w.wakesAt = true, time.Time{}
	w.wakeAt(instant)
	w.wakeAt(w.deadline)
	mutex.Unlock()
	<-w.timer.C
	mutex.Lock()
	w.isWaiting = false
}

// conn is one end of a connection.
type conn struct {
	host           *Host
	port           uint16
	peer           *conn
	reader, writer waiter

	isClosed, isDropped bool
	// unsent holds the segments that wait for the end of a partition.
	unsent []segment
	// received holds the peer's segments, including those in flight. A segment also waits for those before it.
	received []segment
	// unreadSize counts the bytes that this end has written and the peer has not read.
	unreadSize int
	// resetAt, unless it is zero, is when the peer's reset arrives.
	resetAt time.Time
}

func (h *Host) newConn(port uint16) *conn {
	c := &conn{host: h, port: port}
	c.reader.timer, c.writer.timer = time.NewTimer(0), time.NewTimer(0)
	h.conns = append(h.conns, c)
	return c
}

func drawDuration(limit time.Duration) time.Duration { return rand.N(limit + 1) }

func (l Link) drawLatency() time.Duration { return l.Latency + drawDuration(l.Jitter) }

func (l Link) drawRetransmissionDelay() (delay time.Duration) {
	for timeout := retransmissionTimeout; timeout <= maxRetransmissionTimeout && rand.Float64() < l.LossRate; timeout *= 2 {
		delay += timeout
	}
	return delay
}

func hasPassed(instant time.Time) bool { return !instant.IsZero() && !instant.After(time.Now()) }

// transmitSegments sends the unsent segments after delay, unless the link is blocked.
func (c *conn) transmitSegments(delay time.Duration) {
	network, target := c.host.network, c.peer.host
	link := network.getLink(c.host, target)
	if link.IsBlocked || c.isDropped || len(c.unsent) == 0 {
		return
	}
	segments := c.unsent
	c.unsent = nil
	for _, sent := range segments {
		sentAt := time.Now().Add(delay)
		if link.BytesPerSecond > 0 {
			queueDelay := max(c.host.busyUntil[target].Sub(sentAt), 0)
			sentAt = sentAt.Add(queueDelay + time.Duration(len(sent.data))*time.Second/time.Duration(link.BytesPerSecond))
			c.host.busyUntil[target] = sentAt
		}
		sendDelay, retransmissionDelay := time.Until(sentAt)-delay+link.drawLatency(), delay+link.drawRetransmissionDelay()
		if sent.arrivesAt = time.Now().Add(sendDelay + retransmissionDelay); sent.arrivesAt.After(c.host.lastArrivals[target]) {
			c.host.lastArrivals[target] = sent.arrivesAt
		}
		if network.OnSegment != nil {
			network.OnSegment(c.host, target, sendDelay, retransmissionDelay)
		}
		network.traceTransmission(c.host, target, len(sent.data))
		c.peer.receiveSegment(sent)
	}
	if c.isClosed {
		c.host.conns = slices.DeleteFunc(c.host.conns, func(other *conn) bool { return other == c })
	}
}

var errReset = newSocketError("read", syscall.ECONNRESET)

func (c *conn) receiveSegment(received segment) {
	if !c.isClosed {
		c.received = append(c.received, received)
		c.reader.wakeAt(c.received[0].arrivesAt)
		if received.err == errReset && c.resetAt.IsZero() { //nolint:errorlint // It is never wrapped here.
			c.resetAt = received.arrivesAt
			c.writer.wakeAt(c.resetAt)
		}
	} else if received.err == nil && len(c.unsent) == 0 {
		c.unsent, c.host.conns = []segment{{err: errReset}}, append(c.host.conns, c)
		c.transmitSegments(time.Until(received.arrivesAt))
	}
}

func (c *conn) checkOpen(operation string, deadline time.Time) error {
	switch {
	case c.isClosed:
		return &net.OpError{Op: operation, Net: "tcp", Err: net.ErrClosed}
	case hasPassed(deadline):
		return &net.OpError{Op: operation, Net: "tcp", Err: os.ErrDeadlineExceeded}
	}
	return nil
}

func (c *conn) Read(buffer []byte) (count int, _ error) {
	mutex := &c.host.network.mutex
	c.reader.turn.Lock()
	defer c.reader.turn.Unlock()
	mutex.Lock()
	defer mutex.Unlock()
	for count < len(buffer) {
		if err := c.checkOpen("read", c.reader.deadline); err != nil {
			return 0, err
		}
		var next segment
		if len(c.received) > 0 {
			next = c.received[0]
		}
		switch hasArrived := hasPassed(next.arrivesAt); {
		case hasArrived && next.err == nil:
			size := copy(buffer[count:], next.data)
			if c.received[0].data = next.data[size:]; size == len(next.data) {
				c.received = c.received[1:]
			}
			count, c.peer.unreadSize = count+size, c.peer.unreadSize-size
			c.peer.writer.wakeAt(time.Now())
		case count > 0:
			return count, nil
		case hasArrived:
			return 0, next.err
		default:
			c.reader.waitUntil(next.arrivesAt, mutex)
		}
	}
	return count, nil
}

func (c *conn) Write(data []byte) (count int, _ error) {
	mutex := &c.host.network.mutex
	c.writer.turn.Lock()
	defer c.writer.turn.Unlock()
	mutex.Lock()
	defer mutex.Unlock()
	for count < len(data) {
		if err := c.checkOpen("write", c.writer.deadline); err != nil {
			return count, err
		}
		if hasPassed(c.resetAt) {
			return count, newSocketError("write", syscall.EPIPE)
		}
		size := min(len(data)-count, maxSegmentSize, windowSize-c.unreadSize)
		if size == 0 {
			c.writer.waitUntil(c.resetAt, mutex)
			continue
		}
		c.unsent = append(c.unsent, segment{data: bytes.Clone(data[count : count+size])})
		count, c.unreadSize = count+size, c.unreadSize+size
		c.transmitSegments(0)
	}
	return count, nil
}

func (c *conn) Close() error {
	c.host.network.mutex.Lock()
	defer c.host.network.mutex.Unlock()
	err := c.checkOpen("close", time.Time{})
	c.closeLocked()
	return err
}

// closeLocked resets the connection if it discards unread bytes, which also ends a write that waits for the window.
func (c *conn) closeLocked() {
	if c.isClosed {
		return
	}
	c.unsent = append(c.unsent, segment{err: io.EOF})
	if c.peer.unreadSize > 0 {
		c.unsent = append(c.unsent, segment{err: errReset})
	}
	c.isClosed, c.received = true, nil
	c.transmitSegments(0)
	c.reader.wakeAt(time.Now())
	c.writer.wakeAt(time.Now())
}

func (c *conn) setDeadline(deadline time.Time, waiters ...*waiter) error {
	c.host.network.mutex.Lock()
	defer c.host.network.mutex.Unlock()
	for _, blocked := range waiters {
		blocked.deadline = deadline
		blocked.wakeAt(deadline)
	}
	return nil
}

func (c *conn) SetDeadline(deadline time.Time) error {
	return c.setDeadline(deadline, &c.reader, &c.writer)
}

func (c *conn) SetReadDeadline(deadline time.Time) error  { return c.setDeadline(deadline, &c.reader) }
func (c *conn) SetWriteDeadline(deadline time.Time) error { return c.setDeadline(deadline, &c.writer) }
func (c *conn) RemoteAddr() net.Addr                      { return c.peer.LocalAddr() }

func (c *conn) LocalAddr() net.Addr {
	return net.TCPAddrFromAddrPort(netip.AddrPortFrom(c.host.Address, c.port))
}
