package segment

import (
	"encoding/binary"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/segment/idindex"
	"github.com/tuvalo-exchange/tuvalo/network"
)

func TestLookupsInOtherRoundsDoNotMakeEachReadHashALargeRound(t *testing.T) {
	const bidCount, otherRoundCount = 20_000, 2 * maxCachedTables
	var readCount atomic.Int64
	s := openStore(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileReadAt && strings.HasSuffix(operation.Path, testID.String()) {
			readCount.Add(1)
		}
		return nil
	})))
	require.NoError(t, appendBids(s, 0, bidCount))
	for offset := range otherRoundCount {
		data := slices.Clone(makeBid(bidCount + offset).Bytes())
		binary.BigEndian.PutUint64(data[1:], uint64(testRound+1+offset))
		sealed, err := bid.Parse(data)
		require.NoError(t, err)
		_, err = s.AppendBid(sealed, make([]byte, coordinateSize), time.Time{}, idindex.ComputeKey(sealed.Trader, sealed.ID))
		require.NoError(t, err)
	}
	require.NoError(t, s.Sync())
	requireBidCount(t, s, bidCount)

	for index := range uint64(5) {
		for offset := range network.Round(otherRoundCount) {
			hashes, err := s.ReadBidHashes(t.Context(), testRound+1+offset, 0)
			require.NoError(t, err)
			require.Len(t, hashes, 1)
		}
		readCount.Store(0)
		require.NoError(t, s.ReadBids(t.Context(), testRound, []uint64{index}, func(*Bid) {}))
		require.EqualValues(t, 1, readCount.Load(), "reads of the large round's file for one bid")
	}
}
