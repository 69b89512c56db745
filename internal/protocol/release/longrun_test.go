package release_test

import (
	"testing"
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/protocol/release"
)

// The machine's largest cache holds 1,024 rounds.
func TestRunOfTenCacheLengthsUnderAFloodOfFutureShares(t *testing.T) {
	t.Parallel()
	const roundCount = 10_240
	cluster := newCluster(t, 4, 3, 1)
	cluster.Nodes[3].EditMessage = func(*release.Message) *release.Message {
		return &release.Message{Shares: []release.RoundShare{
			{Round: cluster.Trigger + 20, Share: &release.Share{}}, {Round: 2*cluster.Trigger + 100, Share: &release.Share{}},
		}}
	}
	cluster.Run(roundCount*time.Second + halfSecond)
	cluster.RequireReleased(cluster.Nodes, roundCount)
	requireLatency(t, cluster, cluster.Nodes[4:], 1, roundCount, 100*time.Millisecond)
	if count := cluster.Nodes[0].Machine.GetStatus().TrackedRounds; count > 32 {
		t.Fatalf("%d rounds are in memory, expected at most 32", count)
	}
}
