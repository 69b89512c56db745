package outputfile

import "golang.org/x/sys/unix"

// renameExclusively fails if newPath exists, or if the file system cannot check that atomically.
func renameExclusively(oldPath, newPath string) error {
	return unix.Renameat2(unix.AT_FDCWD, oldPath, unix.AT_FDCWD, newPath, unix.RENAME_NOREPLACE)
}
