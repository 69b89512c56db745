package faultfs

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

const writerDirectoryVariable = "FAULTFS_TEST_WRITER_DIRECTORY"

func TestMain(m *testing.M) {
	if directory := os.Getenv(writerDirectoryVariable); directory != "" {
		fmt.Fprintln(os.Stderr, runPebbleWriter(directory))
		os.Exit(1)
	}
	os.Exit(m.Run())
}

func newTestFS(t testing.TB) (*FS, string) {
	directory := filepath.Join(t.TempDir(), "data")
	require.NoError(t, os.Mkdir(directory, 0o700))
	fileSystem, err := NewFS(directory)
	require.NoError(t, err)
	return fileSystem, directory
}

func writeAt(t testing.TB, fileSystem vfs.FS, path string, offset int64, data []byte, sync bool) {
	t.Helper()
	file, err := fileSystem.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.WriteAt(data, offset)
	require.NoError(t, err)
	if sync {
		require.NoError(t, file.Sync())
	}
	require.NoError(t, file.Close())
}

func syncDirectory(t testing.TB, fileSystem vfs.FS, path string) {
	t.Helper()
	directory, err := fileSystem.OpenDir(path)
	require.NoError(t, err)
	require.NoError(t, errors.Join(directory.Sync(), directory.Close()))
}

func readTree(t *testing.T, directory string) map[string]string {
	tree := map[string]string{}
	require.NoError(t, filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		var data []byte
		if err == nil && !entry.IsDir() {
			data, err = os.ReadFile(path)
		}
		tree[path] = string(data)
		return err
	}))
	return tree
}

func TestPowerLossRestoresSyncedState(t *testing.T) {
	fileSystem, directory := newTestFS(t)
	join := func(name string) string { return filepath.Join(directory, name) }
	require.NoError(t, fileSystem.MkdirAll(join("nested/deep"), 0o700))
	for _, name := range []string{"overwritten", "replaced", "removed", "recreated", "reused", "nested/deep/file"} {
		writeAt(t, fileSystem, join(name), 0, []byte("synced "+name), true)
	}
	syncDirectory(t, fileSystem, join("nested/deep"))
	syncDirectory(t, fileSystem, directory)
	expected := readTree(t, directory)

	writeAt(t, fileSystem, join("overwritten"), 2, []byte("first"), false)
	writeAt(t, fileSystem, join("overwritten"), 4, bytes.Repeat([]byte("second"), 500), false)
	writeAt(t, fileSystem, join("temporary"), 0, []byte("synced, but its name is not"), true)
	require.NoError(t, errors.Join(fileSystem.Rename(join("temporary"), join("replaced")), fileSystem.Remove(join("removed")),
		fileSystem.Link(join("replaced"), join("link")), fileSystem.Rename(join("nested"), join("moved")),
		fileSystem.RemoveAll(join("moved")), fileSystem.MkdirAll(join("new/deep"), 0o700)))
	recreated, createErr := fileSystem.Create(join("recreated"), vfs.WriteCategoryUnspecified)
	reused, reuseErr := fileSystem.ReuseForWrite(join("reused"), join("recycled"), vfs.WriteCategoryUnspecified)
	require.NoError(t, errors.Join(createErr, reuseErr))
	for _, file := range []vfs.File{recreated, reused, reused} {
		_, err := file.Write([]byte("unsynced"))
		require.NoError(t, err)
	}
	require.NoError(t, errors.Join(recreated.Close(), reused.Close()))
	if err := fileSystem.Remove(join("new")); !errors.Is(err, syscall.ENOTEMPTY) {
		t.Errorf("Remove of a non-empty directory: %v", err)
	}

	_, err := applyJournal(getJournalPath(directory), 0, rand.New(rand.NewPCG(1, 0)))
	require.NoError(t, err)
	if actual := readTree(t, directory); !maps.Equal(actual, expected) {
		t.Errorf("tree after power loss = %q, expected %q", actual, expected)
	}
	if _, err := ApplyPowerLoss(directory, 1); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("ApplyPowerLoss without a journal: %v", err)
	}
}

