package peertable

import (
	"cmp"
	"slices"
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/replication/membership"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/raftlog"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// roundTripSampleCount statuses span about four seconds. Their minimum excludes pauses of either process.
const roundTripSampleCount = 16

// Peer is what a replica knows of another. Only its Table changes it.
type Peer struct {
	Identity network.Identity
	// Status is the latest one.
	Status *peerpb.ReplicationStatus

	table      *Table
	receivedAt time.Time
	// fenceRequestedAt is when Status.FenceTerm took its value.
	fenceRequestedAt time.Time
	roundTrips       []time.Duration
	isReplyDue       bool
	isForeign        bool
}

// GetLast returns the end of the peer's log.
func (p *Peer) GetLast() raftlog.Position {
	return raftlog.Position{Term: p.Status.GetLastTerm(), Index: p.Status.GetLastIndex()}
}

// GetRoundTrip returns 0 until the peer has answered a status.
func (p *Peer) GetRoundTrip() time.Duration {
	if len(p.roundTrips) == 0 {
		return 0
	}
	return slices.Min(p.roundTrips)
}

// GetSilence returns the age of Status.
func (p *Peer) GetSilence() time.Duration { return p.table.now.Sub(p.receivedAt) }

// GetFenceAge returns for how long the peer has requested its fence term.
func (p *Peer) GetFenceAge() time.Duration { return p.table.now.Sub(p.fenceRequestedAt) }

// ClaimsLeadership reports whether the peer names itself as the leader.
func (p *Peer) ClaimsLeadership() bool { return p.Status.GetLeaderId() == p.Status.GetRaftId() }

// IsReplyDue reports whether either side has restarted, so that the peer waits for an echo.
func (p *Peer) IsReplyDue() bool { return p.isReplyDue }

// GetGeneration returns the generation of the peer's data.
func (p *Peer) GetGeneration() membership.Generation {
	return membership.GetGeneration(p.Status.GetMembership())
}

// CompareLog orders peers by their generation and the end of their log.
func (p *Peer) CompareLog(other *Peer) int {
	return cmp.Or(p.GetGeneration().Compare(other.GetGeneration()), p.GetLast().Compare(other.GetLast()))
}
