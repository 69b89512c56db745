package election

import (
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/replication/membership"
)

// A leader can send its heartbeats and still hold up the group, because it answers only what it has
// stored and applied itself, and only while it has a core. No fixed limit tells that from an overload of all replicas. So each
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

	// minSlowWakeup costs a command about minSlowDelay, because it waits for about ten wake-ups at the leader.
	minSlowWakeup = 5 * time.Millisecond
	// maxWakeupSample lets the mean fall below minSlowWakeup within minSlowDuration of a pause.
	maxWakeupSample = 100 * time.Millisecond
	// A leader works more than its followers, so a load can saturate whoever leads. The successor of a leader
	// that lacked CPU time therefore yields for that only after it has been fast for minRecoveryDuration,
	// or after yieldRetryInterval. See journal/bugs/leader-without-cpu-time.md.
	minRecoveryDuration = 10 * time.Second
	yieldRetryInterval  = time.Minute
)

// Delays holds the ages of the work in progress at one replica. An idle worker's is 0.
type Delays struct {
	Append, Apply time.Duration
	// Wakeup is the time from a timer's expiry until the event loop runs.
	Wakeup time.Duration
}

// GetStorageDelay returns the part that is due to the log and the state.
func (d Delays) GetStorageDelay() time.Duration { return d.Append + d.Apply }

// PeerDelays holds another voter's report of its mean delays.
type PeerDelays struct {
	Storage, Wakeup time.Duration
}

// progress compares a replica's delays with those of the other voters.
type progress struct {
	mean Delays
	// slowSince is when the replica became far slower than enough others, or zero.
	slowSince  time.Time
	isYielding bool
	// leaderStarvedAt is when a leader last lacked CPU time, and otherLeaderStarvedAt when that was another replica.
	leaderStarvedAt, otherLeaderStarvedAt time.Time
}

// GetMeanDelays returns the values that the replica reports to the others.
func (p *progress) GetMeanDelays() Delays { return p.mean }

// RecordLeaderWakeup runs on every tick with a leader, which may be this replica. wakeup is the leader's mean.
func (p *progress) RecordLeaderWakeup(now time.Time, wakeup time.Duration, isSelf bool) {
	switch {
	case wakeup >= minSlowWakeup && isSelf:
		p.leaderStarvedAt = now
	case wakeup >= minSlowWakeup:
		p.leaderStarvedAt, p.otherLeaderStarvedAt = now, now
	case now.Sub(p.leaderStarvedAt) >= minRecoveryDuration:
		p.otherLeaderStarvedAt = time.Time{}
	}
}

// RecordDelays runs on every tick. peers holds the reports of the other voters that could lead now.
func (p *progress) RecordDelays(now time.Time, sample Delays, peers []PeerDelays, voterCount int, isLeader bool) {
	p.mean.Append += (min(sample.Append, maxDelaySample) - p.mean.Append) / delayDecayDivisor
	p.mean.Apply += (min(sample.Apply, maxDelaySample) - p.mean.Apply) / delayDecayDivisor
	p.mean.Wakeup += (min(sample.Wakeup, maxWakeupSample) - p.mean.Wakeup) / delayDecayDivisor
	fasterStorageCount, fasterWakeupCount, quorumSize := 0, 0, membership.GetQuorumSize(voterCount)
	for _, peer := range peers {
		if peer.Storage < p.mean.GetStorageDelay()/slownessFactor {
			fasterStorageCount++
		}
		if peer.Wakeup < p.mean.Wakeup/slownessFactor {
			fasterWakeupCount++
		}
	}
	// Any leader waits for the logs of a majority, but only for its own apply.
	isStorageSlow := p.mean.GetStorageDelay() >= minSlowDelay &&
		(fasterStorageCount >= quorumSize || fasterStorageCount > 0 && p.mean.Append < p.mean.Apply/slownessFactor)
	isDueToLoad := isLeader && now.Sub(p.otherLeaderStarvedAt) < yieldRetryInterval
	isStarved := p.mean.Wakeup >= minSlowWakeup && fasterWakeupCount >= quorumSize && !isDueToLoad
	switch {
	case !isStorageSlow && !isStarved:
		p.slowSince, p.isYielding = time.Time{}, false
	case p.slowSince.IsZero():
		p.slowSince = now
	case now.Sub(p.slowSince) >= minSlowDuration && (isStarved || sample.GetStorageDelay() >= minSlowDelay):
		// The sample shows that the means do not merely recall a single stall.
		p.isYielding = true
	}
}

// IsYielding reports whether the replica must step down, and must not campaign.
func (m *Machine) IsYielding(now time.Time) bool {
	return m.isYielding && m.GetTimeWithoutLeader(now) < maxYieldDuration
}
