package faultfs

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// FS is the real file system with fault switches and an undo journal. Each
// change is journaled before it is made, and its entry is dropped after its
// fsync, so ApplyPowerLoss can take back what was unsynced when the process was
// killed. The journal itself is never synced: it has to survive only the process.
//
// The switches may be changed at any time.
type FS struct {
	vfs.FS
	journalPath string

	syncDelay   atomic.Int64
	diskFull    atomic.Bool
	syncFailure atomic.Bool
	writeLimit  atomic.Pointer[WriteLimit]
	// limitedByteCount sums the writes to which a writeLimit applied.
	limitedByteCount atomic.Int64

	// mutex orders the changes of directories and guards the fields below.
	mutex        sync.Mutex
	nextSequence uint64
	// unsynced holds the journaled changes, oldest first.
	unsynced []unsyncedChange
	inodes   map[uint64]*inodeJournal
}

// getJournalPath returns the undo journal of a data directory. It is a sibling
// of the directory, because it holds hard links to the directory's files.
func getJournalPath(directory string) string { return filepath.Clean(directory) + ".undo" }

// NewFS returns the file system for the data directory at directory. It
// discards an earlier journal, so what the directory holds now counts as synced.
func NewFS(directory string) (*FS, error) {
	absolutePath, err := filepath.Abs(directory)
	if err != nil {
		return nil, err
	}
	f := &FS{FS: vfs.Default, journalPath: getJournalPath(absolutePath), inodes: map[uint64]*inodeJournal{}}
	if err := errors.Join(os.RemoveAll(f.journalPath), os.MkdirAll(f.journalPath, 0o700)); err != nil {
		return nil, fmt.Errorf("create undo journal: %w", err)
	}
	return f, nil
}

// SetSyncDelay adds delay to every fsync.
func (f *FS) SetSyncDelay(delay time.Duration) { f.syncDelay.Store(int64(delay)) }

// SetDiskFull makes every write and every creation of a file fail with ENOSPC.
func (f *FS) SetDiskFull(isFull bool) { f.diskFull.Store(isFull) }

// SetSyncFailure makes every fsync fail with EIO and leave its data unsynced.
func (f *FS) SetSyncFailure(isFailing bool) { f.syncFailure.Store(isFailing) }

// WriteLimit blocks each write below Directory that would bring their sum above ByteCount, until the process ends.
// A test can thus kill a node in the middle of a copy, however late the test is scheduled. The zero value blocks nothing.
type WriteLimit struct {
	Directory string
	ByteCount int64
}

// SetWriteLimit does not resume a write that is already blocked.
func (f *FS) SetWriteLimit(limit WriteLimit) { f.writeLimit.Store(&limit) }

func (f *FS) enforceWriteLimit(path string, size int) {
	limit := f.writeLimit.Load()
	isLimited := limit != nil && limit.Directory != "" && strings.HasPrefix(path, limit.Directory+string(filepath.Separator))
	if isLimited && f.limitedByteCount.Add(int64(size)) > limit.ByteCount {
		select {}
	}
}

func (f *FS) checkSpace(operation, path string) error {
	if f.diskFull.Load() {
		return &fs.PathError{Op: operation, Path: path, Err: syscall.ENOSPC}
	}
	return nil
}

// runSync applies the switches around a real fsync.
func (f *FS) runSync(path string, sync func() error) error {
	time.Sleep(time.Duration(f.syncDelay.Load()))
	if f.syncFailure.Load() {
		return &fs.PathError{Op: "sync", Path: path, Err: syscall.EIO}
	}
	return sync()
}

// Create implements vfs.FS.
func (f *FS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if err := f.checkSpace("open", name); err != nil {
		return nil, err
	}
	if err := f.Remove(name); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	return f.OpenReadWrite(name, category)
}

// OpenReadWrite implements vfs.FS.
func (f *FS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	var file vfs.File
	open := func() (err error) {
		file, err = f.FS.OpenReadWrite(name, category, options...)
		return err
	}
	if err := f.createEntry(name, open); err != nil {
		return nil, err
	}
	journal, err := f.acquireJournal(name)
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &journaledFile{File: file, fileSystem: f, path: name, journal: journal}, nil
}

// ReuseForWrite implements vfs.FS.
func (f *FS) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if err := f.Rename(oldName, newName); err != nil {
		return nil, err
	}
	return f.OpenReadWrite(newName, category)
}

// Link implements vfs.FS.
func (f *FS) Link(oldName, newName string) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.createEntry(newName, func() error { return f.FS.Link(oldName, newName) })
}

// MkdirAll implements vfs.FS.
func (f *FS) MkdirAll(name string, mode os.FileMode) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	highestMissing := filepath.Clean(name)
	for !pathExists(filepath.Dir(highestMissing)) && filepath.Dir(highestMissing) != highestMissing {
		highestMissing = filepath.Dir(highestMissing)
	}
	return f.createEntry(highestMissing, func() error { return f.FS.MkdirAll(name, mode) })
}

// Rename implements vfs.FS.
func (f *FS) Rename(oldName, newName string) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.moveEntry(oldName, newName)
}

// Remove implements vfs.FS.
func (f *FS) Remove(name string) error {
	if entries, _ := os.ReadDir(name); len(entries) > 0 {
		return &fs.PathError{Op: "remove", Path: name, Err: syscall.ENOTEMPTY}
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.moveEntry(name, getBackupPath(f.journalPath, f.nextSequence))
}

// RemoveAll implements vfs.FS.
func (f *FS) RemoveAll(name string) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if !pathExists(name) {
		return nil
	}
	return f.moveEntry(name, getBackupPath(f.journalPath, f.nextSequence))
}

// OpenDir implements vfs.FS.
func (f *FS) OpenDir(name string) (vfs.File, error) {
	file, err := f.FS.OpenDir(name)
	if err != nil {
		return nil, err
	}
	return &journaledDirectory{File: file, fileSystem: f, path: name}, nil
}

// Unwrap implements vfs.FS.
func (f *FS) Unwrap() vfs.FS { return f.FS }

func pathExists(path string) bool {
	_, err := os.Lstat(path)
	return err == nil
}
