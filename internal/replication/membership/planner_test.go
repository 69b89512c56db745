package membership

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// Each case starts with the voters 1, 2 and 3, of which 1 leads. A node's Raft ID equals its index.
func TestMembershipPlannerOrdersItsChanges(t *testing.T) {
	verbs := map[raftpb.ConfChangeType]string{
		raftpb.ConfChangeAddLearnerNode: "learner", raftpb.ConfChangeAddNode: "voter", raftpb.ConfChangeRemoveNode: "remove",
	}
	for name, test := range map[string]struct {
		desired, inactive, lagging, lost []int
		isHistoryMissing                 bool
		expected                         []string
	}{
		"no difference":      {desired: []int{1, 2, 3}},
		"replacement":        {desired: []int{1, 2, 4}, expected: []string{"learner 4", "voter 4", "remove 3"}},
		"replaced leader":    {desired: []int{2, 3, 4}, expected: []string{"learner 4", "voter 4", "transfer"}},
		"lagging learner":    {desired: []int{1, 2, 4}, lagging: []int{4}, expected: []string{"learner 4"}},
		"no active majority": {desired: []int{1, 2}, inactive: []int{2}},
		"lagging learner, inactive voter": {
			desired: []int{1, 2, 4}, inactive: []int{3}, lagging: []int{4}, expected: []string{"learner 4", "remove 3"},
		},
		"missing history": {desired: []int{1, 2, 4}, isHistoryMissing: true, expected: []string{"learner 4", "voter 4"}},
		"missing history, replaced leader": {
			desired: []int{2, 3, 4}, isHistoryMissing: true, expected: []string{"learner 4", "voter 4", "transfer"},
		},
		"lagging learner, replaced leader": {desired: []int{2, 3, 4}, lagging: []int{4}, expected: []string{"learner 4", "transfer"}},
		"missing history, lost voter": {
			desired: []int{1, 2, 3}, inactive: []int{3}, lost: []int{3}, isHistoryMissing: true, expected: []string{"remove 3"},
		},
	} {
		planner := &Planner{
			LeaderID: 1, States: map[uint64]MemberState{},
			IsLost:        func(identity network.Identity) bool { return slices.Contains(test.lost, int(identity[0])) },
			IsHistoryHeld: func([]network.Identity) bool { return !test.isHistoryMissing },
		}
		for _, index := range test.desired {
			planner.Roster.Members = append(planner.Roster.Members, Member{Identity: network.Identity{byte(index)}})
		}
		for index := 1; index <= 4; index++ {
			identity := network.Identity{byte(index)}
			member := &peerpb.ReplicationMember{RaftId: uint64(index), Identity: identity[:]}
			planner.States[member.GetRaftId()] = MemberState{
				IsActive: !slices.Contains(test.inactive, index), IsCaughtUp: !slices.Contains(test.lagging, index),
			}
			if index <= 3 {
				planner.Current = NewSuccessor(planner.Current, raftpb.ConfChangeAddNode, member)
			} else if slices.Contains(test.desired, index) {
				planner.Joining = append(planner.Joining, member)
			}
		}
		var actual []string
		change, isLeaderObsolete := planner.PlanChange()
		for ; change != nil && len(actual) <= len(test.expected); change, isLeaderObsolete = planner.PlanChange() {
			actual = append(actual, fmt.Sprint(verbs[change.GetType()], " ", change.GetNodeId()))
			require.NoError(t, proto.Unmarshal(change.GetContext(), planner.Current))
			planner.Joining = nil
		}
		if isLeaderObsolete {
			actual = append(actual, "transfer")
		}
		require.Equal(t, test.expected, actual, name)
	}
}
