package replication

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/core"
)

// A resumed replica answers all the heartbeats of its pause at once.
func TestResumedReplicaGetsItsBacklogOnce(t *testing.T) {
	runStoppedCluster(t, 3, 1, func(c *cluster) {
		c.beforeRun = func(_ int, group *Group) { group.limits.retainedBytes = 1 << 20 }
		c.start(c.listDesired()...)
		paused := c.waitHealthy()
		c.network.isolate(holdMessage, paused)
		leader := c.waitLeader(c.listOthers(paused)...)
		_, err := c.getGroup(leader).Propose(c.t.Context(), make([]byte, core.LargeAppendSize))
		require.NoError(c.t, err)
		<-time.After(2 * time.Second)

		// The answer to the first append waits for an fsync, and those to the heartbeats do not.
		c.delayLogSyncs(paused, time.Millisecond)
		var copyCount atomic.Int64
		c.network.setFilter(func(_, _ int, _ transport.Kind, payload []byte) verdict {
			if len(payload) >= core.LargeAppendSize {
				copyCount.Add(1)
			}
			return deliverMessage
		})
		c.checkConverged()
		require.LessOrEqual(c.t, copyCount.Load(), int64(2), "one probe and one append")
	})
}
