package faultfs

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const changePrefix = "change-"

// writebackInterval is the age at which any fsync of a directory commits a change, so that the journal stays bounded.
const writebackInterval = 30 * time.Second

// entryChange is the undo record of one change of a directory: a creation of To
// if From is empty, and otherwise a rename. A removal is a rename into the journal.
//
// An fsync of a directory commits the changes of its own entries, and the earlier
// changes of those names and below them, which could no longer be undone. An fsync
// of a file commits none.
type entryChange struct {
	From, To string
	// Replaced is a hard link to the file that the rename overwrote, if any.
	Replaced string
}

type unsyncedChange struct {
	entryChange
	sequence uint64
	madeAt   time.Time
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
	f.unsynced = append(f.unsynced, unsyncedChange{change, f.nextSequence - 1, time.Now()})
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

// commitChanges drops the undo records below end that an fsync of directory makes durable.
func (f *FS) commitChanges(directory string, end uint64) error {
	directory, err := filepath.Abs(directory)
	if err != nil {
		return err
	}
	f.mutex.Lock()
	var committed []uint64
	var remaining []unsyncedChange
	// committedPaths holds the names that later committed changes have touched.
	committedPaths := map[string]bool{}
	isCovered := func(path string) bool {
		if filepath.Dir(path) == directory {
			return true
		}
		for ; filepath.IsAbs(path) && path != filepath.Dir(path); path = filepath.Dir(path) {
			if committedPaths[path] {
				return true
			}
		}
		return false
	}
	for _, change := range slices.Backward(f.unsynced) {
		if change.sequence >= end || time.Since(change.madeAt) < writebackInterval && !isCovered(change.From) && !isCovered(change.To) {
			remaining = append(remaining, change)
			continue
		}
		committedPaths[change.From], committedPaths[change.To] = true, true
		committed = append(committed, change.sequence)
	}
	slices.Reverse(remaining)
	f.unsynced = remaining
	// Oldest first, so that the death of the process leaves no record whose successor is gone.
	for _, sequence := range slices.Backward(committed) {
		err = errors.Join(err, os.Remove(getChangePath(f.journalPath, sequence)))
	}
	f.mutex.Unlock()
	// Deleting a large file is slow, so it is done outside the lock.
	for _, sequence := range committed {
		err = errors.Join(err, os.RemoveAll(getBackupPath(f.journalPath, sequence)))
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
	return d.fileSystem.commitChanges(d.path, end)
}

func (d *journaledDirectory) SyncData() error { return d.Sync() }
