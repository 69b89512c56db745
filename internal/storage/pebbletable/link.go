package pebbletable

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// LinkFiles creates the directory targetPath with a hard link to, or else a copy of, each file at path.
func LinkFiles(fileSystem vfs.FS, path, targetPath string) error {
	names, err := fileSystem.List(path)
	if err := errors.Join(err, fileSystem.MkdirAll(targetPath, 0o700)); err != nil {
		return err
	}
	for _, name := range names {
		source := fileSystem.PathJoin(path, name)
		if info, err := fileSystem.Stat(source); err != nil || info.IsDir() {
			continue // An open database deletes its obsolete files.
		}
		if err := vfs.LinkOrCopy(fileSystem, source, fileSystem.PathJoin(targetPath, name)); err != nil {
			return err
		}
	}
	return nil
}
