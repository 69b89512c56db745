// Package framelog is the append-only log under the share log and the key share
// store: one fsync for each commit, and removal of whole files by round.
//
// A file is named SEQUENCE-STREAM-NONCE.log and holds frames, each padded to a
// multiple of 4,096 bytes:
//
//	"TUVW" | version (4) | last round (8) | payload size (4) | payload | CRC-32C (4)
//
// The checksum also covers the file's name and the frame's offset. The random
// nonce keeps a peer from forging a frame inside a payload. After each fsync a
// marker, which is a frame without a payload, is written where the next frame
// will start. It shows that the frame before it was synced.
//
// Invariants:
//   - A commit shares no page with an earlier one, so a torn write damages no synced frame.
//   - A commit is recovered entirely or not at all.
//   - Everything that Open returns is durable.
//   - Open of an existing log needs no free page, so a node can start on a disk that a commit has filled.
//     Only a copy-on-write file system whose page cache holds a frame that a failed writeback has left needs some.
//
// Invalid pages before a valid frame are damage, and those at the end are a torn write. Open skips both. It does
// not detect a truncated or deleted file, whose shares are obtained again when they are needed. A user that cannot
// obtain its data again saves the log's Sizes, and passes them to VerifySizes.
package framelog

import (
	"crypto/rand"
	"fmt"
	"path"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tuvalo-exchange/tuvalo/internal/storage/datadir"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const (
	// MaxPayloadSize bounds one commit.
	MaxPayloadSize = 64 << 20
	// rotationSize is the size from which a file takes no further frame.
	rotationSize = 2 << 20
	fileSuffix   = ".log"
)

// Stream labels frames that never share a file with those of another stream, so
// that RemoveStream can erase them.
type Stream uint64

// Visitor receives one payload, which it may keep. An error marks the frame as damaged.
type Visitor func(stream Stream, payload []byte) error

type logFile struct {
	name      string
	sequence  uint64
	stream    Stream
	lastRound network.Round
	size      int
	// isAppendable is false for recovered files, which may end with a torn write.
	isAppendable bool
}

// Log is an open frame log. It is safe for concurrent use and keeps no file
// open between calls.
type Log struct {
	directory    *datadir.Directory
	subdirectory string
	damage       []datadir.Damage

	// commitMutex serialises Commit.
	commitMutex  sync.Mutex
	nextSequence uint64

	// mutex is never held during I/O.
	mutex sync.Mutex
	files []*logFile
	// current received the latest commit, which may be in progress.
	current *logFile
}

// listFiles returns the log's files in the order of their creation.
func listFiles(directory *datadir.Directory, subdirectory string) (files []*logFile, err error) {
	names, err := directory.ListFiles(subdirectory)
	for _, name := range names {
		fields := strings.Split(name, "-")
		if len(fields) != 3 || !strings.HasSuffix(name, fileSuffix) {
			continue
		}
		sequence, sequenceErr := strconv.ParseUint(fields[0], 10, 63)
		stream, streamErr := strconv.ParseUint(fields[1], 10, 64)
		if sequenceErr == nil && streamErr == nil {
			files = append(files, &logFile{name: path.Join(subdirectory, name), sequence: sequence, stream: Stream(stream)})
		}
	}
	return files, err
}

// visitFile scans file and passes its payloads to visit.
func visitFile(directory *datadir.Directory, file *logFile, visit Visitor) (*fileScan, error) {
	scan, err := readFile(directory, file.name)
	if err != nil {
		return nil, err
	}
	for _, frame := range scan.frames {
		if err := visit(file.stream, frame.payload); err != nil {
			scan.damage = append(scan.damage, datadir.Damage{File: file.name, Detail: fmt.Sprintf("frame at offset %d: %v", frame.offset, err)})
		}
	}
	return scan, nil
}

