package replication

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/core"
)

func TestOnlyConcurrentProposalsArePaced(t *testing.T) {
	runCluster(t, 3, func(c *cluster) {
		const proposalCount = 100
		leader, start := c.waitHealthy(), time.Now()
		c.propose(leader, 10)
		require.Equal(c.t, 10*2*c.network.delay, time.Since(start), "a sequential proposal takes one round trip")

		var messageCount atomic.Int64
		c.network.setFilter(func(_, _ int, kind transport.Kind, _ []byte) verdict {
			if kind == transport.KindRaftMessage {
				messageCount.Add(1)
			}
			return deliverMessage
		})
		var proposals sync.WaitGroup
		for range proposalCount {
			proposals.Go(func() { c.propose(leader, 1) })
			<-time.After(300 * time.Microsecond) // This is below a round trip, so the proposals overlap.
		}
		proposals.Wait()
		require.Less(c.t, messageCount.Load(), int64(proposalCount), "unpaced, a proposal takes eight messages")

		<-time.After(core.AppendInterval + 2*c.network.delay)
		for _, follower := range c.listOthers(leader) {
			require.Equal(c.t, c.getStatus(leader).AppliedIndex, c.getStatus(follower).AppliedIndex)
		}
	})
}
