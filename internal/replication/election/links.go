package election

import (
	"slices"
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/replication/membership"
)

// A link that loses packets delivers in bursts, between which TCP waits to retransmit. Enough heartbeats arrive
// to keep a leader, while its commits take seconds. A link that is merely slow or long delays every status alike.
// So the gaps between statuses, which every two voters exchange at a fixed interval, tell the two apart, and
// also measure the links that carry no commands. Each status returns the receiver's measurement, so both
// ends know both directions.
//
// Each voter reports the peers whose links are far lossier than its others. A majority that reports the same peer
// does without it as a leader. The followers decide, because the leader would learn and announce it over those links.
//
// The comparison counts gaps, because at equal loss those of a busy link last several times longer, and a leader's links
// are the busiest. It covers many seconds, because a lossy link often has no gap for a few.
// See journal/bugs/equal-loss-replaces-a-healthy-leader.md.

const (
	// A reported link's mean lateness is at least the group's round trip, within these bounds. At a few percent of loss only
	// the leader's busy links have many gaps, and between regions an election costs more than those. The upper bound
	// is above the mean at 3% of loss, and far below that at 20%. See journal/bugs/low-loss-between-regions.md.
	minLatenessThreshold, maxLatenessThreshold = 15 * time.Millisecond, 80 * time.Millisecond
	// latenessPerGap is added for each gap of the links to a majority. Their losses would delay the next leader too, and
	// more than they delay its statuses now, because a busy link sends more packets. See journal/replication-failover.md.
	latenessPerGap = 60 * time.Millisecond
	// latenessDecayDivisor gives the means a time constant of 40 ticks, two seconds.
	latenessDecayDivisor = 40
	// maxLatenessSample bounds the time for which a mean recalls an absence.
	maxLatenessSample = 500 * time.Millisecond

	// gapDecayDivisor gives the gap counts a time constant of 200 ticks, ten seconds.
	gapDecayDivisor = 200
	// The reports of a majority together need minReportedGapCount gaps beyond gapFactor times those of the other
	// links. Equal loss rarely puts that many on one voter's links, even in its first seconds.
	minReportedGapCount = 10
	gapFactor           = 2
	// minCommonGapCount is what about 5% of loss cause.
	minCommonGapCount = 4
	// A long gap counts only once, and holds back the count of the other direction. So a link whose status has been overdue for
	// stallTickCount ticks, one second, is reported at once if the links to a majority have at most maxLossFreeGapCount gaps.
	stallTickCount      = 20
	maxLossFreeGapCount = 0.5
	// resetTickCount lets a reported voter's links reach minReportedGapCount again after a reset, if they stay lossy.
	resetTickCount = 60
	// minDownSilence is the silence from which a voter counts as down. Its link has no further gaps, but is part of no majority.
	minDownSilence = 3 * time.Second
)

// Lateness describes the recent statuses in one direction of a link.
type Lateness struct {
	Mean     time.Duration
	GapCount float64
}

func (l *Lateness) addSample(sample time.Duration) {
	l.Mean += (min(sample, maxLatenessSample) - l.Mean) / latenessDecayDivisor
	l.GapCount -= l.GapCount / gapDecayDivisor
}

// linkLateness describes the link to one voter.
type linkLateness struct {
	incoming, outgoing Lateness
	// lateTickCount is the length of the current gap. It excludes this process's own pauses.
	lateTickCount int
	// resetTicks counts down from the last reset. Until it is 0, a report from before the reset stays.
	resetTicks int
	isReported bool
}

func (l linkLateness) getGapCount() float64 { return l.incoming.GapCount + l.outgoing.GapCount }

// links compares the links to the other voters.
type links struct {
	lateness map[uint64]linkLateness
	lossyIDs []uint64
	// majorityGapCount is that of the worst link among those to the best majority.
	majorityGapCount float64
}

// RecordLateness runs on every tick. samples holds, by Raft ID, for how long each other voter's status has been overdue.
// roundTrip is the round trip to the farthest voter.
func (l *links) RecordLateness(samples map[uint64]time.Duration, roundTrip time.Duration) {
	previous, gapCounts, upGapCounts := l.lateness, []float64{0}, []float64{0}
	l.lateness, l.lossyIDs = make(map[uint64]linkLateness, len(samples)), nil
	for raftID, sample := range samples {
		link := previous[raftID]
		link.incoming.addSample(sample)
		link.outgoing.addSample(0) // The report of a voter that has stopped must expire.
		if link.lateTickCount++; sample == 0 {
			link.lateTickCount = 0
		} else if link.lateTickCount == 1 {
			link.incoming.GapCount++
		}
		link.resetTicks = max(0, link.resetTicks-1)
		l.lateness[raftID], gapCounts = link, append(gapCounts, link.getGapCount())
		if sample < minDownSilence {
			upGapCounts = append(upGapCounts, link.getGapCount())
		}
	}
	majoritySize := membership.GetQuorumSize(len(gapCounts))
	if len(upGapCounts) >= majoritySize {
		gapCounts = upGapCounts
	}
	slices.Sort(gapCounts)
	l.majorityGapCount = gapCounts[majoritySize-1]
	minGapCount := minReportedGapCount/float64(majoritySize) + gapFactor*l.majorityGapCount
	latenessThreshold := min(max(roundTrip, minLatenessThreshold), maxLatenessThreshold) + time.Duration(l.majorityGapCount*float64(latenessPerGap))
	for raftID, link := range l.lateness {
		isStalled := link.lateTickCount >= stallTickCount && samples[raftID] < minDownSilence && l.majorityGapCount <= maxLossFreeGapCount
		link.isReported = link.isReported && link.resetTicks > 0 || isStalled ||
			link.getGapCount() >= minGapCount && link.incoming.Mean+link.outgoing.Mean >= latenessThreshold
		if l.lateness[raftID] = link; link.isReported {
			l.lossyIDs = append(l.lossyIDs, raftID)
		}
	}
}

// ResetGapCount runs for a link while a majority reports either of its ends. That voter
// explains the gaps, which would otherwise delay the report of the next leader.
func (l *links) ResetGapCount(raftID uint64) {
	if link, isVoter := l.lateness[raftID]; isVoter && link.resetTicks == 0 {
		link.incoming.GapCount, link.outgoing.GapCount, link.resetTicks = 0, 0, resetTickCount
		l.lateness[raftID] = link
	}
}

// GetIncomingLateness returns what the voter with raftID passes to RecordOutgoingLateness.
func (l *links) GetIncomingLateness(raftID uint64) Lateness { return l.lateness[raftID].incoming }

// RecordOutgoingLateness reports how late this replica's statuses are at the voter with raftID.
func (l *links) RecordOutgoingLateness(raftID uint64, outgoing Lateness) {
	if link, isVoter := l.lateness[raftID]; isVoter {
		link.outgoing = outgoing
		l.lateness[raftID] = link
	}
}

// ListLossyPeers returns the Raft IDs of the voters whose links are far lossier than those to a majority.
func (l *links) ListLossyPeers() []uint64 { return l.lossyIDs }

// IsEveryMajorityLossy reports whether this replica reaches no majority without losses. A silence then probably
// ends with a retransmission, so the replica uses its longest timeouts.
func (l *links) IsEveryMajorityLossy() bool { return l.majorityGapCount >= minCommonGapCount }
