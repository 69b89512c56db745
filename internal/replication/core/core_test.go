package core

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tuvalo-exchange/tuvalo/internal/replication/membership"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/raftlog"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/recovery"
	"github.com/tuvalo-exchange/tuvalo/network"
)

func TestProposalIsAnsweredOnlyOnceAMajorityHasSyncedIt(t *testing.T) {
	s := newScript(t)
	leader, followers := s.electLeader()
	follower := s.nodes[followers[0]]
	follower.isDiskHung, s.nodes[followers[1]].isDiskHung = true, true
	request := s.proposeCommand(leader)
	s.advanceTime(time.Second)
	require.Equal(t, leader.view.Last, follower.view.Last)
	require.Empty(t, leader.answers)

	s.runEvent(follower, func() { follower.isDiskHung = false })
	require.Equal(t, []Answer{{request, Response{Outcome: OutcomeDone}}}, leader.answers)
	require.Equal(t, request.index, leader.status.AppliedIndex)
}

func TestOnlyAProposalThatHasEnteredTheLogHasAnUnknownOutcome(t *testing.T) {
	s := newScript(t)
	leader, followers := s.electLeader()
	follower := s.nodes[followers[0]]
	refused := s.proposeCommand(follower)
	require.Equal(t, []Answer{{refused, Response{Outcome: OutcomeNotLeader}}}, follower.answers)

	s.nodes[followers[0]], s.nodes[followers[1]] = nil, nil
	appended := s.proposeCommand(leader)
	answers, _ := leader.Close()
	require.Equal(t, []Answer{{appended, Response{Outcome: OutcomeUnknown}}}, answers)
}

func TestHeartbeatResponsesOfAResumedFollowerCauseOneRead(t *testing.T) {
	const commandSize, responseCount = 16 << 10, 50
	s := newScript(t)
	leader, followers := s.electLeader()
	paused := s.nodes[followers[0]]
	s.nodes[followers[0]] = nil
	s.runEvent(leader, func() { leader.ReportUnreachable(paused.view.RaftID) })
	for range 2 * MaxMessageBytes / commandSize {
		s.runEvent(leader, func() { leader.Propose([]*Request{{Command: make([]byte, commandSize)}}) })
	}

	s.nodes[followers[0]], leader.log.readByteCount = paused, 0
	response := Envelope{From: paused.view.Self, Raft: &raftpb.Message{
		Type: raftpb.MsgHeartbeatResp.Enum(), From: new(paused.view.RaftID), To: new(leader.view.RaftID), Term: new(leader.view.Term),
	}}
	s.runEvent(leader, func() {
		leader.ReceiveEnvelopes(slices.Repeat([]Envelope{response}, responseCount))
		require.InDelta(t, MaxMessageBytes, leader.log.readByteCount, 2*commandSize)
	})
	require.Equal(t, leader.view.Last, paused.view.Last)
}

func TestRepeatedReadReturnsNoReplacedOrCompactedEntry(t *testing.T) {
	log := newScript(t).startNode(0, true, Input{}).log
	storage := &raftStorage{EntryLog: log}
	for term := uint64(2); term <= 3; term++ {
		var entries []*raftpb.Entry
		for index := uint64(2); index <= 4; index++ {
			entries = append(entries, &raftpb.Entry{Term: new(term), Index: new(index), Data: make([]byte, MaxMessageBytes/3)})
		}
		require.NoError(t, log.Append(log.GetMetadata(), entries))
		read, err := storage.Entries(2, 5, MaxMessageBytes)
		require.NoError(t, err)
		require.Len(t, read, 2)
		require.Equal(t, term, read[0].GetTerm())
	}
	log.Compact(2)
	_, err := storage.Entries(2, 5, MaxMessageBytes)
	require.ErrorIs(t, err, raft.ErrCompacted)
}

func TestRolledBackFollowerGivesUpItsRaftID(t *testing.T) {
	s := newScript(t)
	leader, followers := s.electLeader()
	s.proposeCommand(leader)
	term, restored := leader.status.Term, s.startNode(followers[0], false, Input{})
	s.advanceTime(time.Second)
	require.Equal(t, recovery.RejoinRolledBack, restored.restart.Restart)
	require.Equal(t, term, leader.status.Term, "the restart must cause no election")
}

func TestRestartedVotersElectOnlyAfterAFenceThatAllThreeHaveReached(t *testing.T) {
	s := newScript(t)
	first := s.startNode(0, false, Input{})
	s.startNode(1, false, Input{})
	s.advanceTime(5 * time.Second)
	require.False(t, first.status.Voting, "the absent voter may hold what either has forgotten")

	s.startNode(2, false, Input{})
	s.advanceTime(time.Second)
	require.True(t, first.status.CaughtUp)
	require.True(t, recovery.IsFenceBetween(1, first.status.Term))
}

func TestWitnessDecidesWhetherRestartedVotersResume(t *testing.T) {
	generation, laterEntry := membership.Generation{GroupID: 7}, raftlog.Position{Term: 2, Index: 9}
	for name, test := range map[string]struct {
		checkpoint               recovery.Checkpoint
		isPending, isFenceUnsent bool
		isCaughtUp               bool
		expectedRestart          recovery.RestartReason
	}{
		"current disks":    {checkpoint: recovery.Checkpoint{Generation: generation}, isCaughtUp: true},
		"unrecorded fence": {checkpoint: recovery.Checkpoint{Generation: generation}, isFenceUnsent: true},
		"no answer":        {isPending: true},
		"short logs":       {checkpoint: recovery.Checkpoint{Generation: generation, Committed: laterEntry}},
		"lost synced entry": {
			checkpoint:      recovery.Checkpoint{Generation: generation, Synced: map[string]raftlog.Position{network.Identity{}.String(): laterEntry}},
			expectedRestart: recovery.RejoinRolledBack,
		},
		"later generation": {
			checkpoint:      recovery.Checkpoint{Generation: membership.Generation{Number: 1, GroupID: 9}},
			expectedRestart: recovery.RestartInNewGeneration,
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScript(t)
			for index := range s.nodes {
				n := s.startNode(index, false, Input{Witness: recovery.Witness{IsRequired: true}, Record: recovery.WitnessRecord{IsPending: true}})
				n.input.Record = recovery.WitnessRecord{Checkpoint: test.checkpoint, IsPending: test.isPending}
			}
			s.advanceTime(time.Second)
			for _, n := range s.nodes {
				if !test.isFenceUnsent {
					n.input.Record.RecordedFenceTerm = n.GetCheckpoint().FenceTerm
				}
			}
			s.advanceTime(5 * time.Second)
			require.Equal(t, test.isCaughtUp, s.nodes[0].status.CaughtUp)
			require.Equal(t, test.expectedRestart, cmp.Or(s.nodes[0].restart, &Restart{}).Restart)
		})
	}
}
