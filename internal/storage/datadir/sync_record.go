package datadir

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"path"
	"slices"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// After a crash, a cut log looks like a torn write, and a deleted file like one that was never created. So a running
// node records, for each subdirectory, the files that it has synced and where their synced data ends.
//
// Invariants:
//   - A record claims only what was durable before the record was written, so every version that a power loss can leave is true.
//   - A record is durably removed before one of its files is removed, renamed or shortened.
//
// A record is synced only at a clean stop, so after a crash a damaged one is ignored. Only VerifyStopRecord depends on it.

const syncRecordPrefix = "sync-record-"

type syncRecord struct {
	// LockedAt is that of stopRecord.
	LockedAt int64
	// Ends has the offset behind each file's last synced byte that is not zero.
	Ends map[string]int64
}

// trackedFile follows a file through its renames.
type trackedFile struct {
	name                  string
	writtenEnd, syncedEnd int64
	// isRecorded caches isRecordedPath(name).
	isRecorded bool
	// unsyncedDirectory has the entry that makes the file durable under name, or is empty.
	unsyncedDirectory string
}

// syncTracker is the FS that observes the stores' files. It does nothing before StartSyncRecords.
type syncTracker struct {
	vfs.FS
	directory *Directory
	// previousLockedAt is the lock file's time before this process took the lock.
	previousLockedAt, lockedAt int64

	mutex sync.Mutex
	// files is nil until the start.
	files map[string]*trackedFile
	// unlinked holds the files with an unsyncedDirectory.
	unlinked map[*trackedFile]bool
	// changedRecords holds the names of the outdated records.
	changedRecords map[string]bool

	// recordMutex is held while a record is written or removed.
	recordMutex sync.Mutex
}

func getRecordName(name string) string {
	subdirectory, _, _ := strings.Cut(name, "/")
	return syncRecordPrefix + subdirectory
}

// isTrackedPath includes the names under which a store prepares a file.
func isTrackedPath(name string) bool {
	return strings.Contains(name, "/") && !omittedPathPattern.MatchString(path.Dir(name))
}

// isRecordedPath omits the Raft log's spare segments, whose old contents do not matter,
// and the copy of the schedule, whose record would make each start longer as the history grows.
func isRecordedPath(name string) bool {
	return isTrackedPath(name) && recordedPathPattern.MatchString(name) && !strings.Contains(name, "/spare-") && path.Dir(name) != "schedule"
}

func (d *Directory) readLockTime() int64 {
	if info, err := d.FS.Stat(d.Join(lockName)); err == nil {
		return info.ModTime().UnixNano()
	}
	return 0
}

// readSyncRecords returns the ends of the records that the holder of the lock at lockedAt has written.
func (d *Directory) readSyncRecords(lockedAt int64) map[string]int64 {
	ends := map[string]int64{}
	names, _ := d.ListFiles(".")
	for _, name := range names {
		if !strings.HasPrefix(name, syncRecordPrefix) {
			continue
		}
		var record syncRecord
		if data, err := d.ReadFile(name); err == nil && json.Unmarshal(data, &record) == nil && record.LockedAt == lockedAt {
			maps.Copy(ends, record.Ends)
		}
	}
	return ends
}

// checkSyncedEnd fails with an error of which IsLost is true unless the file has data at or behind end-1.
func (d *Directory) checkSyncedEnd(name string, end int64) error {
	file, err := d.FS.Open(d.Join(name))
	if err != nil {
		return ClassifyReadError(err)
	}
	defer file.Close()
	block := make([]byte, BlockSize)
	for offset := max(end, 1) - 1; ; offset += BlockSize {
		count, err := file.ReadAt(block, offset)
		switch {
		case measureData(block[:count]) > 0:
			return nil
		case errors.Is(err, io.EOF):
			return fmt.Errorf("%w: it is cut or zeroed before byte %d, which the node had synced", ErrCorrupt, end)
		case err != nil:
			return ClassifyReadError(err)
		}
	}
}

// measureData returns the size of data without its trailing zeros.
func measureData(data []byte) int64 { return int64(len(bytes.TrimRight(data, "\x00"))) }

func (d *Directory) verifySyncRecords() (damage []Damage, err error) {
	ends := d.readSyncRecords(d.readLockTime())
	for _, name := range slices.Sorted(maps.Keys(ends)) {
		if err := d.checkSyncedEnd(name, ends[name]); IsLost(err) {
			damage = append(damage, NewDamage(name, err))
		} else if err != nil {
			return damage, err
		}
	}
	return damage, nil
}

// StartSyncRecords must precede the opening of the stores. It keeps what is still true of the previous process's records.
func (d *Directory) StartSyncRecords() {
	t, files, changed := &d.tracker, map[string]*trackedFile{}, map[string]bool{}
	// A start opens no envelope, because its verifier finds any change but a deletion.
	listings := map[string][]string{}
	isListed := func(name string) bool {
		subdirectory := path.Dir(name)
		if listings[subdirectory] == nil {
			listings[subdirectory], _ = d.ListFiles(subdirectory) // After an error nothing is kept.
		}
		_, isFound := slices.BinarySearch(listings[subdirectory], path.Base(name))
		return isFound
	}
	for name, end := range d.readSyncRecords(t.previousLockedAt) {
		if changed[getRecordName(name)] = true; isListed(name) && (end == 1 || d.checkSyncedEnd(name, end) == nil) {
			files[name] = &trackedFile{name: name, writtenEnd: end, syncedEnd: end, isRecorded: true}
		}
	}
	t.lockedAt = d.readLockTime()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.files, t.unlinked, t.changedRecords = files, map[*trackedFile]bool{}, changed
}

