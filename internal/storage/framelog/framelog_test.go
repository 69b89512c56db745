package framelog

import (
	"bytes"
	"errors"
	"slices"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/storage/datadir"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/datadir/datadirtest"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/faultfs"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// openTestLog also returns the first byte of each recovered payload.
func openTestLog(t *testing.T, directory *datadir.Directory) (log *Log, labels string) {
	t.Helper()
	log, err := Open(directory, "log", func(_ Stream, payload []byte) error {
		labels += string(payload[:1])
		return nil
	})
	require.NoError(t, err)
	return log, labels
}

func verifyTestLog(directory *datadir.Directory) ([]datadir.Damage, error) {
	return Verify(directory, "log", func(Stream, []byte) error { return nil })
}

func TestDamageIsToldFromTornWrite(t *testing.T) {
	// Frames a, b and c take two pages each, and a marker follows.
	for name, test := range map[string]struct {
		change      func(data []byte) []byte
		labels      string
		damageCount int
	}{
		"first frame":       {func(data []byte) []byte { data[0]++; return data }, "bc", 1},
		"size field":        {func(data []byte) []byte { data[2*pageSize+16]++; return data }, "ac", 1},
		"last synced frame": {func(data []byte) []byte { data[5*pageSize]++; return data }, "ab", 1},
		"misplaced frame":   {func(data []byte) []byte { copy(data[:2*pageSize], data[2*pageSize:]); return data }, "bc", 1},
		"whole file":        {func(data []byte) []byte { return bytes.Repeat([]byte{0xaa}, len(data)) }, "", 1},
		"torn last frame":   {func(data []byte) []byte { return data[:5*pageSize] }, "ab", 0},
		"torn first frame":  {func(data []byte) []byte { return data[:512] }, "", 0},
		"lost marker":       {func(data []byte) []byte { return data[:6*pageSize] }, "abc", 0},
	} {
		t.Run(name, func(t *testing.T) {
			directory := datadirtest.Open(t, vfs.NewMem())
			log, _ := openTestLog(t, directory)
			for _, label := range []byte("abc") {
				require.NoError(t, log.Commit(0, 1, bytes.Repeat([]byte{label}, 5000)))
			}
			require.NoError(t, faultfs.RewriteFile(directory.FS, directory.Join(log.current.name), test.change))
			damage, err := verifyTestLog(directory)
			log, labels := openTestLog(t, directory)
			if err != nil || labels != test.labels || len(damage) != test.damageCount || !slices.Equal(damage, log.GetDamage()) {
				t.Fatalf("recovered %q with damage %v, %v; expected %q with %d", labels, damage, err, test.labels, test.damageCount)
			}
			require.NoError(t, log.Commit(0, 1, []byte("d")))
			datadirtest.RequireNoDamage(t, directory, verifyTestLog)
			if _, labels := openTestLog(t, directory); labels != test.labels+"d" {
				t.Errorf("the second recovery returned %q", labels)
			}
		})
	}
}

func TestRestartSyncsFrameFromPageCache(t *testing.T) {
	fileSystem := faultfs.NewCrashFS(1)
	log, _ := openTestLog(t, datadirtest.Open(t, fileSystem))
	fileSystem.SetHook(func(operation errorfs.Op) error {
		if faultfs.IsSync(operation) {
			return syscall.EIO
		}
		return nil
	})
	require.ErrorIs(t, log.Commit(0, 1, []byte("a")), syscall.EIO)
	fileSystem.SetHook(nil)
	require.NoError(t, log.directory.Close())
	_, restarted := openTestLog(t, datadirtest.Open(t, fileSystem))
	if _, durable := openTestLog(t, datadirtest.Open(t, fileSystem.LosePowerKeeping(0))); restarted != "a" || durable != "a" {
		t.Errorf("recovered %q after the restart and %q after a power loss", restarted, durable)
	}
}

func TestOpenNeedsNoSpaceAfterACommitHasFilledTheDisk(t *testing.T) {
	fileSystem := faultfs.NewCrashFS(1)
	disk := faultfs.NewQuotaFS(fileSystem)
	log, _ := openTestLog(t, datadirtest.Open(t, disk))
	require.NoError(t, log.Commit(0, 1, []byte("a")))
	disk.SetFree(0, 0)
	// The frame replaces the previous marker, so only its own marker needs a new page.
	require.ErrorIs(t, log.Commit(0, 1, []byte("b")), syscall.EDQUOT)
	require.NoError(t, log.directory.Close())

	log, labels := openTestLog(t, datadirtest.Open(t, disk))
	require.Equal(t, "ab", labels)
	_, labels = openTestLog(t, datadirtest.Open(t, fileSystem.LosePowerKeeping(0)))
	require.Equal(t, "ab", labels, "after a power loss")
	require.NoError(t, log.directory.Close())

	disk.SetFree(faultfs.Unlimited, faultfs.Unlimited)
	log, _ = openTestLog(t, datadirtest.Open(t, disk))
	scan, err := readFile(log.directory, log.files[0].name)
	require.NoError(t, err)
	require.True(t, scan.isConfirmed, "an Open with free space has not written the marker")
}

// refuseWrites models a full copy-on-write file system.
func refuseWrites(operation errorfs.Op) error {
	if operation.Kind == errorfs.OpFileWrite || operation.Kind == errorfs.OpFileWriteAt {
		return syscall.ENOSPC
	}
	return nil
}

// A registry node opens such logs before it ticks, and waits for space if that fails.
func TestOpenNeedsNoSpaceOnACopyOnWriteFileSystem(t *testing.T) {
	fileSystem := faultfs.NewCrashFS(1)
	disk := faultfs.NewQuotaFS(fileSystem)
	log, _ := openTestLog(t, datadirtest.Open(t, disk))
	require.NoError(t, log.Commit(0, 1, []byte("a")))
	disk.SetFree(0, 0)
	require.ErrorIs(t, log.Commit(0, 1, []byte("b")), syscall.EDQUOT)
	require.NoError(t, log.directory.Close())

	directory := datadirtest.Open(t, disk)
	fileSystem.SetHook(refuseWrites)
	_, labels := openTestLog(t, directory)
	require.Equal(t, "ab", labels)
	_, labels = openTestLog(t, datadirtest.Open(t, fileSystem.LosePowerKeeping(0)))
	require.Equal(t, "ab", labels, "after a power loss")
}

// unwritableFS applies refuseWrites while isFull. Unlike errorfs.FS, it passes the options of Open on.
type unwritableFS struct {
	vfs.FS
	isFull bool
}

func (u *unwritableFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	if u.isFull {
		return errorfs.Wrap(u.FS, errorfs.InjectorFunc(refuseWrites)).OpenReadWrite(name, category, options...)
	}
	return u.FS.OpenReadWrite(name, category, options...)
}

func TestOpenOnAFullCopyOnWriteFileSystemTrustsNoCachedFrame(t *testing.T) {
	cache := faultfs.NewPageCacheFS(vfs.NewMem(), fileSuffix)
	disk := &unwritableFS{FS: cache}
	log, _ := openTestLog(t, datadirtest.Open(t, disk))
	require.NoError(t, log.Commit(0, 1, []byte("a")))
	unsynced := frame{offset: pageSize, lastRound: 1, payload: []byte("b")}
	name := log.files[0].name
	require.NoError(t, log.directory.ModifyFile(name, func(handle vfs.File) error { return log.writeFrame(handle, name, unsynced) }))
	cache.FailWriteback()
	require.NoError(t, log.directory.Close())

	directory := datadirtest.Open(t, disk)
	disk.isFull = true
	_, err := Open(directory, "log", func(Stream, []byte) error { return nil })
	require.ErrorIs(t, err, syscall.ENOSPC)
}

func TestPruneBoundsSize(t *testing.T) {
	directory := datadirtest.Open(t, vfs.NewMem())
	log, _ := openTestLog(t, directory)
	syncCount := directory.GetSyncCount()
	for round := range network.Round(40) {
		require.NoError(t, errors.Join(log.Commit(0, round+2, bytes.Repeat([]byte{'a' + byte(round%4)}, rotationSize/4)), log.Prune(round)))
		if names, _ := directory.ListFiles("log"); len(names) > 2 || log.GetSize() > 2*rotationSize {
			t.Fatalf("round %d: %d bytes in %v", round, log.GetSize(), names)
		}
	}
	if count := directory.GetSyncCount() - syncCount; count != 50 {
		t.Errorf("40 commits in 10 files took %d fsyncs", count)
	}
	if _, labels := openTestLog(t, directory); labels != "abcd" {
		t.Errorf("recovered %q", labels)
	}
}

func TestCommitAfterRemoveStream(t *testing.T) {
	fileSystem := faultfs.NewCrashFS(1)
	log, _ := openTestLog(t, datadirtest.Open(t, fileSystem))
	require.NoError(t, errors.Join(log.Commit(1, 1, []byte("a")), log.Commit(2, 1, []byte("b")), RemoveStream(log.directory, "log", 1), log.Commit(1, 1, []byte("c"))))
	if log, labels := openTestLog(t, datadirtest.Open(t, fileSystem.LosePowerKeeping(0))); labels != "cb" || len(log.GetDamage()) > 0 {
		t.Errorf("recovered %q with damage %v", labels, log.GetDamage())
	}
}

func FuzzScanFile(f *testing.F) {
	directory := datadirtest.Open(f, vfs.NewMem())
	f.Add(frame{payload: []byte("first")}.encode(directory, "name")[:40])
	f.Add([]byte("TUVW\x00\x00\x00\x01\x00\x00\x00\x00\x00\x00\x00\x00\xff\xff\xff\xff0000"))
	f.Fuzz(func(t *testing.T, prefix []byte) {
		last := frame{offset: (len(prefix)/pageSize + 1) * pageSize, lastRound: 9, payload: []byte("last")}
		data := slices.Concat(prefix, make([]byte, last.offset-len(prefix)), last.encode(directory, "name"))
		scan, err := scanFile(directory, "name", data)
		if err != nil || len(scan.frames) == 0 || scan.frames[len(scan.frames)-1].offset != last.offset {
			t.Fatalf("the frame after the input was not found: %v", err)
		}
	})
}
