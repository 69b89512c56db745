package election

import (
	"slices"
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/replication/membership"
)

// A proposal takes a round trip from its proposer to the leader, and one from the leader to a
// majority. So leadership belongs near the traffic. Each voter computes the latency that it would
// give as the leader, and the leader hands over to a clearly better one.
//
// A transfer delays proposals by about three round trips. Three rules keep transfers rare: the
// gain must be large, it must last, and transfers are spaced.

const (
	// A candidate must save minGain, and 1/minGainDivisor of the latency. Machines in one site differ by less.
	minGain        = 10 * time.Millisecond
	minGainDivisor = 5
	// minGainDuration is longer than a client's failover between gateways.
	minGainDuration = 2 * time.Second
	// minTransferInterval is how long a replica waits after its last attempt to hand over.
	minTransferInterval = 30 * time.Second
	// rateDecayDivisor gives the proposal rate a time constant of 20 ticks, one second.
	rateDecayDivisor = 20
)

// Link describes a reachable member as one replica sees it. The replica's link to itself has no round trip.
type Link struct {
	RoundTrip time.Duration
	// ProposalRate is the bytes per second that the member proposes.
	ProposalRate uint64
	IsVoter      bool
}

// Estimate is how well a voter would serve as the leader. It is zero for one that cannot lead.
type Estimate struct {
	// Latency is the mean network latency of a proposed byte.
	Latency time.Duration
	// ReachableRate is the sum of the proposal rates of the members that the voter reaches.
	ReachableRate uint64
}

// ComputeEstimate returns the estimate of the voter that has links, its own included.
func ComputeEstimate(links []Link, voterCount int) (estimate Estimate) {
	var voterRoundTrips []time.Duration
	var weightedRoundTrips float64
	for _, link := range links {
		estimate.ReachableRate += link.ProposalRate
		weightedRoundTrips += float64(link.ProposalRate) * float64(link.RoundTrip)
		if link.IsVoter {
			voterRoundTrips = append(voterRoundTrips, link.RoundTrip)
		}
	}
	quorumSize := membership.GetQuorumSize(voterCount)
	if len(voterRoundTrips) < quorumSize || estimate.ReachableRate == 0 {
		return Estimate{}
	}
	slices.Sort(voterRoundTrips)
	estimate.Latency = voterRoundTrips[quorumSize-1] + time.Duration(weightedRoundTrips/float64(estimate.ReachableRate))
	return estimate
}

func (e Estimate) isClearlyBetter(leader Estimate) bool {
	// A voter that is cut off from a busy proposer has a low latency only because it ignores that proposer.
	reachesTraffic := e.ReachableRate > leader.ReachableRate/4*3
	return reachesTraffic && leader.Latency-e.Latency >= max(minGain, leader.Latency/minGainDivisor)
}

// Placement decides when a leader hands over. Its zero value is ready for use.
type Placement struct {
	proposalRate float64
	// betterSince holds, by Raft ID, since when each voter has been clearly better than the leader.
	betterSince map[uint64]time.Time
	successorID uint64
	attemptedAt time.Time
	// steppedDownAt is when this replica last stepped down for being slow.
	steppedDownAt time.Time
}

// RecordProposals reports the bytes that this replica has proposed in the last tick.
func (p *Placement) RecordProposals(byteCount uint64) {
	p.proposalRate += (float64(byteCount)/TickInterval.Seconds() - p.proposalRate) / rateDecayDivisor
}

// GetProposalRate returns the bytes per second that this replica proposes.
func (p *Placement) GetProposalRate() uint64 { return uint64(p.proposalRate) }

// Compare reports, on every tick, the leader's own estimate and those of the other voters by
// Raft ID. A replica that does not lead reports no candidates.
func (p *Placement) Compare(now time.Time, own Estimate, candidates map[uint64]Estimate) {
	previous := p.betterSince
	p.betterSince, p.successorID = map[uint64]time.Time{}, 0
	for raftID, estimate := range candidates {
		if !estimate.isClearlyBetter(own) {
			continue
		}
		since, wasBetter := previous[raftID]
		if !wasBetter {
			since = now
		}
		p.betterSince[raftID] = since
		isBest := p.successorID == 0 || estimate.Latency < candidates[p.successorID].Latency
		if isBest && now.Sub(since) >= minGainDuration {
			p.successorID = raftID
		}
	}
}

// GetSuccessor returns the Raft ID of the voter that should lead instead, or 0.
func (p *Placement) GetSuccessor(now time.Time) uint64 {
	if now.Sub(p.attemptedAt) < minTransferInterval {
		return 0
	}
	return p.successorID
}

// RecordTransfer reports an attempt to hand over.
func (p *Placement) RecordTransfer(now time.Time) { p.attemptedAt = now }

// RecordStepDown reports that this replica has given up the leadership for being slow.
func (p *Placement) RecordStepDown(now time.Time) { p.steppedDownAt = now }

// AcceptsTransfer reports whether this replica offers its estimate. One that was slow as the leader can look fast as a follower.
func (p *Placement) AcceptsTransfer(now time.Time) bool {
	return now.Sub(p.steppedDownAt) >= yieldRetryInterval
}

// RecordLeaderFailure allows another transfer at once. The election ignores the traffic,
// so correcting its result is no oscillation.
func (p *Placement) RecordLeaderFailure() { p.attemptedAt = time.Time{} }
