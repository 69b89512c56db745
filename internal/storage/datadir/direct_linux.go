package datadir

import (
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// Apply implements vfs.OpenOption.
func (directIOOption) Apply(file vfs.File) {
	if file.Fd() != vfs.InvalidFd {
		_, _ = unix.FcntlInt(file.Fd(), unix.F_SETFL, unix.O_DIRECT) // Without support, the reads stay buffered.
	}
}
