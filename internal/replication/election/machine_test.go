package election

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/replication/raftlog"
)

const (
	ownID             = 5
	leaderID          = 9
	leaderIncarnation = 77
	millisecond       = time.Millisecond
)

// script drives one Machine with a manual clock.
type script struct {
	*Machine
	now             time.Time
	scriptRoundTrip time.Duration
}

func newFollower(roundTrip time.Duration) *script {
	s := &script{now: time.Unix(1000, 0), scriptRoundTrip: roundTrip}
	s.Machine = NewMachine(ownID, s.now, false)
	s.SetLeader(s.now, leaderID)
	s.tickAfter(TickInterval)
	return s
}

func (s *script) tickAfter(elapsed time.Duration) {
	s.now = s.now.Add(elapsed)
	s.Tick(s.now, s.scriptRoundTrip)
}

// measureTimeout ticks until the silent leader is declared failed.
func (s *script) measureTimeout(isConnected bool) time.Duration {
	for {
		s.tickAfter(s.heartbeatInterval)
		if silence, hasFailed := s.CheckLeader(leaderIncarnation, isConnected); hasFailed {
			s.SetLeader(s.now, 0)
			return silence
		}
	}
}

// measureCampaignDelay returns the time until the next campaign, or a minute.
func (s *script) measureCampaignDelay(view View) (delay time.Duration) {
	for ; delay < time.Minute && !s.TryCampaign(s.now, view); delay += millisecond {
		s.now = s.now.Add(millisecond)
	}
	return delay
}

func TestLeaderTimeout(t *testing.T) {
	require.Equal(t, 100*millisecond, newFollower(0).measureTimeout(false), "disconnected")
	require.Equal(t, 250*millisecond, newFollower(0).measureTimeout(true), "one site")
	require.Equal(t, 250*millisecond, newFollower(80*millisecond).measureTimeout(true), "regions")
	require.Equal(t, 500*millisecond, newFollower(200*millisecond).measureTimeout(true), "continents")
}

func TestFastFailoverNeedsPunctualHeartbeats(t *testing.T) {
	const interval = TickInterval / fastHeartbeatsPerTick
	s := &script{now: time.Unix(1000, 0)}
	s.Machine = NewMachine(ownID, s.now, true)
	// measureAfter receives a heartbeat on every tick for duration.
	measureAfter := func(duration time.Duration) time.Duration {
		s.SetLeader(s.now, leaderID)
		for range duration / interval {
			s.tickAfter(interval)
			_, hasFailed := s.CheckLeader(leaderIncarnation, true)
			require.False(t, hasFailed)
			s.RecordLeaderContact()
		}
		return s.measureTimeout(true).Round(millisecond)
	}
	require.Equal(t, 200*millisecond, measureAfter(0), "after a start")
	require.Equal(t, 67*millisecond, measureAfter(25*time.Second))
	s.tickAfter(interval + 60*millisecond)
	require.Equal(t, 100*millisecond, measureAfter(10*time.Second), "one late tick counts for long")
	require.Equal(t, 67*millisecond, measureAfter(25*time.Second))
	s.RecordStatus(s.now, leaderIncarnation)
	require.Equal(t, 133*millisecond, measureAfter(0), "after a false suspicion")
	require.True(t, s.NeedsFastHeartbeats())
	s.scriptRoundTrip = distantRoundTrip
	require.Equal(t, 217*millisecond, measureAfter(time.Minute), "regions")
	require.True(t, s.NeedsFastHeartbeats(), "another follower may be near to all voters")
	s.scriptRoundTrip = 2 * distantRoundTrip
	s.tickAfter(interval)
	require.False(t, s.NeedsFastHeartbeats())
}

func TestOwnPauseIsNotTheLeadersSilence(t *testing.T) {
	s := newFollower(0)
	s.tickAfter(time.Hour)
	_, hasFailed := s.CheckLeader(leaderIncarnation, true)
	require.False(t, hasFailed)
	s.RecordLeaderContact()
	require.Equal(t, 250*millisecond, s.measureTimeout(true), "a long pause is not jitter")
}

