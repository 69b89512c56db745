package datadir

import (
	"errors"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// WriteOverDamage is WriteAt for a file of checksummed records that may end in zeros.
//
// The kernel reads a block before it changes a part of it, so a write that starts or ends in an
// unreadable block fails, however often it is repeated. So does a write beyond an unreadable partial last block,
// whose tail ext4 clears. Such a block is replaced with zeros first.
// hasErased then tells the caller that the other records in that block are gone for certain.
func WriteOverDamage(file vfs.File, data []byte, offset int64) (hasErased bool, err error) {
	if _, err = file.WriteAt(data, offset); !errors.Is(err, syscall.EIO) {
		return false, err
	}
	info, err := file.Stat()
	if err != nil {
		return false, err
	}
	edgeOffsets := []int64{offset, offset + int64(len(data)) - 1}
	if size := info.Size(); offset > size && size%BlockSize > 0 {
		edgeOffsets = []int64{size}
	}
	for _, edgeOffset := range edgeOffsets {
		blockOffset := edgeOffset / BlockSize * BlockSize
		if _, readErr := file.ReadAt(make([]byte, BlockSize), blockOffset); !errors.Is(readErr, syscall.EIO) {
			continue
		}
		hasErased = true
		if _, err := file.WriteAt(make([]byte, BlockSize), blockOffset); err != nil {
			return true, err
		}
	}
	// A file system may read adjacent blocks together with a partly covered one, so each block is written alone.
	for len(data) > 0 {
		size := min(len(data), int(BlockSize-offset%BlockSize))
		if _, err := file.WriteAt(data[:size], offset); err != nil {
			return hasErased, err
		}
		data, offset = data[size:], offset+int64(size)
	}
	return hasErased, nil
}
