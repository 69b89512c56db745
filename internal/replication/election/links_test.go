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
			s.followers[index].RecordLateness(samples)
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
			voters[index].RecordLateness(samples)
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