func TestLateTicksRaiseTheTimeoutTemporarily(t *testing.T) {
	s := newFollower(0)
	s.tickAfter(TickInterval + 300*millisecond)
	require.Equal(t, 800*millisecond, s.measureTimeout(true))
	for range 200 {
		s.tickAfter(TickInterval)
	}
	s.SetLeader(s.now, leaderID)
	require.Equal(t, 250*millisecond, s.measureTimeout(true))
}

func TestOnlyAFalseSuspicionDoublesTheTimeout(t *testing.T) {
	for name, test := range map[string]struct {
		incarnation              uint64
		absence, expectedTimeout time.Duration
	}{
		"slow leader":      {leaderIncarnation, time.Second, 500 * millisecond},
		"restarted leader": {leaderIncarnation + 1, time.Second, 250 * millisecond},
		"long outage":      {leaderIncarnation, 5 * time.Second, 250 * millisecond},
	} {
		s := newFollower(0)
		s.measureTimeout(true)
		s.RecordStatus(s.now.Add(test.absence), test.incarnation)
		s.SetLeader(s.now, leaderID)
		require.Equal(t, test.expectedTimeout, s.measureTimeout(true), name)
	}
}

func TestCampaignOrder(t *testing.T) {
	const electionTime = 2 * (processingTime + 80*millisecond)
	own := raftlog.Position{Term: 2, Index: 10}
	ready := func(raftID, term, index uint64) Voter {
		return Voter{RaftID: raftID, Last: raftlog.Position{Term: term, Index: index}, CanCampaign: true}
	}
	first, second := ready(1, 2, 10), ready(2, 2, 10)
	for name, test := range map[string]struct {
		voters        []Voter
		expectedDelay time.Duration
	}{
		"a minority is reachable":        {[]Voter{first}, time.Minute},
		"a majority still has a leader":  {[]Voter{first, {RaftID: 2, HasLeader: true}}, time.Minute},
		"highest Raft ID of equal logs":  {[]Voter{first, second}, 0},
		"another has a higher Raft ID":   {[]Voter{first, ready(6, 2, 10)}, electionTime},
		"two have better logs":           {[]Voter{ready(1, 2, 11), ready(2, 3, 1)}, 2 * electionTime},
		"a longer log of an older term":  {[]Voter{first, ready(6, 1, 99)}, 0},
		"the better log cannot campaign": {[]Voter{first, {RaftID: 6, Last: own}}, 0},
		"a voter has not timed out yet":  {[]Voter{first, second, {RaftID: 3, HasLeader: true}}, electionTime / 2},
		"the failed leader's own status": {[]Voter{first, second, {RaftID: leaderID, HasLeader: true}}, 0},
	} {
		s := newFollower(80 * millisecond)
		s.SetLeader(s.now, 0)
		delay := s.measureCampaignDelay(View{Last: own, VoterCount: 5, Voters: test.voters})
		require.Equal(t, test.expectedDelay, delay, name)
	}
}

func TestFailedCampaignsBackOffUntilALeaderIsKnown(t *testing.T) {
	const electionTime = 2 * processingTime
	s, view := newFollower(0), View{VoterCount: 3, Voters: []Voter{{RaftID: 1}}}
	s.SetLeader(s.now, 0)
	s.RecordSupport(s.now)
	for count := range 8 {
		backoff, delay := min(electionTime<<count, maxBackoffFactor*electionTime), s.measureCampaignDelay(view)
		require.GreaterOrEqual(t, delay, electionTime+backoff/2)
		require.LessOrEqual(t, delay, electionTime+3*backoff/2)
	}
	require.Greater(t, s.GetTimeWithoutLeader(s.now), time.Second)
	s.SetLeader(s.now, leaderID)
	require.Zero(t, s.GetTimeWithoutLeader(s.now))
	s.SetLeader(s.now, 0)
	require.Zero(t, s.measureCampaignDelay(view))
}
