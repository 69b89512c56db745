package election

import (
	"cmp"
	"math/rand/v2"
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/backoff"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/membership"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/raftlog"
)

const (
	// processingTime is the allowance for scheduling in each phase of an election.
	processingTime = 20 * time.Millisecond
	// maxBackoffFactor bounds the random back-off, in election times.
	maxBackoffFactor = 16
)

// Machine is one replica's election state. It is not safe for concurrent use.
type Machine struct {
	detector
	progress
	links
	raftID uint64
	random *rand.Rand

	lastLeaderID uint64
	// leaderLostAt is zero while a leader is known.
	leaderLostAt time.Time
	// appendTime is the moving average of one synced append.
	appendTime time.Duration
	// timerStartedAt is the start of the wait before the next campaign.
	timerStartedAt       time.Time
	isElectionInProgress bool
	campaignCount        int
}

// Voter is the latest status of another voter that is reachable and may vote.
type Voter struct {
	RaftID      uint64
	Last        raftlog.Position
	HasLeader   bool
	CanCampaign bool
}

// View is what a voter without a leader knows of its group.
type View struct {
	// Last is the end of the replica's own log.
	Last raftlog.Position
	// VoterCount includes the replica itself and the unreachable voters.
	VoterCount int
	Voters     []Voter
}

// NewMachine returns the state of a replica that starts without a leader.
func NewMachine(raftID uint64, now time.Time, hasFastFailover bool) *Machine {
	return &Machine{
		detector: detector{heartbeatInterval: GetHeartbeatInterval(hasFastFailover), baseTimeout: usualLeaderTimeout, lastTickAt: now},
		raftID:   raftID, leaderLostAt: now, timerStartedAt: now,
		// Raft IDs are random, so the voters' back-offs differ.
		random: rand.New(rand.NewPCG(raftID, uint64(now.UnixNano()))),
	}
}

// SetLeader reports the Raft ID of the leader, or 0 if none is known.
func (m *Machine) SetLeader(now time.Time, leaderID uint64) {
	if leaderID == m.raftID {
		// A slow voter that was elected after all needs time to replicate its log, or nobody could succeed it.
		m.slowSince, m.isYielding = time.Time{}, false
	}
	switch {
	case leaderID != 0:
		m.lastLeaderID, m.leaderLostAt, m.silence = leaderID, time.Time{}, 0
		m.campaignCount, m.isElectionInProgress = 0, false
	case m.leaderLostAt.IsZero():
		m.leaderLostAt, m.timerStartedAt = now, now
	}
}

// GetTimeWithoutLeader returns 0 while a leader is known.
func (m *Machine) GetTimeWithoutLeader(now time.Time) time.Duration {
	if m.leaderLostAt.IsZero() {
		return 0
	}
	return now.Sub(m.leaderLostAt)
}

// RecordAppend reports the duration of one synced write. Every vote needs one.
func (m *Machine) RecordAppend(duration time.Duration) {
	m.appendTime = (3*m.appendTime + duration) / 4
}

// RecordSupport reports that the replica has supported a campaign, possibly its own.
// The next campaign waits, because it would split the vote.
func (m *Machine) RecordSupport(now time.Time) {
	m.timerStartedAt, m.isElectionInProgress = now, true
}

// TryCampaign reports whether a voter without a leader must campaign now.
func (m *Machine) TryCampaign(now time.Time, view View) bool {
	// rank counts the voters that campaign before this one.
	readyCount, rank, isAnyVoterPending := 1, 0, false
	for _, voter := range view.Voters {
		if voter.HasLeader {
			// The failed leader's last status names itself, and will not change.
			isAnyVoterPending = isAnyVoterPending || voter.RaftID != m.lastLeaderID
			continue
		}
		readyCount++
		if voter.CanCampaign && cmp.Or(voter.Last.Compare(view.Last), cmp.Compare(voter.RaftID, m.raftID)) > 0 {
			rank++
		}
	}
	if readyCount < membership.GetQuorumSize(view.VoterCount) {
		m.timerStartedAt = now
		return false
	}
	if now.Sub(m.timerStartedAt) < m.computeCampaignDelay(rank, isAnyVoterPending) {
		return false
	}
	m.campaignCount++
	m.RecordSupport(now)
	return true
}

func (m *Machine) computeCampaignDelay(rank int, isAnyVoterPending bool) time.Duration {
	// One election takes a pre-vote and a vote, each a round trip and an fsync.
	electionTime := 2 * (processingTime + m.roundTrip + m.appendTime + m.jitter/2)
	delay := time.Duration(rank) * electionTime
	switch {
	case m.isElectionInProgress:
		meanWait := backoff.Policy{Min: electionTime, Max: maxBackoffFactor * electionTime}.GetDelay(m.campaignCount)
		// The spread is at least a whole election, so that two candidates rarely split the vote again.
		delay += electionTime + meanWait/2 + time.Duration(m.random.Int64N(int64(meanWait)))
	case isAnyVoterPending:
		delay += electionTime / 2 // That voter may have the best log.
	}
	return delay
}
