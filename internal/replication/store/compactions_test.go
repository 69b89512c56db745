package store

import (
	"errors"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

// createUncompactedState returns a file system whose database needs a compaction.
func createUncompactedState(t *testing.T) vfs.FS {
	fileSystem := vfs.NewMem()
	db, err := pebble.Open("state", &pebble.Options{FS: fileSystem, DisableAutomaticCompactions: true, FormatMajorVersion: pebble.FormatTableFormatV6})
	require.NoError(t, err)
	for range 8 {
		require.NoError(t, errors.Join(db.Set([]byte("key"), nil, nil), db.Flush()))
	}
	require.NoError(t, db.Close())
	return fileSystem
}

// A compaction that outlives a failed Open panics on the closed file cache.
func TestFailedOpenLeavesNoCompactionRunning(t *testing.T) {
	errDisk := errors.New("disk failed")
	for range 50 {
		fileSystem := errorfs.Wrap(createUncompactedState(t), errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpCreate && strings.HasSuffix(operation.Path, ".dbtmp") {
				return errDisk
			}
			return nil
		}))
		if _, err := openState("state", 0, &pebble.Options{FS: fileSystem}, NoHistory{}, slog.New(slog.DiscardHandler)); !errors.Is(err, errDisk) {
			t.Fatalf("error %v, expected %v", err, errDisk)
		}
	}
}

func TestDeferredCompactionRunsWithoutAWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		state, err := openState("state", 0, &pebble.Options{FS: createUncompactedState(t)}, NoHistory{}, slog.New(slog.DiscardHandler))
		require.NoError(t, err)
		synctest.Wait()
		if count := state.db.Metrics().Levels[0].TablesCount; count != 0 {
			t.Errorf("level 0 has %d tables, expected 0", count)
		}
		require.NoError(t, state.Close())
	})
}

// Pebble repeats a failed flush at once, for as long as the database is open.
func TestFailedFlushIsNotRepeatedWithoutADelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		options := &pebble.Options{FS: vfs.NewMem()}
		state, err := openState("state", 0, options, NoHistory{}, slog.New(slog.DiscardHandler))
		require.NoError(t, err)
		defer state.Close()
		errDisk, startedAt := errors.New("disk failed"), time.Now()
		state.recordFailure(errDisk)
		_, err = options.FS.Create("state/000100.sst", vfs.WriteCategoryUnspecified)
		require.ErrorIs(t, err, errDisk)
		require.GreaterOrEqual(t, time.Since(startedAt), pebbleRetryDelay)
	})
}
