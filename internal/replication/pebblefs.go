package replication

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tuvalo-exchange/tuvalo/internal/storage/datadir"
)

// pebbleFS lets a state database fail without ending the process or damaging
// itself. Pebble expects its process to exit on a fatal error. When it does not,
// Pebble retries, and would record the same flush twice. So after the first
// failure no file is created or written.
type pebbleFS struct {
	vfs.FS
	state *stateDatabase
}

func (f pebbleFS) getFailure() error {
	if err := context.Cause(f.state.failure); !errors.Is(err, errReplaced) {
		return err
	}
	return nil
}

func (f pebbleFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	err := f.getFailure()
	if err == nil && strings.HasPrefix(f.PathBase(path), "marker.manifest.") {
		// Pebble does not sync the directory between creating a manifest and the
		// marker that names it, so a power loss could keep the marker alone.
		err = datadir.SyncDirectory(f.FS, f.PathDir(path))
	}
	if err != nil {
		return nil, err
	}
	file, err := f.FS.Create(path, category)
	if err != nil {
		return nil, err
	}
	return pebbleFile{file, f}, nil
}

func (f pebbleFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.Open(path, options...)
	if err != nil {
		return nil, err
	}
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
}

func (f pebbleFile) Write(data []byte) (int, error) {
	if err := f.fileSystem.getFailure(); err != nil {
		return 0, err
	}
	return f.File.Write(data)
}

// pebbleReadFile reports an unreadable sector as corruption. Pebble passes EIO on as
// an ordinary error, so the replica would fail on every start and never be replaced.
type pebbleReadFile struct{ vfs.File }

func markUnreadable(count int, err error) (int, error) {
	if err != nil && isDamage(datadir.ClassifyReadError(err)) {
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
	state *stateDatabase
}

// Sync fails the database instead of returning an error, on which Pebble may
// panic in a goroutine of its own. The next write then fails.
func (d pebbleDirectory) Sync() error {
	if err := d.File.Sync(); err != nil {
		d.state.recordFailure(err)
	}
	return nil
}