func TestDirectorySyncCommitsOnlyItsOwnEntries(t *testing.T) {
	fileSystem, directory := newTestFS(t)
	join := func(name string) string { return filepath.Join(directory, name) }
	require.NoError(t, errors.Join(fileSystem.MkdirAll(join("synced"), 0o700), fileSystem.MkdirAll(join("other"), 0o700)))
	syncDirectory(t, fileSystem, directory)
	for _, name := range []string{"other/file", "other/temporary", "synced/file"} {
		writeAt(t, fileSystem, join(name), 0, []byte("data"), true)
	}
	require.NoError(t, fileSystem.Rename(join("other/temporary"), join("synced/renamed")))
	syncDirectory(t, fileSystem, join("synced"))
	syncDirectory(t, fileSystem, directory)

	_, err := applyJournal(getJournalPath(directory), 0, nil)
	require.NoError(t, err)
	require.Equal(t, map[string]string{
		directory: "", join("other"): "", join("synced"): "", join("synced/file"): "data", join("synced/renamed"): "data",
	}, readTree(t, directory))
}

func TestPowerLossKeepsWholeSectors(t *testing.T) {
	const syncedSize = 32 * sectorSize
	tornCount := 0
	for seed := range uint64(10) {
		fileSystem, directory := newTestFS(t)
		path := filepath.Join(directory, "file")
		writeAt(t, fileSystem, path, 0, bytes.Repeat([]byte{'o'}, syncedSize), true)
		syncDirectory(t, fileSystem, directory)
		writeAt(t, fileSystem, path, 0, bytes.Repeat([]byte{'n'}, 2*syncedSize), false)
		_, err := ApplyPowerLoss(directory, seed)
		data, readErr := os.ReadFile(path)
		require.NoError(t, errors.Join(err, readErr))
		for offset := 0; offset < max(len(data), syncedSize); offset += sectorSize {
			sector, oldValue := data[offset:min(offset+sectorSize, len(data))], "o"
			if offset >= syncedSize {
				oldValue = "\x00"
			}
			if len(bytes.Trim(sector, "n")) > 0 && len(bytes.Trim(sector, oldValue)) > 0 {
				t.Fatalf("seed %d: sector at offset %d is neither old nor new", seed, offset)
			}
		}
		if bytes.Contains(data, []byte("no")) {
			tornCount++
		}
	}
	if tornCount == 0 || tornCount == 10 {
		t.Errorf("%d of 10 seeds tore the write, expected some but not all", tornCount)
	}
}

func TestSwitches(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fileSystem, directory := newTestFS(t)
		file, err := fileSystem.Create(filepath.Join(directory, "file"), vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		defer file.Close()

		fileSystem.SetDiskFull(true)
		_, writeErr := file.Write([]byte("refused"))
		_, createErr := fileSystem.Create(filepath.Join(directory, "other"), vfs.WriteCategoryUnspecified)
		if !errors.Is(writeErr, syscall.ENOSPC) || !errors.Is(createErr, syscall.ENOSPC) {
			t.Errorf("full disk: Write: %v; Create: %v", writeErr, createErr)
		}
		fileSystem.SetDiskFull(false)

		fileSystem.SetSyncDelay(time.Hour)
		start := time.Now()
		syncDirectory(t, fileSystem, directory)
		require.NoError(t, file.SyncData())
		if elapsed := time.Since(start); elapsed != 2*time.Hour {
			t.Errorf("two delayed fsyncs took %v", elapsed)
		}

		fileSystem.SetSyncFailure(true)
		_, err = file.Write([]byte("lost"))
		require.NoError(t, err)
		if err := file.Sync(); !errors.Is(err, syscall.EIO) {
			t.Errorf("Sync = %v, expected EIO", err)
		}
		loss, err := applyJournal(getJournalPath(directory), 0, nil)
		if err != nil || loss != (Loss{ByteCount: 4}) {
			t.Errorf("power loss after a failed fsync = %+v, %v; expected 4 lost bytes", loss, err)
		}
	})
}

func TestJournalReleasesDeletedFiles(t *testing.T) {
	fileSystem, directory := newTestFS(t)
	path := filepath.Join(directory, "file")
	writeAt(t, fileSystem, path, 0, []byte("never synced"), false)
	require.NoError(t, fileSystem.Remove(path))
	syncDirectory(t, fileSystem, directory)
	if entries, err := os.ReadDir(getJournalPath(directory)); err != nil || len(entries) > 0 {
		t.Errorf("journal holds %v, %v; expected nothing", entries, err)
	}
}