// Open recovers the log in subdirectory and passes each intact payload to
// visit, in commit order within each stream. It skips and overwrites damage.
func Open(directory *datadir.Directory, subdirectory string, visit Visitor) (*Log, error) {
	if err := directory.MakeDirectory(subdirectory); err != nil {
		return nil, err
	}
	files, err := listFiles(directory, subdirectory)
	if err != nil {
		return nil, err
	}
	l := &Log{directory: directory, subdirectory: subdirectory}
	for _, file := range files {
		scan, err := visitFile(directory, file, visit)
		if err != nil {
			return nil, err
		}
		l.damage = append(l.damage, scan.damage...)
		l.nextSequence = max(l.nextSequence, file.sequence+1)
		if err := l.adoptFile(file, scan); err != nil {
			return nil, err
		}
	}
	return l, nil
}

func (l *Log) adoptFile(file *logFile, scan *fileScan) error {
	if len(scan.frames) == 0 {
		return l.directory.RemoveFile(file.name)
	}
	for _, frame := range scan.frames {
		file.lastRound, file.size = max(file.lastRound, frame.lastRound), frame.getEnd()
	}
	l.files = append(l.files, file)
	if scan.isConfirmed && len(scan.damagedPages) == 0 {
		return nil
	}
	if l.repairWithoutWaiting(file.name, scan) {
		return nil
	}
	return l.directory.ModifyFile(file.name, func(handle vfs.File) error { return l.repairFile(handle, file.name, scan) })
}

// repairFile overwrites the damaged pages of scan, and confirms its last frame.
func (l *Log) repairFile(handle vfs.File, name string, scan *fileScan) error {
	for _, offset := range scan.damagedPages {
		if err := l.writeFrame(handle, name, frame{offset: offset}); err != nil {
			return err
		}
	}
	if scan.isConfirmed {
		return nil
	}
	// The last frame may exist only in the page cache. An fsync alone is not
	// enough: after a failed fsync, Linux marks the unwritten pages clean.
	return l.commitFrame(handle, name, scan.frames[len(scan.frames)-1])
}

// repairWithoutWaiting reports whether the frames of scan are durable. What finds no space is left to a later Open.
// A copy-on-write file system needs space even to rewrite a frame, but none to sync it and read it back from the disk.
func (l *Log) repairWithoutWaiting(name string, scan *fileScan) (isDurable bool) {
	handle, err := l.directory.OpenNonBlocking(name)
	if err != nil {
		return false
	}
	err = l.repairFile(handle, name, scan)
	isDurable = err == nil
	if last := scan.frames[len(scan.frames)-1]; datadir.IsOutOfSpace(err) {
		isDurable = scan.isConfirmed || (handle.SyncData() == nil && l.directory.IsOnDisk(name, last.encode(l.directory, name), int64(last.offset)))
	}
	return handle.Close() == nil && isDurable
}

func (l *Log) writeFrame(handle vfs.File, name string, f frame) error {
	_, err := datadir.WriteOverDamage(handle, f.encode(l.directory, name), int64(f.offset))
	return err
}

func (l *Log) commitFrame(handle vfs.File, name string, f frame) error {
	if err := l.writeFrame(handle, name, f); err != nil {
		return err
	}
	if err := handle.SyncData(); err != nil {
		return err
	}
	return l.writeFrame(handle, name, frame{offset: f.getEnd()})
}

// Commit appends payload durably, with one fsync, and one more if it creates a
// file. lastRound is the highest round that needs the payload.
func (l *Log) Commit(stream Stream, lastRound network.Round, payload []byte) error {
	if len(payload) == 0 || len(payload) > MaxPayloadSize {
		return fmt.Errorf("commit to %s: payload size %d is outside 1 to %d", l.subdirectory, len(payload), MaxPayloadSize)
	}
	l.commitMutex.Lock()
	defer l.commitMutex.Unlock()
	if err := l.directory.GetFailure(); err != nil {
		return err
	}
	name, next := l.reserveFrame(stream, lastRound, payload)
	return l.directory.ModifyFile(name, func(handle vfs.File) error {
		info, err := handle.Stat()
		if err != nil {
			return err
		}
		if info.Size() > 0 {
			return l.commitFrame(handle, name, next)
		}
		// The offset is not 0 if RemoveStream removed the file after an earlier commit.
		for offset := 0; offset < next.offset; offset += pageSize {
			if err := l.writeFrame(handle, name, frame{offset: offset}); err != nil {
				return err
			}
		}
		if err := l.commitFrame(handle, name, next); err != nil {
			return err
		}
		return l.directory.SyncDirectory(l.subdirectory)
	})
}

