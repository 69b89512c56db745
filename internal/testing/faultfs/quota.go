package faultfs

import (
	"io/fs"
	"strings"
	"sync"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Unlimited is an amount of bytes or inodes that no test uses up.
const Unlimited = 1 << 50

// QuotaFS limits the bytes and the files of a directory that only it writes to. Unlike FS.SetDiskFull,
// it gives back what a removal frees. Like a user's quota, the limits do not show in the disk's usage.
type QuotaFS struct {
	vfs.FS

	mutex                 sync.Mutex
	freeBytes, freeInodes int64
	// sizes holds the allocated size of each file.
	sizes map[string]*int64
}

// NewQuotaFS returns a file system without limits.
func NewQuotaFS(inner vfs.FS) *QuotaFS {
	return &QuotaFS{FS: inner, freeBytes: Unlimited, freeInodes: Unlimited, sizes: map[string]*int64{}}
}

// SetFree sets what is left of the quota.
func (q *QuotaFS) SetFree(byteCount, inodeCount int64) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.freeBytes, q.freeInodes = byteCount, inodeCount
}

// releaseFile requires the mutex.
func (q *QuotaFS) releaseFile(name string) {
	if size := q.sizes[name]; size != nil {
		q.freeBytes, q.freeInodes = q.freeBytes+*size, q.freeInodes+1
		delete(q.sizes, name)
	}
}

func (q *QuotaFS) openFile(name string, isReplaced bool, open func() (vfs.File, error)) (vfs.File, error) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if isReplaced {
		q.releaseFile(name)
	}
	if q.sizes[name] == nil && q.freeInodes == 0 {
		return nil, &fs.PathError{Op: "open", Path: name, Err: syscall.EDQUOT}
	}
	file, err := open()
	if err != nil {
		return nil, err
	}
	if q.sizes[name] == nil {
		q.sizes[name] = new(int64)
		q.freeInodes--
	}
	return &quotaFile{File: file, quota: q, name: name, size: q.sizes[name]}, nil
}

// Create implements vfs.FS.
func (q *QuotaFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return q.openFile(name, true, func() (vfs.File, error) { return q.FS.Create(name, category) })
}

// OpenReadWrite implements vfs.FS.
func (q *QuotaFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return q.openFile(name, false, func() (vfs.File, error) { return q.FS.OpenReadWrite(name, category, options...) })
}

// ReuseForWrite implements vfs.FS.
func (q *QuotaFS) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if err := q.Rename(oldName, newName); err != nil {
		return nil, err
	}
	return q.OpenReadWrite(newName, category)
}

// Rename implements vfs.FS.
func (q *QuotaFS) Rename(oldName, newName string) error {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if err := q.FS.Rename(oldName, newName); err != nil {
		return err
	}
	q.releaseFile(newName)
	for _, name := range q.listTree(oldName) {
		q.sizes[newName+strings.TrimPrefix(name, oldName)] = q.sizes[name]
		delete(q.sizes, name)
	}
	return nil
}

// listTree requires the mutex.
func (q *QuotaFS) listTree(root string) (names []string) {
	for name := range q.sizes {
		if name == root || strings.HasPrefix(name, root+"/") {
			names = append(names, name)
		}
	}
	return names
}

func (q *QuotaFS) removeTree(root string, remove func(string) error) error {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if err := remove(root); err != nil {
		return err
	}
	for _, name := range q.listTree(root) {
		q.releaseFile(name)
	}
	return nil
}

// Remove implements vfs.FS.
func (q *QuotaFS) Remove(name string) error { return q.removeTree(name, q.FS.Remove) }

// RemoveAll implements vfs.FS.
func (q *QuotaFS) RemoveAll(name string) error { return q.removeTree(name, q.FS.RemoveAll) }

type quotaFile struct {
	vfs.File
	quota *QuotaFS
	name  string
	size  *int64
	// offset is that of the next Write.
	offset int64
}

func (f *quotaFile) allocateThrough(end int64) error {
	f.quota.mutex.Lock()
	defer f.quota.mutex.Unlock()
	growth := max(0, end-*f.size)
	if growth > f.quota.freeBytes {
		return &fs.PathError{Op: "write", Path: f.name, Err: syscall.EDQUOT}
	}
	f.quota.freeBytes -= growth
	*f.size += growth
	return nil
}

func (f *quotaFile) Write(data []byte) (int, error) {
	if err := f.allocateThrough(f.offset + int64(len(data))); err != nil {
		return 0, err
	}
	f.offset += int64(len(data))
	return f.File.Write(data)
}

func (f *quotaFile) WriteAt(data []byte, offset int64) (int, error) {
	if err := f.allocateThrough(offset + int64(len(data))); err != nil {
		return 0, err
	}
	return f.File.WriteAt(data, offset)
}

func (f *quotaFile) Preallocate(offset, length int64) error {
	if err := f.allocateThrough(offset + length); err != nil {
		return err
	}
	return f.File.Preallocate(offset, length)
}
