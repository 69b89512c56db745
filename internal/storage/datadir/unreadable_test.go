package datadir_test

import (
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/storage/datadir"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/datadir/datadirtest"
)

func TestReadFileAtStartOutlastsReadErrorsWithinOneTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var readableAt time.Time
		directory := datadirtest.Open(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileRead && time.Now().Before(readableAt) {
				return syscall.EIO
			}
			return nil
		})))
		require.NoError(t, directory.WriteFile("file", []byte("payload")))
		startedAt := time.Now()
		readableAt = startedAt.Add(5 * time.Second)
		payload, err := directory.ReadFileAtStart("file")
		require.NoError(t, err)
		require.Equal(t, "payload", string(payload))

		readableAt = startedAt.Add(time.Hour)
		for range 2 {
			_, err = directory.ReadFileAtStart("file")
			require.True(t, datadir.IsUnreadable(err) && datadir.IsLost(err))
		}
		require.Equal(t, 10*time.Second, time.Since(startedAt))
	})
}
