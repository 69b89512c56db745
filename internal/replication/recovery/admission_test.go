package recovery

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/replication/raftlog"
)

// In every script replica 1 of five has been restored to term 2, and the group has reached term 5.
const (
	groupTerm = 5
	// The clock is at 0, so the fence skips the minimum.
	fenceTerm = groupTerm + clockTermStride + 2
)

var (
	restoredLast = raftlog.Position{Term: 2, Index: 10}
	groupLast    = raftlog.Position{Term: groupTerm, Index: 50}
)

// newView returns a view with peerCount verified peers and no leader, after the fence delay.
func newView(peerCount int) admissionView {
	view := admissionView{
		RaftID: 1, Term: 2, Horizon: 2, Last: restoredLast, Uptime: fenceDelay, Now: time.UnixMicro(0),
		Memberships: [][]voterView{{{RaftID: 1}, {RaftID: 2}, {RaftID: 3}, {RaftID: 4}, {RaftID: 5}}},
	}
	for index := range peerCount {
		view.Peers = append(view.Peers, peerView{
			RaftID: uint64(index + 2), Term: groupTerm, DurableTerm: groupTerm, Horizon: groupTerm, Last: groupLast,
			IsVerified: true, KnowsPromotion: true,
		})
	}
	return view
}

func newViewWithLeader(peerCount int) admissionView {
	view := newView(peerCount)
	view.Peers[0].ClaimsLeadership, view.Peers[0].Leader = true, &leaderReport{CommitIndex: 48}
	return view
}

func advanceToFence(peers []peerView) {
	for index := range peers {
		peers[index].Term, peers[index].DurableTerm, peers[index].Horizon = fenceTerm, fenceTerm, fenceTerm
	}
}

func TestAdmissionWithLeader(t *testing.T) {
	machine, view := newAdmission(false), newViewWithLeader(3)
	require.False(t, machine.mayVote(groupTerm+1, groupLast))

	require.Equal(t, Decision{Term: groupTerm}, machine.step(view))
	require.True(t, machine.IsAdmitted())
	require.False(t, machine.IsVerified())
	require.Zero(t, machine.GetRequestedFenceTerm(), "an ordinary restart must cause no election")
	require.True(t, machine.mayVote(groupTerm+1, groupLast))
	require.False(t, machine.mayVote(groupTerm+1, raftlog.Position{Term: groupTerm, Index: groupLast.Index - 1}))
	require.False(t, machine.hasCaughtUp(47))
	require.True(t, machine.hasCaughtUp(48))

	view.Term, view.Last, view.HasLeader = groupTerm, groupLast, true
	machine.step(view)
	require.True(t, machine.IsVerified())
}

// The replica may have elected the leader. Raft, whose stored vote is gone, would grant a rival's request.
func TestNoSecondVoteInLeadersTerm(t *testing.T) {
	machine, view := newAdmission(false), newViewWithLeader(3)
	machine.step(view)
	require.True(t, machine.IsAdmitted())
	require.False(t, machine.mayVote(groupTerm, groupLast))

	view.Last = groupLast
	machine.step(view)
	require.True(t, machine.IsVerified())
	require.False(t, machine.mayVote(groupTerm, groupLast), "a complete log does not restore the vote")
}

func TestLeaderAloneDoesNotAdmit(t *testing.T) {
	for name, change := range map[string]func(*admissionView){
		"two peers":                    func(view *admissionView) { view.Peers = view.Peers[:2] },
		"unverified peer":              func(view *admissionView) { view.Peers[1].IsVerified = false },
		"peer with a new Raft ID":      func(view *admissionView) { view.Peers[1].RaftID = 99 },
		"pre-vote for a later term":    func(view *admissionView) { view.Peers[1].Horizon++ },
		"leader that is handing over":  func(view *admissionView) { view.Peers[0].Horizon++ },
		"leader without its own entry": func(view *admissionView) { view.Peers[0].Leader = nil },
		"pending membership without enough peers": func(view *admissionView) {
			view.Memberships = append(view.Memberships, []voterView{{RaftID: 1}, {RaftID: 2}, {RaftID: 3}, {RaftID: 5}, {RaftID: 6}})
		},
	} {
		t.Run(name, func(t *testing.T) {
			machine, view := newAdmission(false), newViewWithLeader(3)
			change(&view)
			machine.step(view)
			require.False(t, machine.IsAdmitted())
		})
	}
}

