package election

import "time"

const (
	// TickInterval is the time between two samples of the delays, links and proposals, and the longest between two heartbeats.
	TickInterval = 50 * time.Millisecond
	// fastHeartbeatsPerTick applies to a group with fast failover; see GetHeartbeatInterval.
	fastHeartbeatsPerTick = 3

	// usualLeaderTimeout tolerates three lost heartbeats.
	usualLeaderTimeout = 4 * TickInterval
	// minLeaderTimeout is what fast failover reaches once no heartbeat has been late for about 20 s.
	minLeaderTimeout = TickInterval
	// From distantRoundTrip on, a follower keeps usualLeaderTimeout. A leader omits the additional heartbeats
	// from twice that, because each follower is then distant from the leader or from its farthest voter.
	distantRoundTrip = 20 * time.Millisecond
	// maxLeaderTimeout keeps a failover within the 3 s in which a round must open.
	maxLeaderTimeout = 2 * time.Second
	// jitterFactor is the ratio of the leader timeout to the recent jitter.
	jitterFactor = 3
	// jitterDecayTime gives the jitter a half-life of about 3.5 s.
	jitterDecayTime = 5 * time.Second
	// baseDecayTime gives the base timeout a half-life of about 10 s. A busy machine's longest stalls are rare.
	baseDecayTime = 15 * time.Second
)

// GetHeartbeatInterval returns the time between two heartbeats, and between two calls of Machine.Tick.
// Fast failover costs CPU time, so it is only for a group whose rounds are shorter than the usual timeout.
func GetHeartbeatInterval(hasFastFailover bool) time.Duration {
	if hasFastFailover {
		return TickInterval / fastHeartbeatsPerTick
	}
	return TickInterval
}

// detector is the failure detector of a Machine.
type detector struct {
	heartbeatInterval time.Duration
	// baseTimeout is usualLeaderTimeout, unless the heartbeats are fast and have long been punctual.
	baseTimeout time.Duration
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
	d.jitter -= d.jitter / (jitterDecayTime / d.heartbeatInterval)
	if d.heartbeatInterval == TickInterval || roundTrip >= distantRoundTrip {
		d.baseTimeout = usualLeaderTimeout
	} else {
		d.baseTimeout = max(minLeaderTimeout, d.baseTimeout-d.baseTimeout/(baseDecayTime/d.heartbeatInterval))
	}
	// A machine that delays this process's ticks probably delays the leader's too.
	d.recordJitter(now.Sub(d.lastTickAt) - d.heartbeatInterval)
	d.lastTickAt, d.roundTrip = now, min(roundTrip, maxLeaderTimeout/4)
}

// NeedsFastHeartbeats reports whether a follower may rely on heartbeats between two ticks. Between regions they would gain
// nothing. Each can also be lost and hold up the statuses behind it, which makes the leader's links look lossier than the others.
func (d *detector) NeedsFastHeartbeats() bool { return d.roundTrip < 2*distantRoundTrip }

// CheckLeader counts one tick of silence, and reports whether the follower should
// forget its leader. incarnation identifies the leader's process.
func (d *detector) CheckLeader(incarnation uint64, isConnected bool) (silence time.Duration, hasFailed bool) {
	d.silence += d.heartbeatInterval
	if !isConnected {
		// The leader's own connection may still deliver, so one heartbeat must be missing.
		return d.silence, d.silence > d.heartbeatInterval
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
	d.recordJitter(d.silence - d.heartbeatInterval)
	d.silence = 0
}

// RecordStatus reports a status from the process with incarnation. If that is the
// suspected leader, it was only slow, and the timeout doubles.
func (d *detector) RecordStatus(now time.Time, incarnation uint64) {
	if incarnation == d.suspicion.incarnation && now.Sub(d.suspicion.raisedAt) < 2*maxLeaderTimeout {
		d.recordJitter(min(2*d.suspicion.silence, maxLeaderTimeout) / jitterFactor)
		d.suspicion = suspicion{}
	}
}

// recordJitter ignores a delay that is too long to be scheduling noise.
func (d *detector) recordJitter(delay time.Duration) {
	if delay < maxLeaderTimeout/2 {
		d.jitter = max(d.jitter, delay)
		d.baseTimeout = max(d.baseTimeout, min(jitterFactor*delay, usualLeaderTimeout))
	}
}

// getLeaderTimeout leaves room for recent jitter, or for TCP to retransmit a heartbeat. It need not
// cover both at once: an election needs a majority to time out together, and each has its own connection.
func (d *detector) getLeaderTimeout() time.Duration {
	if d.isLossExpected {
		return maxLeaderTimeout
	}
	return min(max(d.baseTimeout, jitterFactor*d.jitter, d.heartbeatInterval+2*d.roundTrip), maxLeaderTimeout)
}
