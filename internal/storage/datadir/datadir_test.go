package datadir_test

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"os"
	"path/filepath"
	"slices"
	"strings"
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

func TestOpenRefusesOtherOwners(t *testing.T) {
	fileSystem := vfs.NewMem()
	directory := datadirtest.Open(t, fileSystem)
	_, err := datadirtest.TryOpen(fileSystem)
	_, stoppedErr := datadir.OpenStopped(fileSystem, datadirtest.Path)
	require.ErrorIs(t, err, datadir.ErrLocked)
	require.ErrorIs(t, stoppedErr, datadir.ErrLocked)
	// The second copy alone must be enough.
	require.NoError(t, errors.Join(faultfs.FlipBit(fileSystem, directory.Join("tuvalo.binding"), 20), directory.Close()))
	for cause, other := range map[string]datadir.Binding{
		"its network":  {Role: directory.Role, Self: directory.Self},
		"its role":     {NetworkID: directory.NetworkID, Role: network.RoleGateway, Self: directory.Self},
		"its identity": {NetworkID: directory.NetworkID, Role: directory.Role},
	} {
		_, err := datadir.Open(fileSystem, datadirtest.Path, other.NetworkID, other.Role, other.Self)
		if !errors.Is(err, datadir.ErrWrongOwner) || !strings.Contains(err.Error(), cause) {
			t.Errorf("Open = %v, expected ErrWrongOwner with %q", err, cause)
		}
	}
	stopped, err := datadir.OpenStopped(fileSystem, datadirtest.Path)
	require.NoError(t, err)
	if damage, err := datadir.Verify(stopped); err != nil || len(damage) != 1 || damage[0].File != "tuvalo.binding" {
		t.Errorf("Verify = %v, %v", damage, err)
	}
	require.NoError(t, stopped.Close())
	datadirtest.RequireNoDamage(t, datadirtest.Open(t, fileSystem), datadir.Verify)
}

func TestOpenRefusesForeignPaths(t *testing.T) {
	path := t.TempDir()
	openPath := func(path string) error {
		directory, err := datadir.Open(vfs.Default, path, network.Hash{}, network.RoleKeyper, network.Identity{})
		if err != nil {
			return err
		}
		return directory.Close()
	}
	notesPath := filepath.Join(path, "notes.txt")
	require.NoError(t, errors.Join(os.Mkdir(filepath.Join(path, "lost+found"), 0o700), os.WriteFile(notesPath, nil, 0o600)))
	require.ErrorIs(t, openPath(path), datadir.ErrForeign)
	if entries, _ := os.ReadDir(path); len(entries) != 2 {
		t.Errorf("the refused directory now holds %v", entries)
	}
	if openPath(notesPath) == nil || openPath("") == nil {
		t.Error("Open accepted a file or an empty path")
	}
	require.NoError(t, os.Remove(notesPath))
	_, err := datadir.OpenStopped(vfs.Default, path)
	require.ErrorIs(t, err, datadir.ErrForeign)
	require.NoError(t, errors.Join(openPath(path), openPath(path+"/")))
}

func TestOpenRefusesNewerFormat(t *testing.T) {
	fileSystem := vfs.NewMem()
	directory := datadirtest.Open(t, fileSystem)
	require.NoError(t, errors.Join(directory.Close(), faultfs.RewriteFile(fileSystem, directory.Join("tuvalo.binding"), func(data []byte) []byte {
		body := data[:len(data)-4]
		body[7] = datadir.MaxDirectoryFormat + 1
		return binary.BigEndian.AppendUint32(body, crc32.Checksum(slices.Concat([]byte("tuvalo.binding"), body), crc32.MakeTable(crc32.Castagnoli)))
	})))
	_, err := datadirtest.TryOpen(fileSystem)
	require.ErrorIs(t, err, datadir.ErrNewerFormat)
}

