package registry

import (
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/node"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/anchor"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/datadir"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/datadir/datadirtest"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/faultfs"
	"github.com/tuvalo-exchange/tuvalo/network"
)

var archivedMarketID = network.Hash{1}

func newTestArchive(t *testing.T) *copyArchive {
	return newCopyArchive(&node.Runtime{Data: datadirtest.Open(t, vfs.NewMem()), Log: slog.New(slog.DiscardHandler)})
}

func addTestCopy(archive *copyArchive, round network.Round) (copied anchor.Copy) {
	copied.Offer.Round = round
	archive.addCopy(archivedMarketID, copied)
	return copied
}

func TestDisplacedCopyIsArchivedOnce(t *testing.T) {
	t.Parallel()
	archive := newTestArchive(t)
	for range 2 { // A restart adds the saved copies again.
		copied := addTestCopy(archive, 7)
		archive.markDisplaced(copied)
		require.NoError(t, archive.writeDisplaced())
		archive = newCopyArchive(archive.runtime)
		require.Equal(t, []anchor.Copy{copied}, archive.listCopies(archivedMarketID, []uint64{7, 7, 8}))
		require.Empty(t, archive.listCopies(network.Hash{2}, []uint64{7}))
	}
}

func TestArchiveKeepsOnlyTheFilesOfRecentRounds(t *testing.T) {
	t.Parallel()
	archive := newTestArchive(t)
	for round := network.Round(1); round < 2*anchor.RecentRoundCount; round += archiveAge {
		addTestCopy(archive, round)
		addTestCopy(archive, round+1<<40)
		require.NoError(t, archive.writeFile(formatArchiveFileName(archivedMarketID, round+1<<40)))
		require.NoError(t, archive.updateFiles(round+archiveAge))
		oldest := round + archiveAge - min(round+archiveAge-1, anchor.RecentRoundCount)
		require.Len(t, archive.listCopies(archivedMarketID, []uint64{uint64(oldest)}), 1)
		names, err := archive.runtime.Data.ListFiles(AnchorSubdirectory)
		require.NoError(t, err)
		require.LessOrEqual(t, len(names), anchor.RecentRoundCount/archiveRoundCount+1)
	}
}

func TestStartRemovesOnlyDamagedArchiveFiles(t *testing.T) {
	t.Parallel()
	archive := newTestArchive(t)
	directory := archive.runtime.Data
	addTestCopy(archive, 1)
	intact := addTestCopy(archive, archiveRoundCount)
	require.NoError(t, archive.updateFiles(archiveRoundCount+archiveAge))
	require.NoError(t, faultfs.RewriteFile(directory.FS, directory.Join(formatArchiveFileName(archivedMarketID, 1)), func(data []byte) []byte { return data[1:] }))
	require.NoError(t, archive.removeDamagedFiles())
	require.Equal(t, []anchor.Copy{intact}, archive.listCopies(archivedMarketID, []uint64{1, archiveRoundCount}))
	damage, err := datadir.VerifyFiles(directory, AnchorSubdirectory)
	require.NoError(t, err)
	require.Empty(t, damage)
}