func TestAdmissionWithFence(t *testing.T) {
	machine, view := newAdmission(false), newView(3)
	tail := raftlog.Position{Term: groupTerm, Index: 60}
	view.Uptime, view.Peers[2].Last = 0, tail
	machine.step(view)
	require.Zero(t, machine.GetRequestedFenceTerm(), "the missing voter may be the leader")

	view.Uptime = fenceDelay
	require.Equal(t, Decision{Term: fenceTerm}, machine.step(view))

	advanceToFence(view.Peers)
	view.Peers[0].DurableTerm = groupTerm
	machine.step(view)
	require.False(t, machine.IsAdmitted(), "a term that is not durable can be forgotten")
	require.EqualValues(t, fenceTerm, machine.GetRequestedFenceTerm(), "the fence must not follow the horizons")

	advanceToFence(view.Peers)
	machine.step(view)
	require.True(t, machine.mayVote(fenceTerm, tail))
	require.False(t, machine.mayVote(fenceTerm-1, tail))
	require.False(t, machine.mayVote(fenceTerm, groupLast))

	// The holder of the tail fails, and the fifth voter answers instead.
	view.Peers[2].RaftID, view.Peers[2].Last = 5, groupLast
	machine.step(view)
	require.True(t, machine.mayVote(fenceTerm, groupLast))
}

func TestGoneVotersEndTheWaitOnlyWithIntactMajority(t *testing.T) {
	for _, test := range []struct {
		peerCount, goneCount int
		isAdmitted           bool
	}{{2, 2, true}, {2, 1, false}, {1, 3, false}} {
		machine, view := newAdmission(false), newView(test.peerCount)
		for index := range test.goneCount {
			view.Memberships[0][4-index].IsGone = true
		}
		machine.step(view)
		advanceToFence(view.Peers)
		machine.step(view)
		require.Equal(t, test.isAdmitted, machine.IsAdmitted(), "%+v", test)
	}
}

func TestFloorOmitsPeerThatCannotCampaignOnlyWithAllAnswers(t *testing.T) {
	for peerCount, mayVote := range map[int]bool{3: false, 4: true} {
		machine, view := newAdmission(false), newView(peerCount)
		view.Peers[0].KnowsPromotion, view.Peers[0].Last.Index = false, 60
		machine.step(view)
		advanceToFence(view.Peers)
		machine.step(view)
		require.Equal(t, mayVote, machine.mayVote(fenceTerm, groupLast), "%d peers", peerCount)
	}
}

func TestRejoin(t *testing.T) {
	for name, test := range map[string]struct {
		isTrusted bool
		term      uint64
		report    leaderReport
		expected  RestartReason
	}{
		"acknowledged entry is missing":     {report: leaderReport{IsMatchMissing: true}, expected: RejoinRolledBack},
		"report of a deposed leader":        {term: 100, report: leaderReport{IsMatchMissing: true}},
		"removed, with the higher term":     {term: 100, report: leaderReport{IsRemoved: true}, expected: RejoinRemoved},
		"new Raft ID that is not yet added": {isTrusted: true, report: leaderReport{IsRemoved: true}},
	} {
		t.Run(name, func(t *testing.T) {
			machine, view := newAdmission(test.isTrusted), newViewWithLeader(3)
			view.Term, view.Peers[0].Leader = test.term, &test.report
			require.Equal(t, test.expected, machine.step(view).Restart)
			require.Equal(t, test.expected == "", machine.IsAdmitted())
		})
	}
}

func TestPeersFence(t *testing.T) {
	for name, test := range map[string]struct {
		change   func(*admissionView)
		expected uint64
	}{
		"no leader":             {func(*admissionView) {}, fenceTerm},
		"follower":              {func(view *admissionView) { view.HasLeader = true }, groupTerm},
		"a peer leads":          {func(view *admissionView) { view.Peers[1].ClaimsLeadership = true }, groupTerm},
		"leader, recent fence":  {func(view *admissionView) { view.HasLeader, view.IsLeader, view.Peers[0].FenceAge = true, true, 0 }, groupTerm},
		"leader, lasting fence": {func(view *admissionView) { view.HasLeader, view.IsLeader = true, true }, fenceTerm},
	} {
		t.Run(name, func(t *testing.T) {
			view := newView(2)
			view.Term, view.Peers[0].FenceTerm, view.Peers[0].FenceAge = groupTerm, fenceTerm, leaderFenceDelay
			test.change(&view)
			require.Equal(t, Decision{Term: test.expected}, newAdmission(true).step(view))
		})
	}
}
