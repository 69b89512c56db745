package datadir

import (
	"context"
	"errors"
	"os"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
)

const spaceRetryInterval = 100 * time.Millisecond

// CategoryBulk marks a file without which the node can still close and expire rounds. It gets nothing
// from the reserve, and no space that is freed until the reserve is whole again.
const CategoryBulk vfs.DiskWriteCategory = "bulk"

// IsOutOfSpace reports whether err is that of a full disk or quota.
func IsOutOfSpace(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}

// RetryWhileFull makes every write that finds the disk full wait for space, until ctx ends.
// The stores then see a slow disk instead of a failure, so the node keeps answering from what it has.
// A failed fsync is never retried, because the kernel may have dropped its pages.
func (d *Directory) RetryWhileFull(ctx context.Context) {
	d.space.isRetrying.Store(true)
	context.AfterFunc(ctx, func() { d.space.isRetrying.Store(false) })
}

// KeepReserve fills the reserve until ctx ends.
func (d *Directory) KeepReserve(ctx context.Context) error {
	for isRunning := true; isRunning; isRunning = wakeup.Sleep(ctx, spaceRetryInterval) {
		d.space.reserve.refillFiles()
	}
	return nil
}

// IsFull reports whether a write is waiting for space, or has taken space from the reserve.
// Unlike the disk's usage, this also shows a quota.
func (d *Directory) IsFull() bool {
	return d.space.waiterCount.Load() > 0 || d.space.reserve.isDepleted.Load()
}

// IsBlocked reports whether the reserve is used up, so that even the log's writes wait for space.
func (d *Directory) IsBlocked() bool { return d.space.blockedCount.Load() > 0 }

// GetNonBlockingFS returns the file system whose operations fail on a full disk, without waiting or using the reserve.
func (d *Directory) GetNonBlockingFS() vfs.FS { return d.space.FS }

// RetryBulkWrite repeats write while the disk is full, as FS does for a file of CategoryBulk.
// With OpenNonBlocking it lets a store wait for space without holding a lock that the removal of files needs.
func (d *Directory) RetryBulkWrite(write func() error) error {
	return d.space.retryOperation(CategoryBulk, write)
}

// OpenNonBlocking opens or creates a file whose writes fail on a full disk.
func (d *Directory) OpenNonBlocking(name string) (vfs.File, error) {
	file, err := d.space.FS.OpenReadWrite(d.Join(name), CategoryBulk)
	if err != nil {
		return nil, err
	}
	return &countingFile{&directRetryFile{file, d.space.FS, d.Join(name)}, &d.syncCount}, nil
}

// retryingFS repeats the operations that can run out of space.
type retryingFS struct {
	vfs.FS
	reserve    reserve
	isRetrying atomic.Bool
	// blockedCount of the waiting operations are not of CategoryBulk.
	waiterCount, blockedCount atomic.Int64
}

func (r *retryingFS) tryOperation(category vfs.DiskWriteCategory, operation func() error) error {
	if category == CategoryBulk && r.reserve.isDepleted.Load() {
		return syscall.ENOSPC
	}
	err := operation()
	if category != CategoryBulk && IsOutOfSpace(err) && len(r.reserve.volumes) > 0 {
		return r.reserve.runWithSpace(operation)
	}
	return err
}

func (r *retryingFS) retryOperation(category vfs.DiskWriteCategory, operation func() error) error {
	err := r.tryOperation(category, operation)
	if !IsOutOfSpace(err) {
		return err
	}
	r.waiterCount.Add(1)
	defer r.waiterCount.Add(-1)
	if category != CategoryBulk {
		r.blockedCount.Add(1)
		defer r.blockedCount.Add(-1)
	}
	for ; IsOutOfSpace(err) && r.isRetrying.Load(); err = r.tryOperation(category, operation) {
		time.Sleep(spaceRetryInterval)
	}
	return err
}

func (r *retryingFS) retryOpen(category vfs.DiskWriteCategory, open func() (vfs.File, error)) (vfs.File, error) {
	file := &retryingFile{fileSystem: r, category: category}
	err := r.retryOperation(category, func() (err error) {
		file.File, err = open()
		return err
	})
	if err != nil {
		return nil, err
	}
	return file, nil
}

func (r *retryingFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := r.FS.Open(name, options...)
	if err != nil {
		return nil, err
	}
	return &directRetryFile{file, r.FS, name}, nil
}

func (r *retryingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return r.retryOpen(category, func() (vfs.File, error) { return r.FS.Create(name, category) })
}

func (r *retryingFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return r.retryOpen(category, func() (vfs.File, error) {
		file, err := r.FS.OpenReadWrite(name, category, options...)
		return &directRetryFile{file, r.FS, name}, err
	})
}

func (r *retryingFS) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return r.retryOpen(category, func() (vfs.File, error) { return r.FS.ReuseForWrite(oldName, newName, category) })
}

func (r *retryingFS) Rename(oldName, newName string) error {
	return r.retryOperation(vfs.WriteCategoryUnspecified, func() error { return r.FS.Rename(oldName, newName) })
}

func (r *retryingFS) Link(oldName, newName string) error {
	return r.retryOperation(vfs.WriteCategoryUnspecified, func() error { return r.FS.Link(oldName, newName) })
}

func (r *retryingFS) MkdirAll(name string, mode os.FileMode) error {
	return r.retryOperation(vfs.WriteCategoryUnspecified, func() error { return r.FS.MkdirAll(name, mode) })
}

func (r *retryingFS) Unwrap() vfs.FS { return r.FS }

type retryingFile struct {
	vfs.File
	fileSystem *retryingFS
	category   vfs.DiskWriteCategory
}

// Write continues after the part that fitted.
func (f *retryingFile) Write(data []byte) (total int, err error) {
	err = f.fileSystem.retryOperation(f.category, func() error {
		count, err := f.File.Write(data[total:])
		total += count
		return err
	})
	return total, err
}

func (f *retryingFile) WriteAt(data []byte, offset int64) (count int, err error) {
	err = f.fileSystem.retryOperation(f.category, func() (err error) {
		count, err = f.File.WriteAt(data, offset)
		return err
	})
	return count, err
}

func (f *retryingFile) Preallocate(offset, length int64) error {
	return f.fileSystem.retryOperation(f.category, func() error { return f.File.Preallocate(offset, length) })
}
