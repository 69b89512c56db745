//go:build unix

package keyfile

import (
	"io/fs"
	"syscall"
)

func isOwnedByRoot(info fs.FileInfo) bool { return info.Sys().(*syscall.Stat_t).Uid == 0 }
