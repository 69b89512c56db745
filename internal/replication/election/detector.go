package election

import "time"

const (
	// TickInterval is the time between two calls of Machine.Tick, and between two
	// heartbeats of a leader.
	TickInterval = 50 * time.Millisecond

	// minLeaderTimeout tolerates three lost heartbeats.
	minLeaderTimeout = 4 * TickInterval
	// maxLeaderTimeout keeps a failover within the 3 s in which a round must open.
	maxLeaderTimeout = 2 * time.Second
	// jitterFactor is the ratio of the leader timeout to the recent jitter.
	jitterFactor = 3
	// jitterDecayDivisor gives the jitter a half-life of 100 ln 2 ticks, about 3.5 s.
	jitterDecayDivisor = 100
)

// detector is the failure detector of a Machine.
type detector struct {
	// silence is the time without a message from the leader. It is counted in ticks,
	// so that this process's own pauses do not add to it.
	silence time.Duration
	// jitter is the decaying maximum of the silences that ended and of late ticks.
	jitter     time.Duration
	lastTickAt time.Time
	// roundTrip is the round trip to the farthest voter.
	roundTrip time.Duration
	// isLossExpected selects maxLeaderTimeout.
	isLossExpected bool
	suspicion      suspicion
}

// suspicion describes the last timeout of a leader that was still connected.
type suspicion struct {
	incarnation uint64
	raisedAt    time.Time
	silence     time.Duration
}

// Tick advances the time. roundTrip is the round trip to the farthest voter.
func (m *Machine) Tick(now time.Time, roundTrip time.Duration) {
	d := &m.detector
	d.isLossExpected = m.IsEveryMajorityLossy()
	d.jitter -= d.jitter / jitterDecayDivisor
	// A machine that delays this process's ticks probably delays the leader's too.
	d.recordJitter(now.Sub(d.lastTickAt) - TickInterval)
	d.lastTickAt, d.roundTrip = now, min(roundTrip, maxLeaderTimeout/4)
}

// CheckLeader counts one tick of silence, and reports whether the follower should
// forget its leader. incarnation identifies the leader's process.
func (d *detector) CheckLeader(incarnation uint64, isConnected bool) (silence time.Duration, hasFailed bool) {
	d.silence += TickInterval
	if !isConnected {
		// The leader's own connection may still deliver, so one heartbeat must be missing.
		return d.silence, d.silence > TickInterval
	}
	if d.silence <= d.getLeaderTimeout() {
		return d.silence, false
	}
	d.suspicion = suspicion{incarnation: incarnation, raisedAt: d.lastTickAt, silence: d.silence}
	return d.silence, true
}

// RecordLeaderContact reports an append or a heartbeat from the current leader.
func (d *detector) RecordLeaderContact() {
	// One tick of silence is the interval between heartbeats, and no jitter.
	d.recordJitter(d.silence - TickInterval)
	d.silence = 0
}

// RecordStatus reports a status from the process with incarnation. If that is the
// suspected leader, it was only slow, and the timeout doubles.
func (d *detector) RecordStatus(now time.Time, incarnation uint64) {
	if incarnation == d.suspicion.incarnation && now.Sub(d.suspicion.raisedAt) < 2*maxLeaderTimeout {
		d.jitter = max(d.jitter, min(2*d.suspicion.silence, maxLeaderTimeout)/jitterFactor)
		d.suspicion = suspicion{}
	}
}

// recordJitter ignores a delay that is too long to be scheduling noise.
func (d *detector) recordJitter(delay time.Duration) {
	if delay < maxLeaderTimeout/2 {
		d.jitter = max(d.jitter, delay)
	}
}

// getLeaderTimeout leaves room for recent jitter, or for TCP to retransmit a heartbeat. It need not
// cover both at once: an election needs a majority to time out together, and each has its own connection.
func (d *detector) getLeaderTimeout() time.Duration {
	if d.isLossExpected {
		return maxLeaderTimeout
	}
	return min(max(minLeaderTimeout, jitterFactor*d.jitter, TickInterval+2*d.roundTrip), maxLeaderTimeout)
}
