package faultfs

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// The undo file of an inode is
//
//	end (8) | synced size (8) | records: offset (8) | size (8) | overwritten bytes
//
// where end is the offset after the last valid record, or 0 if the inode has no
// unsynced data. The header is written after a record and before the data that
// the record undoes. An append beyond the synced size needs no record.
const (
	inodePrefix    = "inode-"
	undoSuffix     = ".undo"
	undoHeaderSize = 16
)

type inodeJournal struct {
	// linkPath is a hard link, which follows renames and pins the inode number.
	linkPath string
	inode    uint64
	// openCount is guarded by FS.mutex.
	openCount int

	// mutex is held during each write and fsync of the inode.
	mutex           sync.Mutex
	undo            *os.File
	end, syncedSize int64
}

func statInode(path string) (*syscall.Stat_t, error) {
	info, err := os.Stat(path)
	if err != nil {
		return nil, err
	}
	return info.Sys().(*syscall.Stat_t), nil
}

// acquireJournal requires f.mutex.
func (f *FS) acquireJournal(path string) (*inodeJournal, error) {
	status, err := statInode(path)
	if err != nil {
		return nil, err
	}
	journal := f.inodes[status.Ino]
	if journal == nil {
		journal = &inodeJournal{inode: status.Ino, linkPath: filepath.Join(f.journalPath, fmt.Sprint(inodePrefix, status.Ino))}
		if err := os.Link(path, journal.linkPath); err != nil {
			return nil, err
		}
		if journal.undo, err = os.Create(journal.linkPath + undoSuffix); err != nil {
			return nil, errors.Join(err, os.Remove(journal.linkPath))
		}
		f.inodes[status.Ino] = journal
	}
	journal.openCount++
	return journal, nil
}

// dropJournal requires f.mutex.
func (f *FS) dropJournal(journal *inodeJournal) error {
	delete(f.inodes, journal.inode)
	return errors.Join(journal.undo.Close(), os.Remove(journal.linkPath+undoSuffix), os.Remove(journal.linkPath))
}

// releaseDeletedInodes drops the journals of closed files that have no other name left.
func (f *FS) releaseDeletedInodes() (err error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, journal := range f.inodes {
		if journal.openCount > 0 {
			continue
		}
		if status, statErr := statInode(journal.linkPath); statErr != nil || status.Nlink == 1 {
			err = errors.Join(err, statErr, f.dropJournal(journal))
		}
	}
	return err
}

func (j *inodeJournal) writeHeader(end int64) error {
	j.end = end
	_, err := j.undo.WriteAt(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, uint64(end)), uint64(j.syncedSize)), 0)
	return err
}

// recordWrite saves what a write of size bytes at offset is about to replace.
func (j *inodeJournal) recordWrite(file vfs.File, offset, size int64) error {
	end := j.end
	if end == 0 {
		info, err := file.Stat()
		if err != nil {
			return err
		}
		end, j.syncedSize = undoHeaderSize, info.Size()
	}
	if size = min(size, j.syncedSize-offset); size > 0 {
		record := make([]byte, undoHeaderSize+size)
		binary.BigEndian.PutUint64(record, uint64(offset))
		binary.BigEndian.PutUint64(record[8:], uint64(size))
		if _, err := file.ReadAt(record[undoHeaderSize:], offset); err != nil {
			return err
		}
		if _, err := j.undo.WriteAt(record, end); err != nil {
			return err
		}
		end += int64(len(record))
	}
	if end == j.end {
		return nil
	}
	return j.writeHeader(end)
}

type journaledFile struct {
	vfs.File
	fileSystem *FS
	path       string
	journal    *inodeJournal
	position   int64
	isClosed   bool
}

func (f *journaledFile) Read(buffer []byte) (int, error) {
	byteCount, err := f.File.Read(buffer)
	f.position += int64(byteCount)
	return byteCount, err
}

func (f *journaledFile) Write(data []byte) (int, error) {
	byteCount, err := f.runWrite(f.position, len(data), func() (int, error) { return f.File.Write(data) })
	f.position += int64(byteCount)
	return byteCount, err
}

func (f *journaledFile) WriteAt(data []byte, offset int64) (int, error) {
	return f.runWrite(offset, len(data), func() (int, error) { return f.File.WriteAt(data, offset) })
}

func (f *journaledFile) runWrite(offset int64, size int, write func() (int, error)) (int, error) {
	if err := f.fileSystem.checkSpace("write", f.path); err != nil {
		return 0, err
	}
	f.fileSystem.enforceWriteLimit(f.path, size)
	f.journal.mutex.Lock()
	defer f.journal.mutex.Unlock()
	if err := f.journal.recordWrite(f.File, offset, int64(size)); err != nil {
		return 0, fmt.Errorf("journal write to %s: %w", f.path, err)
	}
	return write()
}

func (f *journaledFile) Preallocate(offset, length int64) error {
	if err := f.fileSystem.checkSpace("fallocate", f.path); err != nil {
		return err
	}
	return f.File.Preallocate(offset, length)
}

func (f *journaledFile) Sync() error     { return f.commitData(f.File.Sync) }
func (f *journaledFile) SyncData() error { return f.commitData(f.File.SyncData) }

// SyncTo promises no durability, which the interface allows.
func (f *journaledFile) SyncTo(int64) (fullSync bool, err error) { return false, nil }

func (f *journaledFile) commitData(sync func() error) error {
	f.journal.mutex.Lock()
	defer f.journal.mutex.Unlock()
	if err := f.fileSystem.runSync(f.path, sync); err != nil || f.journal.end == 0 {
		return err
	}
	return f.journal.writeHeader(0)
}

func (f *journaledFile) Close() error {
	err := f.File.Close()
	f.fileSystem.mutex.Lock()
	defer f.fileSystem.mutex.Unlock()
	if f.isClosed {
		return err
	}
	f.isClosed = true
	// With no handle left, nothing else can access journal.end.
	if f.journal.openCount--; f.journal.openCount == 0 && f.journal.end == 0 {
		err = errors.Join(err, f.fileSystem.dropJournal(f.journal))
	}
	return err
}
