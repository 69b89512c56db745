package bidlog_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidlog"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidlog/bidlogtest"
)

// After a repair has loaded an older state, the store lists the round without its later bids, and without an error.
func TestReadFailsIfARepairLoadsAnOlderStateMeanwhile(t *testing.T) {
	const round = 5
	cluster := bidlogtest.NewCluster(t)
	submissions := cluster.SealMany(cluster.NewSealer(round).Encapsulate(cluster.EnrollTrader("trader", 100)), 2)
	cluster.Submit(submissions[0])
	older, repaired := cluster.AddReplica(), cluster.AddReplica()
	older.CatchUp()
	cluster.Submit(submissions[1])
	repaired.CatchUp()

	repaired.AfterView = func() { repaired.InstallSnapshot(older) }
	bidCount := 0
	err := repaired.ScanHeaders(round, 0, func(*bidlog.Header) bool { bidCount++; return true })
	require.ErrorIs(t, err, bidlog.ErrStateReplaced, "the read has listed %d of 2 bids", bidCount)
}
