package idindex

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/storage/datadir"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/datadir/datadirtest"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/faultfs"
)

func FuzzReadManifest(f *testing.F) {
	f.Add(append([]byte{0, 0, 0, 1}, make([]byte, 48)...))
	f.Add([]byte{0xff, 0xff, 0xff, 0xff})
	f.Fuzz(func(t *testing.T, data []byte) {
		directory := datadirtest.Open(t, vfs.NewMem())
		require.NoError(t, directory.MakeDirectory(testSubdirectory))
		require.NoError(t, directory.WriteFile(Directory{directory, testSubdirectory}.getManifestName(), data))
		index, _ := openIndex(t, directory)
		require.Equal(t, len(index.runs) > 0, index.HasDamage(), "no listed run has a file")
	})
}

// A lookup in a damaged run returns the right location or reports the damage.
func FuzzDamagedRun(f *testing.F) {
	const entryCount = 2 * pageCapacity
	f.Add(uint16(2*pageSize+4), []byte{0xff}, uint16(3*pageSize))
	f.Add(uint16(0), []byte{}, uint16(pageSize+1))
	f.Fuzz(func(t *testing.T, offset uint16, patch []byte, fileSize uint16) {
		directory := datadirtest.Open(t, vfs.NewMem())
		index, _ := openIndex(t, directory)
		for number := range entryCount {
			index.Add(makeKey(number), Location{1, uint64(number)})
		}
		index.Freeze()
		require.NoError(t, index.Flush(nil))
		require.NoError(t, faultfs.RewriteFile(directory.FS, directory.Join(index.runs[0].getName(index.directory)), func(data []byte) []byte {
			copy(data[int(offset)%len(data):], patch)
			return data[:min(len(data), int(fileSize))]
		}))
		index, _ = openIndex(t, directory)
		for number := range entryCount {
			if locations, err := index.Find(makeKey(number)); err != nil {
				require.ErrorIs(t, err, datadir.ErrCorrupt)
			} else {
				require.Equal(t, []Location{{1, uint64(number)}}, locations)
			}
		}
	})
}
