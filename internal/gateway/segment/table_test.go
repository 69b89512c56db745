package segment

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestReadThatRacesWithTheBackfillIsNotDamage(t *testing.T) {
	peer, s := openStore(t, vfs.NewMem()), openStore(t, vfs.NewMem())
	require.NoError(t, appendBids(peer, 0, 3))
	require.NoError(t, s.Load(peer.view))
	connectStore(s, new(int), peer)
	id := ID{Kind: KindBids, Round: testRound}
	require.True(t, s.GetMissing().Contains(id))

	require.NoError(t, s.retryAfterRepair(t.Context(), id, func() error {
		err := s.verifySegment(id, s.GetExtent(id), nil)
		if err != nil {
			require.NoError(t, s.fetcher(t.Context(), id)) // The backfill completes the segment before the read returns.
		}
		return err
	}))
	require.Zero(t, s.GetDamageCount())
	requireBidCount(t, s, 3)
}
