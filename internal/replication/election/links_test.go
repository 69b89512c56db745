package election

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/testing/knownbug"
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
	tickCount := s.countReportedTicks(2*time.Hour, lossRate, lossRate)
	knownbug.ExpectFailure(t, "equal packet loss on all links makes a majority report the leader", func(t require.TestingT) {
		require.Zero(t, tickCount)
	})
}
