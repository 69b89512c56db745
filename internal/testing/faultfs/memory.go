package faultfs

import (
	"io"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// memoryFS makes a crashable MemFS safe to clone at any time. In Pebble 2.1.7, Link,
// Lock and ReuseForWrite acquire its clone lock twice for reading, so a CrashClone
// that starts between the two deadlocks.
type memoryFS struct {
	*vfs.MemFS
	// mutex keeps clones out of those operations.
	mutex sync.Mutex
}

func (m *memoryFS) CrashClone(config vfs.CrashCloneCfg) *vfs.MemFS {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.MemFS.CrashClone(config)
}

func (m *memoryFS) Link(oldPath, newPath string) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.MemFS.Link(oldPath, newPath)
}

func (m *memoryFS) Lock(path string) (io.Closer, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.MemFS.Lock(path)
}

func (m *memoryFS) ReuseForWrite(oldPath, newPath string, category vfs.DiskWriteCategory) (vfs.File, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.MemFS.ReuseForWrite(oldPath, newPath, category)
}
