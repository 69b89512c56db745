package release_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/protocol/release"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/release/releasetest"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/roundset"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// newLockCluster returns keyperCount keypers, followed by one gateway.
func newLockCluster(t *testing.T, keyperCount, threshold int) *releasetest.Cluster {
	return releasetest.NewCluster(t, releasetest.Options{
		NodeCount: keyperCount + 1, GatewayCount: 1, EpochRounds: 50, Period: time.Second, IsLocks: true,
		GetCommittee: func(network.Epoch) (uint64, int, int, int) { return 0, 0, keyperCount, threshold },
	})
}

func TestHundredLocksOfOneTriggerAreLive(t *testing.T) {
	t.Parallel()
	cluster := newLockCluster(t, 64, 43)
	gateway := cluster.Nodes[64]
	// The gateway is the last to get each trigger, so it must keep the shares that precede it.
	cluster.GetDelay = func(from, to *releasetest.Node) time.Duration {
		if from == nil && to == gateway {
			return 10 * time.Millisecond
		}
		return time.Millisecond
	}
	for last := network.Round(100); last <= 200; last += 100 {
		cluster.AddLocks(100)
		cluster.Run(10 * time.Second)
		cluster.TriggerLocks()
		cluster.Run(20 * time.Millisecond)
		for _, keyper := range cluster.Nodes[:64] {
			require.EqualValues(t, last, keyper.Machine.GetStatus().KeySharesSent)
		}
		cluster.Run(time.Second)
		cluster.RequireReleased(cluster.Nodes, last)
	}
	require.Zero(t, countRequests(gateway))
	require.Equal(t, 2*200, sumOver(cluster.Nodes, func(node *releasetest.Node) int { return node.Model.Counts.Combine }), "one key and one signature per lock")
}

func TestHundredLocksOpenInTimeWithoutTheSpareKeypers(t *testing.T) {
	t.Parallel()
	for name, breakKeyper := range map[string]func(*releasetest.Node){
		"silent": func(keyper *releasetest.Node) { keyper.Stop(false) },
		"lying":  func(keyper *releasetest.Node) { keyper.EditMessage = releasetest.Lie },
	} {
		t.Run(name, func(t *testing.T) {
			cluster := newLockCluster(t, 64, 43)
			cluster.AddLocks(100)
			cluster.Run(10 * time.Second)
			for _, keyper := range cluster.Nodes[:21] {
				breakKeyper(keyper)
			}
			cluster.TriggerLocks()
			cluster.Run(3 * time.Second)
			cluster.RequireReleased(cluster.Nodes[21:], 100)
		})
	}
}

func TestNodesThatHoldEveryLockSendNothing(t *testing.T) {
	t.Parallel()
	cluster := newLockCluster(t, 4, 3)
	cluster.AddLocks(3)
	cluster.TriggerLocks()
	cluster.Run(10 * time.Second)
	cluster.RequireReleased(cluster.Nodes, 3)
	messageCount := 0
	for _, node := range cluster.Nodes {
		node.OnOutput = func(output *release.Output) { messageCount += len(output.Messages) }
	}
	cluster.Run(time.Minute)
	require.Zero(t, messageCount)

	// A wiped node still finds its sources, and a lock that is due at once still finds its committee.
	cluster.Nodes[0].Stop(true)
	cluster.Nodes[0].Wipe()
	cluster.Nodes[0].Start()
	cluster.Run(3 * time.Second)
	cluster.RequireReleased(cluster.Nodes, 3)
	cluster.Run(time.Minute)
	cluster.AddLocks(1)
	cluster.Run(2 * time.Millisecond)
	for _, node := range cluster.Nodes {
		clear(node.Model.SavedKeyShares)
	}
	cluster.TriggerLocks()
	cluster.Run(400 * time.Millisecond)
	cluster.RequireReleased(cluster.Nodes, 4)
}

func TestLocksOpenAfterAnOutageWhenTheirCommitteesAlternate(t *testing.T) {
	t.Parallel()
	cluster := releasetest.NewCluster(t, releasetest.Options{
		NodeCount: 9, GatewayCount: 1, EpochRounds: 100, Period: time.Second, IsLocks: true,
		GetCommittee: func(epoch network.Epoch) (uint64, int, int, int) { return uint64(epoch % 2), 4 * int(epoch%2), 4, 3 },
	})
	stopNodes(cluster.Nodes[:8], true)
	cluster.AddLocks(400)
	cluster.TriggerLocks()
	cluster.Run(time.Minute)
	startNodes(cluster.Nodes[:8])
	cluster.Run(3 * time.Second)
	cluster.RequireReleased(cluster.Nodes, 400)
}

// The keypers stay live for seconds after their last messages, which precede the release.
func TestLockIsUnavailableOnlyByAdvertisementsAfterItsErasure(t *testing.T) {
	t.Parallel()
	for name, isPartition := range map[string]bool{"partition": true, "no shares": false} {
		t.Run(name, func(t *testing.T) {
			cluster := newLockCluster(t, 4, 3)
			keypers, gateway := cluster.Nodes[:4], cluster.Nodes[4]
			cluster.AddLocks(1)
			cluster.Run(10 * time.Second)
			for _, keyper := range keypers {
				if isPartition {
					keyper.Stop(false)
				} else {
					keyper.EditMessage = func(*release.Message) *release.Message { return &release.Message{} }
				}
			}
			cluster.TriggerLocks()
			cluster.Run(100 * time.Millisecond)
			erasedAt := cluster.GetNow()
			cluster.Run(1500 * time.Millisecond)
			unavailable := gateway.Machine.FindUnavailable(roundset.New(1, 1), cluster.GetEntry(1).Epoch.Roster, erasedAt)
			require.Equal(t, !isPartition, unavailable.Contains(1))
		})
	}
}
