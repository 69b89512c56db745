package transport

import (
	"context"
	"sync"
)

// link is the dialling side of one lane: it sends messages and requests and
// matches responses to calls.
type link struct {
	session *session
	queue   *frameQueue
	check   linkCheck

	mutex      sync.Mutex
	lastCallID uint32
	calls      map[uint32]pendingCall
}

type pendingCall struct {
	kind   Kind
	result chan frame
}

func newLink(owner *session, lane Lane) *link {
	return &link{session: owner, queue: newFrameQueue(lane), calls: map[uint32]pendingCall{}}
}

func (l *link) run(conn connection) {
	l.check.isConnected.Store(true)
	exchangeFrames(l.session.ctx, l.session.cancel, conn, l.queue, l.admitFrame, func(received frame) {
		l.session.peer.silentIntervals.Store(0)
		l.check.incomingBytes.Store(0)
		if l == l.session.links[Live] {
			l.session.unansweredIntervals.Store(0)
		}
		if received.frameType == frameResponse || received.frameType == frameError {
			if result := l.removeCall(received.callID); result != nil {
				result <- received
			}
		}
	})
}

// admitFrame admits a payload only in response to a call in progress.
func (l *link) admitFrame(header frame, size int) error {
	l.check.recordHeader(header, size)
	l.mutex.Lock()
	call, isPending := l.calls[header.callID]
	l.mutex.Unlock()
	switch {
	case isPending && header.frameType == frameResponse:
		return checkResponseSize(call.kind, size)
	case isPending && header.frameType == frameError && size <= maxErrorSize:
		return nil
	}
	return admitControl(header, size)
}

// exchangeFrames runs both directions of conn until ctx ends or either
// direction fails. It then calls cancel and closes conn.
func exchangeFrames(ctx context.Context, cancel context.CancelFunc, conn connection, queue *frameQueue, admit admitFunc, handle func(frame)) {
	context.AfterFunc(ctx, conn.close)
	var writer sync.WaitGroup
	defer writer.Wait()
	defer cancel()
	writer.Go(func() {
		defer cancel()
		queue.drainTo(ctx.Done(), conn)
	})
	for ctx.Err() == nil {
		received, err := conn.receive(admit)
		if err != nil {
			return
		}
		handle(received)
	}
}

func (l *link) call(ctx context.Context, kind Kind, request []byte) ([]byte, error) {
	result := make(chan frame, 1)
	l.mutex.Lock()
	l.lastCallID++
	callID := l.lastCallID
	l.calls[callID] = pendingCall{kind, result}
	l.mutex.Unlock()
	defer l.removeCall(callID)

	if !l.queue.push(frame{frameType: frameRequest, kind: kind, callID: callID, payload: request}) {
		return nil, ErrOverloaded
	}
	select {
	case response := <-result:
		if response.refusal != nil {
			return nil, response.refusal
		}
		if response.frameType == frameError {
			return nil, RemoteError(response.payload)
		}
		return response.payload, nil
	case <-l.session.ctx.Done():
		return nil, ErrConnectionLost
	case <-ctx.Done():
		l.queue.push(frame{frameType: frameCancel, callID: callID})
		return nil, ctx.Err()
	}
}

func (l *link) removeCall(callID uint32) chan frame {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	result := l.calls[callID].result
	delete(l.calls, callID)
	return result
}
