package faultfs

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const changePrefix = "change-"

// entryChange is the undo record of one change of a directory: a creation of To
// if From is empty, and otherwise a rename. A removal is a rename into the journal.
//
// Changes become durable in order, as in a journaling file system: an fsync of
// any directory commits all earlier ones. An fsync of a file commits none.
type entryChange struct {
	From, To string
	// Replaced is a hard link to the file that the rename overwrote, if any.
	Replaced string
}

func getChangePath(journalPath string, sequence uint64) string {
	return filepath.Join(journalPath, fmt.Sprintf("%s%020d", changePrefix, sequence))
}

func getBackupPath(journalPath string, sequence uint64) string {
	return filepath.Join(journalPath, fmt.Sprintf("backup-%d", sequence))
}

// recordChange journals change and then calls perform. It requires f.mutex.
func (f *FS) recordChange(change entryChange, perform func() error) (err error) {
	for _, path := range []*string{&change.From, &change.To} {
		if *path != "" {
			if *path, err = filepath.Abs(*path); err != nil {
				return err
			}
		}
	}
	encoded, err := json.Marshal(change)
	if err != nil {
		return err
	}
	changePath := getChangePath(f.journalPath, f.nextSequence)
	f.nextSequence++
	if err := os.WriteFile(changePath, encoded, 0o600); err != nil {
		return err
	}
	return perform()
}

// createEntry calls create, which may create path. It requires f.mutex.
func (f *FS) createEntry(path string, create func() error) error {
	if pathExists(path) {
		return create()
	}
	if err := f.checkSpace("create", path); err != nil {
		return err
	}
	return f.recordChange(entryChange{To: path}, create)
}

// moveEntry requires f.mutex.
func (f *FS) moveEntry(from, to string) error {
	if _, err := os.Lstat(from); err != nil {
		return err
	}
	change := entryChange{From: from, To: to}
	if info, err := os.Lstat(to); err == nil && !info.IsDir() {
		change.Replaced = getBackupPath(f.journalPath, f.nextSequence)
		if err := os.Link(to, change.Replaced); err != nil {
			return err
		}
	}
	return f.recordChange(change, func() error { return f.FS.Rename(from, to) })
}

// undo does nothing if the change failed, or the process died before making it.
func (c entryChange) undo() error {
	switch {
	case c.From == "":
		return os.RemoveAll(c.To)
	case pathExists(c.From):
		return nil
	}
	if err := os.Rename(c.To, c.From); err != nil || c.Replaced == "" {
		return err
	}
	return os.Rename(c.Replaced, c.To)
}

// commitChanges drops the undo records below end.
func (f *FS) commitChanges(end uint64) error {
	f.mutex.Lock()
	start := f.oldestUnsynced
	var err error
	for ; f.oldestUnsynced < end && err == nil; f.oldestUnsynced++ {
		err = os.Remove(getChangePath(f.journalPath, f.oldestUnsynced))
	}
	f.mutex.Unlock()
	// Deleting a large file is slow, so it is done outside the lock.
	for sequence := start; sequence < end && err == nil; sequence++ {
		err = os.RemoveAll(getBackupPath(f.journalPath, sequence))
	}
	return errors.Join(err, f.releaseDeletedInodes())
}

type journaledDirectory struct {
	vfs.File
	fileSystem *FS
	path       string
}

func (d *journaledDirectory) Sync() error {
	d.fileSystem.mutex.Lock()
	end := d.fileSystem.nextSequence
	d.fileSystem.mutex.Unlock()
	if err := d.fileSystem.runSync(d.path, d.File.Sync); err != nil {
		return err
	}
	return d.fileSystem.commitChanges(end)
}

func (d *journaledDirectory) SyncData() error { return d.Sync() }
