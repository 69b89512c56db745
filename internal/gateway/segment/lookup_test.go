package segment

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/testing/faultfs"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

func TestCrashAfterManySmallRoundsLeavesFewToIndex(t *testing.T) {
	disk := faultfs.NewCrashFS(1)
	s := openStore(t, disk)
	require.NoError(t, appendBids(s, 0, 1))
	require.NoError(t, s.FinalizeRound(proof.BidSet{Round: testRound, BidCount: 1}))
	require.NoError(t, s.FinalizeRound(proof.BidSet{Round: 10_000}))
	require.NoError(t, s.index.flushIDsIfDue())
	require.NoError(t, s.Sync())

	recovered := openStore(t, disk.LosePowerKeeping(0))
	require.NoError(t, recovered.Load(s.view))
	findings, err := recovered.index.FindBids(t.Context(), []BidName{{ID: makeBid(0).ID}})
	require.NoError(t, err)
	require.EqualValues(t, testRound, findings.Records[0].Round)
}
