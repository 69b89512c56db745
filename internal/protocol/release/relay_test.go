package release_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/protocol/release"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/release/releasetest"
	"github.com/tuvalo-exchange/tuvalo/network"
)

func TestKeypersCombineOnlyWithoutAWorkingGatewayInTheirRegion(t *testing.T) {
	t.Parallel()
	const keyperCount, regionCount, trip = 16, 4, 40 * time.Millisecond
	for name, edit := range map[string]func(*release.Message) *release.Message{"silent": withholdValues, "lying": releasetest.Lie} {
		t.Run(name, func(t *testing.T) {
			cluster := releasetest.NewCluster(t, releasetest.Options{
				NodeCount: keyperCount + regionCount, GatewayCount: regionCount, Period: time.Second, EpochRounds: 100, Seed: 1,
				GetCommittee: func(network.Epoch) (uint64, int, int, int) { return 0, 0, keyperCount, 11 },
			})
			gateways := cluster.Nodes[keyperCount:]
			cluster.GetDelay = func(from, to *releasetest.Node) time.Duration {
				switch {
				case from != nil && from.Index%regionCount == to.Index%regionCount:
					return time.Millisecond
				case from != nil && to.Index < keyperCount:
					return trip + 3*time.Millisecond // A keyper takes longer than a gateway to receive all shares.
				}
				return trip
			}
			// Rounds 1 to 16 have no keyper's periodic subscription.
			requireCombiningRegions := func(regions int) {
				cluster.Run(4 * time.Second)
				before := sumOver(cluster.Nodes[:keyperCount], countCombinations)
				cluster.Run(time.Second)
				combiningCount := (sumOver(cluster.Nodes[:keyperCount], countCombinations) - before) / 2
				require.GreaterOrEqual(t, combiningCount, regions*keyperCount/regionCount)
				require.LessOrEqual(t, combiningCount, regions*keyperCount/regionCount+3, "only subscribers and 3 combiners")
				requireLatency(t, cluster, cluster.Nodes, cluster.Trigger-1, cluster.Trigger, 3*trip+18*time.Millisecond)
			}
			cluster.Run(halfSecond)
			requireCombiningRegions(0)
			gateways[0].EditMessage, gateways[1].EditMessage = edit, edit
			requireCombiningRegions(2)
		})
	}
}

func TestGatewayRelaysOnlyASlowKey(t *testing.T) {
	t.Parallel()
	const keyperCount, roundCount = 7, 4
	for trip, expectedCount := range map[time.Duration]int{time.Millisecond: 0, 20 * time.Millisecond: 2 * keyperCount * roundCount} {
		cluster := releasetest.NewCluster(t, releasetest.Options{
			NodeCount: keyperCount + 1, GatewayCount: 1, Period: time.Second, EpochRounds: 100, Seed: 1,
			GetCommittee: func(network.Epoch) (uint64, int, int, int) { return 0, 0, keyperCount, 5 },
		})
		cluster.GetDelay = func(_, _ *releasetest.Node) time.Duration { return trip }
		cluster.Run(2*time.Second + halfSecond)
		valueCount := 0
		cluster.Nodes[keyperCount].EditMessage = func(message *release.Message) *release.Message {
			valueCount += len(message.Values)
			return message
		}
		cluster.Run(roundCount * time.Second)
		cluster.RequireReleased(cluster.Nodes, cluster.Trigger)
		require.Equal(t, expectedCount, valueCount, trip)
	}
}

func TestNearGatewayServesKeypersThatCannotReachEachOther(t *testing.T) {
	t.Parallel()
	const keyperCount = 7
	cluster := releasetest.NewCluster(t, releasetest.Options{
		NodeCount: keyperCount + 1, GatewayCount: 1, Period: time.Second, EpochRounds: 100, Seed: 1,
		GetCommittee: func(network.Epoch) (uint64, int, int, int) { return 0, 0, keyperCount, 5 },
	})
	cluster.GetDelay = func(_, _ *releasetest.Node) time.Duration { return time.Millisecond }
	cluster.Run(2*time.Second + halfSecond)
	cluster.IsLost = func(from, to *releasetest.Node) bool {
		return from != nil && from != to && max(from.Index, to.Index) < keyperCount
	}
	cluster.Run(2 * time.Second)
	requireLatency(t, cluster, cluster.Nodes, 3, 4, 70*time.Millisecond)
}