// reserveFrame selects the file and the offset of the next frame of stream.
func (l *Log) reserveFrame(stream Stream, lastRound network.Round, payload []byte) (name string, next frame) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	index := slices.IndexFunc(l.files, func(file *logFile) bool {
		return file.isAppendable && file.stream == stream && file.size < rotationSize
	})
	if index < 0 {
		index = len(l.files)
		name := fmt.Sprintf("%s/%012d-%d-%s%s", l.subdirectory, l.nextSequence, stream, rand.Text()[:8], fileSuffix)
		l.files = append(l.files, &logFile{name: name, stream: stream, isAppendable: true})
		l.nextSequence++
	}
	l.current = l.files[index]
	next = frame{offset: l.current.size, lastRound: lastRound, payload: payload}
	l.current.lastRound, l.current.size = max(l.current.lastRound, lastRound), next.getEnd()
	return l.current.name, next
}

// Prune removes the files that hold no round above through, without an fsync.
// It keeps the file of the latest commit, so that the next one creates no file.
func (l *Log) Prune(through network.Round) error {
	return l.PruneAfter(through, func([]string) error { return nil })
}

// PruneAfter is Prune, but first passes the names of the obsolete files to prepare, and removes none if that fails.
func (l *Log) PruneAfter(through network.Round, prepare func(names []string) error) error {
	var obsoleteNames []string
	l.mutex.Lock()
	l.files = slices.DeleteFunc(l.files, func(file *logFile) bool {
		isObsolete := file != l.current && file.lastRound <= through
		if isObsolete {
			obsoleteNames = append(obsoleteNames, file.name)
		}
		return isObsolete
	})
	l.mutex.Unlock()
	if err := prepare(obsoleteNames); err != nil {
		return err
	}
	for _, name := range obsoleteNames {
		if err := l.directory.RemoveFile(name); err != nil {
			return err
		}
	}
	return l.directory.GetFailure()
}

// RetireFiles makes later commits go to new files. After the call of markObsolete, Prune removes the present ones, whatever their rounds.
// No commit may be in progress.
func (l *Log) RetireFiles() (markObsolete func()) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	retired := slices.Clone(l.files)
	for _, file := range retired {
		file.isAppendable = false
	}
	l.current = nil
	return func() {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		for _, file := range retired {
			file.lastRound = 0
		}
	}
}

// GetSize returns the number of bytes in the log's frames.
func (l *Log) GetSize() (size int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, file := range l.files {
		size += file.size
	}
	return size
}

// GetDamage returns the damage that Open skipped.
func (l *Log) GetDamage() []datadir.Damage { return l.damage }

// RemoveStream durably removes the files of stream. The log may be open.
func RemoveStream(directory *datadir.Directory, subdirectory string, stream Stream) error {
	if err := directory.MakeDirectory(subdirectory); err != nil {
		return err
	}
	files, err := listFiles(directory, subdirectory)
	if err != nil {
		return err
	}
	for _, file := range files {
		if file.stream == stream {
			if err := directory.RemoveFile(file.name); err != nil {
				return err
			}
		}
	}
	// Sync even if nothing was left: Prune's removals are not durable.
	return directory.SyncDirectory(subdirectory)
}

// Verify returns the damage in a stopped node's log. A torn write is not damage.
func Verify(directory *datadir.Directory, subdirectory string, visit Visitor) (damage []datadir.Damage, err error) {
	files, err := listFiles(directory, subdirectory)
	if err != nil {
		return nil, err
	}
	for _, file := range files {
		scan, err := visitFile(directory, file, visit)
		if err != nil {
			return damage, err
		}
		damage = append(damage, scan.damage...)
	}
	return damage, nil
}
