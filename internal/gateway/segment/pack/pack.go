package pack

import (
	"errors"
	"io"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tuvalo-exchange/tuvalo/internal/protocol/roundset"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/datadir"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// pack is one file of a Set, which need not exist yet.
type pack struct {
	directory       *datadir.Directory
	rounds          roundset.Range
	name, indexName string
	openFileCount   *atomic.Int64

	// The mutex of the Set guards these.
	userCount int
	lastUse   uint64

	isLoaded, needsSync atomic.Bool

	// syncMutex is held during an fsync, so that a second sync does not overtake it. It precedes writeMutex.
	syncMutex sync.Mutex

	// writeMutex is held during a load, a write or the removal, and guards the following fields.
	writeMutex sync.Mutex
	// file is open from a write until its fsync. Linux records a failed writeback
	// in the inode, which it may evict once the file is closed. A later fsync would then succeed.
	file              vfs.File
	unsyncedByteCount int
	salt              salt
	// headers holds all chunks in the order of their positions.
	headers []chunk
	// end is the position of the next header. hiddenPosition is valid with hasHiddenHeaders.
	end, hiddenPosition uint64
	// These versions are those after the last load or own write. That of the index is outdated while isWritingIndex is set.
	packVersion, indexVersion     fileVersion
	isWritingIndex                bool
	needsFileHeader, isIndexStale bool
	loadedAt                      time.Time

	// mutex is never held during I/O, so a slow write blocks no reader. A change of these fields needs writeMutex too.
	mutex  sync.Mutex
	chunks chunkMap
	// hasHiddenHeaders is true if headers from hiddenPosition on may be missing from chunks because of a read error.
	hasHiddenHeaders bool
}

func (p *pack) statRound(round network.Round) (RoundInfo, error) {
	isLocked := p.writeMutex.TryLock() // Whoever else holds it checks the file.
	if !isLocked && !p.isLoaded.Load() {
		p.writeMutex.Lock()
		isLocked = true
	}
	if isLocked {
		defer p.writeMutex.Unlock()
		if err := p.loadIfStale(); err != nil {
			return RoundInfo{}, err
		}
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return RoundInfo{p.chunks.getSize(round), p.hasHiddenHeaders}, nil
}

// runWrite calls write with writeMutex held and the file open.
func (p *pack) runWrite(write func(*pack) error) error {
	p.writeMutex.Lock()
	defer p.writeMutex.Unlock()
	if err := p.loadIfStale(); err != nil {
		return err
	}
	if p.file == nil {
		file, err := p.directory.OpenNonBlocking(p.name)
		if err != nil {
			return err
		}
		p.file = file
		p.openFileCount.Add(1)
	}
	defer p.recordOwnWrite()
	if p.needsSync.Store(true); p.needsFileHeader {
		// The index has the salt too, so a pack whose first block is unreadable can do without this header.
		if _, err := p.file.WriteAt(fileHeader.encodeHeader(p.salt), 0); err != nil && (p.packVersion.size == 0 || !datadir.IsUnreadable(err)) {
			return err
		}
		p.needsFileHeader = false
	}
	return write(p)
}

// writeRange can be repeated after an error.
func (p *pack) writeRange(round network.Round, offset uint64, data []byte) error {
	for len(data) > 0 {
		part := p.chunks.locateRange(round, offset, uint64(len(data)))
		var err error
		if part.position == 0 {
			err = p.appendChunk(round, offset, data[:part.size], false)
		} else if _, err = p.file.WriteAt(data[:part.size], int64(part.position)); datadir.IsUnreadable(err) {
			// The kernel cannot change a part of a block without reading it, and the rest may be the only copy of other records.
			err = p.appendChunk(round, offset, data[:part.size], true)
		}
		if err != nil {
			return err
		}
		p.unsyncedByteCount += int(part.size)
		offset, data = part.getEnd(), data[part.size:]
	}
	return nil
}

// appendChunk can erase an unreadable last block, which has no synced data.
func (p *pack) appendChunk(round network.Round, offset uint64, data []byte, isOverride bool) (err error) {
	added := chunk{round, offset, uint64(len(data)), p.end + headerSize}
	if len(data) > 0 {
		_, err = datadir.WriteOverDamage(p.file, data, int64(added.position))
	}
	// Otherwise a power loss could leave a header that replaces synced records with zeros.
	if err == nil && isOverride {
		err = p.directory.RecordFailure(p.file.SyncData())
	}
	if err == nil {
		_, err = datadir.WriteOverDamage(p.file, added.encodeHeader(p.salt), int64(p.end))
	}
	if err != nil {
		return err
	}
	p.headers, p.end, p.isIndexStale = append(p.headers, added), added.position+added.size, true
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.chunks.addChunk(added)
	return nil
}

// getIndex requires writeMutex.
func (p *pack) getIndex() index {
	if p.hasHiddenHeaders {
		return index{p.salt, p.hiddenPosition, slices.Clone(p.headers)}
	}
	return index{p.salt, p.end, slices.Clone(p.headers)}
}

// sync makes the earlier writes durable, and then the index that lists them.
func (p *pack) sync() error {
	var encoded []byte
	p.writeMutex.Lock()
	_ = p.loadIfStale() // A restored index must not be replaced by an outdated one, but the writes need their sync anyway.
	if p.needsSync.Store(false); p.isIndexStale {
		p.end = alignToBlock(p.end) // A load then has no padding to scan.
		encoded, p.isIndexStale, p.isWritingIndex = p.getIndex().encode(), false, true
	}
	p.writeMutex.Unlock()
	if err := p.syncData(0); err != nil || encoded == nil {
		return err
	}
	err := p.directory.WriteFile(p.indexName, encoded)
	p.writeMutex.Lock()
	defer p.writeMutex.Unlock()
	p.indexVersion, p.isWritingIndex = p.readIndexVersion(), false
	return err
}

// syncData does nothing if fewer than minByteCount bytes are unsynced. Writes continue during its fsync.
func (p *pack) syncData(minByteCount int) error {
	p.syncMutex.Lock()
	defer p.syncMutex.Unlock()
	p.writeMutex.Lock()
	if p.file != nil {
		_ = p.loadIfStale() // The padding would hide a restore. The writes need their sync anyway.
	}
	if p.file == nil || p.unsyncedByteCount < minByteCount {
		p.writeMutex.Unlock()
		return p.directory.GetFailure() // Another goroutine may have taken the file and failed.
	}
	err := p.padFile()
	file := p.takeFile()
	p.writeMutex.Unlock()
	return p.directory.RecordFailure(errors.Join(err, p.syncAndClose(file)))
}

func (p *pack) syncAndClose(file vfs.File) error {
	return p.directory.RecordFailure(errors.Join(file.SyncData(), file.Close()))
}

// padFile requires writeMutex.
func (p *pack) padFile() error {
	info, err := p.file.Stat()
	if err != nil {
		return err
	}
	defer p.recordOwnWrite()
	p.end = alignToBlock(p.end)
	if size := uint64(info.Size()); alignToBlock(size) > size {
		_, err = datadir.WriteOverDamage(p.file, make([]byte, alignToBlock(size)-size), int64(size))
	}
	if datadir.IsOutOfSpace(err) {
		return nil // The data is complete, and a sync must not wait for space.
	}
	return err
}

// takeFile requires writeMutex and an open file.
func (p *pack) takeFile() vfs.File {
	file := p.file
	p.file, p.unsyncedByteCount = nil, 0
	p.openFileCount.Add(-1)
	return file
}

// abandonFile closes a file whose contents no longer matter. It requires writeMutex.
func (p *pack) abandonFile() {
	if p.file != nil {
		_ = p.takeFile().Close()
	}
}

func (p *pack) removeIfExpired(expiredThrough network.Round) error {
	p.writeMutex.Lock()
	defer p.writeMutex.Unlock()
	if p.rounds.Last > expiredThrough {
		// A pack that cannot be read stays until its last round has expired.
		isRetained := func(round network.Round) bool { return round > expiredThrough }
		if p.loadIfStale() != nil || p.hasHiddenHeaders || slices.ContainsFunc(slices.Collect(maps.Keys(p.chunks)), isRetained) {
			return nil
		}
	}
	p.abandonFile() // An open file keeps its space.
	if err := errors.Join(p.directory.RemoveFile(p.name), p.directory.RemoveFile(p.indexName)); err != nil {
		return err
	}
	return p.load(index{}, fileVersion{})
}

// Reader reads one round, including what is written after its opening.
type Reader struct {
	set   *Set
	pack  *pack
	round network.Round
	file  vfs.File
}

// ReadAt implements io.ReaderAt. A hole reads as zeros, and so does data that a cut pack has lost.
func (r *Reader) ReadAt(data []byte, offset int64) (count int, _ error) {
	for count < len(data) {
		r.pack.mutex.Lock()
		part, size := r.pack.chunks.locateRange(r.round, uint64(offset)+uint64(count), uint64(len(data)-count)), r.pack.chunks.getSize(r.round)
		r.pack.mutex.Unlock()
		if part.offset >= size {
			return count, io.EOF
		}
		unfilled := data[count:][:part.size]
		if part.position > 0 {
			readCount, err := r.file.ReadAt(unfilled, int64(part.position))
			if err != nil && !errors.Is(err, io.EOF) {
				return count + readCount, err
			}
			unfilled = unfilled[readCount:]
		}
		clear(unfilled)
		count += int(part.size)
	}
	return count, nil
}

// Close implements io.Closer.
func (r *Reader) Close() error {
	r.set.releasePack(r.pack)
	return r.file.Close()
}
