package transport

import (
	"context"
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
)

// minDialDuration is granted to every dial, so that two nodes that connect to each other at once abandon no handshake.
const minDialDuration = maxPacingTime + time.Second

// handshakeProbeDelay is as long as an established connection may be silent before a probe; see outbound.go.
const handshakeProbeDelay = (registryPingSpacing + pongTimeout) * monitorInterval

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

// cancelOvertakenHandshake returns when ctx, that of a handshake, ends. A firewall may have forgotten its connection.
// A slow link or a busy peer delays a later handshake as well, so only one that finishes first calls cancel.
func (m *Mesh) cancelOvertakenHandshake(ctx context.Context, cancel context.CancelFunc, target *peer, address string) {
	for wakeup.Sleep(ctx, handshakeProbeDelay) {
		if _, err := m.probeAddress(ctx, target.Identity, address); err == nil && wakeup.Sleep(ctx, monitorInterval) {
			m.config.Log.Info("a handshake does not finish, although the peer answers on a new connection", "peer", target.Name)
			cancel()
		}
	}
}
