package segment

import (
	"errors"
	"os"
	"path"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/testing/faultfs"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// bidsVolumeFS has a mount point at history/bids.
type bidsVolumeFS struct{ vfs.FS }

func (f bidsVolumeFS) Rename(oldName, newName string) error {
	const mountPoint = DefaultRoot + "/bids/"
	if strings.Contains(oldName, mountPoint) != strings.Contains(newName, mountPoint) {
		return &os.LinkError{Op: "rename", Old: oldName, New: newName, Err: syscall.EXDEV}
	}
	return f.FS.Rename(oldName, newName)
}

func countQuarantinedRounds(t *testing.T, s *Store) (count int) {
	names, err := s.quarantine.listDirectories("")
	require.NoError(t, err)
	for _, name := range names {
		rounds, err := s.files.listRounds(name)
		require.NoError(t, err)
		count += len(rounds)
	}
	return count
}

func TestDivergedRoundOfAVolumeIsQuarantinedRestoredAndExpired(t *testing.T) {
	for name, open := range map[string]func(vfs.FS) *Store{
		"own file": func(disk vfs.FS) *Store { return openStore(t, disk) },
		"packed":   func(disk vfs.FS) *Store { return openPackedStore(t, disk) },
	} {
		disk, rebuilt := faultfs.NewCrashFS(1), View{Sequence: 1, Fork: Fork{ID: 1}}
		s := open(bidsVolumeFS{disk})
		require.NoError(t, errors.Join(appendBids(s, 0, 3), s.Sync()))
		view := View{Sequence: s.GetSequence(), Extents: map[ID]Extent{testID: s.GetExtent(testID)}}
		require.NoError(t, errors.Join(s.Load(View{}), s.QuarantineDivergedRounds(rebuilt), s.Sync()), name)

		disk = disk.LosePowerKeeping(0)
		s = openStore(t, bidsVolumeFS{disk})
		require.Equal(t, 1, countQuarantinedRounds(t, s), name)
		require.NoError(t, s.Load(view), name)

		s = openStore(t, bidsVolumeFS{disk.LosePowerKeeping(0)})
		require.Zero(t, countQuarantinedRounds(t, s), name)
		require.NoError(t, errors.Join(s.Load(view), s.Repair(t.Context(), testID, nil)), name)
		requireBidCount(t, s, 3)

		require.NoError(t, errors.Join(s.Sync(), s.Load(View{}), s.QuarantineDivergedRounds(rebuilt)), name)
		require.Equal(t, 1, countQuarantinedRounds(t, s), name)
		s.quarantine.removeRounds(func(network.Round) bool { return true })
		require.Zero(t, countQuarantinedRounds(t, s), name)
	}
}

func TestRestorationToAVolumeKeepsAnUnreadableFile(t *testing.T) {
	name := path.Join(DefaultRoot, "superseded-0000000000000001"+formatForkSuffix(0), formatRound(testRound))
	disk := faultfs.NewPageCacheFS(vfs.NewMem(), name)
	s := openStore(t, bidsVolumeFS{disk})
	require.NoError(t, errors.Join(appendBids(s, 0, 3), s.Sync(), s.directory.MakeDirectory(path.Dir(name))))
	readErr, err := s.files.copyRound(testID, path.Dir(name))
	require.NoError(t, errors.Join(readErr, err))
	disk.BreakBlock(0)

	require.NoError(t, s.Load(s.view))
	require.Equal(t, 1, countQuarantinedRounds(t, s))
	restorable, err := s.quarantine.listDirectories(formatForkSuffix(0))
	require.NoError(t, err)
	require.Empty(t, restorable)
}

func TestAppendToAVolumeDuringAReadErrorErasesNoBid(t *testing.T) {
	disk := faultfs.NewPageCacheFS(vfs.NewMem(), testID.String())
	s := openStore(t, bidsVolumeFS{disk})
	require.NoError(t, errors.Join(appendBids(s, 0, 10), s.Sync()))
	disk.BreakBlock(int64(10 * testRecordSize))
	require.NoError(t, errors.Join(appendBids(s, 10, 20), s.Close(), s.directory.Close()))

	disk.HealBlocks()
	restarted := openStore(t, bidsVolumeFS{disk})
	require.NoError(t, errors.Join(restarted.Load(s.view), restarted.Repair(t.Context(), testID, fetchNothing)))
	requireBidCount(t, restarted, 20)
	require.NoError(t, errors.Join(restarted.Sync(), restarted.RemoveExpired(t.Context())))
	names, err := restarted.directory.ListFiles("history/bids/set-aside/unreadable")
	require.NoError(t, err)
	require.Empty(t, names)
}
