package transport

import (
	"errors"
	"sync"
	"sync/atomic"

	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
)

type frameType uint8

const (
	frameMessage frameType = iota + 1
	frameRequest
	frameResponse
	frameError
	frameCancel
	framePing
	framePong
)

type frame struct {
	frameType frameType
	kind      Kind
	callID    uint32
	payload   []byte
	// refusal is set in a received frame whose payload was discarded.
	refusal error
}

// admitFunc decides on a frame by its header, before memory is allocated for its payload.
type admitFunc = func(header frame, size int) error

// connection carries frames between two authenticated nodes. One goroutine
// sends and one receives; close interrupts both.
type connection interface {
	send(frames []frame) error
	receive(admit admitFunc) (frame, error)
	close()
	// getLevel returns the wire level of a dialled connection.
	getLevel() int
}

const (
	// frameOverhead is charged for each queued frame, which bounds their number.
	frameOverhead = 256
	// A queue accepts a frame while it holds less than its lane's limit.
	liveQueueLimit = 1 << 20
	bulkQueueLimit = 32 << 20
	// responseQueueLimit replaces bulkQueueLimit for responses to a peer outside the node's Raft group.
	responseQueueLimit = 2 << 20
)

// frameQueue is a byte-bounded queue, of which one goroutine at a time sends.
type frameQueue struct {
	limit int
	ready chan struct{}
	// pushedBytes counts what was queued since linkCheck last took it, apart from pings.
	pushedBytes atomic.Int64

	// sendSemaphore is full during a send, and guards sent.
	sendSemaphore chan struct{}
	sent          []frame

	mutex  sync.Mutex
	frames []frame
	// size counts the bytes of payload frames, and endingSize those of all others.
	size, endingSize int
}

func newFrameQueue(lane Lane) *frameQueue {
	queue := &frameQueue{limit: bulkQueueLimit, ready: make(chan struct{}, 1), sendSemaphore: make(chan struct{}, 1)}
	if lane == Live {
		queue.limit = liveQueueLimit
	}
	return queue
}

// push reports false if the queue is full. Frames without a request, response or message are counted
// apart, so that a ping and a refusal for overload can still be delivered.
func (q *frameQueue) push(item frame) bool {
	defer wakeup.Signal(q.ready)
	return q.addFrame(item)
}

// pushAndSend is push for a caller that may block. Unless a send is in progress, it saves a thread's wake-up by sending itself.
func (q *frameQueue) pushAndSend(item frame, conn connection) bool {
	select {
	case q.sendSemaphore <- struct{}{}:
		defer func() { <-q.sendSemaphore }()
	default:
		return q.push(item)
	}
	accepted := q.addFrame(item)
	if q.sendQueued(conn) != nil {
		conn.close()
	}
	return accepted
}

func (q *frameQueue) addFrame(item frame) bool {
	size := &q.size
	if item.frameType >= frameError {
		size = &q.endingSize
	}
	q.mutex.Lock()
	accepted := *size < q.limit
	if accepted {
		q.frames = append(q.frames, item)
		*size += len(item.payload) + frameOverhead
	}
	q.mutex.Unlock()
	if accepted && item.frameType != framePing {
		q.pushedBytes.Add(int64(len(item.payload) + frameHeaderSize))
	}
	return accepted
}

// sendQueued requires sendSemaphore.
func (q *frameQueue) sendQueued(conn connection) error {
	if q.sent = q.swap(q.sent); len(q.sent) == 0 {
		return nil
	}
	defer clear(q.sent)
	return conn.send(q.sent)
}

// swap returns the queued frames and reuses spare as the queue's storage.
func (q *frameQueue) swap(spare []frame) []frame {
	clear(spare)
	q.mutex.Lock()
	defer q.mutex.Unlock()
	frames := q.frames
	q.frames, q.size, q.endingSize = spare[:0], 0, 0
	return frames
}

// drainTo sends queued frames until done is closed or the connection fails.
func (q *frameQueue) drainTo(done <-chan struct{}, conn connection) {
	for {
		q.sendSemaphore <- struct{}{}
		err := q.sendQueued(conn)
		if <-q.sendSemaphore; err != nil {
			return
		}
		select {
		case <-done:
			return
		case <-q.ready:
		}
	}
}

var errUnexpectedPayload = errors.New("frame has an unexpected payload")

// admitControl admits only frames without a payload.
func admitControl(_ frame, size int) error {
	if size > 0 {
		return errUnexpectedPayload
	}
	return nil
}
