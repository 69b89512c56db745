package segment

import (
	"cmp"
	"errors"
	"path"
	"strings"
	"syscall"
)

// The directories of the bids and of the archive may be volumes of their own, which no rename can leave. A copy would lose the blocks
// that cannot be read. So a file that is set aside from such a volume goes below setAsideDirectory there, instead of below the store's root.

const setAsideDirectory = "set-aside"

func (f *fileSet) getSetAsideRoot(kind Kind) string {
	return f.getName(path.Join(kind.getSubdirectory(), setAsideDirectory))
}

// renameOwnFile moves the segment's own file to name, which is in an existing subdirectory of the store's root, and returns where
// it is then. The caller syncs the old directory and that of name. It fails with datadir.ErrNotFound if there is no such file.
func (f *fileSet) renameOwnFile(id ID, name string) (newName string, _ error) {
	directory, oldPath := f.directory, f.directory.Join(f.getFileName(id))
	if err := directory.FS.Rename(oldPath, directory.Join(name)); !errors.Is(err, syscall.EXDEV) {
		return name, err
	}
	if _, err := f.statOwnFile(id); err != nil { // Linux reports EXDEV before it looks for the file.
		return name, err
	}
	name = path.Join(f.getSetAsideRoot(id.Kind), strings.TrimPrefix(name, f.root))
	if err := directory.MakeDirectory(path.Dir(name)); err != nil {
		return name, err
	}
	if err := directory.FS.Rename(oldPath, directory.Join(name)); err != nil {
		return name, err
	}
	return name, directory.SyncDirectory(path.Dir(name))
}

// listSetAside returns the names, in the data directory, of the entries of subdirectory below the store's root and on each volume.
func (f *fileSet) listSetAside(subdirectory string) (found []string, err error) {
	for _, root := range []string{f.root, f.getSetAsideRoot(KindBids), f.getSetAsideRoot(KindArchive)} {
		names, listErr := f.directory.ListFiles(path.Join(root, subdirectory))
		err = cmp.Or(err, listErr)
		for _, name := range names {
			found = append(found, path.Join(root, subdirectory, name))
		}
	}
	return found, err
}
