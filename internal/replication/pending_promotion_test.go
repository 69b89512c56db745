package replication

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/membership"
)

const promotedNode = 3

// killDuringPromotion kills every node while only the leader's log has the promotion of promotedNode.
func (c *cluster) killDuringPromotion() (leader int, followers []int) {
	leader = c.waitHealthy()
	followers = c.listOthers(leader)
	c.propose(leader, 3)
	var isProposed atomic.Bool
	c.network.setFilter(func(_, _ int, kind transport.Kind, payload []byte) verdict {
		message := &raftpb.Message{}
		if kind == transport.KindRaftMessage && proto.Unmarshal(payload, message) == nil &&
			slices.ContainsFunc(message.GetEntries(), func(entry *raftpb.Entry) bool {
				_, next := membership.ParseChange(entry)
				return len(membership.ListVoters(next)) == 4
			}) {
			isProposed.Store(true)
			return dropMessage
		}
		return deliverMessage
	})
	c.setMembers(listMembers(0, 1, 2, promotedNode))
	c.start(promotedNode)
	c.WaitUntil("the proposal of the promotion", isProposed.Load)
	<-time.After(50 * time.Millisecond) // The leader syncs the entry.
	c.flushStates(0, 1, 2, promotedNode)
	c.kill(0, 1, 2, promotedNode)
	<-time.After(50 * time.Millisecond) // The filter drops the messages in flight.
	c.network.heal()
	return leader, followers
}

func TestSurveyNamesAStoppedVoterThatAnUncommittedPromotionNeeds(t *testing.T) {
	runCluster(t, 3, func(c *cluster) {
		leader, followers := c.killDuringPromotion()
		c.wipeAndStart(promotedNode)
		c.start(leader, followers[0])
		c.requireNoLeader()
		survey := c.surveyReplicas(leader)
		require.True(c.t, survey.NeedsUnreachableVoter())
		require.False(c.t, survey.IsMajorityLost())
		require.Contains(c.t, survey.Unreachable, getTestIdentity(followers[1]))
		c.start(followers[1])
		c.checkConverged()
	})
}
