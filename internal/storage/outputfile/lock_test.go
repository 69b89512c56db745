//go:build linux

package outputfile

import (
	"io"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"

	"github.com/gofrs/flock"
	"github.com/stretchr/testify/require"
)

// "flock DIRECTORY COMMAND" in a cron job holds such a lock.
func TestFileIsSavedWhileAnotherProgramLocksItsDirectory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		directory := t.TempDir()
		lock := flock.New(directory, flock.SetFlag(os.O_RDONLY))
		require.NoError(t, lock.Lock())
		defer lock.Close()
		path := filepath.Join(directory, "round-1.jsonl")
		saveText := func(text string, decide DecideFunc) error {
			return Save(t.Context(), path, 0o600, func(output io.Writer) error {
				_, err := io.WriteString(output, text)
				return err
			}, decide)
		}
		require.NoError(t, saveText("first", refuseReplacement))
		require.NoError(t, saveText("second", func(_, _ io.Reader) (bool, error) { return false, nil }))
		require.ErrorIs(t, saveText("third", refuseReplacement), ErrConflict)
		require.NoError(t, saveText("fourth", func(_, _ io.Reader) (bool, error) { return true, nil }))
		saved, err := os.ReadFile(path)
		require.NoError(t, err)
		require.Equal(t, "fourth", string(saved))
		entries, err := os.ReadDir(directory)
		require.NoError(t, err)
		require.Len(t, entries, 1, "the lock file is removed")
	})
}

// Like autofs and squashfs, procfs cannot sync a directory.
func TestMountPointMayHaveAParentThatCannotBeSynced(t *testing.T) {
	require.NoError(t, CreateDirectory("/proc/sys"))
}
