package bidstore

import (
	"maps"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/proof"
)

// A crash can leave a stored state that is older than the expiry of a deleted segment.
func TestSegmentThatExpiredBeforeACrashIsNotDamage(t *testing.T) {
	s := openStore(t, vfs.NewMem())
	require.NoError(t, appendBids(s, 0, 3))
	require.NoError(t, s.Settle(proof.BidSet{Round: testRound, BidCount: 3}))
	storedView := s.view
	storedView.Extents = maps.Clone(storedView.Extents)
	s.Expire(testRound)
	require.NoError(t, s.Sync())
	require.NoError(t, s.RemoveExpired(t.Context()))

	// The second crash comes before the replay has reached the expiry.
	for crashIndex := range 2 {
		var err error
		s, err = Open(s.directory, s.log)
		require.NoError(t, err)
		require.NoError(t, s.Load(storedView))
		_, err = countBids(s)
		require.ErrorIs(t, err, ErrIncomplete)
		require.Zero(t, s.GetDamageCount(), "crash %d", crashIndex)
		require.NoError(t, s.Sync())
	}
	s.Expire(testRound)
	require.True(t, s.GetMissing().IsEmpty())
}
