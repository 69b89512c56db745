package transport

import (
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/backoff"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const (
	// Silence is counted in monitor intervals rather than in elapsed time, so a
	// node that was paused itself does not blame its peers.
	monitorInterval = 500 * time.Millisecond
	pingAfter       = 3
	silenceTimeout  = 6
	// outboundTimeout ends a live connection without a frame also if no new one can be opened; see outbound.go.
	outboundTimeout = 30
)

var redialBackoff = backoff.Policy{Min: 20 * time.Millisecond, Max: time.Second}

// peer holds the connections to and from one node.
type peer struct {
	// Peer has no Address.
	Peer
	// addresses are those of the rosters in use, the newest first.
	addresses atomic.Pointer[[]string]
	mesh      *Mesh
	// ctx ends when the peer is removed or the mesh stops.
	ctx    context.Context
	cancel context.CancelFunc
	// redial skips the back-off when the peer has shown that it is back.
	redial          chan struct{}
	pendingDial     atomic.Pointer[pendingDial]
	session         atomic.Pointer[session]
	silentIntervals atomic.Int32
	// raftLaneSilentIntervals counts monitor intervals since bytes arrived on the Raft lane that the peer has dialled.
	raftLaneSilentIntervals atomic.Int32
	// inboundRaftLane is that lane, or nil if the peer has not dialled it since its live lane.
	inboundRaftLane atomic.Pointer[raftLaneStream]
	// liveInboundCount is the number of connections from the peer that are being served on the live lane.
	liveInboundCount atomic.Int32
	symptoms         peerSymptoms

	mutex        sync.Mutex
	closeInbound [laneCount]context.CancelFunc
}

func newPeer(mesh *Mesh, description Peer) *peer {
	ctx, cancel := context.WithCancel(context.Background())
	return &peer{Peer: description, mesh: mesh, ctx: ctx, cancel: cancel, redial: make(chan struct{}, 1)}
}

// maintain keeps a session with the peer open until the peer is removed.
func (p *peer) maintain() {
	addressIndex := 0
	for failureCount := 0; p.ctx.Err() == nil; failureCount++ {
		addresses := *p.addresses.Load()
		address := addresses[addressIndex%len(addresses)]
		conn, err := p.dialLive(address)
		if cause, isUnresolved := errors.AsType[*net.DNSError](err); isUnresolved {
			p.symptoms.unresolved.record(cause.Error())
		} else {
			p.symptoms.unresolved.reset()
		}
		if err == nil {
			p.symptoms.oneWay.reset()
			start := time.Now()
			p.runSession(conn, address)
			if time.Since(start) > redialBackoff.Max {
				failureCount = 0
			}
		} else {
			addressIndex++
			p.mesh.config.Log.Debug("dial peer", "address", address, "error", err)
			// Each frame from the peer resets the count.
			if p.silentIntervals.Swap(1) == 0 && !p.mesh.IsDuplicate() {
				p.symptoms.oneWay.record(err.Error())
			}
		}
		wakeup.Wait(p.ctx, p.redial, redialBackoff.DrawDelay(failureCount, rand.Int64N))
	}
}

func (p *peer) dial(ctx context.Context, address string, lane Lane) (connection, error) {
	if p.Identity != p.mesh.self {
		return p.mesh.dial(ctx, p, address, lane)
	}
	local, remote := newLoopback()
	p.mesh.goroutines.Go(func() { p.serve(remote, lane) })
	return local, nil
}

// session is the lifetime of one outbound live connection with the other lanes
// dialled meanwhile. A failure of any lane ends all of them, so that the
// connect handlers run after every possible loss.
type session struct {
	peer    *peer
	address string
	level   int
	ctx     context.Context
	cancel  context.CancelFunc
	links   [laneCount]*link
	used    [laneCount]atomic.Bool
	// unansweredIntervals counts monitor intervals since the last frame on links[Live].
	unansweredIntervals atomic.Int32
	// firstUse receives each lane other than Live at most once.
	firstUse chan Lane
}

func (p *peer) runSession(live connection, address string) {
	ctx, cancel := context.WithCancel(p.ctx)
	current := &session{peer: p, address: address, level: live.getLevel(), ctx: ctx, cancel: cancel, firstUse: make(chan Lane, laneCount)}
	for lane := range laneCount {
		current.links[lane] = newLink(current, lane)
	}
	current.used[Live].Store(true)
	p.silentIntervals.Store(0)

	var lanes sync.WaitGroup
	lanes.Go(func() { current.links[Live].run(live) })
	p.session.Store(current)
	p.mesh.notify(&p.mesh.connectHandlers, p.Identity)
	for ctx.Err() == nil {
		select {
		case <-ctx.Done():
		case lane := <-current.firstUse:
			lanes.Go(func() {
				defer cancel()
				if conn, err := p.dial(ctx, address, lane); err == nil {
					current.links[lane].run(conn)
				}
			})
		}
	}
	p.session.Store(nil)
	p.mesh.notify(&p.mesh.disconnectHandlers, p.Identity)
	lanes.Wait()
}

func (s *session) getLink(lane Lane) *link {
	if !s.used[lane].Load() && !s.used[lane].Swap(true) {
		s.firstUse <- lane
	}
	return s.links[lane]
}

// getPingDelay returns the monitor intervals of silence before a ping. A named market's
// gateway sends to a keyper only every 2 s, and a ping would cost more than that saves.
func (p *peer) getPingDelay() int32 {
	if own := &p.mesh.config; own.Role == network.RoleKeyper && p.Role == network.RoleGateway && p.MarketID != own.NetworkID {
		return pingAfter + 1
	}
	return pingAfter
}

// checkSilence pings a quiet peer and disconnects one that does not answer. A
// new connection recovers from a healed partition sooner than TCP's back-off.
func (p *peer) checkSilence() {
	current := p.session.Load()
	if current == nil || p.Identity == p.mesh.self {
		return
	}
	current.links[Live].checkDelivery()
	current.links[Bulk].checkDelivery()
	switch silent, unanswered := p.silentIntervals.Add(1), current.unansweredIntervals.Add(1); {
	case silent > silenceTimeout || unanswered > outboundTimeout || !slices.Contains(*p.addresses.Load(), current.address):
		current.cancel()
	case silent > p.getPingDelay():
		current.links[Live].queue.push(frame{frameType: framePing})
	}
}
