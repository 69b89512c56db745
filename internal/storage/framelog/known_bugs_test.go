package framelog

import (
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/storage/datadir/datadirtest"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/faultfs"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/knownbug"
)

// A registry node opens such logs before it ticks, and waits for space if that fails.
func TestOpenNeedsNoSpaceOnACopyOnWriteFileSystem(t *testing.T) {
	fileSystem := faultfs.NewCrashFS(1)
	disk := faultfs.NewQuotaFS(fileSystem)
	log, _ := openTestLog(t, datadirtest.Open(t, disk))
	require.NoError(t, log.Commit(0, 1, []byte("a")))
	disk.SetFree(0, 0)
	require.ErrorIs(t, log.Commit(0, 1, []byte("b")), syscall.EDQUOT)
	require.NoError(t, log.directory.Close())

	directory := datadirtest.Open(t, disk)
	fileSystem.SetHook(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileWrite || operation.Kind == errorfs.OpFileWriteAt {
			return syscall.ENOSPC
		}
		return nil
	})
	_, err := Open(directory, "log", func(Stream, []byte) error { return nil })
	knownbug.ExpectFailure(t, "Open rewrites the last frame, which needs space on a copy-on-write file system", func(t require.TestingT) { require.NoError(t, err) })
	require.ErrorIs(t, err, syscall.ENOSPC)
}