type silentLogger struct{ pebble.Logger }

func (silentLogger) Infof(string, ...any) {}

func openPebble(fileSystem vfs.FS, directory string, memTableSize uint64) (*pebble.DB, error) {
	return pebble.Open(directory, &pebble.Options{
		FS: fileSystem, MemTableSize: memTableSize, FormatMajorVersion: pebble.FormatNewest, Logger: silentLogger{pebble.DefaultLogger},
	})
}

func encodeKey(index int) []byte { return binary.BigEndian.AppendUint64(nil, uint64(index)) }

func encodeValue(index int) []byte { return bytes.Repeat(encodeKey(index), 512) }

// runPebbleWriter appends keys until the process is killed, and prints each synced index.
func runPebbleWriter(directory string) error {
	fileSystem, err := NewFS(directory)
	if err != nil {
		return err
	}
	// The small memtable forces flushes, compactions and recycled logs.
	database, err := openPebble(fileSystem, directory, 256<<10)
	if err != nil {
		return err
	}
	first, err := strconv.Atoi(os.Args[1])
	for index := first; err == nil; index++ {
		isSynced := index%16 == 15
		if err = database.Set(encodeKey(index), encodeValue(index), &pebble.WriteOptions{Sync: isSynced}); err == nil && isSynced {
			fmt.Println(index)
		}
	}
	return err
}

func TestPebbleSurvivesKillWithPowerLoss(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "data")
	acknowledgedCount := 0
	for seed := range uint64(8) {
		writer := exec.Command(os.Args[0], strconv.Itoa(acknowledgedCount))
		writer.Env, writer.Stderr = append(os.Environ(), writerDirectoryVariable+"="+directory), os.Stderr
		output, err := writer.StdoutPipe()
		require.NoError(t, errors.Join(err, writer.Start()))
		lineCount := 0
		for scanner := bufio.NewScanner(output); scanner.Scan(); {
			index, _ := strconv.Atoi(scanner.Text())
			acknowledgedCount = index + 1
			if lineCount++; lineCount == 10+3*int(seed) {
				require.NoError(t, writer.Process.Kill())
			}
		}
		if err := writer.Wait(); writer.ProcessState.ExitCode() != -1 {
			t.Fatalf("the writer exited before it was killed: %v", err)
		}
		loss, err := ApplyPowerLoss(directory, seed)
		require.NoError(t, err)
		t.Logf("seed %d: %d keys acknowledged, lost %+v", seed, acknowledgedCount, loss)

		database, err := openPebble(vfs.Default, directory, 256<<10)
		require.NoError(t, err)
		for index := range acknowledgedCount {
			value, closer, err := database.Get(encodeKey(index))
			if err != nil || !bytes.Equal(value, encodeValue(index)) {
				t.Fatalf("seed %d: acknowledged key %d is lost or wrong: %v", seed, index, err)
			}
			require.NoError(t, closer.Close())
		}
		require.NoError(t, database.Close())
	}
}

// BenchmarkPebbleCommit commits and syncs batches of 50 values of 1 KiB.
func BenchmarkPebbleCommit(b *testing.B) {
	for _, name := range []string{"plain", "journaled"} {
		b.Run(name, func(b *testing.B) {
			journaled, directory := newTestFS(b)
			database, err := openPebble(map[string]vfs.FS{"plain": vfs.Default, "journaled": journaled}[name], directory, 4<<20)
			require.NoError(b, err)
			random, value, index := rand.NewChaCha8([32]byte{}), make([]byte, 1024), 0
			for b.Loop() {
				batch := database.NewBatch()
				for range 50 {
					_, _ = random.Read(value)
					require.NoError(b, batch.Set(encodeKey(index), value, nil))
					index++
				}
				require.NoError(b, errors.Join(batch.Commit(pebble.Sync), batch.Close()))
			}
			b.ReportMetric(float64(index)/b.Elapsed().Seconds(), "values/s")
			require.NoError(b, database.Close())
		})
	}
}
