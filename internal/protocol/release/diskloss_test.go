package release_test

import (
	"testing"
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/protocol/release"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/roundset"
	"github.com/tuvalo-exchange/tuvalo/network"
)

func TestWipedCommitteeSignsAgainAfterAnErasure(t *testing.T) {
	t.Parallel()
	cluster := newCluster(t, 4, 3, 1)
	// More rounds are erased than the backlog window holds.
	const erasedThrough = 1500
	stopNodes(cluster.Nodes, true)
	cluster.SkipRounds(erasedThrough + 10)
	for _, node := range cluster.Nodes {
		node.Wipe()
		node.Model.HasSecret = func(epoch network.Epoch) bool { return epoch > cluster.GetEntry(erasedThrough).Assignment.Epoch }
		node.Start()
		node.SetErasure(erasedThrough)
	}
	cluster.Run(2*time.Second + halfSecond)
	for _, node := range cluster.Nodes {
		if missing := roundset.New(erasedThrough+1, cluster.Trigger).Subtract(node.Disk); len(missing) > 0 || node.Machine.GetReleasedThrough() != cluster.Trigger {
			t.Fatalf("node %d lacks rounds %v and has released through %d, expected %d", node.Index, missing, node.Machine.GetReleasedThrough(), cluster.Trigger)
		}
	}
}

func TestOneHolderIsFoundAmongLiarsWithinTheDeadline(t *testing.T) {
	t.Parallel()
	for seed := range uint64(8) {
		cluster := newCluster(t, 64, 43, seed)
		cluster.Run(2*time.Second + halfSecond)
		// Keyper 21 is the only honest holder of rounds 1 and 2, which every later signature depends on.
		for _, liar := range cluster.Nodes[:21] {
			liar.EditMessage = func(*release.Message) *release.Message { return &release.Message{Held: roundset.New(1, 2)} }
			liar.EditResponse = func([]network.Release) []network.Release { return nil }
		}
		stopNodes(cluster.Nodes[22:], true)
		for _, node := range cluster.Nodes[22:] {
			node.Wipe()
		}
		startNodes(cluster.Nodes[22:64])
		cluster.Run(3 * time.Second)
		cluster.RequireReleased(cluster.Nodes[21:64], 5)
	}
}
