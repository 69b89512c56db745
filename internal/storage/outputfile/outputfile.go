// Package outputfile writes a user's files. Each appears only when it is complete, and is durable when the call returns.
package outputfile

import (
	"cmp"
	"context"
	"crypto/sha256"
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
// because the file server decides about a hard link, whereas a lock may be local to one mount.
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
		// Sync before the lock, so that the writers of one path do not wait for each other's disk writes.
		if err := fresh.Sync(); err != nil {
			return err
		}
		// Only an existing file, and a file system without this call, need the lock.
		if renameExclusively(fresh.Name(), path) == nil {
			return nil
		}
		// Without the lock, two writers could both decide to replace the same contents. A file that is complete is saved also after ctx has ended.
		unlock, err := lockPath(context.WithoutCancel(ctx), path)
		if err != nil {
			return fmt.Errorf("exclude other writers of %s: %w", path, err)
		}
		defer unlock()
		if replaces, err := compareWithSaved(ctx, path, fresh.File, decide); err != nil || !replaces {
			return err
		}
		return fresh.CloseAtomicallyReplace()
	})
}

// lockPath locks a temporary file beside path. Other programs lock directories and output files, as "flock DIRECTORY COMMAND" does.
func lockPath(ctx context.Context, path string) (unlock func(), _ error) {
	ctx, cancel := context.WithTimeout(ctx, lockTimeout)
	defer cancel()
	// The name of path may already have the maximum length.
	nameHash := sha256.Sum256([]byte(filepath.Base(path)))
	lock := flock.New(filepath.Join(filepath.Dir(path), fmt.Sprintf(".tuvalo-%x.lock", nameHash[:8])), flock.SetFlag(os.O_CREATE|os.O_RDWR))
	for {
		if _, err := lock.TryLockContext(ctx, lockRetryInterval); err != nil {
			return nil, fmt.Errorf("lock %s: %w", lock.Path(), err)
		}
		locked, lockedErr := lock.Stat()
		current, err := os.Stat(lock.Path())
		if lockedErr == nil && err == nil && os.SameFile(locked, current) {
			return func() {
				_ = os.Remove(lock.Path()) // The next writer can use a leftover file.
				_ = lock.Close()
			}, nil
		}
		// The previous holder has removed the file that this call had opened.
		if err := lock.Close(); err != nil {
			return nil, err
		}
	}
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
	// A directory can be writable although its parent cannot be opened, or is in a file system without fsync, such as autofs.
	if err := datadir.SyncDirectory(vfs.Default, parent); !errors.Is(err, fs.ErrPermission) && !errors.Is(err, syscall.EINVAL) {
		return err
	}
	return nil
}
