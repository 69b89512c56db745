package datadir

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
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
	mounts, _ := os.ReadFile("/proc/self/mountinfo") // Only Linux has the file, and the state that it shows.
	return checkTreeWritable(dataPath, userID, listFailedDevices(mounts))
}

// listFailedDevices returns the devices of the file systems that have stopped writing after an
// error. Their mounts stay "rw", and access(2) allows writes. mounts is in the format of mountinfo.
func listFailedDevices(mounts []byte) (devices []uint64) {
	for line := range strings.Lines(string(mounts)) {
		var major, minor uint32
		_, err := fmt.Sscanf(line, "%d %d %d:%d", new(int), new(int), &major, &minor)
		options := strings.Split(strings.TrimSpace(line[strings.LastIndexByte(line, ' ')+1:]), ",")
		if err == nil && (slices.Contains(options, "emergency_ro") || slices.Contains(options, "shutdown")) {
			devices = append(devices, unix.Mkdev(major, minor))
		}
	}
	return devices
}

func getOwnerID(info fs.FileInfo) uint32 { return info.Sys().(*syscall.Stat_t).Uid }

func checkTreeWritable(path string, userID uint32, failedDevices []uint64) error {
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
	if slices.Contains(failedDevices, uint64(info.Sys().(*syscall.Stat_t).Dev)) { //nolint:unconvert // The type depends on the system.
		return fmt.Errorf("it cannot write %s after an error of the disk: %w", path, unix.EROFS)
	}
	entries, err := os.ReadDir(path)
	for _, entry := range entries {
		if name := entry.Name(); err == nil && !IsFileSystemEntry(name) && !strings.HasPrefix(name, ".") {
			err = checkTreeWritable(filepath.Join(path, name), userID, failedDevices)
		}
	}
	return err
}
