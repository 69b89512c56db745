package datadir

import (
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// countingFS counts the fsyncs on every writable file and directory that it opens.
type countingFS struct {
	vfs.FS
	syncCount *atomic.Uint64
}

func (c *countingFS) wrapFile(file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return &countingFile{File: file, syncCount: c.syncCount}, nil
}

func (c *countingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return c.wrapFile(c.FS.Create(name, category))
}

func (c *countingFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return c.wrapFile(c.FS.OpenReadWrite(name, category, options...))
}

func (c *countingFS) OpenDir(name string) (vfs.File, error) {
	return c.wrapFile(c.FS.OpenDir(name))
}

func (c *countingFS) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return c.wrapFile(c.FS.ReuseForWrite(oldName, newName, category))
}

func (c *countingFS) Unwrap() vfs.FS { return c.FS }

type countingFile struct {
	vfs.File
	syncCount *atomic.Uint64
}

func (c *countingFile) Sync() error {
	c.syncCount.Add(1)
	return c.File.Sync()
}

func (c *countingFile) SyncData() error {
	c.syncCount.Add(1)
	return c.File.SyncData()
}

func (c *countingFile) SyncTo(length int64) (fullSync bool, err error) {
	if fullSync, err = c.File.SyncTo(length); fullSync {
		c.syncCount.Add(1)
	}
	return fullSync, err
}
