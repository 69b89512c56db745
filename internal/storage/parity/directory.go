package parity

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"slices"
	"strings"
	"sync"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tuvalo-exchange/tuvalo/internal/storage/datadir"
)

const (
	// Suffix ends the name of a parity file.
	Suffix        = ".parity"
	temporaryName = "parity.tmp"
)

// Directory maintains the parity files of one directory. It is safe for concurrent
// use, also while the owner of the files reads, creates and extends them.
type Directory struct {
	fileSystem vfs.FS
	path       string

	mutex sync.Mutex
	// coveredSizes caches the headers of the parity files.
	coveredSizes map[string]int64
}

// NewDirectory does no I/O.
func NewDirectory(fileSystem vfs.FS, path string) *Directory {
	return &Directory{fileSystem: fileSystem, path: path, coveredSizes: map[string]int64{}}
}

func (d *Directory) getPath(name string) string { return d.fileSystem.PathJoin(d.path, name) }

// getSize returns 0 for a missing file.
func (d *Directory) getSize(name string) (int64, error) {
	info, err := d.fileSystem.Stat(d.getPath(name))
	if err != nil {
		return 0, ignoreMissing(err)
	}
	return info.Size(), nil
}

func ignoreMissing(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// RemoveFile removes a file and its parity. A file that disappears otherwise counts as damaged.
func (d *Directory) RemoveFile(name string) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if err := d.removeParity(name); err != nil {
		return err
	}
	return d.fileSystem.Remove(d.getPath(name))
}

func (d *Directory) removeParity(name string) error {
	delete(d.coveredSizes, name)
	return ignoreMissing(d.fileSystem.Remove(d.getPath(name + Suffix)))
}

// ListProtected returns the covered size of each file that has parity.
func (d *Directory) ListProtected() (map[string]int64, error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	names, err := d.fileSystem.List(d.path)
	sizes := map[string]int64{}
	for _, parityName := range names {
		if name, isParity := strings.CutSuffix(parityName, Suffix); isParity && err == nil {
			sizes[name], err = d.getCoveredSize(name)
		}
	}
	return sizes, ignoreMissing(err)
}

// getCoveredSize returns 0 if the file has no usable parity.
func (d *Directory) getCoveredSize(name string) (int64, error) {
	if size, isCached := d.coveredSizes[name]; isCached {
		return size, nil
	}
	parityFile, err := d.fileSystem.Open(d.getPath(name + Suffix))
	if err != nil {
		return 0, ignoreMissing(err)
	}
	defer parityFile.Close()
	size, err := readCoveredSize(parityFile)
	if errors.Is(err, syscall.EISDIR) {
		return 0, nil // Another program has chosen this name.
	}
	if err == nil {
		d.coveredSizes[name] = size
	}
	return size, err
}

// ProtectFile writes the parity of a file that is new or has grown.
func (d *Directory) ProtectFile(name string) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	size, sizeErr := d.getSize(name)
	coveredSize, err := d.getCoveredSize(name)
	if err = errors.Join(sizeErr, err); err != nil || size <= coveredSize {
		return err
	}
	// New parity would preserve any damage that the old parity can still undo, and hide the rest.
	if _, _, err := d.restoreFile(name, coveredSize, d.writePages); errors.Is(err, datadir.ErrCorrupt) {
		return nil
	} else if err != nil {
		return err
	}
	return d.writeParity(name, size)
}

