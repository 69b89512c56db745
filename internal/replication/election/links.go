package election

import (
	"slices"
	"time"
)

// A link that loses packets delivers in bursts, between which TCP waits to retransmit. Enough heartbeats arrive
// to keep a leader, while its commits take seconds. A link that is merely slow or long delays every status alike.
// So the lateness of statuses, which every two voters exchange at a fixed interval, tells the two apart, and
// also measures the links that carry no commands.
//
// Each voter reports the peers whose links are far lossier than its others. A majority that reports the same peer
// does without it as a leader. The followers decide, because the leader would learn and announce it over those links.

const (
	// minLossyLateness is above the mean that a few percent of loss cause between regions.
	minLossyLateness = 15 * time.Millisecond
	// minRecalledLateness is the mean below which earlier gaps are forgotten.
	minRecalledLateness = time.Millisecond
	// latenessFactor is large, because losses are random.
	latenessFactor = 64
	// latenessDecayDivisor gives the means a time constant of 40 ticks, two seconds.
	latenessDecayDivisor = 40
	// maxLatenessSample bounds the time for which a mean recalls an absence.
	maxLatenessSample = 500 * time.Millisecond
)

// linkLateness describes the statuses from one voter.
type linkLateness struct {
	mean   time.Duration
	isLate bool
	// gapCount tells losses from a single pause, which the leader timeout handles.
	gapCount int
}

// links compares the links to the other voters.
type links struct {
	lateness map[uint64]linkLateness
	lossyIDs []uint64
}

// RecordLateness runs on every tick. samples holds, by Raft ID, for how long each other voter's status has been overdue.
func (l *links) RecordLateness(samples map[uint64]time.Duration) {
	previous, means := l.lateness, []time.Duration{0}
	l.lateness, l.lossyIDs = make(map[uint64]linkLateness, len(samples)), nil
	for raftID, sample := range samples {
		link := previous[raftID]
		if sample > 0 && !link.isLate {
			link.gapCount++
		} else if sample == 0 && link.mean < minRecalledLateness {
			link.gapCount = 0
		}
		link.isLate = sample > 0
		link.mean += (min(sample, maxLatenessSample) - link.mean) / latenessDecayDivisor
		l.lateness[raftID], means = link, append(means, link.mean)
	}
	slices.Sort(means)
	majorityMean := means[len(means)/2]
	for raftID, link := range l.lateness {
		if link.gapCount > 1 && link.mean >= max(minLossyLateness, latenessFactor*majorityMean) {
			l.lossyIDs = append(l.lossyIDs, raftID)
		}
	}
}

// ListLossyPeers returns the Raft IDs of the voters whose links are far lossier than those to a majority.
func (l *links) ListLossyPeers() []uint64 { return l.lossyIDs }
