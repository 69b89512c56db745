package segment

import (
	"errors"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// maxUnsyncedFiles bounds the file descriptors. A backfill of small rounds writes thousands of files between two Syncs.
const maxUnsyncedFiles = 128

// unsyncedFiles keeps each segment's file open from a write until its fsync. Linux records a failed
// writeback in the inode, which it may evict once the file is closed. A later fsync would then succeed.
type unsyncedFiles struct {
	mutex sync.Mutex
	files map[ID]*unsyncedFile
}

type unsyncedFile struct {
	vfs.File
	byteCount int
}

// addFile takes over a file to which byteCount bytes were written. It reports whether a writeback is due.
func (u *unsyncedFiles) addFile(id ID, file vfs.File, byteCount int) (isWritebackDue bool, err error) {
	u.mutex.Lock()
	kept, wasOpen := u.files[id]
	if !wasOpen && len(u.files) >= maxUnsyncedFiles {
		u.mutex.Unlock()
		return true, errors.Join(file.SyncData(), file.Close())
	}
	if !wasOpen {
		kept = &unsyncedFile{File: file}
		u.files[id] = kept
	}
	kept.byteCount += byteCount
	isWritebackDue = kept.byteCount >= writebackSize || u.isAboveSyncThreshold()
	u.mutex.Unlock()
	if wasOpen {
		err = file.Close()
	}
	return isWritebackDue, err
}

// isAboveSyncThreshold requires the mutex.
func (u *unsyncedFiles) isAboveSyncThreshold() bool { return len(u.files) >= maxUnsyncedFiles/2 }

// listSegments returns the segments with at least minByteCount unsynced bytes, or all if descriptors run short.
func (u *unsyncedFiles) listSegments(minByteCount int) (ids []ID) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	for id, file := range u.files {
		if file.byteCount >= minByteCount || u.isAboveSyncThreshold() {
			ids = append(ids, id)
		}
	}
	return ids
}

// takeFile returns nil if the segment has no unsynced write.
func (u *unsyncedFiles) takeFile(id ID) *unsyncedFile {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	file := u.files[id]
	delete(u.files, id)
	return file
}

func (u *unsyncedFiles) syncFile(id ID) error {
	if file := u.takeFile(id); file != nil {
		return errors.Join(file.SyncData(), file.Close())
	}
	return nil
}

// abandonFile closes a file whose contents no longer matter.
func (u *unsyncedFiles) abandonFile(id ID) {
	if file := u.takeFile(id); file != nil {
		_ = file.Close()
	}
}
