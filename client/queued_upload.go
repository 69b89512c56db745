package client

import (
	"sync/atomic"
	"time"
)

const (
	minUploadCheckDelay = 2 * time.Millisecond
	// maxUploadCheckDelay bounds how long a step of the clock postpones the check.
	maxUploadCheckDelay = 100 * time.Millisecond
)

// secrecyCheck describes the bids of a request that no gateway is known to have: whether there are any,
// whether the round of one is due within the send margin, and a lower bound of the time until then.
type secrecyCheck func() (hasUnsentBid, isExposed bool, timeUntilDue time.Duration)

// queuedUpload is a request whose bids may still be in the kernel's send queue. The kernel retransmits them for
// minutes, also after the request was cancelled or the socket closed, and only a reset discards them.
type queuedUpload struct {
	conn         *watchedConn
	checkSecrecy secrecyCheck
	// endOffset is the number of bytes that conn had been given once the request was written, or 0 if that is unknown.
	endOffset atomic.Int64
	isSettled atomic.Bool
}

// watchUpload resets conn if a round becomes due while its bid may be queued. Until that is ruled out, any close is a reset.
func watchUpload(conn *watchedConn, checkSecrecy secrecyCheck) *queuedUpload {
	upload := &queuedUpload{conn: conn, checkSecrecy: checkSecrecy}
	conn.addQueuedUploads(1)
	upload.pollUntilSettled()
	return upload
}

func (u *queuedUpload) pollUntilSettled() {
	if timeUntilDue := u.resetIfExposed(); !u.isSettled.Load() {
		time.AfterFunc(min(max(timeUntilDue, minUploadCheckDelay), maxUploadCheckDelay), u.pollUntilSettled)
	}
}

// resetIfExposed settles the upload unless it has to be checked again.
func (u *queuedUpload) resetIfExposed() (timeUntilDue time.Duration) {
	if u.isSettled.Load() {
		return 0
	}
	hasUnsentBid, isExposed, timeUntilDue := u.checkSecrecy()
	if hasUnsentBid && !u.conn.isClosed.Load() && !u.conn.isAcknowledged(u.endOffset.Load()) {
		if !isExposed {
			return timeUntilDue
		}
		u.conn.wasReset.Store(true)
		_ = u.conn.Close() // The connection's requests report the failure.
	}
	if !u.isSettled.Swap(true) {
		u.conn.addQueuedUploads(-1)
	}
	return 0
}

// addQueuedUploads keeps SO_LINGER at 0 while the sum of its counts is positive. That also covers the exit of the process.
func (c *watchedConn) addQueuedUploads(count int) {
	c.lingerMutex.Lock()
	defer c.lingerMutex.Unlock()
	hadUploads := c.queuedUploadCount > 0
	c.queuedUploadCount += count
	socket, isSocket := c.socket.(interface{ SetLinger(seconds int) error })
	if !isSocket || hadUploads == (c.queuedUploadCount > 0) || c.isClosed.Load() {
		return
	}
	seconds := 0
	if hadUploads {
		seconds = -1
	}
	_ = socket.SetLinger(seconds) // The next write reports a closed socket.
}

// isAcknowledged reports whether the peer is known to have received the first byteCount bytes. It is false for 0.
func (c *watchedConn) isAcknowledged(byteCount int64) bool {
	if byteCount == 0 {
		return false
	}
	// In this order, a concurrent write can only lower the difference.
	writtenCount := c.writtenByteCount.Load()
	queuedCount, isKnown := getSendQueueSize(c.socket)
	return isKnown && writtenCount-int64(queuedCount) >= byteCount
}
