package outputfile

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"github.com/gofrs/flock"
	"github.com/stretchr/testify/require"
)

func refuseReplacement(_, _ io.Reader) (bool, error) { return false, errors.New("it differs") }

func TestFileHasItsModeFromItsCreation(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, Save(t.Context(), filepath.Join(directory, "round-1.jsonl"), 0o600, func(io.Writer) error {
		entries, err := os.ReadDir(directory)
		require.NoError(t, err)
		require.Len(t, entries, 1, "the pending file must not be in the shared temporary directory")
		info, err := entries[0].Info()
		require.NoError(t, err)
		require.Equal(t, os.FileMode(0o600), info.Mode())
		return nil
	}, refuseReplacement))
}

func TestOnlyOneOfConcurrentWritersSucceeds(t *testing.T) {
	const writerCount = 8
	for _, startsEmpty := range []bool{false, true} {
		directory := t.TempDir()
		path, errs := filepath.Join(directory, "output"), make([]error, writerCount)
		if startsEmpty {
			require.NoError(t, os.WriteFile(path, nil, 0o600))
		}
		var writers, unwritten sync.WaitGroup
		unwritten.Add(writerCount)
		for index := range writerCount {
			writers.Go(func() {
				errs[index] = Save(t.Context(), path, 0o600, func(output io.Writer) error {
					_, err := fmt.Fprint(output, index)
					unwritten.Done()
					unwritten.Wait()
					return err
				}, refuseReplacement)
			})
		}
		writers.Wait()
		saved, err := os.ReadFile(path)
		require.NoError(t, err)
		require.NotEmpty(t, saved)
		for index, err := range errs {
			if fmt.Sprint(index) == string(saved) {
				require.NoError(t, err)
			} else {
				require.ErrorIs(t, err, ErrConflict)
			}
		}
		entries, err := os.ReadDir(directory)
		require.NoError(t, err)
		require.Len(t, entries, 1)
	}
}

// Another machine's mount does not see the lock, so it must neither be needed nor be what excludes a second writer.
func TestCreateRefusesAnExistingFileWithoutTheLockOfItsDirectory(t *testing.T) {
	directory := t.TempDir()
	lock := flock.New(directory, flock.SetFlag(os.O_RDONLY))
	require.NoError(t, lock.Lock())
	defer lock.Close()
	path := filepath.Join(directory, "output")
	createFile := func(text string) error {
		return Create(t.Context(), path, 0o600, func(output io.Writer) error {
			_, err := io.WriteString(output, text)
			return err
		})
	}
	require.NoError(t, createFile("first"))
	require.ErrorIs(t, createFile("second"), os.ErrExist)
	saved, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, "first", string(saved))
	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	require.Len(t, entries, 1)
}
