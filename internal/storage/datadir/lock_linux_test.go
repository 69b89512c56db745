package datadir_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/tuvalo-exchange/tuvalo/internal/storage/datadir"
	"github.com/tuvalo-exchange/tuvalo/network"
)

func TestRefusedOpenKeepsTheTimeOfTheLockFile(t *testing.T) {
	for holder, lockType := range map[string]int16{"a node": unix.F_WRLCK, "store verify": unix.F_RDLCK} {
		path, lockedAt := t.TempDir(), time.Unix(1, 0)
		lock, err := os.Create(filepath.Join(path, "tuvalo.lock"))
		require.NoError(t, err)
		require.NoError(t, os.Chtimes(lock.Name(), lockedAt, lockedAt))
		// The lock of an open file description conflicts like that of another process.
		require.NoError(t, unix.FcntlFlock(lock.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: lockType}))

		_, err = datadir.Open(vfs.Default, path, network.Hash{1}, network.RoleKeyper, network.Identity{1})
		require.ErrorIs(t, err, datadir.ErrLocked, holder)
		info, err := lock.Stat()
		require.NoError(t, err)
		require.Equal(t, lockedAt, info.ModTime(), holder)
		require.NoError(t, lock.Close())
	}
}
