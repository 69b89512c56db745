package datadir

import (
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"path"
	"regexp"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A store takes a cut or zeroed end of a log for a torn write, and cannot miss a file that nothing refers to.
// After a clean stop neither is possible, so that stop records the files for VerifyStopRecord. No start depends on the record.

const (
	stopRecordName = "stop-record"
	// maxChecksummedBytes bounds the reads of a stop in each subdirectory. Its older files are complete, which their stores check.
	maxChecksummedBytes = 64 << 20
)

var (
	// recordedPathPattern omits foreign files.
	recordedPathPattern = regexp.MustCompile(`/[0-9A-Za-z-]+(\.(share|log|open|segment|0|1))?$`)
	// omittedPathPattern matches the directories that are set aside for the operator, and those whose stores know all their files.
	omittedPathPattern = regexp.MustCompile(`superseded-|damaged-|/state-|/reserve$|^history`)
)

type stopRecord struct {
	// LockedAt is the lock file's time. A version that does not remove the record changes it.
	LockedAt int64
	Files    []recordedFile
}

type recordedFile struct {
	Name     string
	Size     int64
	Checksum *uint32 `json:",omitempty"`
}

// RemoveStopRecord must precede a node's first write.
func (d *Directory) RemoveStopRecord() error {
	if _, err := d.FS.Stat(d.Join(stopRecordName)); errors.Is(err, ErrNotFound) {
		return nil
	}
	return errors.Join(d.RemoveFile(stopRecordName), d.SyncDirectory("."))
}

// WriteStopRecord follows the closing of all stores. It covers the subdirectories of MakeDirectory, and theirs.
func (d *Directory) WriteStopRecord() error {
	if d.IsFull() {
		return errors.New("the disk is full")
	}
	lock, err := d.FS.Stat(d.Join(lockName))
	if err != nil {
		return err
	}
	record := stopRecord{LockedAt: lock.ModTime().UnixNano()}
	if record.Files, err = d.describeSyncRecords(); err != nil {
		return err
	}
	var subdirectories []string
	for key := range d.prepared.Range {
		if key != "." {
			subdirectories = append(subdirectories, key.(string))
		}
	}
	for i := 0; i < len(subdirectories); i++ {
		if name := subdirectories[i]; !omittedPathPattern.MatchString(name) && slices.Index(subdirectories, name) == i {
			files, children, err := d.describeFiles(name)
			if err != nil {
				return err
			}
			record.Files, subdirectories = append(record.Files, files...), append(subdirectories, children...)
		}
	}
	data, err := json.Marshal(record)
	if err != nil {
		return err
	}
	return d.WriteFile(stopRecordName, data)
}

// describeSyncRecords syncs them first, so that no later power loss makes them look damaged.
func (d *Directory) describeSyncRecords() (files []recordedFile, err error) {
	names, err := d.ListFiles(".")
	for _, name := range names {
		if !strings.HasPrefix(name, syncRecordPrefix) {
			continue
		}
		file, err := d.FS.OpenReadWrite(d.Join(name), vfs.WriteCategoryUnspecified)
		if err != nil {
			return nil, err
		}
		info, statErr := file.Stat()
		checksum, checksumErr := d.computeFileChecksum(name)
		if err := errors.Join(statErr, checksumErr, file.Sync(), file.Close()); err != nil {
			return nil, err
		}
		files = append(files, recordedFile{Name: name, Size: info.Size(), Checksum: checksum})
	}
	return files, err
}

func (d *Directory) describeFiles(subdirectory string) (files []recordedFile, children []string, err error) {
	names, err := d.ListFiles(subdirectory)
	var infos []fs.FileInfo
	for _, name := range names {
		if name = path.Join(subdirectory, name); !recordedPathPattern.MatchString(name) {
			continue
		}
		if info, err := d.FS.Stat(d.Join(name)); err != nil {
			return nil, nil, err
		} else if info.IsDir() {
			children = append(children, name)
		} else if info.Mode().IsRegular() {
			infos = append(infos, info)
		}
	}
	slices.SortFunc(infos, func(left, right fs.FileInfo) int { return right.ModTime().Compare(left.ModTime()) })
	var totalSize int64
	for _, info := range infos {
		file := recordedFile{Name: path.Join(subdirectory, info.Name()), Size: info.Size()}
		if totalSize += max(file.Size, 16*BlockSize); totalSize <= maxChecksummedBytes {
			if file.Checksum, err = d.computeFileChecksum(file.Name); err != nil {
				return nil, nil, err
			}
		}
		files = append(files, file)
	}
	return files, children, err
}

func (d *Directory) computeFileChecksum(name string) (*uint32, error) {
	file, err := d.FS.Open(d.Join(name))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	hash := crc32.New(crc32.MakeTable(crc32.Castagnoli))
	_, err = io.Copy(hash, file)
	return new(hash.Sum32()), ClassifyReadError(err)
}

// VerifyStopRecord reports the files that have changed since a clean stop. After a crash it uses the sync records.
func VerifyStopRecord(d *Directory) (damage []Damage, err error) {
	var record stopRecord
	data, err := d.ReadFile(stopRecordName)
	if errors.Is(err, ErrCorrupt) {
		return []Damage{NewDamage(stopRecordName, err)}, nil
	} else if errors.Is(err, ErrNotFound) {
		return d.verifySyncRecords()
	} else if err != nil {
		return nil, err
	}
	lock, err := d.FS.Stat(d.Join(lockName))
	if err := json.Unmarshal(data, &record); err != nil {
		return nil, fmt.Errorf("read %s: %w", stopRecordName, err)
	}
	if err != nil || lock.ModTime().UnixNano() != record.LockedAt {
		return nil, nil //nolint:nilerr // Without the same lock file, the record may be outdated.
	}
	slices.SortFunc(record.Files, func(left, right recordedFile) int { return strings.Compare(left.Name, right.Name) })
	for _, file := range record.Files {
		if err := d.checkRecordedFile(file); IsLost(err) {
			damage = append(damage, NewDamage(file.Name, err))
		} else if err != nil {
			return damage, err
		}
	}
	return damage, nil
}

func (d *Directory) checkRecordedFile(file recordedFile) error {
	info, err := d.FS.Stat(d.Join(file.Name))
	switch {
	case err != nil:
		return err
	case info.Size() != file.Size:
		return fmt.Errorf("%w: it has %d bytes, but had %d when the node stopped", ErrCorrupt, info.Size(), file.Size)
	case file.Checksum == nil:
		return nil
	}
	checksum, err := d.computeFileChecksum(file.Name)
	if err == nil && *checksum != *file.Checksum {
		return fmt.Errorf("%w: it has changed since the node stopped", ErrCorrupt)
	}
	return err
}
