package admission

import (
	"slices"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidlog"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidlog/bidlogtest"
)

func TestOvertakenBidsDoNotEnterTheLogBeyondTheTradersRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const bidsPerSecond, bidCount = 2, 40
		cluster := bidlogtest.NewCluster(t)
		bids := sealSession(cluster, bidCount+1, bidsPerSecond)
		admitter, replica, _ := newAdmitter(t, cluster)
		require.Equal(t, []bidlog.Verdict{stored}, submitOrdered(t, admitter, bids[0]))
		replica.CatchUp()
		follower := cluster.AddReplica()
		follower.CatchUp()
		for _, submission := range bids[1:bidCount] {
			submission.Position = bids[0].Position
			require.Equal(t, []bidlog.Verdict{bidlog.VerdictOvertaken}, submitOrdered(t, admitter, submission))
		}
		require.Empty(t, follower.ListUnappliedCommands())

		// Anyone can replay a bid with an overtaken position, so those have not used the budget.
		bids[bidCount].Position.Predecessor = 1
		require.Equal(t, []bidlog.Verdict{bidlog.VerdictDuplicate, stored}, submitOrdered(t, admitter, bids[0], bids[bidCount]))
	})
}

func TestBidThatLosesToAConcurrentOneOfItsTraderPays(t *testing.T) {
	for _, verdict := range []bidlog.Verdict{bidlog.VerdictOvertaken, bidlog.VerdictIDConflict} {
		synctest.Test(t, func(t *testing.T) {
			const bidsPerSecond = 4
			cluster := bidlogtest.NewCluster(t)
			bids := sealSession(cluster, bidsPerSecond+1, bidsPerSecond)
			encapsulation := cluster.NewSealer(sessionRound).Encapsulate(cluster.DeriveKey("trader"))
			for i := 1; i < bidsPerSecond; i++ {
				if bids[i].Position = bids[0].Position; verdict == bidlog.VerdictIDConflict {
					bids[i] = cluster.Seal(encapsulation, bids[0].Sealed.ID, []byte{byte(i)})
				}
			}
			bids[bidsPerSecond].Position.Predecessor = 1
			admitter, _, _ := newAdmitter(t, cluster)
			expected := append([]bidlog.Verdict{stored}, slices.Repeat([]bidlog.Verdict{verdict}, bidsPerSecond-1)...)
			require.Equal(t, expected, submitOrdered(t, admitter, bids[:bidsPerSecond]...))
			require.Equal(t, []bidlog.Verdict{bidlog.VerdictRateLimited}, submitOrdered(t, admitter, bids[bidsPerSecond]))
		})
	}
}
