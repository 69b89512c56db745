package faultnode

import (
	"bytes"
	"context"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
)

const (
	// chunkSize is the unit of delivery, so that a long write arrives gradually.
	chunkSize = 4096
	// burstDuration of a link's bytes may be sent at once, which makes up for late timers.
	burstDuration = 5 * time.Millisecond
	// maxChunksInFlight bounds a connection's delayed bytes to 16 MiB, as TCP's window would.
	maxChunksInFlight = 4096
)

// Link is the condition of each peer connection, for what a node sends. The zero value has no effect.
type Link struct {
	Delay time.Duration
	// BytesPerSecond is 0 for no limit.
	BytesPerSecond int
}

type slowListener struct {
	net.Listener
	getLink func() Link
}

func (l slowListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return newSlowConn(conn, l.getLink), nil
}

type delayedChunk struct {
	data      []byte
	deliverAt time.Time
}

// slowConn blocks a writer for the transmission time of its bytes, but not for their delay.
type slowConn struct {
	net.Conn
	getLink func() Link
	// lifetime ends with Close or with a failed delivery.
	lifetime context.Context
	cancel   context.CancelCauseFunc
	delivery sync.WaitGroup
	// undeliveredCount keeps a write from overtaking delayed chunks after the fault has ended.
	undeliveredCount atomic.Int64

	writeMutex sync.Mutex
	// limiter and inFlight are nil until the first slow write.
	limiter  *rate.Limiter
	inFlight chan delayedChunk
}

func newSlowConn(conn net.Conn, getLink func() Link) *slowConn {
	lifetime, cancel := context.WithCancelCause(context.Background())
	return &slowConn{Conn: conn, getLink: getLink, lifetime: lifetime, cancel: cancel}
}

func (c *slowConn) Write(buffer []byte) (writtenCount int, err error) {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	if c.lifetime.Err() != nil {
		return 0, context.Cause(c.lifetime)
	}
	if c.getLink() == (Link{}) && c.undeliveredCount.Load() == 0 {
		return c.Conn.Write(buffer)
	}
	if c.inFlight == nil {
		c.limiter, c.inFlight = rate.NewLimiter(0, 0), make(chan delayedChunk, maxChunksInFlight)
		c.delivery.Go(c.deliverChunks)
	}
	for data := range slices.Chunk(buffer, chunkSize) {
		if !c.transmitChunk(data) {
			return writtenCount, context.Cause(c.lifetime)
		}
		writtenCount += len(data)
	}
	return writtenCount, nil
}

// transmitChunk reports false if the connection ends first.
func (c *slowConn) transmitChunk(data []byte) bool {
	link := c.getLink()
	if link.BytesPerSecond > 0 {
		c.limiter.SetLimit(rate.Limit(link.BytesPerSecond))
		c.limiter.SetBurst(chunkSize + int(float64(link.BytesPerSecond)*burstDuration.Seconds()))
		if c.limiter.WaitN(c.lifetime, len(data)) != nil {
			return false
		}
	}
	c.undeliveredCount.Add(1)
	select {
	case c.inFlight <- delayedChunk{bytes.Clone(data), time.Now().Add(link.Delay)}:
		return true
	case <-c.lifetime.Done():
		return false
	}
}

func (c *slowConn) deliverChunks() {
	for {
		select {
		case <-c.lifetime.Done():
			return
		case chunk := <-c.inFlight:
			if !wakeup.Sleep(c.lifetime, time.Until(chunk.deliverAt)) {
				return
			}
			if _, err := c.Conn.Write(chunk.data); err != nil {
				c.cancel(err)
				return
			}
			c.undeliveredCount.Add(-1)
		}
	}
}

// Close drops the bytes in flight, like a reset.
func (c *slowConn) Close() error {
	c.cancel(net.ErrClosed)
	err := c.Conn.Close()
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	c.delivery.Wait()
	return err
}