// WriteSyncRecords brings the records up to date. It takes no space of a full disk, and waits for none.
func (d *Directory) WriteSyncRecords() (err error) {
	t := &d.tracker
	t.recordMutex.Lock()
	defer t.recordMutex.Unlock()
	if d.IsFull() {
		return nil
	}
	records := map[string]syncRecord{}
	t.mutex.Lock()
	for name := range t.changedRecords {
		records[name] = syncRecord{t.lockedAt, map[string]int64{}}
	}
	clear(t.changedRecords)
	for name, file := range t.files {
		if record, isChanged := records[getRecordName(name)]; isChanged && file.isClaimable() {
			record.Ends[name] = file.syncedEnd
		}
	}
	t.mutex.Unlock()
	for name, record := range records {
		err = errors.Join(err, d.overwriteRecord(name, record))
	}
	return err
}

func (f *trackedFile) isClaimable() bool {
	return f.isRecorded && f.syncedEnd > 0 && f.unsyncedDirectory == ""
}

// overwriteRecord writes in place, because a power loss after an unsynced rename often leaves an empty file.
func (d *Directory) overwriteRecord(name string, record syncRecord) error {
	payload, err := json.Marshal(record)
	if err != nil {
		return err
	}
	file, err := d.GetNonBlockingFS().OpenReadWrite(d.Join(name), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	info, err := file.Stat()
	if err == nil {
		padding := bytes.Repeat([]byte(" "), max(0, int(info.Size())-envelopeHeaderSize-checksumSize-len(payload)))
		_, err = file.WriteAt(encodeEnvelope(d.checksumSeed, name, append(payload, padding...)), 0)
	}
	return errors.Join(err, file.Close())
}

// getName returns fullPath relative to the directory, or "" if it is elsewhere.
func (t *syncTracker) getName(fullPath string) string {
	if name, isInside := strings.CutPrefix(fullPath, t.directory.Path+"/"); isInside {
		return name
	}
	return ""
}

// addFile requires the mutex.
func (t *syncTracker) addFile(file *trackedFile, unsyncedDirectory string) {
	t.files[file.name], t.unlinked[file], file.unsyncedDirectory = file, true, unsyncedDirectory
	file.isRecorded = isRecordedPath(file.name)
}

// noteChange requires the mutex.
func (t *syncTracker) noteChange(file *trackedFile) {
	if file.isClaimable() {
		t.changedRecords[getRecordName(file.name)] = true
	}
}

// forgetFiles removes the files at or below name, and returns them once no record on the disk claims one.
func (t *syncTracker) forgetFiles(name string) (forgotten []*trackedFile) {
	if name == "" || omittedPathPattern.MatchString(path.Dir(name)) {
		return nil
	}
	mayBeClaimed := false
	t.mutex.Lock()
	for _, file := range t.files {
		if rest, hasPrefix := strings.CutPrefix(file.name, name); hasPrefix && (rest == "" || rest[0] == '/') {
			forgotten, mayBeClaimed = append(forgotten, file), mayBeClaimed || file.isClaimable()
			delete(t.files, file.name)
			delete(t.unlinked, file)
		}
	}
	t.mutex.Unlock()
	if mayBeClaimed {
		t.removeRecord(getRecordName(name))
	}
	return forgotten
}

// removeRecord ignores a failure, which must not keep a store from freeing space.
func (t *syncTracker) removeRecord(recordName string) {
	t.recordMutex.Lock()
	defer t.recordMutex.Unlock()
	if fileSystem := t.directory.GetNonBlockingFS(); fileSystem.Remove(t.directory.Join(recordName)) == nil {
		_ = SyncDirectory(fileSystem, t.directory.Path)
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.changedRecords[recordName] = true
}

func (t *syncTracker) wrapFile(fullPath string, file vfs.File, err error) (vfs.File, error) {
	name := t.getName(fullPath)
	if err != nil || !isTrackedPath(name) {
		return file, err
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.files == nil {
		return file, nil
	}
	if t.files[name] == nil {
		t.addFile(&trackedFile{name: name}, path.Dir(name))
	} else if t.files[name].writtenEnd == 1 {
		return file, nil // The claim of replaceEnvelope holds through every OverwriteFile, which therefore changes no record.
	}
	return &trackedHandle{File: file, tracker: t, tracked: t.files[name]}, nil
}

// findFile returns a copy, or nil.
func (t *syncTracker) findFile(name string) *trackedFile {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if file := t.files[name]; file != nil {
		return new(*file)
	}
	return nil
}

func (t *syncTracker) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if relativeName := t.getName(name); t.findFile(relativeName) != nil {
		t.forgetFiles(relativeName)
	}
	file, err := t.FS.Create(name, category)
	return t.wrapFile(name, file, err)
}

func (t *syncTracker) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := t.FS.OpenReadWrite(name, category, options...)
	return t.wrapFile(name, file, err)
}

func (t *syncTracker) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	t.forgetFiles(t.getName(oldName))
	t.forgetFiles(t.getName(newName))
	return t.FS.ReuseForWrite(oldName, newName, category)
}

