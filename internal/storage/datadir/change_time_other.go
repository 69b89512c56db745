//go:build !linux

package datadir

import (
	"io/fs"
	"time"
)

// GetChangeTime returns the file's modification time, because the field of the inode's change time is not portable.
func GetChangeTime(info fs.FileInfo) time.Time { return info.ModTime() }
