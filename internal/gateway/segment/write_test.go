package segment

import (
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestBackgroundWritesDuringAppendsLoseNoBid(t *testing.T) {
	const bidsPerWrite = writeSize/testRecordSize + 1
	s := openStore(t, vfs.NewMem())
	require.NoError(t, appendBids(s, 0, bidsPerWrite))
	for end := 2 * bidsPerWrite; end <= 8*bidsPerWrite; end += bidsPerWrite {
		var writer sync.WaitGroup
		var writeErr error
		writer.Go(func() { writeErr = s.buffers.writeTails(writeSize) })
		require.NoError(t, appendBids(s, end-bidsPerWrite, end))
		requireBidCount(t, s, end)
		writer.Wait()
		require.NoError(t, writeErr)
		require.LessOrEqual(t, len(s.buffers.tails[testID].data), writeSize+bidsPerWrite*testRecordSize)
	}
}
