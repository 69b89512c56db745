package registrysync

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/protolimit"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const (
	// AnnounceInterval is how often a registry node repeats an unchanged head, in case a full queue
	// dropped it or the fetch that it caused failed. A round can depend on that head, so the interval
	// has to stay well below the 3 s within which the round is due to be released.
	AnnounceInterval = time.Second
	// A node that needs a relay asks every relayRequestInterval, and is served until relayLease after its last request.
	relayRequestInterval = 500 * time.Millisecond
	relayLease           = 3 * relayRequestInterval
)

// heads exchanges summaries of what nodes hold. Registry nodes announce to
// everyone; other nodes only on a new connection and to peers that ask for a relay.
type heads struct {
	follower *Follower
	// changed is signalled when the own head has changed, received when a peer's is ahead.
	changed, received chan struct{}
	// conflicts has the network.Identity of each peer whose history contradicts this node's as a key.
	conflicts sync.Map
	// isCurrent is set by WaitUntilCurrent. Until then surveyError says what it waits for.
	isCurrent   atomic.Bool
	surveyError atomic.Pointer[error]

	mutex  sync.Mutex
	claims map[network.Identity]*peerpb.ScheduleHead
	// relayUntil holds the peers that have asked for a relay.
	relayUntil map[network.Identity]time.Time
	// dkgSource reported the DKG status in use.
	dkgSource network.Identity
}

func newHeads(f *Follower) *heads {
	h := &heads{
		follower: f, changed: make(chan struct{}, 1), received: make(chan struct{}, 1),
		claims: map[network.Identity]*peerpb.ScheduleHead{}, relayUntil: map[network.Identity]time.Time{},
	}
	f.config.Mesh.Handle(transport.KindScheduleHead, h.handleHead)
	f.config.Mesh.HandleConnect(func(peer network.Identity) { h.sendHead(false, peer) })
	f.config.Go("schedule heads", h.run)
	f.config.OnStatus(h.fillStatus)
	return h
}

// GetHead returns a summary of what the follower holds.
func (f *Follower) GetHead() *peerpb.ScheduleHead {
	current := f.view.Load()
	return &peerpb.ScheduleHead{
		RosterVersion: current.chain.GetLatestRoster().Version, EntryCount: current.getEntryCount(),
		ErasedRound: uint64(current.erasure.LastRound), TriggeredRound: uint64(f.getTriggeredRound()),
	}
}

func isAhead(head, other *peerpb.ScheduleHead) bool {
	return head.GetRosterVersion() > other.GetRosterVersion() || head.GetEntryCount() > other.GetEntryCount() ||
		head.GetErasedRound() > other.GetErasedRound()
}

func (h *heads) sendHead(needsRelay bool, peers ...network.Identity) {
	f := h.follower
	head := f.addHashes(f.GetHead())
	head.NeedsRelay = needsRelay
	if f.config.Role == network.RoleRegistry {
		head.Dkg, head.Confirmed = f.GetDKGStatus(), f.marks.announced.Load()
	}
	f.config.Broadcast(peers, transport.KindScheduleHead, head)
}

func (h *heads) handleHead(from network.Identity, payload []byte) {
	f := h.follower
	head, own := &peerpb.ScheduleHead{}, f.GetHead()
	if from == f.config.Self || protolimit.Unmarshal(payload, head) != nil {
		return
	}
	// A longer history is compared by the fetch that follows.
	if f.isRegistry(from) {
		if isConflicting := f.contradictsHead(head, false); isConflicting || !isAhead(head, own) {
			h.setConflict(from, isConflicting)
		}
		f.marks.recordHead(from, head)
	}
	h.mutex.Lock()
	if isAhead(head, own) {
		h.claims[from] = head
		wakeup.Signal(h.received)
	} else {
		delete(h.claims, from)
	}
	if head.GetNeedsRelay() {
		h.relayUntil[from] = time.Now().Add(relayLease)
	}
	// One registry node is the source until it disconnects or falls behind, so the status does not flap.
	if head.GetDkg() != nil && f.config.Role != network.RoleRegistry && f.isRegistry(from) &&
		(from == h.dkgSource || head.GetDkg().GetEpoch() > f.GetDKGStatus().GetEpoch() || !f.config.Mesh.IsConnected(h.dkgSource)) {
		h.dkgSource = from
		f.dkg.Store(head.GetDkg())
	}
	h.mutex.Unlock()

	if head.GetNeedsRelay() {
		if latest, _ := f.GetTrigger(); uint64(latest.GetRound()) > head.GetTriggeredRound() {
			f.config.Mesh.Send(from, transport.KindTicks, latest.Encode())
		}
		if isAhead(own, head) {
			h.sendHead(false, from)
		}
	}
}

// addClaim makes the node fetch from peer, unless it does so already.
func (h *heads) addClaim(peer network.Identity, head *peerpb.ScheduleHead) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if isAhead(head, h.claims[peer]) {
		h.claims[peer] = head
		wakeup.Signal(h.received)
	}
}

// listPeersAhead returns the connected peers whose last head is ahead of own.
func (h *heads) listPeersAhead(own *peerpb.ScheduleHead) (peers []network.Identity) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	maps.DeleteFunc(h.claims, func(_ network.Identity, head *peerpb.ScheduleHead) bool { return !isAhead(head, own) })
	for peer := range h.claims {
		if h.follower.config.Mesh.IsConnected(peer) {
			peers = append(peers, peer)
		}
	}
	return peers
}

func (h *heads) forgetClaims(peers []network.Identity) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, peer := range peers {
		if !h.follower.isRegistry(peer) {
			delete(h.claims, peer)
		}
	}
}

// listRelayTargets returns the peers whose request for a relay has not expired.
func (h *heads) listRelayTargets() (peers []network.Identity) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for peer, until := range h.relayUntil {
		if time.Now().Before(until) {
			peers = append(peers, peer)
		} else {
			delete(h.relayUntil, peer)
		}
	}
	return peers
}

// listRegistryNodesBehind returns those whose last head lacks a roster or an entry of this node. A restored
// registry must hear at once of what a keyper has fetched since the survey, before it signs something else.
func (h *heads) listRegistryNodesBehind() []network.Identity {
	own := h.follower.GetHead()
	return slices.DeleteFunc(h.follower.ListPeers(network.RoleRegistry), func(node network.Identity) bool {
		head := h.follower.marks.getHead(node)
		return Mark{RosterVersion: head.GetRosterVersion(), EntryCount: head.GetEntryCount()}.Covers(own)
	})
}

func (h *heads) run(ctx context.Context) error {
	f := h.follower
	// A head can arrive before the connection back to its sender is up.
	f.config.Mesh.HandleConnect(func(network.Identity) { wakeup.Signal(h.received) })
	ticker := time.NewTicker(relayRequestInterval)
	defer ticker.Stop()
	var announcedAt time.Time
	for {
		changed := false
		select {
		case <-ctx.Done():
			return nil
		case <-h.changed:
			changed = true
		case <-ticker.C:
		}
		switch {
		case !changed && f.triggers.needsRelay():
			h.sendHead(true, f.ListPeers(network.Roles...)...)
		case f.config.Role == network.RoleRegistry && (changed || time.Since(announcedAt) >= AnnounceInterval):
			announcedAt = time.Now()
			h.sendHead(false, f.ListPeers(network.Roles...)...)
		case changed:
			h.sendHead(false, append(h.listRelayTargets(), h.listRegistryNodesBehind()...)...)
		}
	}
}
