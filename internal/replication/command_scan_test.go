package replication

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/replication/raftlog"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/knownbug"
)

func TestScanVisitsExactlyTheCommandsAfterAnEntryOfTheLog(t *testing.T) {
	runCluster(t, 3, func(c *cluster) {
		leader := c.waitHealthy()
		c.propose(leader, 2)
		c.checkConverged()
		group := c.getGroup(leader)
		start := group.GetApplied()
		expected, _, err := c.tryPropose(leader)
		require.NoError(c.t, err)
		var actual []string
		scanCommands := func(generation Generation, position raftlog.Position) error {
			return group.ScanCommandsAfter(c.t.Context(), generation, position, func(command []byte) { actual = append(actual, string(command)) })
		}
		require.NoError(c.t, scanCommands(start.Generation, start.Committed))
		require.Error(c.t, scanCommands(Generation{}, start.Committed))
		require.Error(c.t, scanCommands(start.Generation, raftlog.Position{}))
		require.Error(c.t, scanCommands(start.Generation, raftlog.Position{Term: start.Committed.Term + 1, Index: start.Committed.Index}))
		require.Equal(c.t, []string{expected}, actual)

		group.RetainLogAfter(start.Committed.Index)
		c.propose(leader, 500)
		c.checkConverged()
		require.NoError(c.t, scanCommands(start.Generation, start.Committed))
		group.RetainLogAfter(group.GetApplied().Committed.Index)
		c.WaitUntil("the compaction", func() bool { return scanCommands(start.Generation, start.Committed) != nil })
	})
}

func TestScanAfterASnapshotVisitsTheCommandsThatItHasReplaced(t *testing.T) {
	runCluster(t, 3, func(c *cluster) {
		leader := c.waitHealthy()
		follower, start := c.listOthers(leader)[0], c.getGroup(leader).GetApplied()
		c.wipe(follower)
		c.propose(leader, 500)
		c.start(follower)
		c.checkConverged()
		err := c.getGroup(follower).ScanCommandsAfter(c.t.Context(), start.Generation, start.Committed, func([]byte) {})
		knownbug.ExpectFailure(c.t, "a gateway that gets a snapshot in an outage of the keypers serves no proof until they return", func(t require.TestingT) {
			require.NoError(t, err)
		})
	})
}
