package replication

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/testing/knownbug"
)

func TestGroupResumesAfterARestartWhileTwoVotersAreDown(t *testing.T) {
	runCluster(t, 5, func(c *cluster) {
		c.checkConverged()
		c.kill(3, 4)
		c.propose(c.waitLeader(0, 1, 2), 5)
		c.kill(0)
		c.WaitUntil("the end of the leadership", func() bool { return c.findLeader(1, 2) < 0 })
		c.start(0)
		hasLeader := pollCondition(time.Minute, func() bool { return c.findLeader(0, 1, 2) >= 0 })
		knownbug.ExpectFailure(c.t, "three of five voters with all their data elect no leader", func(t require.TestingT) {
			require.True(t, hasLeader)
		})
		c.start(3)
		c.waitLeader(0, 1, 2, 3)
	})
}
