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

func TestAppendIntervalEndsWithTheArrivalOfAProposal(t *testing.T) {
	runCluster(t, 3, func(c *cluster) {
		// Two of these gaps exceed core.MinAppendInterval, and one is below a round trip, so the proposals overlap.
		const proposalCount, gap, delay = 40, 3700 * time.Microsecond, 2 * time.Millisecond
		leader := c.waitHealthy()
		c.network.mutex.Lock()
		c.network.delay = delay
		c.network.mutex.Unlock()
		var proposals sync.WaitGroup
		waits := make([]time.Duration, proposalCount)
		for index := range proposalCount {
			proposals.Go(func() {
				start := time.Now()
				c.propose(leader, 1)
				waits[index] = time.Since(start) - 2*delay
			})
			<-time.After(gap)
		}
		proposals.Wait()
		for index := 2; index < proposalCount; index += 2 {
			require.Equal(c.t, []time.Duration{gap, 0}, waits[index:index+2], "proposal %d", index)
		}
	})
}

func TestUrgentProposalEndsTheAppendInterval(t *testing.T) {
	runCluster(t, 3, func(c *cluster) {
		leader := c.waitHealthy()
		var proposals sync.WaitGroup
		defer proposals.Wait()
		for range 3 { // The second overlaps the first, so the third waits in an interval.
			proposals.Go(func() { c.propose(leader, 1) })
			<-time.After(c.network.delay)
		}
		start := time.Now()
		_, err := c.getGroup(leader).Propose(WithUrgency(c.t.Context()), []byte("urgent"))
		require.NoError(c.t, err)
		require.Equal(c.t, 2*c.network.delay, time.Since(start))
	})
}
