package transport

import (
	"context"
	"time"
)

// minDialDuration is granted to every dial, so that two nodes that connect to each other at once abandon no handshake.
const minDialDuration = maxPacingTime + time.Second

// pendingDial is the dial of a live connection that has not returned yet.
type pendingDial struct {
	startedAt time.Time
	cancel    context.CancelFunc
}

func (p *peer) dialLive(address string) (connection, error) {
	ctx, cancel := context.WithCancel(p.ctx)
	defer cancel()
	p.pendingDial.Store(&pendingDial{time.Now(), cancel})
	defer p.pendingDial.Store(nil)
	return p.dial(ctx, address, Live)
}

// limitPendingDial is called when the peer has connected. An earlier handshake may be with a process that has
// lost power since. It has nothing to retransmit, so it would get no reset, and last until handshakeTimeout.
func (p *peer) limitPendingDial() {
	if dial := p.pendingDial.Load(); dial != nil {
		time.AfterFunc(max(monitorInterval, minDialDuration-time.Since(dial.startedAt)), dial.cancel)
	}
}
