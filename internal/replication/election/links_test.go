package election

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const latenessTickInterval = 50 * time.Millisecond

// lossyConnection models the statuses from one voter over TCP, whose retransmission timeout doubles with each loss.
type lossyConnection struct {
	lossRate           float64
	silence, nextDelay time.Duration
}

// sampleLateness advances the connection by one tick.
func (c *lossyConnection) sampleLateness(random *rand.Rand) time.Duration {
	const statusInterval = 250 * time.Millisecond
	if c.silence += latenessTickInterval; c.silence >= c.nextDelay {
		c.silence, c.nextDelay = 0, statusInterval
		for timeout := 200 * time.Millisecond; timeout < 2*time.Second && random.Float64() < c.lossRate; timeout *= 2 {
			c.nextDelay += timeout
		}
	}
	return max(0, c.silence-statusInterval-latenessTickInterval)
}

// linkSimulation holds the followers of a group whose leader has Raft ID 0. It runs in virtual time with a fixed seed.
type linkSimulation struct {
	random      *rand.Rand
	followers   []links
	connections [][]lossyConnection
}

func newLinkSimulation(voterCount int) *linkSimulation {
	s := &linkSimulation{random: rand.New(rand.NewPCG(1, 2)), followers: make([]links, voterCount-1)}
	for range s.followers {
		s.connections = append(s.connections, make([]lossyConnection, voterCount-1))
	}
	return s
}

// countReportedTicks returns the number of ticks within duration at which a majority reports the leader.
func (s *linkSimulation) countReportedTicks(duration time.Duration, leaderLossRate, followerLossRate float64) (tickCount int) {
	for range duration / latenessTickInterval {
		reporterCount := 0
		for index, connections := range s.connections {
			samples := map[uint64]time.Duration{}
			for peerIndex := range connections {
				connections[peerIndex].lossRate = followerLossRate
				connections[0].lossRate = leaderLossRate
				samples[uint64(peerIndex)] = connections[peerIndex].sampleLateness(s.random)
			}
			s.followers[index].RecordLateness(samples, 0)
			if slices.Contains(s.followers[index].ListLossyPeers(), 0) {
				reporterCount++
			}
		}
		if reporterCount > (len(s.followers)+1)/2 {
			tickCount++
		}
	}
	return tickCount
}

func TestEqualRandomLossDoesNotMakeAMajorityReportTheLeader(t *testing.T) {
	const lossRate = 0.12
	s := newLinkSimulation(3)
	require.Positive(t, s.countReportedTicks(20*time.Second, 0.22, 0), "loss on only the leader's links is not reported")

	// Until the links between followers have lost a packet, equal loss cannot be distinguished from the leader's.
	s.countReportedTicks(10*time.Second, lossRate, lossRate)
	require.Zero(t, s.countReportedTicks(2*time.Hour, lossRate, lossRate))
}

// isLeaderEverReported simulates equal loss in both directions of all links. The leader has Raft ID 0.
func isLeaderEverReported(voterCount int, seed uint64, duration time.Duration, lossRate float64) bool {
	random, voters := rand.New(rand.NewPCG(seed, 2)), make([]links, voterCount)
	connections := slices.Repeat([]lossyConnection{{lossRate: lossRate}}, voterCount*voterCount)
	for range duration / latenessTickInterval {
		reporterCount := 0
		for index := range voters {
			samples := map[uint64]time.Duration{}
			for peerIndex := range voters {
				if peerIndex == index {
					continue
				}
				connection := &connections[index*voterCount+peerIndex]
				samples[uint64(peerIndex)] = connection.sampleLateness(random)
				if connection.silence == 0 {
					voters[index].RecordOutgoingLateness(uint64(peerIndex), voters[peerIndex].GetIncomingLateness(uint64(index)))
				}
			}
			voters[index].RecordLateness(samples, 0)
			if slices.Contains(voters[index].ListLossyPeers(), 0) {
				reporterCount++
			}
		}
		if reporterCount > voterCount/2 {
			return true
		}
	}
	return false
}

func TestEqualLossInBothDirectionsDoesNotMakeAMajorityReportTheLeader(t *testing.T) {
	for _, voterCount := range []int{3, 5} {
		for _, lossRate := range []float64{0.02, 0.05, 0.1, 0.2, 0.3} {
			require.False(t, isLeaderEverReported(voterCount, 1, 20*time.Minute, lossRate), "%d voters, loss rate %v", voterCount, lossRate)
		}
	}
}

