package faultfs

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestJournalReusesItsFiles(t *testing.T) {
	fileSystem, directory := newTestFS(t)
	inodes := map[uint64]bool{}
	// Each name is shorter than the previous one, so an earlier record's bytes follow each record.
	for length := 20; length > 0; length-- {
		path := filepath.Join(directory, strings.Repeat("f", length))
		writeAt(t, fileSystem, path, 0, []byte("unsynced"), false)
		for _, pattern := range []string{changePrefix + "*", "*" + undoSuffix} {
			records, err := filepath.Glob(filepath.Join(getJournalPath(directory), pattern))
			require.NoError(t, err)
			require.Len(t, records, 1)
			pinned, err := os.Open(records[0]) // An open file keeps its inode number from being allocated again.
			require.NoError(t, err)
			defer pinned.Close()
			status, err := statInode(records[0])
			require.NoError(t, err)
			inodes[status.Ino] = true
		}
		if length > 1 {
			require.NoError(t, fileSystem.Remove(path))
			syncDirectory(t, fileSystem, directory)
		}
	}
	require.LessOrEqual(t, len(inodes), 3, "inodes of the journal, which holds at most 3 records at once")
	loss, err := applyJournal(getJournalPath(directory), 0, rand.New(rand.NewPCG(1, 0)))
	require.NoError(t, err)
	require.Equal(t, Loss{ByteCount: 8, ChangeCount: 1}, loss)
}
