package segment

import (
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/testing/knownbug"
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

func TestDivergedRoundIsQuarantinedFromAVolumeOfItsOwn(t *testing.T) {
	s := openStore(t, bidsVolumeFS{vfs.NewMem()})
	require.NoError(t, appendBids(s, 0, 3))
	require.NoError(t, s.Sync())
	require.NoError(t, s.Load(View{}))
	err := s.QuarantineDivergedRounds(View{Sequence: 1, Fork: Fork{ID: 1}})
	knownbug.ExpectFailure(t, "after a recovery a gateway renames its rounds out of history/bids, and exits", func(t require.TestingT) { require.NoError(t, err) })
	require.ErrorIs(t, err, syscall.EXDEV)
}
