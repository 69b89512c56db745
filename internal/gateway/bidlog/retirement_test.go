package bidlog_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidlog"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidlog/bidlogtest"
)

func TestBidThatCommitsAfterTheRetirementIsRefused(t *testing.T) {
	cluster := bidlogtest.NewCluster(t)
	bids := cluster.SealMany(cluster.NewSealer(5).Encapsulate(cluster.EnrollTrader("trader", 0)), 2)
	setRetirement := func(rosterVersion uint64, isRetiring bool) {
		retirement := bidlog.Retirement{RosterVersion: rosterVersion, IsRetiring: isRetiring}
		require.NoError(t, cluster.Leader.SetRetirement(t.Context(), retirement))
	}
	requireVerdicts(t, cluster.Submit(bids[0]), bidlog.VerdictStored)
	setRetirement(3, true)
	setRetirement(2, false) // A gateway with a stale roster resumes nothing.
	cluster.Leader.Restart()
	requireVerdicts(t, cluster.Submit(bids...), bidlog.VerdictDuplicate, bidlog.VerdictMarketRetiring)
	setRetirement(4, false)
	requireVerdicts(t, cluster.Submit(bids[1]), bidlog.VerdictStored)
}