func TestLostBindingKeepsOwnFilesAndDisownsForeignOnes(t *testing.T) {
	fileSystem := vfs.NewMem()
	directory := datadirtest.Open(t, fileSystem)
	require.NoError(t, errors.Join(directory.WriteFile("state", []byte("value")), directory.Close()))
	for _, self := range []network.Identity{{9}, directory.Self} {
		require.NoError(t, errors.Join(fileSystem.Remove(directory.Join("tuvalo.binding")), faultfs.FlipBit(fileSystem, directory.Join("tuvalo.binding.copy"), 7)))
		_, err := datadir.OpenStopped(fileSystem, datadirtest.Path)
		require.ErrorIs(t, err, datadir.ErrCorrupt)
		reopened, err := datadir.Open(fileSystem, datadirtest.Path, directory.NetworkID, directory.Role, self)
		require.NoError(t, err)
		if _, err := reopened.ReadFile("state"); errors.Is(err, datadir.ErrCorrupt) == (self == directory.Self) {
			t.Errorf("ReadFile as %s: %v", self, err)
		}
		require.NoError(t, reopened.Close())
	}
}

func TestWriteFileIsAtomicAndDurable(t *testing.T) {
	var acknowledged byte
	datadirtest.RunFaults(t, 10, func(fileSystem vfs.FS) error {
		acknowledged = 0
		directory, err := datadirtest.TryOpen(fileSystem)
		for err == nil && acknowledged < 4 {
			if err = directory.WriteFile("a/b/state", slices.Repeat([]byte{acknowledged + 1}, 9000)); err == nil {
				acknowledged++
			}
		}
		return err
	}, func(recovered vfs.FS) {
		directory := datadirtest.Open(t, recovered)
		payload, err := directory.ReadFile("a/b/state")
		if acknowledged == 0 && errors.Is(err, datadir.ErrNotFound) {
			return
		}
		require.NoError(t, errors.Join(err, directory.MakeDirectory("a/b")))
		if names, _ := recovered.List(directory.Join("a/b")); payload[0] < acknowledged || len(names) != 1 {
			t.Fatalf("recovered value %d in %v after value %d was acknowledged", payload[0], names, acknowledged)
		}
	})
}

func TestFailureIsSticky(t *testing.T) {
	fileSystem := faultfs.NewCrashFS(1)
	directory := datadirtest.Open(t, fileSystem)
	fileSystem.SetHook(func(errorfs.Op) error { return syscall.ENOSPC })
	if err := directory.WriteFile("state", nil); err == nil || !strings.Contains(err.Error(), "is full") {
		t.Fatalf("WriteFile = %v, expected a full disk", err)
	}
	fileSystem.SetHook(nil)
	<-directory.Failed()
	require.ErrorIs(t, directory.WriteFile("state", nil), syscall.ENOSPC)
	require.ErrorIs(t, directory.RemoveFile("state"), syscall.ENOSPC)
	require.ErrorIs(t, directory.SyncDirectory("."), syscall.ENOSPC)
}

func TestReadFileDetectsMovedFile(t *testing.T) {
	directory := datadirtest.Open(t, vfs.NewMem())
	require.NoError(t, errors.Join(directory.WriteFile("files/a", nil), directory.FS.Rename(directory.Join("files/a"), directory.Join("files/b"))))
	if damage, err := datadir.VerifyFiles(directory, "files"); err != nil || len(damage) != 1 || damage[0].String() != "files/b: damaged data: checksum mismatch" {
		t.Errorf("VerifyFiles = %v, %v", damage, err)
	}
}

func FuzzReadFile(f *testing.F) {
	for offset := range uint16(19) {
		f.Add([]byte("payload"), offset, byte(1), uint16(19))
		f.Add([]byte("payload"), offset, byte(0), offset)
	}
	f.Add([]byte{}, uint16(0), byte(0), uint16(12))
	f.Fuzz(func(t *testing.T, payload []byte, offset uint16, mask byte, size uint16) {
		directory := datadirtest.Open(t, vfs.NewMem())
		isIntact := false
		require.NoError(t, errors.Join(directory.WriteFile("file", payload), faultfs.RewriteFile(directory.FS, directory.Join("file"), func(data []byte) []byte {
			isIntact = mask == 0 && int(size) >= len(data)
			data[int(offset)%len(data)] ^= mask
			return data[:min(int(size), len(data))]
		})))
		if actual, err := directory.ReadFile("file"); !isIntact {
			require.ErrorIs(t, err, datadir.ErrCorrupt)
		} else if err != nil || !slices.Equal(actual, payload) {
			t.Fatalf("ReadFile = %x, %v; expected %x", actual, err, payload)
		}
	})
}
