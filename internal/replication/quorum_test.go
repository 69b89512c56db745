package replication

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// requireThreeCopies requires that nodes 0 to 2 acknowledge commands, and that no two of them do.
func (c *cluster) requireThreeCopies() {
	c.WaitUntil("an acknowledgement", func() bool { _, _, err := c.tryPropose(0); return err == nil })
	leader := c.waitLeader(0, 1, 2)
	c.requireNever("a change of the leader", func() bool { return !c.getStatus(leader).IsLeader })
	c.network.isolate(dropMessage, (leader+1)%3)
	_, _, err := c.tryPropose(leader)
	require.Error(c.t, err, "an acknowledgement with two of five copies")
	c.network.heal()
}

func TestFewerThanAMajorityOfTheDesiredVotersAcknowledgeNothing(t *testing.T) {
	for name, loseTwoVoters := range map[string]func(c *cluster){
		"declared lost": func(c *cluster) {
			c.kill(3, 4)
			leader := c.waitLeader(0, 1, 2)
			for _, index := range []int{3, 4} {
				require.NoError(c.t, c.getGroup(leader).DeclareLost(c.t.Context(), getTestIdentity(index)))
			}
		},
		"replaced by nodes that are down": func(c *cluster) {
			c.kill(3, 4)
			c.setMembers(listMembers(0, 1, 2, 5, 6))
		},
		"absent from a rebuild": func(c *cluster) {
			c.checkConverged()
			c.kill(3, 4)
			c.wipeAndStart(1, 2)
			c.rebuildFrom(0)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 5, func(c *cluster) {
				loseTwoVoters(c)
				c.requireThreeCopies()

				// A node that joins must not lower the quorum, not even between two changes.
				leader := c.waitLeader(0, 1, 2)
				c.wipeAndStart(c.listOthers(0, 1, 2)...)
				c.WaitUntil("five voters", func() bool {
					voters, _ := c.getGroup(leader).ListVoters()
					require.GreaterOrEqual(c.t, len(voters), 4)
					return len(voters) == 5 && c.getStatus(c.listDesired()[3]).Voting && c.getStatus(c.listDesired()[4]).Voting
				})
				c.checkConverged()
				c.WaitUntil("no further Raft ID", func() bool { return getCount(c.getGroup(c.waitHealthy()).metrics.voters) == 5 })
			})
		})
	}
}

// A voter whose settings are unknown would stop the expiry of bids.
func TestEveryVoterOfAGroupThatIsRebuiltWithoutDataHasSettings(t *testing.T) {
	runStoppedCluster(t, 5, 1, func(c *cluster) {
		c.bootstrap = false
		c.configure = func(_ int, config *Config) { config.Settings = []byte("settings") }
		c.start(0, 1, 2)
		require.Zero(c.t, c.surveyReplicas(0).VoterCount)
		c.rebuildFrom(0)
		c.WaitUntil("four voters with settings", func() bool {
			reports := c.getGroup(0).GetMemberReports()
			return len(reports) == 4 && !slices.ContainsFunc(reports, func(report MemberReport) bool { return len(report.Settings) == 0 })
		})
	})
}
