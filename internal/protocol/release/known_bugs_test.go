package release_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/protocol/release"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/release/releasetest"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/knownbug"
)

func TestFullCommitteeFinishesATenMinuteBacklogDespiteSelectiveLiars(t *testing.T) {
	t.Parallel()
	const liarCount, servedCount = 21, 5
	cluster := newCluster(t, 64, 43, 1)
	startBacklog(cluster, 64, 600)
	// IsLost sees each message right after EditMessage.
	hasValues := false
	for _, liar := range cluster.Nodes[:liarCount] {
		liar.EditMessage = func(message *release.Message) *release.Message {
			hasValues = len(message.Values) > 0
			return message
		}
	}
	cluster.IsLost = func(from, to *releasetest.Node) bool {
		return from.Index < liarCount && to.Index >= liarCount+servedCount && hasValues
	}
	last, honest := cluster.Trigger, cluster.Nodes[liarCount:]
	cluster.Run(3 * time.Second)
	knownbug.ExpectFailure(t, "liars that serve only a few keypers delay the others", func(t require.TestingT) {
		for _, node := range honest {
			require.GreaterOrEqual(t, node.Machine.GetReleasedThrough(), last)
		}
	})
	cluster.Run(2 * time.Second)
	cluster.RequireReleased(honest, last)
}
