package segment

import (
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/testing/faultfs"
)

func TestSalvageDistrustsTheArchiveOnlyIfBothDivergenceFilesAreDamaged(t *testing.T) {
	s := openStore(t, vfs.NewMem())
	require.NoError(t, s.AppendArchive(1, RecordAnchor, nil))
	require.NoError(t, s.Sync())
	require.NoError(t, s.divergence.save(divergence{}))
	isDistrustedAfterDamage := func(names ...string) bool {
		for _, name := range names {
			require.NoError(t, faultfs.RewriteFile(s.directory.FS, s.directory.Join(s.files.getName(name)), func(data []byte) []byte {
				return slices.Repeat([]byte{0xff}, len(data))
			}))
		}
		reopened, err := Open(Config{Directory: s.directory, Log: s.log})
		require.NoError(t, err)
		defer func() { require.NoError(t, reopened.Sync()) }()
		return reopened.divergence.get().segments.Contains(GetArchiveID(1))
	}
	for _, name := range []string{divergenceName, divergenceCopyName, divergenceName} {
		require.False(t, isDistrustedAfterDamage(name), name)
	}
	require.True(t, isDistrustedAfterDamage(divergenceName, divergenceCopyName))
}

func TestVerifyReportsEachDamagedDivergenceFile(t *testing.T) {
	s := openStore(t, vfs.NewMem())
	require.NoError(t, s.Sync())
	require.NoError(t, s.divergence.save(divergence{}))
	var expected []string
	for _, name := range []string{divergenceName, divergenceCopyName} {
		require.NoError(t, faultfs.RewriteFile(s.directory.FS, s.directory.Join(s.files.getName(name)), func(data []byte) []byte {
			return slices.Repeat([]byte{0xff}, len(data))
		}))
		findings, err := Verify(Config{Directory: s.directory}, s.view)
		require.NoError(t, err)
		var actual []string
		for _, damage := range findings {
			actual = append(actual, damage.File)
		}
		expected = append(expected, s.files.getName(name))
		require.Equal(t, expected, actual)
	}
}
