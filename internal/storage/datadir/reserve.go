package datadir

import (
	"errors"
	"strconv"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Bids expire by a replicated command, so a group frees space only while it can still write its log.
// A gateway therefore holds back some bytes and inodes in empty, preallocated files, and deletes one
// of them whenever a small write finds the disk full.

const (
	reserveName      = "reserve"
	reserveFileCount = 64
	// Only a starting node takes the last files, because it cannot wait for space.
	startupFileCount = 16
	// The reserve is 64 MiB, or a sixty-fourth of a smaller disk.
	maxReserveFileSize = 1 << 20
	reserveDiskShare   = 64
)

// reserve is safe for concurrent use once its volumes are added. The zero value holds nothing.
type reserve struct {
	// isDepleted is true from the deletion of a file until all exist again.
	isDepleted atomic.Bool

	mutex      sync.Mutex
	fileSystem vfs.FS
	volumes    []*reserveVolume
	// keptFileCount files of each volume are not given up.
	keptFileCount int
}

// reserveVolume is the part of the reserve on one file system.
type reserveVolume struct {
	// path is the directory that contains the reserve's directory.
	path     string
	fileSize int64
	// The files below allocatedCount are known to have their space. A copied directory may have files without it.
	allocatedCount int
}

func (r *reserve) getFilePath(volume *reserveVolume, index int) string {
	return r.fileSystem.PathJoin(volume.path, reserveName, strconv.Itoa(index))
}

// runWithSpace runs operation, and again after each deletion of a file for as long as it lacks space.
func (r *reserve) runWithSpace(operation func() error) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	// The caller's first attempt may have competed with refillFiles.
	err := operation()
	for IsOutOfSpace(err) && r.releaseFiles() {
		err = operation()
	}
	return err
}

// releaseFiles deletes one file of each volume, because an error does not say which one is full.
func (r *reserve) releaseFiles() (hasReleased bool) {
	for _, volume := range r.volumes {
		r.isDepleted.Store(true)
		for index := reserveFileCount - 1; index >= r.keptFileCount; index-- {
			volume.allocatedCount = min(volume.allocatedCount, index)
			if r.fileSystem.Remove(r.getFilePath(volume, index)) == nil {
				hasReleased = true
				break
			}
		}
	}
	return hasReleased
}

// refillFiles creates as many of the missing files as fit. Its first call ends the node's start.
func (r *reserve) refillFiles() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	isDepleted := false
	for _, volume := range r.volumes {
		// Other errors are ignored: without support for preallocation, a file still holds an inode.
		for volume.allocatedCount < reserveFileCount && !IsOutOfSpace(r.allocateNextFile(volume)) {
			volume.allocatedCount++
		}
		isDepleted = isDepleted || volume.allocatedCount < reserveFileCount
	}
	r.keptFileCount = startupFileCount
	r.isDepleted.Store(isDepleted)
}

func (r *reserve) allocateNextFile(volume *reserveVolume) error {
	path := r.getFilePath(volume, volume.allocatedCount)
	if err := r.fileSystem.MkdirAll(r.fileSystem.PathDir(path), 0o700); err != nil {
		return err
	}
	file, err := r.fileSystem.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if err = errors.Join(file.Preallocate(0, volume.fileSize), file.Close()); IsOutOfSpace(err) {
		return errors.Join(err, r.fileSystem.Remove(path)) // It may have taken all that was left.
	}
	return err
}
