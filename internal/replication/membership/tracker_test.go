package membership

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

func TestTrackerForgetsAChangeThatALaterLeaderReplaces(t *testing.T) {
	member := &peerpb.ReplicationMember{RaftId: 1, Identity: make([]byte, len(network.Identity{}))}
	first := NewSuccessor(nil, raftpb.ConfChangeAddLearnerNode, member)
	change := NewConfChange(raftpb.ConfChangeAddNode, member, NewSuccessor(first, raftpb.ConfChangeAddNode, member))
	promotion := &raftpb.Entry{Index: new(uint64(5)), Type: raftpb.EntryConfChange.Enum(), Data: peerpb.MustMarshal(change)}
	var tracker Tracker
	tracker.Restore(first)
	tracker.RecordAppend([]*raftpb.Entry{promotion})
	tracker.RecordAppend([]*raftpb.Entry{{Index: new(uint64(6))}})
	require.True(t, IsVoter(tracker.GetPending(), 1))
	require.False(t, tracker.IsVoter(1))
	tracker.RecordAppend([]*raftpb.Entry{{Index: new(uint64(5))}})
	require.Nil(t, tracker.GetPending())

	tracker.RecordAppend([]*raftpb.Entry{promotion})
	require.NotNil(t, tracker.ApplyEntry(promotion))
	require.True(t, tracker.IsVoter(1))
	require.Nil(t, tracker.GetPending())
	require.Nil(t, tracker.ApplyEntry(promotion), "Raft must not get a change that its configuration already has")
}

func TestQuorumSizeAgreesWithRaft(t *testing.T) {
	voters := []int{0, 1, 2, 3, 4, 5, 6}
	for voterCount := range len(voters) + 1 {
		for includedCount := range voterCount + 1 {
			actual := HasQuorum(voters[:voterCount], func(voter int) bool { return voter < includedCount })
			require.Equal(t, includedCount >= GetQuorumSize(voterCount), actual, "%d of %d", includedCount, voterCount)
		}
	}
}
