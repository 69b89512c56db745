package outputfile

import (
	"context"
	"io"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"

	"github.com/gofrs/flock"
	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/testing/knownbug"
)

// "flock DIRECTORY COMMAND" in a cron job holds such a lock.
func TestFileIsSavedWhileAnotherProgramLocksItsDirectory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		directory := t.TempDir()
		lock := flock.New(directory, flock.SetFlag(os.O_RDONLY))
		require.NoError(t, lock.Lock())
		defer lock.Close()
		err := Save(t.Context(), filepath.Join(directory, "round-1.jsonl"), 0o600, func(io.Writer) error { return nil }, refuseReplacement)
		knownbug.ExpectFailure(t, "Save needs the lock of the directory", func(t require.TestingT) { require.NoError(t, err) })
		require.ErrorIs(t, err, context.DeadlineExceeded)
	})
}