// writeParity does not sync the directory: after a power loss the previous parity file, or none, is as valid.
// It also keeps the previous one if the file is not wholly readable.
func (d *Directory) writeParity(name string, size int64) error {
	file, err := d.fileSystem.Open(d.getPath(name))
	if err != nil {
		return ignoreMissing(err)
	}
	defer file.Close()
	parityFile, err := d.fileSystem.Create(d.getPath(temporaryName), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if err = encodeFile(parityFile, file, size); err == nil {
		err = parityFile.Sync()
	}
	if err = errors.Join(err, parityFile.Close()); errors.Is(err, errUnreadable) {
		return d.fileSystem.Remove(d.getPath(temporaryName))
	} else if err != nil {
		return err
	}
	delete(d.coveredSizes, name)
	return d.fileSystem.Rename(d.getPath(temporaryName), d.getPath(name+Suffix))
}

func encodeFile(parityFile io.Writer, file io.ReaderAt, size int64) error {
	_, err := parityFile.Write(encodeHeader(size))
	s := newStripe()
	for offset := int64(0); offset < size && err == nil; offset += stripeSize {
		var record []byte
		if err = s.readData(file, offset, size, readExactly); err == nil {
			record, err = s.encodeRecord()
		}
		if err == nil {
			_, err = parityFile.Write(record)
		}
	}
	return err
}

// RepairFile checks a file against its parity and rewrites its damaged pages in place.
// It returns their number. The error wraps datadir.ErrCorrupt if damage remains.
func (d *Directory) RepairFile(name string) (pageCount int, err error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	delete(d.coveredSizes, name) // The header is checked too.
	coveredSize, err := d.getCoveredSize(name)
	if err != nil {
		return 0, fmt.Errorf("repair %s: %w", name, err)
	}
	pageCount, isParityIntact, err := d.restoreFile(name, coveredSize, d.writePages)
	if err == nil && (pageCount > 0 || !isParityIntact) {
		// A page also counts as damaged if its stored checksum is.
		err = d.writeParity(name, coveredSize)
	}
	if _, statErr := d.fileSystem.Stat(d.getPath(name)); errors.Is(statErr, fs.ErrNotExist) {
		// A later file of the same name must not be repaired with this parity.
		err = errors.Join(err, d.removeParity(name))
	}
	if err != nil {
		return pageCount, fmt.Errorf("repair %s: %w", name, err)
	}
	return pageCount, nil
}

// ListDamagedFiles returns the existing files whose parity is damaged or does not match them. It writes nothing.
func (d *Directory) ListDamagedFiles() (names []string, _ error) {
	coveredSizes, err := d.ListProtected()
	if err != nil {
		return nil, err
	}
	for _, name := range slices.Sorted(maps.Keys(coveredSizes)) {
		if size, err := d.getSize(name); err != nil {
			return nil, err
		} else if size == 0 {
			continue // A power loss can keep the parity of a removed file.
		}
		pageCount, isParityIntact, err := d.restoreFile(name, coveredSizes[name], func(string, *stripe, []int) error { return nil })
		if err != nil && !errors.Is(err, datadir.ErrCorrupt) {
			return nil, err
		} else if coveredSizes[name] == 0 || pageCount > 0 || !isParityIntact {
			names = append(names, name)
		}
	}
	return names, nil
}

func (d *Directory) restoreFile(name string, coveredSize int64, writePages func(string, *stripe, []int) error) (pageCount int, isParityIntact bool, err error) {
	if coveredSize == 0 {
		return 0, true, nil
	}
	parityFile, err := d.fileSystem.Open(d.getPath(name + Suffix))
	if err != nil {
		return 0, false, ignoreMissing(err)
	}
	defer parityFile.Close()
	size, err := d.getSize(name)
	if err != nil {
		return 0, false, err
	}
	var data io.ReaderAt = bytes.NewReader(nil)
	if size > 0 {
		file, err := d.fileSystem.Open(d.getPath(name))
		if err != nil {
			return 0, false, err
		}
		defer file.Close()
		data = file
	}
	s, isParityIntact := newStripe(), true
	for offset := int64(0); offset < coveredSize; offset += stripeSize {
		if err := s.readData(data, offset, coveredSize, readAvailable); err != nil {
			return pageCount, false, err
		}
		restored, isRecordIntact, err := s.restorePages(parityFile, size)
		if err == nil && len(restored) > 0 {
			err = writePages(name, s, restored)
		}
		if err != nil {
			return pageCount, false, err
		}
		pageCount, isParityIntact = pageCount+len(restored), isParityIntact && isRecordIntact
	}
	return pageCount, isParityIntact, nil
}

func (d *Directory) writePages(name string, s *stripe, indexes []int) error {
	file, err := d.fileSystem.OpenReadWrite(d.getPath(name), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	for _, index := range indexes {
		offset := int64(index) * pageSize
		if err := writePage(file, s.pages[index][:min(pageSize, s.size-offset)], s.offset+offset); err != nil {
			return errors.Join(err, file.Close())
		}
	}
	return errors.Join(file.Sync(), file.Close())
}

// writePage also replaces a file's unreadable last block. The kernel reads a block before it changes a
// part of it, unless the file ends before that block. The parity restores a file that a crash leaves truncated.
func writePage(file vfs.File, page []byte, offset int64) error {
	_, err := file.WriteAt(page, offset)
	if !errors.Is(err, syscall.EIO) || len(page) == pageSize {
		return err
	}
	if info, statErr := file.Stat(); statErr != nil || info.Size() > offset+int64(len(page)) {
		return datadir.ClassifyReadError(err) // The block also holds appended bytes that have no parity yet.
	}
	if err := syscall.Ftruncate(int(file.Fd()), offset); err != nil {
		return fmt.Errorf("remove the unreadable block at offset %d: %w", offset, err)
	}
	_, err = file.WriteAt(page, offset)
	return err
}
