package transport

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
)

// Bounds on the calls that one connection has in progress.
const (
	maxActiveCalls = 32
	// maxReplicaCalls replaces maxActiveCalls for a replica of the node's Raft group, which forwards proposals.
	maxReplicaCalls       = 1024
	maxActiveRequestBytes = 64 << 20
	maxErrorSize          = 1024
)

// inbound is the accepting side of one lane: it dispatches messages and calls.
type inbound struct {
	peer     *peer
	lane     Lane
	maxCalls int
	ctx      context.Context
	cancel   context.CancelFunc
	conn     connection
	queue    *frameQueue
	handlers sync.WaitGroup

	mutex        sync.Mutex
	calls        map[uint32]context.CancelFunc
	requestBytes int
}

// serve handles a connection from the peer, replacing its previous one on lane.
func (p *peer) serve(conn connection, lane Lane) {
	ctx, cancel := context.WithCancel(p.ctx)
	p.mutex.Lock()
	if closePrevious := p.closeInbound[lane]; closePrevious != nil {
		closePrevious()
	}
	p.closeInbound[lane] = cancel
	p.mutex.Unlock()

	server := &inbound{peer: p, lane: lane, maxCalls: maxReplicaCalls, ctx: ctx, cancel: cancel, conn: conn, queue: newFrameQueue(lane), calls: map[uint32]context.CancelFunc{}}
	if !isSameGroup(p.Role, p.mesh.config.Role) {
		server.maxCalls, server.queue.limit = maxActiveCalls, min(server.queue.limit, responseQueueLimit)
	}
	defer server.handlers.Wait() // A handler in a hung fsync must not keep this connection in liveInboundCount.
	if lane == Live {
		// The peer may have restarted. A ping exposes a half-open outbound connection.
		if current := p.session.Load(); current != nil {
			current.links[Live].queue.push(frame{frameType: framePing})
		}
		p.limitPendingDial()
		wakeup.Signal(p.redial)
		p.raftLaneSilentIntervals.Store(0) // The peer is about to dial that lane too.
		p.inboundRaftLane.Store(nil)
		if p.liveInboundCount.Add(1) > 1 {
			p.symptoms.replacement.record("")
		}
		defer p.liveInboundCount.Add(-1)
	}
	exchangeFrames(ctx, cancel, conn, server.queue, server.admitFrame, server.dispatch)
}

func (s *inbound) admitFrame(header frame, size int) error {
	if header.frameType != frameMessage && header.frameType != frameRequest {
		return admitControl(header, size)
	}
	if !header.kind.isAllowedOn(s.lane, size) {
		return fmt.Errorf("%s may not be sent on lane %d", header.kind, s.lane)
	}
	return header.kind.check(s.peer.Role, s.peer.mesh.config.Role, size)
}

func (s *inbound) dispatch(received frame) {
	mesh := s.peer.mesh
	s.peer.silentIntervals.Store(0)
	switch received.frameType {
	case frameMessage:
		if received.refusal != nil {
			mesh.droppedFrames.WithLabelValues("not_allowed").Inc()
		} else if handler := mesh.messageHandlers[received.kind].Load(); handler != nil {
			(*handler)(s.peer.Identity, received.payload)
		}
	case frameRequest:
		if err := s.startCall(received); err != nil {
			s.respond(received, nil, err)
		}
	case frameCancel:
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if cancel := s.calls[received.callID]; cancel != nil {
			cancel()
		}
	case framePing:
		s.queue.push(frame{frameType: framePong})
	}
}

func (s *inbound) startCall(request frame) error {
	if request.refusal != nil {
		return request.refusal
	}
	handler := s.peer.mesh.callHandlers[request.kind].Load()
	if handler == nil {
		return fmt.Errorf("a %s does not serve %s", s.peer.mesh.config.Role, request.kind)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.calls) >= s.maxCalls || s.requestBytes >= maxActiveRequestBytes || s.calls[request.callID] != nil {
		return fmt.Errorf("peer is overloaded: %d calls with %d bytes are in progress", len(s.calls), s.requestBytes)
	}
	ctx, cancel := context.WithCancel(s.ctx)
	s.calls[request.callID] = cancel
	s.requestBytes += len(request.payload)
	s.handlers.Go(func() {
		defer cancel()
		response, err := (*handler)(ctx, s.peer.Identity, request.payload)
		s.mutex.Lock()
		delete(s.calls, request.callID)
		s.requestBytes -= len(request.payload)
		s.mutex.Unlock()
		s.respond(request, response, err)
	})
	return nil
}

func (s *inbound) respond(request frame, response []byte, err error) {
	if err == nil {
		err = checkResponseSize(request.kind, len(response))
	}
	if err == nil {
		if s.queue.pushAndSend(frame{frameType: frameResponse, callID: request.callID, payload: response}, s.conn) {
			return
		}
		err = errors.New("response dropped: the peer's send queue is full")
	}
	text := err.Error()
	if !s.queue.push(frame{frameType: frameError, callID: request.callID, payload: []byte(text[:min(len(text), maxErrorSize)])}) {
		s.cancel()
	}
}
