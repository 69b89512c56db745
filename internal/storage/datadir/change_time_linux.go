package datadir

import (
	"io/fs"
	"syscall"
	"time"
)

// GetChangeTime returns when a file's data or inode last changed. Unlike the modification time, no copy can preserve it.
func GetChangeTime(info fs.FileInfo) time.Time {
	if stat, isOnDisk := info.Sys().(*syscall.Stat_t); isOnDisk {
		return time.Unix(stat.Ctim.Unix())
	}
	return info.ModTime()
}
