package client

import (
	"context"
	"crypto/tls"
	"net"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// minPingTimeout, plus pingInterval, leaves time to reconnect within the 3 s in which a round opens.
	minPingTimeout = 1500 * time.Millisecond
	// minUplinkRate is the lowest rate, in bytes per second, that the ping timeout allows for.
	minUplinkRate = 16_000
	// maxIgnoredBacklog fits into minPingTimeout. Small writes must not postpone the timeout of a dead connection.
	maxIgnoredBacklog = time.Second
	// The requests that begin and are answered within rateSampleDuration have met no long queue. The
	// uplink is assumed to carry rateHeadroom times their rate, which covers their headers and hedges.
	rateSampleDuration = time.Second
	rateHeadroom       = 4
	// smallWriteSize takes a quarter of maxIgnoredBacklog at minUplinkRate.
	smallWriteSize = minUplinkRate / 4
)

// uplinkBacklog estimates how long written bytes can delay a ping. Connections share the uplink's queue.
type uplinkBacklog struct {
	mutex     sync.Mutex
	drainedAt time.Time
	// congestedUntil is the latest drainedAt of a backlog above maxIgnoredBacklog.
	congestedUntil time.Time
	// rate, in bytes per second, is that of the highest sample since resetRate. A lower
	// sample says nothing about the uplink: the program may be idle, or the nodes slow.
	rate            float64
	sampleStart     time.Time
	sampleByteCount int64
}

// addAnsweredRequest notes that a node has received the byteCount bytes of a request that began at startedAt.
func (b *uplinkBacklog) addAnsweredRequest(startedAt time.Time, byteCount int64) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	elapsed := time.Since(b.sampleStart)
	if elapsed < rateSampleDuration {
		if !startedAt.Before(b.sampleStart) {
			b.sampleByteCount += byteCount
		}
		return
	}
	rate := rateHeadroom * float64(b.sampleByteCount) / elapsed.Seconds()
	if rate > max(b.rate, minUplinkRate) && b.drainedAt.After(time.Now()) {
		// The backlog was estimated with a rate that was too low.
		b.drainedAt = time.Now().Add(time.Duration(float64(time.Until(b.drainedAt)) * max(b.rate, minUplinkRate) / rate))
		b.congestedUntil = b.drainedAt
	}
	b.rate, b.sampleStart, b.sampleByteCount = max(b.rate, rate), time.Now(), 0
}

// resetRate assumes the slowest uplink again, because a sudden drop of its rate looks like a dead connection.
func (b *uplinkBacklog) resetRate() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.rate, b.sampleByteCount = 0, 0
}

func (b *uplinkBacklog) addBytes(byteCount int) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	delay := max(time.Until(b.drainedAt), 0) + time.Duration(float64(byteCount)/max(b.rate, minUplinkRate)*float64(time.Second))
	b.drainedAt = time.Now().Add(min(delay, maxPingTimeout))
	if delay > maxIgnoredBacklog {
		b.congestedUntil = b.drainedAt
	}
}

// getDelay returns how long a ping that was written at pingedAt may have to wait in the queue.
func (b *uplinkBacklog) getDelay(pingedAt time.Time) time.Duration {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return max(b.congestedUntil.Sub(pingedAt), 0)
}

// watchedConn closes a silent HTTP/2 connection before maxPingTimeout, unless the round trip or the backlog explains the silence.
type watchedConn struct {
	net.Conn
	backlog  *uplinkBacklog
	dialedAt time.Time
	// lastReadOffset is a duration since dialedAt.
	lastReadOffset atomic.Int64
	// roundTripBound is the shortest duration of the handshake or a request, or 0 before the first read.
	roundTripBound atomic.Int64
	isClosed       atomic.Bool
	watching       sync.Once
	// lastUploadOffset is when the connection last had more than smallWriteSize written since a read, as a duration since dialedAt.
	lastUploadOffset, unreadByteCount atomic.Int64
	// pingDelay is the last result of getPingDelay, for lastPingedAt. Only checkSilence uses both.
	pingDelay    time.Duration
	lastPingedAt time.Time
	dialAgain    func(context.Context) (net.Conn, error)

	// socket is the result of Options.Dial, which Conn wraps.
	socket            net.Conn
	writtenByteCount  atomic.Int64
	lingerMutex       sync.Mutex
	queuedUploadCount int
	// wasReset is set if the connection was closed because the round of a queued bid became due.
	wasReset atomic.Bool
}

func (c *watchedConn) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	if count > 0 {
		offset := int64(time.Since(c.dialedAt))
		c.lastReadOffset.Store(offset)
		c.unreadByteCount.Store(0)
		c.roundTripBound.CompareAndSwap(0, offset)
	}
	return count, err
}