func (t *syncTracker) Remove(name string) error {
	t.forgetFiles(t.getName(name))
	return t.FS.Remove(name)
}

func (t *syncTracker) RemoveAll(name string) error {
	t.forgetFiles(t.getName(name))
	return t.FS.RemoveAll(name)
}

func (t *syncTracker) Rename(oldPath, newPath string) error {
	oldName, newName := t.getName(oldPath), t.getName(newPath)
	// Only WriteAt is observed, which the logs use and WriteFile does not.
	if source, target := t.findFile(oldName), t.findFile(newName); source != nil && source.writtenEnd == 0 && isTemporary(oldName) &&
		(target == nil || target.writtenEnd == 1) {
		return t.replaceEnvelope(oldPath, newPath)
	}
	t.forgetFiles(newName)
	moved := t.forgetFiles(oldName)
	if err := t.FS.Rename(oldPath, newPath); err != nil {
		return err
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, file := range moved {
		// A file in a renamed directory could otherwise need the sync of two directories.
		if name := newName + file.name[len(oldName):]; isRecordedPath(name) && (name == newName || file.unsyncedDirectory == "") {
			file.name = name
			t.addFile(file, path.Dir(newName))
		}
	}
	return nil
}

// replaceEnvelope is the rename of WriteFile. An envelope shows its own cuts, so the record claims only its first byte.
func (t *syncTracker) replaceEnvelope(oldPath, newPath string) error {
	if err := t.FS.Rename(oldPath, newPath); err != nil {
		return err
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	delete(t.unlinked, t.files[t.getName(oldPath)])
	delete(t.files, t.getName(oldPath))
	if name := t.getName(newPath); t.files[name] == nil {
		t.addFile(&trackedFile{name: name, writtenEnd: 1, syncedEnd: 1}, path.Dir(name))
	}
	return nil
}

func (t *syncTracker) OpenDir(name string) (vfs.File, error) {
	file, err := t.FS.OpenDir(name)
	if err != nil {
		return nil, err
	}
	return &trackedDirectory{File: file, tracker: t, name: t.getName(name)}, nil
}

func (t *syncTracker) Unwrap() vfs.FS { return t.FS }

type trackedDirectory struct {
	vfs.File
	tracker *syncTracker
	name    string
}

func (d *trackedDirectory) Sync() error {
	t, names := d.tracker, map[*trackedFile]string{}
	t.mutex.Lock()
	for file := range t.unlinked {
		if file.unsyncedDirectory == d.name {
			names[file] = file.name
		}
	}
	t.mutex.Unlock()
	if err := d.File.Sync(); err != nil {
		return err
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for file, name := range names {
		if t.unlinked[file] && file.name == name {
			file.unsyncedDirectory = ""
			t.noteChange(file)
			delete(t.unlinked, file)
		}
	}
	return nil
}

type trackedHandle struct {
	vfs.File
	tracker *syncTracker
	tracked *trackedFile
}

func (h *trackedHandle) WriteAt(data []byte, offset int64) (int, error) {
	t, file, dataSize := h.tracker, h.tracked, measureData(data)
	t.mutex.Lock()
	zeroesEnd := func(end int64) bool { return offset+dataSize < end && end <= offset+int64(len(data)) }
	mayBeClaimed, recordName := file.isClaimable() && zeroesEnd(file.syncedEnd), getRecordName(file.name)
	if zeroesEnd(file.syncedEnd) {
		file.syncedEnd = 0
	}
	if zeroesEnd(file.writtenEnd) {
		file.writtenEnd = file.syncedEnd
	}
	t.mutex.Unlock()
	if mayBeClaimed {
		t.removeRecord(recordName)
	}
	count, err := h.File.WriteAt(data, offset)
	if err == nil && dataSize > 0 {
		t.mutex.Lock()
		file.writtenEnd = max(file.writtenEnd, offset+dataSize)
		t.mutex.Unlock()
	}
	return count, err
}

func (h *trackedHandle) Sync() error     { return h.runSync(h.File.Sync) }
func (h *trackedHandle) SyncData() error { return h.runSync(h.File.SyncData) }

func (h *trackedHandle) runSync(sync func() error) error {
	t, file := h.tracker, h.tracked
	t.mutex.Lock()
	end := file.writtenEnd
	t.mutex.Unlock()
	err := sync()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if err != nil {
		file.writtenEnd = file.syncedEnd // The kernel may have dropped the pages.
	} else if end = min(end, file.writtenEnd); end > file.syncedEnd {
		file.syncedEnd = end
		t.noteChange(file)
	}
	return err
}
