package faultfs

import (
	"errors"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// RewriteFile durably replaces the contents of the file at path with the result
// of change, which may modify its argument.
func RewriteFile(fileSystem vfs.FS, path string, change func(data []byte) []byte) error {
	file, err := fileSystem.Open(path)
	if err != nil {
		return err
	}
	data, err := io.ReadAll(file)
	if err := errors.Join(err, file.Close()); err != nil {
		return err
	}
	if file, err = fileSystem.Create(path, vfs.WriteCategoryUnspecified); err != nil {
		return err
	}
	_, err = file.Write(change(data))
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	directory, err := fileSystem.OpenDir(fileSystem.PathDir(path))
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

// FlipBit inverts one bit of the byte at offset, modulo the size of the file.
// It leaves an empty file unchanged.
func FlipBit(fileSystem vfs.FS, path string, offset int64) error {
	return RewriteFile(fileSystem, path, func(data []byte) []byte {
		if len(data) > 0 {
			data[offset%int64(len(data))] ^= 1 << (offset % 8)
		}
		return data
	})
}
