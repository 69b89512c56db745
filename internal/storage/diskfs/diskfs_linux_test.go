package diskfs

import (
	"os"
	"path/filepath"
	"runtime"
	"sync"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestSyncDataReturnsTheKernelsError(t *testing.T) {
	opened, err := FS.OpenReadWrite(os.DevNull, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	defer opened.Close()
	require.ErrorIs(t, opened.SyncData(), syscall.EINVAL)
}

// A collection scans the stacks of the goroutines that are in the call.
func TestSyncDataRunsBesideGarbageCollections(t *testing.T) {
	opened, err := FS.OpenReadWrite(filepath.Join(t.TempDir(), "file"), vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	defer opened.Close()
	var writers sync.WaitGroup
	defer writers.Wait()
	for range 8 {
		writers.Go(func() {
			for range 10 {
				_, err := opened.WriteAt([]byte{1}, 0)
				assert.NoError(t, err)
				assert.NoError(t, opened.SyncData())
				runtime.GC()
			}
		})
	}
}
