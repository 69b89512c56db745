package store

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tuvalo-exchange/tuvalo/internal/storage/datadir"
)

const manifestPrefix, optionsPrefix = "MANIFEST-", "OPTIONS-"

// pebbleFS lets a state database fail without ending the process or damaging
// itself. Pebble expects its process to exit on a fatal error. When it does not,
// Pebble retries, and would record the same flush twice. So after the first
// failure no file changes, and the disk stays as a crash would have left it.
type pebbleFS struct {
	vfs.FS
	state       *State
	syncHistory func() error
}

// runWrite runs an operation that changes the disk, unless the database has failed.
//
// pebble.Open retries a failed write forever, so until it returns, failed and skipped
// operations look successful. openState then returns the failure.
func (f pebbleFS) runWrite(write func() error) error {
	err := f.state.GetFailure()
	if err == nil || errors.Is(err, ErrReplaced) {
		if err = write(); err != nil {
			f.state.recordFailure(err)
		}
	}
	if !f.state.isOpen.Load() {
		return nil
	}
	return err
}

func (f pebbleFS) Create(path string, category vfs.DiskWriteCategory) (file vfs.File, err error) {
	err = f.runWrite(func() error {
		// The new file may refer to what was written before it. A table refers to the
		// history, and a marker to a manifest whose directory entry Pebble has not synced.
		if err := errors.Join(f.syncHistory(), datadir.SyncDirectory(f.FS, f.PathDir(path))); err != nil {
			return err
		}
		created, err := f.FS.Create(path, category)
		if err == nil {
			file = created
		}
		return err
	})
	if err == nil && file == nil {
		file, err = vfs.NewMem().Create("discarded", category)
	}
	if err != nil {
		// Pebble repeats a failed flush at once, which would use a whole core until the database is closed.
		time.Sleep(pebbleRetryDelay)
		return nil, err
	}
	f.state.trackFile(f.PathBase(path))
	return pebbleFile{file, f, f.PathBase(path)}, nil
}

func (f pebbleFS) Rename(oldPath, newPath string) error {
	return f.runWrite(func() error { return f.FS.Rename(oldPath, newPath) })
}

// Remove does not fail the database: Pebble removes an obsolete file again when it next opens.
func (f pebbleFS) Remove(path string) error {
	if f.state.GetFailure() != nil {
		return nil
	}
	f.state.fileNames.Delete(f.PathBase(path))
	return f.state.parity.RemoveFile(f.PathBase(path))
}

func (f pebbleFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	if strings.HasPrefix(f.PathBase(path), optionsPrefix) {
		// Pebble reads this file only to compare options that no version has changed, and it has neither a checksum nor parity.
		return vfs.NewMem().Create("empty", vfs.WriteCategoryUnspecified)
	}
	file, err := f.FS.Open(path, options...)
	if err != nil {
		return nil, err
	}
	f.state.trackFile(f.PathBase(path))
	return pebbleReadFile{file}, nil
}

func (f pebbleFS) OpenDir(path string) (vfs.File, error) {
	directory, err := f.FS.OpenDir(path)
	if err != nil {
		return nil, err
	}
	return pebbleDirectory{directory, f.state}, nil
}

type pebbleFile struct {
	vfs.File
	fileSystem pebbleFS
	name       string
}

func (f pebbleFile) Write(data []byte) (int, error) {
	err := f.fileSystem.runWrite(func() error {
		_, err := f.File.Write(data)
		return err
	})
	if err != nil {
		return 0, err
	}
	return len(data), nil
}

// Sync writes the parity of the manifest that each start creates, before the marker makes the whole state depend on it.
func (f pebbleFile) Sync() error {
	state := f.fileSystem.state
	if err := f.fileSystem.runWrite(f.File.Sync); err != nil || state.isOpen.Load() || !strings.HasPrefix(f.name, manifestPrefix) {
		return err
	}
	return f.fileSystem.runWrite(func() error { return state.parity.ProtectFile(f.name) })
}

// Close writes the parity, so a table has it before the manifest names that table.
func (f pebbleFile) Close() error {
	state := f.fileSystem.state
	if err := f.File.Close(); err != nil || !state.hasParity.Load() || state.failure.Err() != nil {
		return err
	}
	return f.fileSystem.runWrite(func() error { return state.parity.ProtectFile(f.name) })
}

// pebbleReadFile reports an unreadable sector as corruption. Pebble passes EIO on as
// an ordinary error, so the replica would fail on every start and never be repaired.
type pebbleReadFile struct{ vfs.File }

func markUnreadable(count int, err error) (int, error) {
	if err != nil && IsDamage(datadir.ClassifyReadError(err)) {
		err = fmt.Errorf("%w: %w", pebble.ErrCorruption, datadir.ClassifyReadError(err))
	}
	return count, err
}

func (f pebbleReadFile) Read(buffer []byte) (int, error) { return markUnreadable(f.File.Read(buffer)) }

func (f pebbleReadFile) ReadAt(buffer []byte, offset int64) (int, error) {
	return markUnreadable(f.File.ReadAt(buffer, offset))
}

type pebbleDirectory struct {
	vfs.File
	state *State
}

// Sync fails the database instead of returning an error, on which Pebble may
// panic in a goroutine of its own. The next write then fails.
func (d pebbleDirectory) Sync() error {
	if err := d.File.Sync(); err != nil {
		d.state.recordFailure(err)
	}
	return nil
}
