package datadir

import (
	"bytes"
	"errors"
	"io"
	"slices"
	"syscall"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// DirectIO makes the reads of a file bypass the page cache, where its file system supports that.
var DirectIO vfs.OpenOption = directIOOption{}

type directIOOption struct{}

// directRetryFile repeats a failed read past the page cache. Linux reads ahead into folios of up to 2 MiB, and
// fails a buffered read of any part of a folio with one unreadable sector. A store would take all of that for lost.
type directRetryFile struct {
	vfs.File
	fileSystem vfs.FS
	path       string
}

func (f *directRetryFile) ReadAt(data []byte, offset int64) (int, error) {
	count, err := f.File.ReadAt(data, offset)
	if !errors.Is(err, syscall.EIO) {
		return count, err
	}
	direct, openErr := f.fileSystem.Open(f.path, DirectIO)
	if openErr != nil {
		return count, err
	}
	defer direct.Close()
	// The path may name another file by now.
	if !isSameFile(f.File, direct) {
		return count, err
	}
	for block := newAlignedBlock(); count < len(data); {
		position := offset + int64(count)
		start := int(position % BlockSize)
		size, directErr := direct.ReadAt(block, position-int64(start))
		if count += copy(data[count:], block[min(start, size):size]); count == len(data) || size == BlockSize {
			continue
		}
		// A short read is the file's end. The call that follows it is unaligned, and may fail instead of reporting that.
		if size > 0 || errors.Is(directErr, io.EOF) {
			return count, io.EOF
		}
		return count, err
	}
	return count, nil
}

// IsOnDisk reports whether a read past the page cache finds the blocks of expected at offset, which is a multiple of BlockSize.
// After an fsync, that shows them durable even if an earlier fsync has failed.
func (d *Directory) IsOnDisk(name string, expected []byte, offset int64) bool {
	file, err := d.GetNonBlockingFS().Open(d.Join(name), DirectIO)
	if err != nil {
		return false
	}
	defer file.Close()
	block := newAlignedBlock()
	for part := range slices.Chunk(expected, BlockSize) {
		if size, _ := file.ReadAt(block, offset); !bytes.HasPrefix(block[:size], part) {
			return false
		}
		offset += BlockSize
	}
	return true
}

// newAlignedBlock returns a buffer that direct I/O accepts.
func newAlignedBlock() []byte {
	buffer := make([]byte, 2*BlockSize)
	return buffer[-uintptr(unsafe.Pointer(&buffer[0]))%BlockSize:][:BlockSize]
}

func isSameFile(left, right vfs.File) bool {
	if left.Fd() == vfs.InvalidFd {
		return true // A file system in memory has no identity to compare.
	}
	var leftInfo, rightInfo syscall.Stat_t
	return syscall.Fstat(int(left.Fd()), &leftInfo) == nil && syscall.Fstat(int(right.Fd()), &rightInfo) == nil &&
		leftInfo.Dev == rightInfo.Dev && leftInfo.Ino == rightInfo.Ino
}
