// Package appendlog stores records that are written at once and synced later. Its owner must accept them in any order and
// more than once, and bounds the log by replacing all of them with a snapshot.
//
// A file is named NONCE.log and holds frames without padding, and then zeros:
//
//	"TUVA" | version (4) | synced size (8) | payload size (4) | payload | CRC-32C (4)
//
// The checksum also covers the file's name and the frame's offset, so nobody can forge a frame inside a payload.
// The synced size is how much of the file was durable when the frame was written. Invalid bytes below it are damage,
// and all others are a torn write. Readers skip both.
//
// Invariants:
//   - A record survives the end of the process once Append has returned, and a power loss once a later Sync has.
//   - A file is removed only after the snapshot that replaces it is durable.
//   - A file that cannot be read is kept until DiscardUnreadable.
//   - Append never waits for an fsync.
package appendlog

import (
	"crypto/rand"
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tuvalo-exchange/tuvalo/internal/storage/datadir"
)

const (
	fileSuffix = ".log"
	// rotationSize is by how much a file outgrows twice its snapshot. A busy market then causes one rotation in about two minutes.
	rotationSize = 4 << 20
	// extensionSize is the step in which zeros extend a file. The other appends then change no metadata, which an fsync would have to write too.
	extensionSize = 16 << 10
)

// Visitor receives one payload, which it may keep. An error marks the frame as damaged.
type Visitor func(payload []byte) error

type logFile struct {
	name                           string
	size, snapshotSize, syncedSize int
	// replacedNames are removed by the file's first sync.
	replacedNames []string
}

// Log is an open log. One goroutine may call Append while another calls Sync.
type Log struct {
	directory    *datadir.Directory
	subdirectory string
	// handle is nil, or the current file as Append has opened it. Opening a file costs more than writing a small record.
	handle vfs.File
	// syncHandle is nil, or the file with syncHandleName as Sync has opened it. Append may close handle during an fsync.
	syncHandle     vfs.File
	syncHandleName string

	// mutex is never held during I/O.
	mutex sync.Mutex
	// current is nil before the first Append, because a recovered file may end with a torn write.
	current *logFile
	// loadedNames are the files that the next snapshot replaces.
	loadedNames, unreadableNames []string
}

func listFiles(directory *datadir.Directory, subdirectory string) (paths []string, err error) {
	names, err := directory.ListFiles(subdirectory)
	for _, name := range names {
		if strings.HasSuffix(name, fileSuffix) && !strings.HasPrefix(name, ".") {
			paths = append(paths, path.Join(subdirectory, name))
		}
	}
	return paths, err
}

// Open passes each intact payload in subdirectory to visit, and returns the damage that it has skipped.
func Open(directory *datadir.Directory, subdirectory string, visit Visitor) (*Log, []datadir.Damage, error) {
	if err := directory.MakeDirectory(subdirectory); err != nil {
		return nil, nil, err
	}
	names, err := listFiles(directory, subdirectory)
	if err != nil {
		return nil, nil, err
	}
	l := &Log{directory: directory, subdirectory: subdirectory, unreadableNames: names}
	damage, err := l.RereadFiles(visit)
	return l, damage, err
}

// RereadFiles repeats Open for the files that were unreadable. It must not run beside DiscardUnreadable.
func (l *Log) RereadFiles(visit Visitor) (damage []datadir.Damage, err error) {
	l.mutex.Lock()
	names := slices.Clone(l.unreadableNames)
	l.mutex.Unlock()
	for _, name := range names {
		found, err := visitFile(l.directory, name, visit)
		if datadir.IsUnreadable(err) {
			damage = append(damage, datadir.NewDamage(name, err))
			continue
		} else if err != nil && !datadir.IsLost(err) {
			return damage, err
		}
		damage = append(damage, found...)
		l.mutex.Lock()
		l.loadedNames = append(l.loadedNames, name)
		l.unreadableNames = slices.DeleteFunc(l.unreadableNames, func(other string) bool { return other == name })
		l.mutex.Unlock()
	}
	return damage, nil
}

// HasUnreadableFile reports whether a file may hold records that no Visitor has seen.
func (l *Log) HasUnreadableFile() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return len(l.unreadableNames) > 0
}

// DiscardUnreadable lets the next Append replace the unreadable files.
func (l *Log) DiscardUnreadable() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.loadedNames, l.unreadableNames = append(l.loadedNames, l.unreadableNames...), nil
}

