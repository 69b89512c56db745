package admission

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidlog"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidlog/bidlogtest"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/knownbug"
)

func TestOvertakenBidsDoNotEnterTheLogBeyondTheTradersRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const bidsPerSecond, bidCount = 2, 40
		cluster := bidlogtest.NewCluster(t)
		bids := sealSession(cluster, bidCount, bidsPerSecond)
		admitter, _, _ := newAdmitter(t, cluster)
		require.Equal(t, []bidlog.Verdict{stored}, submitOrdered(t, admitter, bids[0]))
		follower := cluster.AddReplica()
		follower.CatchUp()
		for _, submission := range bids[1:] {
			submission.Position = bids[0].Position
			require.NotEqual(t, []bidlog.Verdict{stored}, submitOrdered(t, admitter, submission))
		}
		knownbug.ExpectFailure(t, "a bid that the log refuses as overtaken is replicated and then refunded", func(t require.TestingT) {
			require.Less(t, len(follower.ListUnappliedCommands()), bidCount/2)
		})
	})
}

func TestLookupFindsABidWhoseIDWasReusedWhileItsRoundWasLost(t *testing.T) {
	cluster := bidlogtest.NewCluster(t)
	trader, id := cluster.EnrollTrader("trader", 0), bid.NewID()
	lost, added := cluster.Seal(cluster.NewSealer(9).Encapsulate(trader), id, nil), cluster.Seal(cluster.NewSealer(50).Encapsulate(trader), id, nil)
	cluster.Submit(lost)
	admitter, replica, _ := newAdmitter(t, cluster)
	replica.InstallSnapshot(cluster.Leader)
	require.NoError(t, replica.History.GetIndex().IndexLostRounds(t.Context(), replica.History.GetMissing().Bids, nil))
	requireVerdicts(t, admitter, getBytes(added), stored)
	replica.CatchUp()
	replica.Backfill(cluster.Leader)

	_, err := replica.LookupBid(t.Context(), lost.Sealed.Trader, id)
	knownbug.ExpectFailure(t, "the ID of a bid in a lost round is accepted again, and a lookup fails once both bids are stored", func(t require.TestingT) {
		require.NoError(t, err)
	})
}
