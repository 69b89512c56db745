// Package outputfile writes a user's files. Each appears only when it is complete, and is durable when the call returns.
package outputfile

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/gofrs/flock"
	"github.com/google/renameio/v2"

	"github.com/tuvalo-exchange/tuvalo/internal/storage/datadir"
)

const (
	// lockTimeout outlasts the comparison of two large files.
	lockTimeout       = time.Minute
	lockRetryInterval = 5 * time.Millisecond
)

// ErrConflict means that the path holds contents that the new file would lose.
var ErrConflict = errors.New("exists with other contents")

// DecideFunc compares the saved contents of a path with fresh ones. It returns whether fresh is to replace saved.
// If neither can stand for the other, it returns an error that says why.
type DecideFunc func(saved, fresh io.Reader) (replaces bool, err error)

// Replace writes a file whose previous contents have no value.
func Replace(path string, permissions fs.FileMode, write func(io.Writer) error) error {
	return writeFile(path, permissions, write, (*renameio.PendingFile).CloseAtomicallyReplace)
}

// Create writes a new file, and fails with fs.ErrExist if path exists. Unlike Save, it also excludes a writer on another machine,
// because the file server decides about a hard link, whereas the lock of a directory is local to one mount.
func Create(ctx context.Context, path string, permissions fs.FileMode, write func(io.Writer) error) error {
	err := writeFile(path, permissions, write, func(fresh *renameio.PendingFile) error {
		if err := fresh.Sync(); err != nil {
			return err
		}
		return os.Link(fresh.Name(), path)
	})
	switch {
	case errors.Is(err, fs.ErrExist):
		// Its writer may have failed before this sync.
		return cmp.Or(datadir.SyncDirectory(vfs.Default, filepath.Dir(path)), err)
	case errors.Is(err, errors.ErrUnsupported) || errors.Is(err, syscall.EPERM):
		// The file system has no hard links.
		return Save(ctx, path, permissions, write, func(_, _ io.Reader) (bool, error) { return false, fs.ErrExist })
	}
	return err
}

// Save writes a file. If path holds any bytes, decide chooses which contents stay, and its error becomes ErrConflict.
func Save(ctx context.Context, path string, permissions fs.FileMode, write func(io.Writer) error, decide DecideFunc) error {
	return writeFile(path, permissions, write, func(fresh *renameio.PendingFile) error {
		// Sync before the lock, so that the writers of one directory do not wait for each other's disk writes.
		if err := fresh.Sync(); err != nil {
			return err
		}
		// Any program can hold the lock of a directory, so only a replacement and a file system without this call wait for it.
		if renameExclusively(fresh.Name(), path) == nil {
			return nil
		}
		// Without the lock, two writers could both decide to replace the same contents.
		lock := flock.New(filepath.Dir(path), flock.SetFlag(os.O_RDONLY))
		defer lock.Close()
		if isLocked, _ := lock.TryLock(); !isLocked { // An error recurs below.
			if replaces, err := compareWithSaved(ctx, path, fresh.File, decide); err != nil || !replaces {
				return err
			}
		}
		// A file that is complete is saved also after ctx has ended.
		lockContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), lockTimeout)
		defer cancel()
		if _, err := lock.TryLockContext(lockContext, lockRetryInterval); err != nil {
			return fmt.Errorf("lock the directory of %s: %w; if another program holds a flock on it, choose a new file name", path, err)
		}
		if replaces, err := compareWithSaved(ctx, path, fresh.File, decide); err != nil || !replaces {
			return err
		}
		return fresh.CloseAtomicallyReplace()
	})
}

func compareWithSaved(ctx context.Context, path string, fresh *os.File, decide DecideFunc) (replaces bool, err error) {
	saved, err := os.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return true, nil
	} else if err != nil {
		return false, err
	}
	defer saved.Close()
	if info, err := saved.Stat(); err != nil || info.Size() == 0 {
		return true, err
	}
	if _, err := fresh.Seek(0, io.SeekStart); err != nil {
		return false, err
	}
	replaces, err = decide(saved, fresh)
	switch {
	case err != nil && ctx.Err() != nil:
		return false, context.Cause(ctx)
	case err != nil:
		return false, fmt.Errorf("%s %w: %w", path, ErrConflict, err)
	case !replaces:
		return false, saved.Sync() // Another program may have put it there.
	}
	return true, nil
}

func writeFile(path string, permissions fs.FileMode, write func(io.Writer) error, publish func(*renameio.PendingFile) error) error {
	if info, err := os.Stat(path); err == nil && !info.Mode().IsRegular() {
		return fmt.Errorf("%s is not a regular file", path)
	}
	// The file has its mode from its creation on, because a descriptor that another user has opened would outlast a change.
	file, err := renameio.NewPendingFile(path, renameio.WithPermissions(permissions), renameio.WithTempDir(filepath.Dir(path)))
	if err != nil {
		return fmt.Errorf("write %s: %w", path, err)
	}
	defer func() { _ = file.Cleanup() }() // A leftover temporary file loses nothing.
	if err := write(file); err != nil {
		return err
	}
	if err := publish(file); err != nil {
		return err
	}
	// renameio syncs the contents but not the rename, which a power loss could undo.
	return datadir.SyncDirectory(vfs.Default, filepath.Dir(path))
}

// CreateDirectory creates path for its owner only. It also syncs the parent of an existing one, whose creator may have crashed first.
func CreateDirectory(path string) error {
	parent := filepath.Dir(filepath.Clean(path))
	if _, err := os.Stat(parent); errors.Is(err, fs.ErrNotExist) && parent != filepath.Clean(path) {
		if err := CreateDirectory(parent); err != nil {
			return err
		}
	}
	if err := os.MkdirAll(path, 0o700); err != nil {
		return err
	}
	// A directory can be writable although its parent cannot be opened.
	if err := datadir.SyncDirectory(vfs.Default, parent); !errors.Is(err, fs.ErrPermission) {
		return err
	}
	return nil
}
