package datadir_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/storage/datadir"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/datadir/datadirtest"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/framelog"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/faultfs"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// changeRecordedFiles creates, extends, renames and removes files, and updates the records after each step.
func changeRecordedFiles(t *testing.T, directory *datadir.Directory) {
	directory.StartSyncRecords()
	log, err := framelog.Open(directory, "shares", func(framelog.Stream, []byte) error { return nil })
	require.NoError(t, err)
	for _, step := range []func() error{
		func() error { return log.Commit(1, 1, []byte("first")) },
		func() error { return log.Commit(1, 2, make([]byte, 10_000)) },
		func() error { return directory.WriteFile("anchors/first", []byte("long payload")) },
		func() error { return directory.WriteFile("anchors/first", nil) },
		func() error { return directory.WriteFile("anchors/second", nil) },
		func() error { return directory.WriteFile("generations/table.0", []byte("first value")) },
		func() error { return directory.OverwriteFile("generations/table.0", []byte("other value")) },
		func() error { return directory.WriteFile("generations/table.0", []byte("a longer value")) },
		func() error { return log.Commit(2, 3, []byte("third")) },
		func() error { return log.Prune(2) },
		func() error {
			return directory.FS.Rename(directory.Join("anchors/first"), directory.Join("anchors/third"))
		},
		func() error { return directory.SyncDirectory("anchors") },
		func() error { return directory.RemoveFile("anchors/second") },
	} {
		require.NoError(t, errors.Join(step(), directory.WriteSyncRecords()))
	}
}

// The lock file of a file system in memory has no stable time, so this test reads the records of any.
func TestNoPowerLossMakesASyncRecordFalse(t *testing.T) {
	for seed := range uint64(10) {
		faultfs.LosePowerAtEveryWrite(seed, func(fileSystem vfs.FS) {
			changeRecordedFiles(t, datadirtest.Open(t, fileSystem))
		}, func(recovered vfs.FS) {
			require.NoError(t, datadirtest.Open(t, recovered).CheckAllSyncRecords())
		})
	}
}

func TestSyncRecordsOutlastARestartButNotAnotherVersion(t *testing.T) {
	path := t.TempDir()
	openDirectory := func() *datadir.Directory {
		directory, err := datadir.Open(vfs.Default, path, network.Hash{1}, network.RoleKeyper, network.Identity{1})
		require.NoError(t, err)
		return directory
	}
	directory := openDirectory()
	changeRecordedFiles(t, directory)
	require.NoError(t, directory.Close())
	directory = openDirectory()
	defer directory.Close()
	directory.StartSyncRecords()
	require.NoError(t, directory.WriteSyncRecords())

	require.NoError(t, os.Remove(filepath.Join(path, "anchors/third")))
	require.NoError(t, os.Remove(filepath.Join(path, "generations/table.0")))
	damage, err := datadir.VerifyStopRecord(directory)
	require.NoError(t, err)
	require.Equal(t, []datadir.Damage{{File: "anchors/third", Detail: "the file is missing"}, {File: "generations/table.0", Detail: "the file is missing"}}, damage)

	require.NoError(t, os.Chtimes(filepath.Join(path, "tuvalo.lock"), time.Time{}, time.Unix(1, 0)))
	damage, err = datadir.VerifyStopRecord(directory)
	require.NoError(t, err)
	require.Empty(t, damage)
}

func TestDirectoryWithoutABindingIsRefusedForAnotherNode(t *testing.T) {
	fileSystem := vfs.NewMem()
	openAs := func(self byte) (*datadir.Directory, error) {
		return datadir.Open(fileSystem, "/data", network.Hash{1}, network.RoleGateway, network.Identity{self})
	}
	directory, err := openAs(1)
	require.NoError(t, err)
	require.NoError(t, errors.Join(directory.WriteFile("history/inventory", nil), directory.WriteFile("anchors/first", []byte("payload")),
		directory.RemoveFile("tuvalo.binding"), directory.RemoveFile("tuvalo.binding.copy"), directory.Close()))
	_, err = openAs(2)
	require.ErrorIs(t, err, datadir.ErrWrongOwner)
	directory, err = openAs(1)
	require.NoError(t, err)
	require.NoError(t, directory.Close())
}
