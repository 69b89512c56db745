package transport

import (
	"io"
	"sync/atomic"

	"github.com/tuvalo-exchange/tuvalo/network"
)

// The Raft lane carries a group's commands, so on a slow link it has a queue. This file keeps the group's
// control messages out of that queue, and tells a slow lane from one that delivers nothing.

const (
	// MaxControlCommandSize bounds a forwarded command that overtakes the Raft lane. A round's close is
	// smaller, and a single bid is larger.
	MaxControlCommandSize = 128
	// maxControlAuthorizedSize leaves room for a control command and its authorization, so that a revocation does not wait for bids.
	maxControlAuthorizedSize = 1024

	// These count monitor intervals. raftLaneStallAfter covers two retransmissions of one packet between regions.
	raftLaneStallAfter = 3
	// raftLaneTimeout also ends a lane that no handshake overtakes, or whose handler blocks.
	raftLaneTimeout = 10
)

// isControl reports whether a message or request of a kind of the Raft lane must not wait for commands.
func (k Kind) isControl(size int) bool {
	switch k {
	case KindReplicaStatus, KindReadIndex, KindCommandRequest:
		return true
	case KindPropose:
		return size <= MaxControlCommandSize
	case KindProposeAuthorized:
		return size <= maxControlAuthorizedSize
	}
	return false
}

// selectLane returns the lane for size bytes.
func (k Kind) selectLane(size int) Lane {
	if k.isControl(size) {
		return Live
	}
	return kindSpecs[k].lane
}

func (k Kind) isAllowedOn(lane Lane, size int) bool {
	// Only the sender knows which Raft messages are urgent.
	mayOvertake := k == KindRaftMessage || k.isControl(size)
	return lane == kindSpecs[k].lane || (lane == Live && mayOvertake)
}

// IsRaftLaneStalled reports whether the Raft lane from a replica of this node's group has stopped delivering.
// Any bytes count, so a lane that takes long over one large message has not.
func (m *Mesh) IsRaftLaneStalled(identity network.Identity) bool {
	source := m.getPeer(identity)
	return source == nil || source.raftLaneSilentIntervals.Load() > raftLaneStallAfter
}

// checkRaftLane runs in every monitor interval for each replica of the node's group.
func (p *peer) checkRaftLane() {
	silentIntervals, current := p.raftLaneSilentIntervals.Add(1), p.session.Load()
	if current == nil {
		return
	}
	// The ping also keeps the lane connected, so a new leader's first append needs no handshake.
	current.getLink(Raft).queue.push(frame{frameType: framePing})
	if lane := p.inboundRaftLane.Load(); silentIntervals%raftLaneTimeout == 0 || (lane != nil && lane.checkOvertaken(current, silentIntervals)) {
		// The peer cannot see that its lane is dead. Without its live connection it dials all lanes again.
		p.closeLiveInbound()
	}
}

// checkOvertaken reports whether the lane has stalled although a new handshake with the peer has succeeded meanwhile.
// A slow link or a paused peer delays that handshake too. The silence of a blocked handler says nothing about the lane.
func (s *raftLaneStream) checkOvertaken(current *session, silentIntervals int32) bool {
	switch mesh := s.source.mesh; {
	case silentIntervals < raftLaneStallAfter || !s.isReading.Load():
		s.isOvertaken.Store(false)
	case s.isOvertaken.Load():
		mesh.config.Log.Info("the Raft lane delivers nothing, although the peer answers on a new connection", "peer", s.source.Name)
		return s.source.inboundRaftLane.CompareAndSwap(s, nil)
	case !s.isProbing.Swap(true):
		mesh.goroutines.Go(func() {
			defer s.isProbing.Store(false)
			_, err := mesh.probeAddress(current.ctx, s.source.Identity, current.address)
			s.isOvertaken.Store(err == nil)
		})
	}
	return false
}

func (p *peer) closeLiveInbound() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if closeLive := p.closeInbound[Live]; closeLive != nil {
		closeLive()
	}
}

// raftLaneStream records that bytes arrive on a peer's Raft lane.
type raftLaneStream struct {
	io.ReadWriter
	source *peer
	// isReading is true while Read waits for bytes. isProbing and isOvertaken are as in linkCheck.
	isReading, isProbing, isOvertaken atomic.Bool
}

func (s *raftLaneStream) Read(buffer []byte) (int, error) {
	s.isReading.Store(true)
	defer s.isReading.Store(false)
	count, err := s.ReadWriter.Read(buffer)
	if count > 0 {
		s.source.raftLaneSilentIntervals.Store(0)
		s.source.silentIntervals.Store(0)
	}
	return count, err
}