// The first gaps can fall on the leader's links by chance.
func TestStartOfEqualLossRarelyMakesAMajorityReportTheLeader(t *testing.T) {
	for _, voterCount := range []int{3, 5} {
		reportCount := 0
		for seed := range uint64(500) {
			if isLeaderEverReported(voterCount, seed, 10*time.Second, 0.2) {
				reportCount++
			}
		}
		t.Logf("%d voters: %d of 500", voterCount, reportCount)
		require.LessOrEqual(t, reportCount, 5, "%d voters", voterCount)
	}
}

// busyConnection models a connection on which a status also waits for the retransmissions of earlier segments.
type busyConnection struct {
	blockedUntil, lastStatusAt time.Duration
	statusArrivals             []time.Duration
}

func (c *busyConnection) sendSegment(random *rand.Rand, now time.Duration, lossRate float64) {
	for timeout := 200 * time.Millisecond; timeout < 2*time.Second && random.Float64() < lossRate; timeout *= 2 {
		now += timeout
	}
	c.blockedUntil = max(c.blockedUntil, now)
}

// measureTimeToReport returns when a majority first reports the leader, or duration. The leader has Raft ID 0,
// and its links carry 60 segments a second beside the statuses.
func measureTimeToReport(seed uint64, duration, roundTrip time.Duration, leaderLossRate, followerLossRate float64) time.Duration {
	const voterCount, leaderSegmentsPerTick, ticksPerStatus = 5, 3, 5
	random, voters := rand.New(rand.NewPCG(seed, 2)), make([]links, voterCount)
	var connections [voterCount][voterCount]busyConnection
	for tick := range int(duration / TickInterval) {
		now, reporterCount := time.Duration(tick)*TickInterval, 0
		for index := range voters {
			samples := map[uint64]time.Duration{}
			for peerIndex := range voters {
				if peerIndex == index {
					continue
				}
				c, lossRate := &connections[index][peerIndex], followerLossRate
				if index == 0 || peerIndex == 0 {
					lossRate = leaderLossRate
					for range leaderSegmentsPerTick {
						c.sendSegment(random, now, lossRate)
					}
				}
				if (tick+peerIndex)%ticksPerStatus == 0 {
					c.sendSegment(random, now, lossRate)
					c.statusArrivals = append(c.statusArrivals, c.blockedUntil)
				}
				for len(c.statusArrivals) > 0 && c.statusArrivals[0] <= now {
					c.statusArrivals, c.lastStatusAt = c.statusArrivals[1:], now
					voters[index].RecordOutgoingLateness(uint64(peerIndex), voters[peerIndex].GetIncomingLateness(uint64(index)))
				}
				// On average a status arrives half a tick before the sample that sees it.
				samples[uint64(peerIndex)] = max(0, now-c.lastStatusAt-ticksPerStatus*TickInterval-TickInterval/2)
			}
			if voters[index].RecordLateness(samples, roundTrip); slices.Contains(voters[index].ListLossyPeers(), 0) {
				reporterCount++
			}
		}
		if reporterCount > voterCount/2 {
			return now
		}
	}
	return duration
}

func TestLowEqualLossBetweenRegionsDoesNotMakeAMajorityReportABusyLeader(t *testing.T) {
	for seed := range uint64(5) {
		require.Equal(t, time.Minute, measureTimeToReport(seed, time.Minute, 80*time.Millisecond, 0.03, 0.03), "seed %d", seed)
	}
}

func TestMajorityReportsALeaderWithLossyLinksAtAnyDistance(t *testing.T) {
	for _, roundTrip := range []time.Duration{0, 80 * time.Millisecond, 400 * time.Millisecond} {
		for seed := range uint64(5) {
			require.Less(t, measureTimeToReport(seed, time.Minute, roundTrip, 0.22, 0), 5*time.Second, "round trip %s, seed %d", roundTrip, seed)
		}
	}
}

// Commits stall until the leader is replaced, and a round must open within 3 s.
func TestMajorityReportsALeaderWithLossyLinksBeforeARoundIsLate(t *testing.T) {
	var longest time.Duration
	for seed := range uint64(50) {
		longest = max(longest, measureTimeToReport(seed, time.Minute, 0, 0.22, 0))
	}
	require.Less(t, longest, 3*time.Second)
}

func TestEqualLossOfFivePercentBetweenRegionsDoesNotMakeAMajorityReportTheLeader(t *testing.T) {
	const duration = 5 * time.Minute
	shortest := duration
	for seed := range uint64(5) {
		shortest = min(shortest, measureTimeToReport(seed, duration, 80*time.Millisecond, 0.05, 0.05))
	}
	require.Equal(t, duration, shortest)
}

// A resumed process may read some peers' statuses before its first tick, and the leader's after it.
func TestOwnPauseIsNoStallOfALink(t *testing.T) {
	var voter links
	voter.RecordLateness(map[uint64]time.Duration{0: 2 * time.Second, 1: 0}, 0)
	require.Empty(t, voter.ListLossyPeers())
}
