package admission

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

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
