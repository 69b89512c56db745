package roundlog

import (
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/protocol/roundset"
)

func TestUnreadableRoundsReturnOnceTheyAreReadable(t *testing.T) {
	isFailing := false
	fileSystem := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileReadAt && isFailing {
			return syscall.EIO
		}
		return nil
	}))
	log := openTestLog(t, fileSystem)
	require.NoError(t, storeRounds(log, 1, 100))
	require.NoError(t, log.directory.Close())

	// Open drops the open segment, and a read the full ones. A new round then replaces the header.
	isFailing = true
	log = openTestLog(t, fileSystem)
	_, err := log.ReadRange(1, 100)
	require.NoError(t, err)
	require.NoError(t, storeRounds(log, 101, 101))
	require.NoError(t, log.RereadSegments())
	requireRanges(t, log.GetRanges(), roundset.Range{First: 101, Last: 101})

	isFailing = false
	require.NoError(t, log.RereadSegments())
	records, err := log.ReadRange(1, 101)
	require.NoError(t, err)
	require.Equal(t, makeRecords(1, 101), records)
	require.Empty(t, log.unreadable)
}
