//go:build unix

package datadir

import (
	"os"
	"syscall"
)

// isLockedElsewhere reports whether another process holds a lock on the file at path, and does not change the file.
// This process must hold none, because closing the file would release it.
func isLockedElsewhere(path string) bool {
	file, err := os.Open(path)
	if err != nil {
		return false
	}
	defer file.Close()
	lock := syscall.Flock_t{Type: syscall.F_WRLCK}
	return syscall.FcntlFlock(file.Fd(), syscall.F_GETLK, &lock) == nil && lock.Type != syscall.F_UNLCK
}
