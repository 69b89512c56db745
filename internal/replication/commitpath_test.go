package replication

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/core"
)

func TestCommitPathShowsDistanceAndLag(t *testing.T) {
	runStoppedCluster(t, 3, 1, func(c *cluster) {
		const roundTrip = 80 * time.Millisecond
		c.network.delay = roundTrip / 2
		c.start(0, 1, 2)
		leader := c.waitHealthy()
		slow, fast := c.listOthers(leader)[0], c.listOthers(leader)[1]
		c.delayLogSyncs(slow, 3*core.MaxLag)
		c.propose(leader, 1)
		c.WaitUntil("a lag", func() bool { return c.getGroup(slow).GetCommitPath().IsLagging })
		expected := CommitPath{LeaderRoundTrip: roundTrip, MajorityRoundTrip: roundTrip, AwaitedPeer: getTestIdentity(leader)}
		require.Equal(c.t, expected, c.getGroup(fast).GetCommitPath())
		require.Equal(c.t, CommitPath{MajorityRoundTrip: roundTrip, AwaitedPeer: getTestIdentity(fast)}, c.getGroup(leader).GetCommitPath())
		c.nodes[slow].disk.SetHook(nil)
		c.WaitUntil("no lag", func() bool { return !c.getGroup(slow).GetCommitPath().IsLagging })
	})
}

func TestControlCommandPassesAFullQueue(t *testing.T) {
	runCluster(t, 3, func(c *cluster) {
		group := c.getGroup(c.waitHealthy())
		group.router.proposalBytes.Add(maxProposalBytes)
		_, err := group.Propose(c.t.Context(), make([]byte, transport.MaxControlCommandSize+1))
		require.ErrorIs(c.t, err, ErrOverloaded)
		_, err = group.Propose(c.t.Context(), make([]byte, transport.MaxControlCommandSize))
		require.NoError(c.t, err)
	})
}
