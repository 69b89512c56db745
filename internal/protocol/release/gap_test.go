package release_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/protocol/release"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/roundset"
)

// An interrupted backlog has left rounds 20 to 25 released, and rounds 11 to 19 not.
func TestNoReleaseBeyondAGapIsServedAfterARestartOrAFetch(t *testing.T) {
	t.Parallel()
	cluster := newCluster(t, 4, 3, 1)
	cluster.Run(10*time.Second + halfSecond)
	stopNodes(cluster.Nodes[2:4], true)
	cluster.Run(20 * time.Second)
	restarted, liar := cluster.Nodes[4], cluster.Nodes[1]
	liar.EditMessage = func(*release.Message) *release.Message { return &release.Message{Held: roundset.New(1, 25)} }
	restarted.Stop(true)
	restarted.Disk = restarted.Disk.Union(roundset.New(20, 25))
	restarted.Start()
	require.EqualValues(t, 10, restarted.Machine.GetReleasedThrough())

	fetching := cluster.Nodes[0]
	fetching.Stop(true)
	fetching.Start()
	cluster.Run(10 * time.Second)
	require.True(t, fetching.Disk.Contains(25))
	require.EqualValues(t, 10, restarted.Machine.GetReleasedThrough())
	require.EqualValues(t, 10, fetching.Machine.GetReleasedThrough())

	liar.EditMessage = nil
	startNodes(cluster.Nodes[2:4])
	cluster.Run(3 * time.Second)
	cluster.RequireReleased(cluster.Nodes, 42)
}

func TestLiveRoundsAreServedWhileReleasedOnesAreFetched(t *testing.T) {
	t.Parallel()
	cluster := newCluster(t, 4, 3, 1)
	returning := cluster.Nodes[4]
	returning.Stop(true)
	cluster.Run(5000*time.Second + halfSecond)
	returning.Start()
	cluster.Run(600 * time.Millisecond)
	require.Equal(t, cluster.Trigger, returning.Machine.GetReleasedThrough())
	require.NotZero(t, returning.Machine.GetStatus().MissingRounds)
}
