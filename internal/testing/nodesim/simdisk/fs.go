package simdisk

import (
	"io"
	"io/fs"
	"maps"
	"path"
	"slices"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

var _ vfs.FS = (*Disk)(nil)

func splitPath(name string) []string {
	return strings.FieldsFunc(path.Join("/", name), func(character rune) bool { return character == '/' })
}

// findEntry returns a nil target if only the last element of name is missing.
func (d *Disk) findEntry(name string) (entry, error) {
	found := entry{target: d.root}
	for _, element := range splitPath(name) {
		if found.target == nil {
			return found, syscall.ENOENT
		} else if !found.target.isDirectory() {
			return found, syscall.ENOTDIR
		}
		found = entry{found.target, element, found.target.children[element]}
	}
	return found, nil
}

// useEntry calls use under the mutex, and adds operation and name to an error.
func (d *Disk) useEntry(operation, name string, use func(entry) error) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	found, err := d.findEntry(name)
	if err == nil {
		err = use(found)
	}
	if err != nil {
		return &fs.PathError{Op: operation, Path: name, Err: err}
	}
	return nil
}

func (d *Disk) useExistingEntry(operation, name string, use func(entry) error) error {
	return d.useEntry(operation, name, func(found entry) error {
		if found.target == nil {
			return syscall.ENOENT
		}
		return use(found)
	})
}

func (d *Disk) openForWriting(name string, isReplaced bool) (opened vfs.File, err error) {
	err = d.useEntry("open", name, func(found entry) error {
		if found.target != nil && found.target.isDirectory() {
			return syscall.EISDIR
		}
		if found.target == nil || isReplaced {
			found.target = newFile()
			d.applyChange(found)
		}
		opened = &file{disk: d, inode: found.target, name: name, isWritable: true}
		return nil
	})
	return opened, err
}

// Create implements vfs.FS.
func (d *Disk) Create(name string, _ vfs.DiskWriteCategory) (vfs.File, error) {
	return d.openForWriting(name, true)
}

// OpenReadWrite implements vfs.FS.
func (d *Disk) OpenReadWrite(name string, _ vfs.DiskWriteCategory, _ ...vfs.OpenOption) (vfs.File, error) {
	return d.openForWriting(name, false)
}

// ReuseForWrite implements vfs.FS.
func (d *Disk) ReuseForWrite(oldName, newName string, _ vfs.DiskWriteCategory) (vfs.File, error) {
	if err := d.Rename(oldName, newName); err != nil {
		return nil, err
	}
	return d.openForWriting(newName, false)
}

// Open implements vfs.FS.
func (d *Disk) Open(name string, _ ...vfs.OpenOption) (opened vfs.File, err error) {
	err = d.useExistingEntry("open", name, func(found entry) error {
		opened = &file{disk: d, inode: found.target, name: name}
		return nil
	})
	return opened, err
}

// OpenDir implements vfs.FS.
func (d *Disk) OpenDir(name string) (vfs.File, error) { return d.Open(name) }

// Link implements vfs.FS.
func (d *Disk) Link(oldName, newName string) error {
	return d.useExistingEntry("link", oldName, func(source entry) error {
		destination, err := d.findEntry(newName)
		if err != nil {
			return err
		} else if destination.target != nil {
			return syscall.EEXIST
		}
		d.applyChange(entry{destination.directory, destination.name, source.target})
		return nil
	})
}

// Rename implements vfs.FS. Like os.Rename, it replaces no directory.
func (d *Disk) Rename(oldName, newName string) error {
	return d.useExistingEntry("rename", oldName, func(source entry) error {
		destination, err := d.findEntry(newName)
		if err != nil || destination.target == source.target {
			return err
		} else if destination.target != nil && destination.target.isDirectory() {
			return syscall.EEXIST
		}
		d.applyChange(entry{destination.directory, destination.name, source.target}, entry{source.directory, source.name, nil})
		return nil
	})
}

func (d *Disk) removeTree(root entry) {
	for name, child := range root.target.children {
		d.removeTree(entry{root.target, name, child})
	}
	d.applyChange(entry{root.directory, root.name, nil})
}

// Remove implements vfs.FS.
func (d *Disk) Remove(name string) error {
	return d.useExistingEntry("remove", name, func(found entry) error {
		if len(found.target.children) > 0 {
			return syscall.ENOTEMPTY
		}
		d.removeTree(found)
		return nil
	})
}

// RemoveAll implements vfs.FS.
func (d *Disk) RemoveAll(name string) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if found, err := d.findEntry(name); err == nil && found.target != nil {
		d.removeTree(found)
	}
	return nil
}

// MkdirAll implements vfs.FS.
func (d *Disk) MkdirAll(name string, _ fs.FileMode) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	directory := d.root
	for _, element := range splitPath(name) {
		if directory.children[element] == nil {
			d.applyChange(entry{directory, element, newDirectory()})
		}
		if directory = directory.children[element]; !directory.isDirectory() {
			return &fs.PathError{Op: "mkdir", Path: name, Err: syscall.ENOTDIR}
		}
	}
	return nil
}

// Lock implements vfs.FS. A disk has one process at a time, whose locks end with it, so it only creates the file.
func (d *Disk) Lock(name string) (io.Closer, error) { return d.openForWriting(name, false) }

// List implements vfs.FS.
func (d *Disk) List(name string) (names []string, err error) {
	err = d.useExistingEntry("readdir", name, func(found entry) error {
		if !found.target.isDirectory() {
			return syscall.ENOTDIR
		}
		names = slices.Collect(maps.Keys(found.target.children))
		return nil
	})
	return names, err
}

// Stat implements vfs.FS.
func (d *Disk) Stat(name string) (info vfs.FileInfo, err error) {
	err = d.useExistingEntry("stat", name, func(found entry) error {
		info = newFileInfo(name, found.target)
		return nil
	})
	return info, err
}

// GetDiskUsage implements vfs.FS.
func (d *Disk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return vfs.DiskUsage{AvailBytes: uint64(d.freeBytes), TotalBytes: capacity, UsedBytes: uint64(capacity - d.freeBytes)}, nil
}

// PathBase implements vfs.FS.
func (*Disk) PathBase(name string) string { return path.Base(name) }

// PathJoin implements vfs.FS.
func (*Disk) PathJoin(elements ...string) string { return path.Join(elements...) }

// PathDir implements vfs.FS.
func (*Disk) PathDir(name string) string { return path.Dir(name) }

// Unwrap implements vfs.FS.
func (*Disk) Unwrap() vfs.FS { return nil }
