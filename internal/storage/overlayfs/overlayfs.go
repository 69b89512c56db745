// Package overlayfs lets code that writes run on a directory that must not change, or cannot.
//
// The overlay is a file system in memory. Each file of the directory starts as a link: a small file
// that names the original. Reads follow it, and the first write replaces it with a copy. Renames and
// removals move only links.
package overlayfs

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tuvalo-exchange/tuvalo/internal/storage/datadir"
)

// maxLinkSize exceeds a marker and the longest path.
const maxLinkSize = 8 << 10

type overlay struct {
	vfs.FS
	// marker starts every link. It is random, so no other file does.
	marker []byte
}

// New returns an overlay of the directory at root, under the same path. It needs only read access.
func New(root string) (vfs.FS, error) {
	o := &overlay{vfs.NewMem(), []byte(rand.Text())}
	return o, o.addDirectory(root)
}

func (o *overlay) addDirectory(directory string) error {
	entries, err := os.ReadDir(directory)
	if err = errors.Join(err, o.MkdirAll(directory, 0o700)); err != nil {
		return err
	}
	for _, entry := range entries {
		path := filepath.Join(directory, entry.Name())
		// Stat follows an operator's symbolic link to another disk. Only root can read lost+found.
		info, err := os.Stat(path)
		switch {
		case errors.Is(err, fs.ErrNotExist) && entry.Type() == fs.ModeSymlink:
			err = fmt.Errorf("%s is a symbolic link whose target does not exist", path)
		case errors.Is(err, fs.ErrNotExist):
			continue // A running process has removed it. Lock will report that process.
		case err != nil || datadir.IsFileSystemEntry(entry.Name()):
		case info.IsDir():
			err = o.addDirectory(path)
		default:
			err = o.writeFile(path, append(bytes.Clone(o.marker), path...))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (o *overlay) writeFile(name string, data []byte) error {
	file, err := o.FS.Create(name, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	return errors.Join(err, file.Close())
}

// findOriginal returns the path that the file name links to, if it exists and is a link.
func (o *overlay) findOriginal(name string) (path string, isLink bool) {
	file, err := o.FS.Open(name)
	if err != nil {
		return "", false
	}
	defer file.Close()
	data, _ := io.ReadAll(io.LimitReader(file, maxLinkSize)) // It fails only for a directory.
	target, isLink := bytes.CutPrefix(data, o.marker)
	return string(target), isLink
}

func (o *overlay) copyOriginal(name string) error {
	path, isLink := o.findOriginal(name)
	if !isLink {
		return nil
	}
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	return o.writeFile(name, data)
}

// checkNoDirectory makes up for the file system in memory, which lets a file replace a directory.
func (o *overlay) checkNoDirectory(name string) error {
	if info, err := o.FS.Stat(name); err == nil && info.IsDir() {
		return &fs.PathError{Op: "open", Path: name, Err: syscall.EISDIR}
	}
	return nil
}

func (o *overlay) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if err := o.checkNoDirectory(name); err != nil {
		return nil, err
	}
	return o.FS.Create(name, category)
}

func (o *overlay) Rename(oldName, newName string) error {
	if err := o.checkNoDirectory(newName); err != nil {
		return err
	}
	return o.FS.Rename(oldName, newName)
}

func (o *overlay) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	if path, isLink := o.findOriginal(name); isLink {
		return vfs.Default.Open(path, options...)
	}
	return o.FS.Open(name, options...)
}

func (o *overlay) Stat(name string) (vfs.FileInfo, error) {
	if path, isLink := o.findOriginal(name); isLink {
		return vfs.Default.Stat(path)
	}
	return o.FS.Stat(name)
}

func (o *overlay) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	if err := o.copyOriginal(name); err != nil {
		return nil, err
	}
	return o.FS.OpenReadWrite(name, category, options...)
}

func (o *overlay) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if err := o.copyOriginal(oldName); err != nil {
		return nil, err
	}
	return o.FS.ReuseForWrite(oldName, newName, category)
}

// Lock takes a read lock on the original, which excludes a running process and needs no write access.
func (o *overlay) Lock(name string) (io.Closer, error) {
	if err := o.checkNoDirectory(name); err != nil {
		return nil, err
	}
	path, isLink := o.findOriginal(name)
	if !isLink {
		return io.NopCloser(nil), nil // No process holds a file that does not exist.
	}
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	if err := syscall.FcntlFlock(file.Fd(), syscall.F_SETLK, &syscall.Flock_t{Type: syscall.F_RDLCK}); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}
