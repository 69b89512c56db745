package datadir

import (
	"fmt"
	"math"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// BlockSize is the unit in which common file systems allocate space and fail to read.
	BlockSize = 4 << 10

	// MaxHeadroomBytes covers the Raft log's growth between compactions, the memtables and
	// Pebble's concurrent compactions. A small disk keeps a tenth of its bytes and inodes free.
	MaxHeadroomBytes  = 1 << 30
	maxHeadroomInodes = 1024
)

// Usage describes one file system. A total is 0 if the file system does not report it.
type Usage struct {
	AvailableBytes, TotalBytes   uint64
	AvailableInodes, TotalInodes uint64
}

func (u Usage) String() string {
	if u.TotalInodes == 0 {
		return fmt.Sprintf("%d MiB are free", u.AvailableBytes>>20)
	}
	return fmt.Sprintf("%d MiB and %d inodes are free", u.AvailableBytes>>20, u.AvailableInodes)
}

func (u Usage) getHeadroom() (byteCount, inodeCount uint64) {
	return min(MaxHeadroomBytes, u.TotalBytes/10), min(maxHeadroomInodes, u.TotalInodes/10)
}

// IsNearlyFull reports whether the bytes or the inodes are down to their headroom.
func (u Usage) IsNearlyFull() bool {
	byteCount, inodeCount := u.getHeadroom()
	return u.AvailableBytes < byteCount || u.AvailableInodes < inodeCount
}

// CountFreeFiles returns how many files of one block fit until the file system is nearly full.
func (u Usage) CountFreeFiles() uint64 {
	if u.IsNearlyFull() {
		return 0
	}
	byteCount, inodeCount := u.getHeadroom()
	fileCount := uint64(math.MaxUint64)
	if u.TotalBytes > 0 {
		fileCount = (u.AvailableBytes - byteCount) / BlockSize
	}
	if u.TotalInodes > 0 {
		fileCount = min(fileCount, u.AvailableInodes-inodeCount)
	}
	return fileCount
}

// MeasureUsage describes the file system of a subdirectory.
func (d *Directory) MeasureUsage(name string) Usage { return d.measurePath(d.Join(name)) }

func (d *Directory) measurePath(path string) Usage {
	bytes, err := d.FS.GetDiskUsage(path)
	if err != nil {
		return Usage{}
	}
	usage := Usage{AvailableBytes: bytes.AvailBytes, TotalBytes: bytes.TotalBytes}
	if status := (syscall.Statfs_t{}); syscall.Statfs(path, &status) == nil {
		usage.AvailableInodes, usage.TotalInodes = status.Ffree, status.Files
	}
	return usage
}

// MeasureVolumes describes the file system of the directory, and each other one that EnableReserve has found.
func (d *Directory) MeasureVolumes() []Usage {
	usages := []Usage{d.measurePath(d.Path)}
	for _, volume := range d.space.reserve.volumes {
		if volume.path != d.Path {
			usages = append(usages, d.measurePath(volume.path))
		}
	}
	return usages
}

// EnableReserve holds back space on the directory's file system, and on that of each of subdirectories
// that is a mount point or a link to another disk. Call it before the stores open; then run KeepReserve.
func (d *Directory) EnableReserve(subdirectories ...string) {
	reserve, devices := &d.space.reserve, map[vfs.DeviceID]bool{}
	reserve.fileSystem = d.space.FS
	for _, name := range append([]string{"."}, subdirectories...) {
		// An absent subdirectory will be created on the file system of its parent.
		info, err := d.FS.Stat(d.Join(name))
		if err != nil || devices[info.DeviceID()] {
			continue
		}
		devices[info.DeviceID()] = true
		volume := &reserveVolume{path: d.Join(name), fileSize: maxReserveFileSize}
		if totalBytes := d.MeasureUsage(name).TotalBytes; totalBytes > 0 {
			volume.fileSize = int64(min(maxReserveFileSize, totalBytes/reserveDiskShare/reserveFileCount))
		}
		reserve.volumes = append(reserve.volumes, volume)
	}
}
