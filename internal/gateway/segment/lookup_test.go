package segment

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/gateway/segment/idindex"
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

// A recovery from an older backup retains rounds again whose entries the index has dropped.
func TestRoundThatIsRetainedAgainIsIndexedAgain(t *testing.T) {
	for name, isRestarted := range map[string]bool{"running gateway": false, "index is newer than the restored state": true} {
		t.Run(name, func(t *testing.T) {
			disk := faultfs.NewCrashFS(1)
			s, names := openStore(t, disk), []BidName{{ID: makeBid(0).ID}}
			require.NoError(t, appendBids(s, 0, 1))
			require.NoError(t, s.FinalizeRound(proof.BidSet{Round: testRound, BidCount: 1}))
			require.NoError(t, s.Sync())
			backup := s.view
			s.Expire(testRound)
			require.NoError(t, s.index.flushIDs())
			require.NoError(t, s.index.compactIDs(t.Context()))
			locations, err := s.index.ids.Find(idindex.ComputeKey(names[0].Trader, names[0].ID))
			require.NoError(t, err)
			require.Empty(t, locations)

			if isRestarted {
				s = openStore(t, disk.LosePowerKeeping(0))
			}
			require.NoError(t, s.Load(backup))
			_, err = s.index.FindBids(t.Context(), names)
			require.ErrorIs(t, err, ErrIncomplete)
			require.Empty(t, s.index.getIndexedRounds(), "a salvage must not take the round for empty")

			require.NoError(t, s.index.IndexRounds(t.Context()))
			require.NoError(t, s.index.flushIDs())
			require.NoError(t, s.index.compactIDs(t.Context()))
			findings, err := s.index.FindBids(t.Context(), names)
			require.NoError(t, err)
			require.EqualValues(t, testRound, findings.Records[0].Round)
		})
	}
}
