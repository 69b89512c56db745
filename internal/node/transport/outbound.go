package transport

import (
	"sync/atomic"

	"github.com/tuvalo-exchange/tuvalo/network"
)

// Frames on the peer's own connections do not show that ours deliver: a firewall can forget a single one.
// So a ping follows what is sent on the live and the bulk lane. A late pong alone may mean a slow link or a busy
// peer, which a new session would not cure. The session ends only if a new handshake overtakes the pong.

// These count monitor intervals.
const (
	// A dead connection is replaced at most pongTimeout and one interval after its ping, which must leave a round time within its 3 s.
	// Ticks and clock samples have no other path, and a group may need an election afterwards, so their links are checked more often.
	registryPingSpacing = 2
	pingSpacing         = 3
	idlePingSpacing     = 20
	pongTimeout         = 2
	// minBytesPerInterval extends pongTimeout for the bytes ahead of the ping or its pong. It is 128 kbit/s.
	minBytesPerInterval = 8 << 10
)

// linkCheck tells whether a dialled connection still delivers.
type linkCheck struct {
	isConnected atomic.Bool
	// isPingPending is true from a ping until the next pong.
	isPingPending atomic.Bool
	// intervalCount counts from the last ping or pong, and while a pong is awaited from the last frame's header.
	intervalCount atomic.Int64
	// pingedBytes were queued ahead of the ping. incomingBytes is the size of the frame that is arriving.
	pingedBytes, incomingBytes atomic.Int64
	// isProbing is true during a handshake, and isOvertaken once that has succeeded without a frame on the link.
	isProbing, isOvertaken atomic.Bool
}

func (c *linkCheck) recordHeader(header frame, size int) {
	c.incomingBytes.Store(int64(size))
	if c.isPingPending.Load() {
		c.intervalCount.Store(0)
		c.isOvertaken.Store(false)
	}
	if header.frameType == framePong {
		c.isPingPending.Store(false)
	}
}

func (c *linkCheck) isPongLate() bool {
	return c.isPingPending.Load() &&
		c.intervalCount.Load() >= pongTimeout+(c.pingedBytes.Load()+c.incomingBytes.Load())/minBytesPerInterval
}

// checkDelivery runs in every monitor interval.
func (l *link) checkDelivery() {
	check, target := &l.check, l.session.peer
	if !check.isConnected.Load() {
		return
	}
	spacing := int64(pingSpacing)
	if l.queue.pushedBytes.Load() == 0 {
		spacing = idlePingSpacing
	} else if target.Role == network.RoleRegistry || target.mesh.config.Role == network.RoleRegistry || isSameGroup(target.Role, target.mesh.config.Role) {
		spacing = registryPingSpacing
	}
	switch intervalCount := check.intervalCount.Add(1); {
	case !check.isPingPending.Load() && intervalCount >= spacing:
		check.pingedBytes.Store(l.queue.pushedBytes.Swap(0))
		check.intervalCount.Store(0)
		check.isOvertaken.Store(false)
		check.isPingPending.Store(true)
		l.queue.push(frame{frameType: framePing})
	case !check.isPongLate():
	case check.isOvertaken.Load():
		target.mesh.config.Log.Info("a connection delivers nothing, although the peer answers on a new one", "peer", target.Name)
		l.session.cancel()
	case !check.isProbing.Swap(true):
		target.mesh.goroutines.Go(func() {
			defer check.isProbing.Store(false)
			_, err := target.mesh.probeAddress(l.session.ctx, target.Identity, l.session.address)
			check.isOvertaken.Store(err == nil && check.isPongLate())
		})
	}
}
