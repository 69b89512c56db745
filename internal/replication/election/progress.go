package election

import (
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/replication/membership"
)

// A leader can send its heartbeats and still hold up the group, because it answers only what it has
// stored and applied itself. No fixed limit tells that from an overload of all replicas. So each
// measures its own delays and reports them, and one that is far slower than the others yields:
// it steps down, and lets them campaign first.

const (
	// minSlowDelay is the mean age of a write that takes 100 ms. Less does not justify an election.
	minSlowDelay = 50 * time.Millisecond
	// slownessFactor is far above the differences between replicas that have equal disks and loads.
	slownessFactor = 4
	// minSlowDuration lets the others' reports show a common cause, and leaves a hung leader's round time to open.
	minSlowDuration = 1500 * time.Millisecond
	// delayDecayDivisor gives the means a time constant of 20 ticks, one second.
	delayDecayDivisor = 20
	// maxDelaySample bounds the time for which the means recall a stall that has ended.
	maxDelaySample = 3 * time.Second
	// maxYieldDuration is how long the group may lack a leader before a slow voter campaigns. It may have the best log.
	maxYieldDuration = time.Second
)

// Delays holds the ages of the work in progress at one replica. An idle worker's is 0.
type Delays struct {
	Append, Apply time.Duration
}

func (d Delays) getTotal() time.Duration { return d.Append + d.Apply }

// progress compares a replica's delays with those of the other voters.
type progress struct {
	mean Delays
	// slowSince is when the replica became far slower than enough others, or zero.
	slowSince  time.Time
	isYielding bool
}

// GetMeanDelays returns the parts of GetDelay.
func (p *progress) GetMeanDelays() Delays { return p.mean }

// GetDelay returns the value that the replica reports to the others.
func (p *progress) GetDelay() time.Duration { return p.mean.getTotal() }

// RecordDelays runs on every tick. peerDelays holds the reports of the other voters that could lead now.
func (p *progress) RecordDelays(now time.Time, sample Delays, peerDelays []time.Duration, voterCount int) {
	p.mean.Append += (min(sample.Append, maxDelaySample) - p.mean.Append) / delayDecayDivisor
	p.mean.Apply += (min(sample.Apply, maxDelaySample) - p.mean.Apply) / delayDecayDivisor
	fasterCount := 0
	for _, delay := range peerDelays {
		if delay < p.GetDelay()/slownessFactor {
			fasterCount++
		}
	}
	// Any leader waits for the logs of a majority, but only for its own apply.
	wouldGain := fasterCount >= membership.GetQuorumSize(voterCount) || fasterCount > 0 && p.mean.Append < p.mean.Apply/slownessFactor
	switch {
	case p.GetDelay() < minSlowDelay || !wouldGain:
		p.slowSince, p.isYielding = time.Time{}, false
	case p.slowSince.IsZero():
		p.slowSince = now
	case now.Sub(p.slowSince) >= minSlowDuration && sample.getTotal() >= minSlowDelay:
		// The sample shows that the means do not merely recall a single stall.
		p.isYielding = true
	}
}

// IsYielding reports whether the replica must step down, and must not campaign.
func (m *Machine) IsYielding(now time.Time) bool {
	return m.isYielding && m.GetTimeWithoutLeader(now) < maxYieldDuration
}