func (c *watchedConn) Write(buffer []byte) (int, error) {
	c.backlog.addBytes(len(buffer))
	if c.unreadByteCount.Add(int64(len(buffer))) > smallWriteSize {
		c.lastUploadOffset.Store(int64(time.Since(c.dialedAt)) + 1)
	}
	count, err := c.Conn.Write(buffer)
	c.writtenByteCount.Add(int64(count))
	return count, err
}

func (c *watchedConn) Close() error {
	c.isClosed.Store(true)
	return c.Conn.Close()
}

// addAnsweredRequest lowers roundTripBound, because the handshake may have met a paused node or a lost packet.
func (c *watchedConn) addAnsweredRequest(duration time.Duration) {
	if bound := c.roundTripBound.Load(); duration > 0 && int64(duration) < bound {
		c.roundTripBound.CompareAndSwap(bound, int64(duration))
	}
}

// getPingDelay returns how long the ping at pingedAt may have to wait in the queue. Later writes are behind it,
// and must not postpone its timeout: they include the repeats of whatever the other dead connections had carried.
func (c *watchedConn) getPingDelay(pingedAt time.Time) time.Duration {
	if delay := c.backlog.getDelay(pingedAt); !c.lastPingedAt.Equal(pingedAt) || delay < c.pingDelay {
		c.pingDelay, c.lastPingedAt = delay, pingedAt
	}
	return c.pingDelay
}

// isPingOvertaken reports whether a new connection to the same address opens within timeout, and the ping at pingedAt is still unanswered.
// The backlog is only an estimate, which uploads to silent nodes inflate, and that handshake has passed the real queue.
// This says nothing about a connection with an upload of its own, whose ping may still wait in its socket.
func (c *watchedConn) isPingOvertaken(pingedAt time.Time, timeout time.Duration) bool {
	if uploadOffset := time.Duration(c.lastUploadOffset.Load()); uploadOffset > 0 && pingedAt.Sub(c.dialedAt)-uploadOffset < maxPingTimeout {
		return false
	}
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	probe, err := c.dialAgain(ctx)
	if err != nil {
		return false
	}
	_ = probe.Close()
	return c.getPingTime().Equal(pingedAt)
}

func (c *watchedConn) getPingTime() time.Time {
	return c.dialedAt.Add(time.Duration(c.lastReadOffset.Load()) + pingInterval)
}

// checkSilence closes the connection if the answer to its ping is overdue, and otherwise schedules the next check.
func (c *watchedConn) checkSilence() {
	if c.isClosed.Load() {
		return
	}
	roundTrip, pingedAt := time.Duration(c.roundTripBound.Load()), c.getPingTime()
	if roundTrip == 0 {
		pingedAt = time.Now().Add(pingInterval)
	}
	if untilPing := time.Until(pingedAt); untilPing > 0 {
		time.AfterFunc(untilPing, c.checkSilence)
		return
	}
	answerDueAt := pingedAt.Add(max(minPingTimeout, 3*roundTrip))
	switch remaining := time.Until(answerDueAt) + c.getPingDelay(pingedAt); {
	case remaining <= 0:
		c.backlog.resetRate()
		_ = c.Close() // The pending read reports the failure.
	case time.Until(answerDueAt) > 0:
		// An answer makes the next ping due pingInterval later, and the check must not miss that.
		time.AfterFunc(min(time.Until(answerDueAt), pingInterval), c.checkSilence)
	case c.isPingOvertaken(pingedAt, remaining):
		_ = c.Close()
	default:
		time.AfterFunc(min(time.Until(answerDueAt)+c.pingDelay, pingInterval), c.checkSilence)
	}
}

// watchConnection starts the checks of a connection that uses HTTP/2. With HTTP/1.1 a long poll is silent, so it returns nil.
func watchConnection(conn net.Conn) *watchedConn {
	watched, isHTTP2 := unwrapConnection(conn)
	if watched == nil || !isHTTP2 {
		return nil
	}
	watched.watching.Do(watched.checkSilence)
	return watched
}

// unwrapConnection returns the connection below the TLS layers of conn, or nil if it is no watchedConn.
func unwrapConnection(conn net.Conn) (_ *watchedConn, isHTTP2 bool) {
	secure, isSecure := conn.(*tls.Conn)
	isHTTP2 = !isSecure || secure.ConnectionState().NegotiatedProtocol == "h2"
	for secure, isSecure := conn.(*tls.Conn); isSecure; secure, isSecure = conn.(*tls.Conn) {
		conn = secure.NetConn()
	}
	watched, _ := conn.(*watchedConn)
	return watched, isHTTP2
}
