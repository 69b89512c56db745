package quorum

import (
	"context"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/storage/datadir/datadirtest"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/faultfs"
)

func TestFailedWriteOfACallerIsNotConfirmedAndEndsTheStorage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := faultfs.NewCrashFS(1)
		opened, _, err := openStorage(datadirtest.Open(t, disk))
		require.NoError(t, err)
		ended := make(chan error, 1)
		go func() { ended <- opened.run(t.Context()) }()
		ctx, cancel := context.WithTimeout(t.Context(), CallTimeout)
		defer cancel()
		writeValue := func(sequence uint64) error {
			added := &entry{Group: testGroup[:], Name: "bits", Version: &version{Session: 1, Sequence: sequence}}
			return opened.waitDurable(ctx, opened.writeEntry(added), SyncedWithRelease)
		}
		require.NoError(t, writeValue(1))
		synctest.Wait()
		disk.SetHook(func(errorfs.Op) error { return syscall.EIO })
		require.ErrorIs(t, writeValue(2), context.DeadlineExceeded)
		require.ErrorIs(t, <-ended, syscall.EIO)
	})
}