// Append writes payloads without an fsync. If it starts a new file, it writes the result of listAll instead,
// which must include payloads and all that a Visitor has received.
func (l *Log) Append(payloads [][]byte, listAll func() [][]byte) error {
	l.mutex.Lock()
	file := l.current
	isNew := file == nil || len(l.loadedNames) > 0 || file.size >= rotationSize+2*file.snapshotSize
	if isNew {
		file = &logFile{name: path.Join(l.subdirectory, rand.Text()+fileSuffix), replacedNames: l.loadedNames}
		if l.loadedNames = nil; l.current != nil {
			file.replacedNames = slices.Concat(file.replacedNames, l.current.replacedNames, []string{l.current.name})
		}
	}
	offset, syncedSize := file.size, file.syncedSize
	l.mutex.Unlock()
	if isNew {
		payloads = listAll()
	}
	var data []byte
	for _, payload := range payloads {
		data = append(data, frame{offset + len(data), syncedSize, payload}.encode(l.directory, file.name)...)
	}
	size := offset + len(data)
	if paddedSize := getPaddedSize(size); paddedSize > getPaddedSize(offset) {
		data = append(data, make([]byte, paddedSize-size)...)
	}
	if err := l.writeData(file.name, data, offset); err != nil {
		return l.directory.RecordFailure(fmt.Errorf("write %s: %w", file.name, err))
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.current, file.size = file, size; isNew {
		file.snapshotSize = file.size
	}
	return nil
}

func getPaddedSize(size int) int { return (size + extensionSize - 1) / extensionSize * extensionSize }

// writeData opens a new file if offset is 0.
func (l *Log) writeData(name string, data []byte, offset int) error {
	err := l.directory.GetFailure()
	if err == nil && offset == 0 {
		err = closeHandle(&l.handle)
	}
	if err == nil && l.handle == nil {
		l.handle, err = l.directory.FS.OpenReadWrite(l.directory.Join(name), vfs.WriteCategoryUnspecified)
	}
	if err == nil {
		_, err = datadir.WriteOverDamage(l.handle, data, int64(offset))
	}
	return err
}

func (l *Log) syncData(name string) error {
	err := l.directory.GetFailure()
	if err == nil && name != l.syncHandleName {
		err = closeHandle(&l.syncHandle)
	}
	if err == nil && l.syncHandle == nil {
		l.syncHandleName = name
		l.syncHandle, err = l.directory.FS.OpenReadWrite(l.directory.Join(name), vfs.WriteCategoryUnspecified)
	}
	if err == nil {
		err = l.syncHandle.SyncData()
	}
	if err != nil {
		return l.directory.RecordFailure(fmt.Errorf("sync %s: %w", name, err))
	}
	return nil
}

func closeHandle(handle *vfs.File) (err error) {
	if *handle != nil {
		err, *handle = (*handle).Close(), nil
	}
	return err
}

// Close releases the files of Append and Sync, and must not run beside them. It syncs nothing, and the log stays usable.
func (l *Log) Close() error { return errors.Join(closeHandle(&l.handle), closeHandle(&l.syncHandle)) }

// HasReplacedFiles reports whether a Sync would free disk space.
func (l *Log) HasReplacedFiles() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.current != nil && len(l.current.replacedNames) > 0
}

// HasUnsyncedRecords reports whether a Sync would need an fsync.
func (l *Log) HasUnsyncedRecords() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.current != nil && l.current.syncedSize < l.current.size
}

// Sync makes all earlier appends durable with one fsync, and one more for a new file.
func (l *Log) Sync() error {
	l.mutex.Lock()
	file := l.current
	if file == nil || file.syncedSize == file.size {
		l.mutex.Unlock()
		return nil
	}
	before := *file
	l.mutex.Unlock()
	err := l.syncData(before.name)
	if err == nil && before.syncedSize == 0 {
		err = l.directory.SyncDirectory(l.subdirectory)
	}
	for _, name := range before.replacedNames {
		if err == nil {
			err = l.directory.RemoveFile(name)
		}
	}
	if err != nil {
		return err
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	file.syncedSize, file.replacedNames = before.size, nil
	return nil
}

// Verify returns the damage in a stopped node's log. A torn write is not damage.
func Verify(directory *datadir.Directory, subdirectory string, visit Visitor) (damage []datadir.Damage, err error) {
	names, err := listFiles(directory, subdirectory)
	for _, name := range names {
		found, err := visitFile(directory, name, visit)
		if datadir.IsLost(err) {
			found = append(found, datadir.NewDamage(name, err))
		} else if err != nil {
			return damage, err
		}
		damage = append(damage, found...)
	}
	return damage, err
}
