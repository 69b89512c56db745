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

// frameQueue is a byte-bounded queue with one consumer.
type frameQueue struct {
	limit int
	ready chan struct{}
	// pushedBytes counts what was queued since linkCheck last took it, apart from pings.
	pushedBytes atomic.Int64

	mutex  sync.Mutex
	frames []frame
	// size counts the bytes of payload frames, and endingSize those of all others.
	size, endingSize int
}

func newFrameQueue(lane Lane) *frameQueue {
	queue := &frameQueue{limit: bulkQueueLimit, ready: make(chan struct{}, 1)}
	if lane == Live {
		queue.limit = liveQueueLimit
	}
	return queue
}

// push reports false if the queue is full. Frames without a request, response or message are counted
// apart, so that a ping and a refusal for overload can still be delivered.
func (q *frameQueue) push(item frame) bool {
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
	wakeup.Signal(q.ready)
	return accepted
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
	var frames []frame
	for {
		if frames = q.swap(frames); len(frames) > 0 {
			if conn.send(frames) != nil {
				return
			}
			continue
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
