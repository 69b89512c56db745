package replication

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
		planner := &membershipPlanner{
			desired: listMembers(test.desired...), leaderID: 1, states: map[uint64]memberState{},
			isLost:        func(identity network.Identity) bool { return slices.Contains(test.lost, int(identity[0])) },
			isHistoryHeld: func([]network.Identity) bool { return !test.isHistoryMissing },
		}
		for index := 1; index <= 4; index++ {
			identity := getTestIdentity(index)
			member := &peerpb.ReplicationMember{RaftId: uint64(index), Identity: identity[:]}
			planner.states[member.GetRaftId()] = memberState{
				isActive: !slices.Contains(test.inactive, index), isCaughtUp: !slices.Contains(test.lagging, index),
			}
			if index <= 3 {
				planner.current = newSuccessor(planner.current, raftpb.ConfChangeAddNode, member)
			} else if slices.Contains(test.desired, index) {
				planner.joining = append(planner.joining, member)
			}
		}
		var actual []string
		change, isLeaderObsolete := planner.planChange()
		for ; change != nil && len(actual) <= len(test.expected); change, isLeaderObsolete = planner.planChange() {
			actual = append(actual, fmt.Sprint(verbs[change.GetType()], " ", change.GetNodeId()))
			require.NoError(t, proto.Unmarshal(change.GetContext(), planner.current))
			planner.joining = nil
		}
		if isLeaderObsolete {
			actual = append(actual, "transfer")
		}
		require.Equal(t, test.expected, actual, name)
	}
}
