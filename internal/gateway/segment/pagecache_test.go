package segment

import (
	"context"
	"errors"
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/storage/datadir"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/faultfs"
)

func openStoreWithPageCache(t *testing.T) (*Store, *faultfs.PageCacheFS) {
	disk := faultfs.NewPageCacheFS(vfs.NewMem(), testID.String())
	return openStore(t, disk), disk
}

func TestEveryUnreadableBlockIsRepairedInPlace(t *testing.T) {
	const bidCount = 30
	for offset := int64(0); offset < int64(bidCount*testRecordSize); offset += datadir.BlockSize {
		for _, laterCount := range []int{0, 20} {
			t.Run(fmt.Sprintf("offset %d, %d later bids", offset, laterCount), func(t *testing.T) {
				s, disk := openStoreWithPageCache(t)
				peer := openStore(t, vfs.NewMem())
				require.NoError(t, appendBids(peer, 0, bidCount+laterCount))
				require.NoError(t, appendBids(s, 0, bidCount))
				require.NoError(t, s.Sync())

				disk.BreakBlock(offset)
				require.NoError(t, appendBids(s, bidCount, bidCount+laterCount))
				require.NoError(t, s.Sync())
				connectStore(s, new(int), peer)
				requireBidCount(t, s, bidCount+laterCount)
				require.NoError(t, s.Sync())
				require.True(t, s.GetInventory().FindMissing(peer.view).IsEmpty())
			})
		}
	}
}

func TestInventoryClaimsNothingThatAFailedFsyncLeftInThePageCache(t *testing.T) {
	failed, disk := openStoreWithPageCache(t)
	peer := openStore(t, vfs.NewMem())
	require.NoError(t, appendBids(peer, 0, 3))
	require.NoError(t, failed.Load(peer.view))
	connectStore(failed, new(int), peer)
	requireBidCount(t, failed, 3)
	disk.FailWriteback()
	require.Error(t, failed.Sync())
	require.NoError(t, failed.directory.Close())

	restarted := openStore(t, disk)
	require.NoError(t, restarted.Load(peer.view))
	require.NoError(t, restarted.Repair(t.Context(), testID, nil))
	require.NoError(t, restarted.Sync())
	require.True(t, restarted.GetInventory().FindMissing(peer.view).IsEmpty())
	require.True(t, disk.IsDurable())
}

func TestFailedWritebackBeforeTheSyncIsNoticed(t *testing.T) {
	s, disk := openStoreWithPageCache(t)
	require.NoError(t, appendBids(s, 0, writeSize/testRecordSize+1))
	require.NoError(t, s.buffers.writeTails(writeSize))
	disk.FailWriteback()
	require.Error(t, s.Sync())
	require.True(t, s.GetInventory().FindMissing(s.view).Contains(testID))
}

// The blocks share a folio, so each buffered read of either file fails.
func TestUnreadableBlocksOfOneFolioAreRepairedFromEachOther(t *testing.T) {
	const bidCount = 1000
	var stores []*Store
	for _, offset := range []int64{100 << 10, 400 << 10} {
		s, disk := openStoreWithPageCache(t)
		require.NoError(t, appendBids(s, 0, bidCount))
		require.NoError(t, s.Sync())
		disk.BreakBlock(offset)
		stores = append(stores, s)
	}
	for _, s := range stores {
		connectStore(s, new(int), stores...)
		requireBidCount(t, s, bidCount)
	}
}

func TestWriteErasesOnlyTheUnreadableOneOfItsEdgeBlocks(t *testing.T) {
	s, disk := openStoreWithPageCache(t)
	require.NoError(t, appendBids(s, 0, 30))
	require.NoError(t, s.Sync())
	data, err := s.ReadChunk(testID, uint64(testRecordSize), 8*testRecordSize)
	require.NoError(t, err)
	disk.BreakBlock(datadir.BlockSize)
	require.NoError(t, s.writeRange(testID, uint64(testRecordSize), data))
	data, err = s.ReadChunk(testID, 0, MaxChunkSize)
	require.NoError(t, err)
	require.Len(t, data, 9*testRecordSize)
}

// The kernel cannot append to a block without reading it. No peer has the earlier bids of that block.
func TestAppendDuringAReadErrorErasesNoBid(t *testing.T) {
	s, disk := openStoreWithPageCache(t)
	require.NoError(t, appendBids(s, 0, 10))
	require.NoError(t, s.Sync())
	disk.BreakBlock(int64(10 * testRecordSize))
	require.NoError(t, appendBids(s, 10, 20))
	require.NoError(t, s.Close())
	require.NoError(t, s.directory.Close())

	disk.HealBlocks()
	restarted := openStore(t, disk)
	require.NoError(t, restarted.Load(s.view))
	require.NoError(t, restarted.RemoveExpired(t.Context()))
	require.NoError(t, restarted.Repair(t.Context(), testID, fetchNothing))
	requireBidCount(t, restarted, 20)
	require.NoError(t, restarted.Sync())
	require.NoError(t, restarted.RemoveExpired(t.Context()))
	names, err := restarted.directory.ListFiles("history/unreadable")
	require.NoError(t, err)
	require.Empty(t, names)
}

func fetchNothing(context.Context, uint64, int) ([]byte, error) { return nil, errors.New("no copy") }
