package release_test

import (
	"slices"
	"testing"
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/protocol/release"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/release/releasetest"
)

// newClusterWithLateTriggers returns a cluster and its keyper that receives each trigger 100 ms late.
func newClusterWithLateTriggers(t *testing.T) (*releasetest.Cluster, *releasetest.Node) {
	cluster := newCluster(t, 4, 3, 8)
	late := cluster.Nodes[0]
	cluster.GetDelay = func(from, to *releasetest.Node) time.Duration {
		if from == nil && to == late {
			return 100 * time.Millisecond
		}
		return time.Millisecond
	}
	return cluster, late
}

// No peer sends a combined value here, so only the kept shares can give the late node the key.
func TestEarlySharesAloneGiveTheKey(t *testing.T) {
	t.Parallel()
	cluster, late := newClusterWithLateTriggers(t)
	var earlyShares []func()
	for _, sender := range cluster.Nodes[1:4] {
		sender.EditMessage = func(message *release.Message) *release.Message {
			shares := &release.Message{Shares: slices.Clone(message.Shares)}
			earlyShares = append(earlyShares, func() { late.Machine.HandleMessage(cluster.GetNow(), sender.Identity, shares) })
			return message
		}
	}
	cluster.IsLost = func(from, to *releasetest.Node) bool { return from != nil && to == late }
	cluster.Run(time.Second + 50*time.Millisecond)
	for _, deliver := range earlyShares {
		late.After(0, deliver)
	}
	hasKey := false
	late.OnOutput = func(output *release.Output) { hasKey = hasKey || len(output.Keys) > 0 }
	cluster.Run(100 * time.Millisecond)
	if !hasKey {
		t.Fatal("the node has no key of round 1 after its trigger")
	}
}
