package release_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/protocol/release/releasetest"
)

// startBacklog runs cluster with all but its first runningCount keypers stopped, and then makes roundCount rounds due.
func startBacklog(cluster *releasetest.Cluster, runningCount, roundCount int) {
	stopNodes(cluster.Nodes[runningCount:len(cluster.Nodes)-1], true)
	cluster.Run(2*time.Second + halfSecond)
	stopNodes(cluster.Nodes[:runningCount], true)
	cluster.SkipRounds(roundCount)
	startNodes(cluster.Nodes[:runningCount])
}

func TestBacklogBeyondTheWindowIsReleasedWithEvenLoad(t *testing.T) {
	t.Parallel()
	cluster := newCluster(t, 16, 11, 1)
	startBacklog(cluster, 11, 4500)
	last := cluster.Trigger
	cluster.Run(15 * time.Second)
	cluster.RequireReleased(cluster.Nodes[:11], last)
	// Keyper 0 follows the absent ones in the committee's order.
	require.InEpsilon(t, cluster.Nodes[5].SentShareCount, cluster.Nodes[0].SentShareCount, 0.1)
}

func TestLiarsInABacklogCostFewSingleChecks(t *testing.T) {
	t.Parallel()
	const roundCount, liarCount = 1000, 5
	cluster := newCluster(t, 16, 11, 1)
	startBacklog(cluster, 16, roundCount)
	for _, liar := range cluster.Nodes[:liarCount] {
		liar.EditMessage = releasetest.Lie
	}
	last := cluster.Trigger
	cluster.Run(5 * time.Second)
	cluster.RequireReleased(cluster.Nodes[liarCount:], last)
	for _, node := range cluster.Nodes[liarCount:] {
		require.NotZero(t, node.Machine.GetStatus().InvalidItems)
		require.Less(t, node.Model.Counts.VerifyShare, roundCount/10)
	}
}
