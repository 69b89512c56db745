package release_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/protocol/release"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/release/releasetest"
	"github.com/tuvalo-exchange/tuvalo/network"
)

func countCombinations(node *releasetest.Node) int { return node.Model.Counts.Combine }

// withholdValues makes a keyper look healthy while it never delivers as a combiner.
func withholdValues(message *release.Message) *release.Message {
	return &release.Message{Held: message.Held}
}

func TestOnlyThreeNearKeypersCombineALiveRound(t *testing.T) {
	t.Parallel()
	cluster := newCluster(t, 64, 43, 1)
	stopNodes(cluster.Nodes[:21], true)
	cluster.Run(4*time.Second + halfSecond)
	cluster.RequireReleased(cluster.Nodes[21:], 4)
	if count := sumOver(cluster.Nodes[21:64], countCombinations); count > 4*2*3 {
		t.Fatalf("%d combinations in 4 rounds", count)
	}
}

func TestLargeCommitteeKeepsItsCombinersWithSlowerKeys(t *testing.T) {
	t.Parallel()
	cluster := newCluster(t, 128, 86, 1)
	cluster.GetDelay = func(_, _ *releasetest.Node) time.Duration { return 33 * time.Millisecond }
	cluster.Run(6*time.Second + halfSecond)
	before := sumOver(cluster.Nodes[:128], countCombinations)
	cluster.Run(time.Second)
	cluster.RequireReleased(cluster.Nodes, 7)
	if count := sumOver(cluster.Nodes[:128], countCombinations) - before; count > 2*3 {
		t.Fatalf("%d combinations in round 7, expected those of 3 combiners", count)
	}
}

func TestFailingCombinersCostOnlyTheFallbackDelay(t *testing.T) {
	t.Parallel()
	for name, edit := range map[string]func(*release.Message) *release.Message{"silent": withholdValues, "lying": releasetest.Lie} {
		t.Run(name, func(t *testing.T) {
			cluster := newCluster(t, 16, 11, 2)
			// These are all three combiners of every round that is 0 modulo 16.
			var honest []*releasetest.Node
			for index, node := range cluster.Nodes[:16] {
				if index%5 == 0 {
					node.EditMessage = edit
				} else {
					honest = append(honest, node)
				}
			}
			cluster.Run(32*time.Second + halfSecond)
			requireLatency(t, cluster, cluster.Nodes[16:], 17, 32, 70*time.Millisecond)
			requireLatency(t, cluster, honest, 17, 32, 200*time.Millisecond)
			if sumOver(honest, func(node *releasetest.Node) int { return int(node.Machine.GetStatus().Fallbacks) }) == 0 {
				t.Fatal("no keyper fell back, so the test missed the combiners")
			}
		})
	}
}

func TestFourRegionsNeedThreeTrips(t *testing.T) {
	t.Parallel()
	const trip = 40 * time.Millisecond
	cluster := newCluster(t, 64, 43, 3)
	cluster.GetDelay = func(from, to *releasetest.Node) time.Duration {
		if from != nil && from.Index%4 == to.Index%4 {
			return time.Millisecond
		}
		return trip
	}
	cluster.Run(4*time.Second + halfSecond)
	t.Logf("gateway %v, keyper %v", cluster.GetLatency(cluster.Nodes[64], 4), cluster.GetLatency(cluster.Nodes[50], 4))
	requireLatency(t, cluster, cluster.Nodes, 3, 4, 3*trip+10*time.Millisecond)
	if count := sumOver(cluster.Nodes, countRequests); count > 0 {
		t.Fatalf("%d requests without a loss", count)
	}
}

func TestBacklogIsDividedAndSurvivesSilentCombiners(t *testing.T) {
	t.Parallel()
	const roundCount = 600
	for name, silentCount := range map[string]int{"honest": 0, "silent": 5} {
		t.Run(name, func(t *testing.T) {
			cluster := newCluster(t, 16, 11, 4)
			stopNodes(cluster.Nodes, true)
			cluster.SkipRounds(roundCount)
			for _, node := range cluster.Nodes[:silentCount] {
				node.EditMessage = withholdValues
			}
			startNodes(cluster.Nodes[:silentCount])
			honest := cluster.Nodes[5:]
			startNodes(honest)
			cluster.Run(3 * time.Second)
			cluster.RequireReleased(honest, network.Round(roundCount))
			count := sumOver(honest, countCombinations)
			t.Logf("%d combinations, last after %v", count, cluster.GetLatency(cluster.Nodes[16], roundCount))
			// Undivided, each of the 12 nodes would combine every round twice.
			if count > 2*roundCount*3 {
				t.Fatalf("%d combinations for %d rounds", count, roundCount)
			}
		})
	}
}

func TestRequestsBeforeTheFirstTriggerNeedNoRepeat(t *testing.T) {
	t.Parallel()
	cluster := newCluster(t, 4, 3, 5)
	stopNodes(cluster.Nodes[2:4], true)
	cluster.Run(100*time.Second + 100*time.Millisecond)
	returning := cluster.Nodes[2]
	cluster.GetDelay = func(from, _ *releasetest.Node) time.Duration {
		if from == nil {
			return 50 * time.Millisecond
		}
		return time.Millisecond
	}
	requestCount := countKeyShareRequests(cluster.Nodes[:2], returning)
	returning.Start()
	cluster.Run(40 * time.Millisecond)
	require.Greater(t, *requestCount, 40)
	require.GreaterOrEqual(t, returning.Machine.GetStatus().TrackedRounds, *requestCount)
	require.Zero(t, returning.SentShareCount)
	cluster.Run(800 * time.Millisecond)
	cluster.RequireReleased(cluster.Nodes[:3], 100)
}
