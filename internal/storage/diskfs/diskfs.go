// Package diskfs is the real file system, with an fdatasync that tells Go's scheduler that it blocks.
//
// After an ordinary system call the scheduler's monitor thread polls every 20 µs until the call has ended, for up to 10 ms.
// A node that is otherwise idle spends more CPU time on that than on the fdatasync. See journal/receipt-stages.md.
package diskfs

import "github.com/cockroachdb/pebble/v2/vfs"

// FS is vfs.Default, except for SyncData of the files of OpenReadWrite.
var FS vfs.FS = fileSystem{vfs.Default}

type fileSystem struct{ vfs.FS }

func (f fileSystem) Unwrap() vfs.FS { return f.FS }

func (f fileSystem) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	opened, err := f.FS.OpenReadWrite(name, category, options...)
	if err != nil {
		return nil, err
	}
	return file{opened}, nil
}

// file has the SyncData of vfs.Default on other systems than Linux.
type file struct{ vfs.File }
