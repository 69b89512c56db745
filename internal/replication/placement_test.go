package replication

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// proposeSteadily proposes at the nodes in turn, and offers a transfer twice a second. No proposal may fail.
func (c *cluster) proposeSteadily(duration time.Duration, nodes ...int) {
	const interval = 20 * time.Millisecond
	var proposals sync.WaitGroup
	defer proposals.Wait()
	for count := range int(duration / interval) {
		proposals.Go(func() { c.propose(nodes[count%len(nodes)], 1) })
		if count%25 == 0 {
			for _, index := range c.listDesired() {
				c.getGroup(index).RebalanceLeadership(c.t.Context())
			}
		}
		<-time.After(interval)
	}
}

func TestLeadershipFollowsTheTraffic(t *testing.T) {
	runStoppedCluster(t, 5, 1, func(c *cluster) {
		c.network.delay = 40 * time.Millisecond
		c.start(c.listDesired()...)
		leader := c.waitHealthy()
		followers, term := c.listOthers(leader), c.getStatus(leader).Term

		c.proposeSteadily(4*time.Second, c.listDesired()...)
		require.Equal(c.t, term, c.getStatus(leader).Term, "even traffic must not move the leader")

		busy := followers[0]
		c.proposeSteadily(6*time.Second, busy, busy, busy, busy, followers[1])
		require.Equal(c.t, busy, c.waitHealthy())
		require.Equal(c.t, term+1, c.getStatus(busy).Term)
		c.checkConverged()
	})
}

func TestBackgroundCommandsDoNotMoveTheLeader(t *testing.T) {
	runStoppedCluster(t, 3, 1, func(c *cluster) {
		c.network.delay = 40 * time.Millisecond
		c.configure = func(_ int, config *Config) { config.IsBackground = func([]byte) bool { return true } }
		c.start(c.listDesired()...)
		leader := c.waitHealthy()
		c.proposeSteadily(6*time.Second, c.listOthers(leader)[0])
		require.Equal(c.t, leader, c.waitHealthy())
	})
}
