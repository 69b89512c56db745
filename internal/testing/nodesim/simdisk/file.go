package simdisk

import (
	"io"
	"io/fs"
	"math/rand/v2"
	"path"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// failureDelay lets virtual time advance while Pebble retries a failed flush without a delay.
const failureDelay = time.Millisecond

// file is an open file or directory.
type file struct {
	disk                 *Disk
	inode                *inode
	name                 string
	isWritable, isClosed bool
	// offset is that of the next Read or Write.
	offset int64
}

// runOperation calls run under the disk's mutex, and adds operation and the path to an error.
func (f *file) runOperation(operation string, run func() error) error {
	f.disk.mutex.Lock()
	err := fs.ErrClosed
	if !f.isClosed {
		err = run()
	}
	f.disk.mutex.Unlock()
	if err != nil {
		time.Sleep(failureDelay)
		return &fs.PathError{Op: operation, Path: f.name, Err: err}
	}
	return nil
}

func (f *file) Close() error {
	return f.runOperation("close", func() error { f.isClosed = true; return nil })
}

func (f *file) ReadAt(buffer []byte, offset int64) (count int, err error) {
	err = f.runOperation("read", func() error {
		if f.inode.isDirectory() {
			return syscall.EISDIR
		}
		count, err = f.inode.readAt(buffer, offset)
		return err
	})
	if err == nil && count < len(buffer) {
		err = io.EOF
	}
	return count, err
}

func (f *file) Read(buffer []byte) (int, error) {
	count, err := f.ReadAt(buffer, f.offset)
	if f.offset += int64(count); count > 0 {
		err = nil
	}
	return count, err
}

func (f *file) allocateThrough(end int64) error {
	growth := max(end-f.inode.allocatedSize, 0)
	if !f.isWritable {
		return syscall.EBADF
	} else if growth > f.disk.freeBytes {
		return syscall.ENOSPC
	}
	f.disk.freeBytes -= growth
	f.inode.allocatedSize += growth
	return nil
}

func (f *file) Preallocate(offset, length int64) error {
	return f.runOperation("fallocate", func() error { return f.allocateThrough(offset + length) })
}

func (f *file) WriteAt(data []byte, offset int64) (count int, err error) {
	err = f.runOperation("write", func() error {
		err := f.allocateThrough(offset + int64(len(data)))
		if err == nil {
			f.inode.writeAt(data, offset)
			count = len(data)
		}
		return err
	})
	return count, err
}

func (f *file) Write(data []byte) (int, error) {
	count, err := f.WriteAt(data, f.offset)
	f.offset += int64(count)
	return count, err
}

// Sync takes effect at the end of its delay, so a power loss can interrupt it.
func (f *file) Sync() error {
	f.disk.mutex.Lock()
	delay := f.disk.syncDelay
	f.disk.mutex.Unlock()
	time.Sleep(delay - rand.N(delay/2+1))
	return f.runOperation("sync", func() error {
		if f.inode.isDirectory() {
			f.disk.commitChanges(f.inode, 0)
		}
		f.inode.syncedSize = f.inode.size
		clear(f.inode.syncedBlocks)
		return nil
	})
}

func (f *file) Stat() (info vfs.FileInfo, err error) {
	err = f.runOperation("stat", func() error { info = newFileInfo(f.name, f.inode); return nil })
	return info, err
}

func (f *file) SyncData() error             { return f.Sync() }
func (f *file) SyncTo(int64) (bool, error)  { return false, nil }
func (f *file) Prefetch(int64, int64) error { return nil }
func (f *file) Fd() uintptr                 { return vfs.InvalidFd }

type fileInfo struct {
	name       string
	size       int64
	mode       fs.FileMode
	modifiedAt time.Time
}

func newFileInfo(name string, node *inode) fileInfo {
	info := fileInfo{name: path.Base(name), size: node.size, mode: 0o600, modifiedAt: node.modifiedAt}
	if node.isDirectory() {
		info.mode = fs.ModeDir | 0o700
	}
	return info
}

func (i fileInfo) Name() string         { return i.name }
func (i fileInfo) Size() int64          { return i.size }
func (i fileInfo) Mode() fs.FileMode    { return i.mode }
func (i fileInfo) ModTime() time.Time   { return i.modifiedAt }
func (i fileInfo) IsDir() bool          { return i.mode.IsDir() }
func (fileInfo) Sys() any               { return nil }
func (fileInfo) DeviceID() vfs.DeviceID { return vfs.DeviceID{} }
