// Package peertable keeps the statuses that the replicas of a group exchange beside Raft. A status maps an
// authenticated identity to a Raft ID, measures the round trip, and carries the facts that elections,
// recovery and bootstrap decide on. It reads no clock: its owner calls SetTime.
//
// Invariants:
//   - A peer is live only if its status echoes this replica's incarnation. That status was built after
//     this replica started, so a delayed message never passes for an answer to a restart.
//   - A status never replaces a later one of the same process.
//   - A foreign peer, whose data belongs to another generation of the group, takes no part in Raft. Only
//     the methods that say so return it.
//   - A peer that has been declared lost stops being so with its next status.
package peertable

import (
	"bytes"
	"cmp"
	"iter"
	"maps"
	"slices"
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// Timeout is the age of a status at which its peer stops being live.
const Timeout = time.Second

// Table belongs to one incarnation of a replica. It is not safe for concurrent use.
type Table struct {
	incarnation    uint64
	startedAt, now time.Time
	isConnected    func(network.Identity) bool
	peers          map[network.Identity]*Peer
	// lost holds the identities that this node's operator has declared lost.
	lost map[network.Identity]bool
}

// New returns an empty table. incarnation is random.
func New(incarnation uint64, now time.Time, isConnected func(network.Identity) bool) *Table {
	return &Table{
		incarnation: incarnation, startedAt: now, now: now, isConnected: isConnected,
		peers: map[network.Identity]*Peer{}, lost: map[network.Identity]bool{},
	}
}

// SetTime advances the time by which statuses age.
func (t *Table) SetTime(now time.Time) { t.now = now }

// IsConnected reports whether the node with identity is reachable, whether or not it runs a replica.
func (t *Table) IsConnected(identity network.Identity) bool { return t.isConnected(identity) }

// RecordStatus returns the updated peer and its previous status. It returns nil for a status that was overtaken.
func (t *Table) RecordStatus(from network.Identity, status *peerpb.ReplicationStatus, isForeign bool) (*Peer, *peerpb.ReplicationStatus) {
	p := cmp.Or(t.peers[from], &Peer{Identity: from, table: t})
	previous := p.Status
	if status.GetIncarnation() == previous.GetIncarnation() && status.GetSentAt() < previous.GetSentAt() {
		return nil, nil
	}
	p.Status, p.receivedAt, p.isForeign = status, t.now, isForeign
	if status.GetIncarnation() != previous.GetIncarnation() || status.GetEchoIncarnation() != previous.GetEchoIncarnation() {
		p.isReplyDue = true
	}
	if status.GetFenceTerm() != previous.GetFenceTerm() {
		p.fenceRequestedAt = p.receivedAt
	}
	if status.GetEchoIncarnation() == t.incarnation {
		roundTrip := max(0, t.now.Sub(t.startedAt)-time.Duration(status.GetEchoSentAt()))
		p.roundTrips = append(p.roundTrips[max(0, len(p.roundTrips)-roundTripSampleCount+1):], roundTrip)
	}
	t.peers[from] = p
	delete(t.lost, from)
	return p, previous
}

// FillStatus adds the fields that the table owns to a status that is about to be sent.
func (t *Table) FillStatus(to network.Identity, status *peerpb.ReplicationStatus) {
	status.Incarnation, status.SentAt = t.incarnation, int64(t.now.Sub(t.startedAt))
	for identity := range t.lost {
		status.Lost = append(status.Lost, identity[:])
	}
	if p := t.peers[to]; p != nil {
		p.isReplyDue = false
		// The time for which the status was held here must not count toward the round trip.
		status.EchoIncarnation, status.EchoSentAt = p.Status.GetIncarnation(), p.Status.GetSentAt()+int64(p.GetSilence())
	}
}

// Forget removes a peer.
func (t *Table) Forget(identity network.Identity) { delete(t.peers, identity) }

// All yields the peers of this generation, live or not.
func (t *Table) All() iter.Seq[*Peer] {
	return func(yield func(*Peer) bool) {
		for _, p := range t.peers {
			if !p.isForeign && !yield(p) {
				return
			}
		}
	}
}

// AllWithForeign yields the peers of every generation, live or not.
func (t *Table) AllWithForeign() iter.Seq[*Peer] { return maps.Values(t.peers) }

// FindByIdentity returns nil for an unknown or foreign peer.
func (t *Table) FindByIdentity(identity network.Identity) *Peer {
	if t.FindForeign(identity) != nil {
		return nil
	}
	return t.peers[identity]
}

// FindByRaftID returns the peer that currently has raftID, or nil.
func (t *Table) FindByRaftID(raftID uint64) *Peer {
	for p := range t.All() {
		if p.Status.GetRaftId() == raftID {
			return p
		}
	}
	return nil
}

// FindForeign returns nil unless the last status of identity was of another generation.
func (t *Table) FindForeign(identity network.Identity) *Peer {
	if p := t.peers[identity]; p != nil && p.isForeign {
		return p
	}
	return nil
}

// IsLive reports whether p, which may be nil, is reachable and has answered this incarnation.
func (t *Table) IsLive(p *Peer) bool {
	return p != nil && p.Status.GetEchoIncarnation() == t.incarnation && p.GetSilence() < Timeout && t.isConnected(p.Identity)
}

// IsRunning is IsLive for a peer of any generation.
func (t *Table) IsRunning(identity network.Identity) bool { return t.IsLive(t.peers[identity]) }

// ListRunning returns the live peers of every generation.
func (t *Table) ListRunning() (running []*Peer) {
	for _, p := range t.peers {
		if t.IsLive(p) {
			running = append(running, p)
		}
	}
	return running
}

// ListLive returns the live peers of this generation.
func (t *Table) ListLive() []*Peer {
	return slices.DeleteFunc(t.ListRunning(), func(p *Peer) bool { return p.isForeign })
}

// DeclareLost records the operator's declaration, which later statuses pass on.
func (t *Table) DeclareLost(identity network.Identity) { t.lost[identity] = true }

// IsLost reports whether a peer is unreachable and declared lost at any node.
func (t *Table) IsLost(identity network.Identity) bool {
	if t.IsRunning(identity) {
		return false
	}
	return t.lost[identity] || slices.ContainsFunc(t.ListLive(), func(p *Peer) bool {
		return slices.ContainsFunc(p.Status.GetLost(), func(lost []byte) bool { return bytes.Equal(lost, identity[:]) })
	})
}
