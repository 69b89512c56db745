package repair

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidlog"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidlog/bidlogtest"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidtree"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/segment"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/roundset"
	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

// singleReplicaGroup omits the other gateways from the group, although the mesh reaches them.
type singleReplicaGroup struct{ *testMember }

func (g singleReplicaGroup) ListReplicas() []network.Identity { return g.testMember.ListReplicas()[:1] }

// newRecoveredGroup is a later generation than that of newTestGroup. It has one other bid in each round, and a larger archive segment.
func newRecoveredGroup(t *testing.T) *testGroup {
	g := &testGroup{Cluster: bidlogtest.NewCluster(t), t: t, sets: map[network.Round]proof.BidSet{}}
	loss, err := bidlog.Loss{Generation: 1, UncertainRounds: roundset.New(1, settledRoundCount)}.Encode()
	require.NoError(t, err)
	_, err = g.Leader.Propose(t.Context(), loss)
	require.NoError(t, err)
	trader := g.EnrollTrader("trader", 0)
	for round := network.Round(1); round <= settledRoundCount; round++ {
		submission := g.SealMany(g.NewSealer(round).Encapsulate(trader), 1)[0]
		g.Submit(submission)
		g.sets[round] = proof.ComputeBidSet(round, []network.Hash{submission.Hash})
	}
	g.CloseRounds(settledRoundCount, settledRoundCount)
	_, err = bidtree.NewCache(g.Leader.Log).SettleNext(t.Context())
	require.NoError(t, err)
	for round := network.Round(1); round <= settledRoundCount; round++ {
		g.attestRound(round)
	}
	return g
}

func TestSecondRecoveryCopiesNoRoundOfASupersededGeneration(t *testing.T) {
	superseded, g := newTestGroup(t, 0), newRecoveredGroup(t)
	superseded.addMembers(1)
	g.addMembers(1)
	g.connectMember(superseded.members[0].Replica)
	survivor, removed := g.members[0], g.members[1]
	survivor.service.group = singleReplicaGroup{survivor}
	survivor.requireBidSets()

	require.NoError(t, survivor.Directory.RemoveFile(archiveID.String()))
	for round := range g.sets {
		require.NoError(t, survivor.Directory.RemoveFile(segment.GetBidsID(round).String()))
	}
	require.NoError(t, survivor.History.ScrubHistory(t.Context()))
	require.ErrorIs(t, survivor.repairArchive(), segment.ErrNoCopy)
	survivor.service.AddExtraSources([]network.Identity{removed.service.config.Self})
	lost, err := survivor.service.FindLostOrUnreadable(t.Context(), false)
	require.NoError(t, err)

	var changedRounds []network.Round
	for round, served := range g.sets {
		if lost.Bids.Union(lost.Archive).Contains(round) {
			continue
		}
		actual, err := survivor.History.ReadBidSet(t.Context(), round)
		require.NoError(t, err)
		if actual != served {
			require.Equal(t, superseded.sets[round], actual)
			changedRounds = append(changedRounds, round)
		}
	}
	require.Empty(t, changedRounds)
}
