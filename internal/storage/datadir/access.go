package datadir

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"
)

// CheckWritable fails unless the node's user can change everything under dataPath. The caller may
// be another user, so it takes the node's for the owner of dataPath or keyPath that is not root.
func CheckWritable(dataPath, keyPath string) error {
	var userID uint32
	for _, path := range []string{keyPath, dataPath} {
		info, err := os.Stat(path)
		if err != nil {
			return err
		}
		userID = cmp.Or(userID, getOwnerID(info))
	}
	return checkTreeWritable(dataPath, userID)
}

func getOwnerID(info fs.FileInfo) uint32 { return info.Sys().(*syscall.Stat_t).Uid }

func checkTreeWritable(path string, userID uint32) error {
	info, err := os.Stat(path)
	if err != nil {
		return err
	}
	// A user who is not the owner may be in the file's group.
	mode := info.Mode().Perm()
	granted, required := mode>>3|mode, fs.FileMode(unix.R_OK|unix.W_OK)
	if getOwnerID(info) == userID {
		granted = mode >> 6
	}
	if info.IsDir() {
		required |= unix.X_OK
	}
	if userID != 0 && granted&required != required {
		return fmt.Errorf("its user %d cannot write %s, which has owner %d and mode %04o", userID, path, getOwnerID(info), mode)
	}
	if !info.IsDir() {
		return nil
	}
	if err := unix.Access(path, unix.W_OK); errors.Is(err, unix.EROFS) {
		return fmt.Errorf("it cannot write %s: %w", path, err)
	}
	entries, err := os.ReadDir(path)
	for _, entry := range entries {
		if name := entry.Name(); err == nil && !IsFileSystemEntry(name) && !strings.HasPrefix(name, ".") {
			err = checkTreeWritable(filepath.Join(path, name), userID)
		}
	}
	return err
}
