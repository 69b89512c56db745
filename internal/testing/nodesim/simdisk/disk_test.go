package simdisk

import (
	"io"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func selectAll(string, int64, int64) bool { return true }

func writeFile(t *testing.T, disk *Disk, name, text string) vfs.File {
	opened, err := disk.OpenReadWrite(name, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = opened.Write([]byte(text))
	require.NoError(t, err)
	return opened
}

func syncDirectory(t *testing.T, disk *Disk, name string) {
	directory, err := disk.OpenDir(name)
	require.NoError(t, err)
	require.NoError(t, directory.Sync())
}

// readFile returns "absent" for a missing file.
func readFile(t *testing.T, disk *Disk, name string) string {
	opened, err := disk.Open(name)
	if err != nil {
		require.ErrorIs(t, err, syscall.ENOENT)
		return "absent"
	}
	data, err := io.ReadAll(opened)
	require.NoError(t, err)
	return string(data)
}

func TestPowerLossKeepsOnlySyncedDataInSyncedDirectories(t *testing.T) {
	disk := New()
	require.NoError(t, writeFile(t, disk, "durable", "old").Sync())
	writeFile(t, disk, "empty", "unsynced")
	syncDirectory(t, disk, ".")
	require.NoError(t, writeFile(t, disk, "unlisted", "synced").Sync())
	writeFile(t, disk, "durable", "newer")
	backup := disk.Clone()

	disk.LosePower(0)
	require.Equal(t, "old", readFile(t, disk, "durable"))
	require.Empty(t, readFile(t, disk, "empty"))
	require.Equal(t, "absent", readFile(t, disk, "unlisted"))
	require.Equal(t, "newer", readFile(t, backup, "durable"))
}

func TestRenameIsAtomicInAPowerLoss(t *testing.T) {
	outcomes := map[string]bool{}
	for range 100 {
		disk := New()
		require.NoError(t, disk.MkdirAll("target", 0o700))
		require.NoError(t, writeFile(t, disk, "file", "data").Sync())
		syncDirectory(t, disk, ".")
		require.NoError(t, disk.Rename("file", "target/file"))
		disk.LosePower(0.5)
		outcomes[readFile(t, disk, "file")+" "+readFile(t, disk, "target/file")] = true
	}
	require.Equal(t, map[string]bool{"data absent": true, "absent data": true}, outcomes)
}

func TestFullDiskAcceptsOverwritesAndReusesFreedSpace(t *testing.T) {
	disk := New()
	writeFile(t, disk, "reserve", "12345")
	writeFile(t, disk, "log", "old")
	disk.SetFull(true)
	log := writeFile(t, disk, "log", "new")
	_, err := log.Write([]byte("er"))
	require.ErrorIs(t, err, syscall.ENOSPC)
	require.NoError(t, disk.Remove("reserve"))
	_, err = log.Write([]byte("er"))
	require.NoError(t, err)
	require.Equal(t, "newer", readFile(t, disk, "log"))
}

func TestDamageIsDurableAndSparesClones(t *testing.T) {
	text := strings.Repeat("x", 3*blockSize)
	for _, damage := range []Damage{FlippedBit, ZeroedBlock, LostEnd} {
		original := New()
		writeFile(t, original, "file", text)
		disk := original.Clone()
		require.Equal(t, []string{"file"}, disk.DamageFiles(damage, selectAll))
		disk.LosePower(0)
		require.NotEqual(t, text, readFile(t, disk, "file"))
		require.Equal(t, text, readFile(t, original, "file"))
	}
}

func TestReadErrorsOutlastAPowerLossAndKeepTheData(t *testing.T) {
	disk := New()
	writeFile(t, disk, "file", "data")
	disk.DamageFiles(UnreadableBlock, selectAll)
	disk.LosePower(1)
	_, err := io.ReadAll(writeFile(t, disk, "file", ""))
	require.ErrorIs(t, err, syscall.EIO)
	disk.EndReadErrors()
	require.Equal(t, "data", readFile(t, disk, "file"))
}
