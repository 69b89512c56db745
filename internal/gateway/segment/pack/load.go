package pack

import (
	"bytes"
	"cmp"
	"crypto/rand"
	"errors"
	"io"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tuvalo-exchange/tuvalo/internal/protocol/roundset"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/datadir"
)

// rescanInterval limits the attempts to read hidden headers, because each read of a bad sector can take seconds.
const rescanInterval = time.Second

// fileVersion changes with each write to a file. It is zero for an absent one.
type fileVersion struct {
	size            uint64
	changeUnixNanos int64
}

// newFileVersion takes the result of a Stat, and returns the zero version with its error.
func newFileVersion(info vfs.FileInfo, err error) (fileVersion, error) {
	if err != nil {
		return fileVersion{}, err
	}
	return fileVersion{uint64(info.Size()), datadir.GetChangeTime(info).UnixNano()}, nil
}

// readIndexVersion returns the zero version after an error, because a pack can do without its index.
func (p *pack) readIndexVersion() fileVersion {
	version, _ := newFileVersion(p.directory.FS.Stat(p.directory.Join(p.indexName)))
	return version
}

// recordOwnWrite requires writeMutex and an open file. After an error, the next use loads the pack again.
func (p *pack) recordOwnWrite() { p.packVersion, _ = newFileVersion(p.file.Stat()) }

// loadIfStale reads the pack's chunks unless they are known. It requires writeMutex, and may close the file.
func (p *pack) loadIfStale() error {
	packVersion, err := newFileVersion(p.directory.FS.Stat(p.directory.Join(p.name)))
	if err != nil && !errors.Is(err, datadir.ErrNotFound) {
		return err
	}
	// An operator may delete or restore either file of a running gateway.
	indexVersion := p.readIndexVersion()
	isIndexKnown := indexVersion == p.indexVersion || indexVersion == fileVersion{} || p.isWritingIndex
	if p.isLoaded.Load() && packVersion == p.packVersion && isIndexKnown {
		if p.file != nil || !p.hasHiddenHeaders || time.Since(p.loadedAt) < rescanInterval {
			return nil
		}
		return p.load(p.getIndex(), packVersion)
	}
	if p.file != nil {
		// The file may still hold the unsynced writes.
		if err := p.syncAndClose(p.takeFile()); err != nil {
			return err
		}
	}
	var data []byte
	if packVersion.size > 0 {
		if data, err = p.directory.ReadFile(p.indexName); err != nil && !datadir.IsLost(err) {
			return err
		}
	}
	if err = p.load(parseIndex(data, p.rounds), packVersion); err == nil {
		p.indexVersion = indexVersion
	}
	return err
}

// load sets the pack's state to known and the headers that it lacks.
func (p *pack) load(known index, version fileVersion) error {
	fileSize := version.size
	scan := headerScan{index: known, fileSize: fileSize, isFileHeaderDamaged: true}
	if fileSize > 0 {
		file, err := p.directory.FS.Open(p.directory.Join(p.name))
		if err != nil {
			return err
		}
		defer file.Close()
		if err := scan.readHeaders(file, p.rounds); err != nil {
			return err
		}
	}
	if scan.salt == (salt{}) {
		_, _ = rand.Read(scan.salt[:]) // It never fails.
	}
	slices.SortStableFunc(scan.chunks, func(left, right chunk) int { return cmp.Compare(left.position, right.position) })
	// The positions up to the scan position are never used again, even if the file was cut.
	chunks, end := chunkMap{}, max(fileSize, scan.scanPosition)
	p.headers = slices.Compact(scan.chunks)
	for _, found := range p.headers {
		chunks.addChunk(found)
		end = max(end, found.position+found.size)
	}
	p.salt, p.end, p.packVersion, p.hiddenPosition = scan.salt, max(alignToBlock(end), headerSize), version, scan.scanPosition
	p.needsFileHeader, p.loadedAt = scan.isFileHeaderDamaged, time.Now()
	if p.isIndexStale = fileSize > 0 && (p.isIndexStale || scan.foundCount > 0); p.isIndexStale {
		p.needsSync.Store(true)
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.chunks, p.hasHiddenHeaders = chunks, scan.hasHiddenHeaders
	p.isLoaded.Store(true)
	return nil
}

// headerScan completes an index from the headers of its pack.
type headerScan struct {
	// With hasHiddenHeaders, scanPosition becomes the first position at which a read has failed.
	index
	fileSize   uint64
	foundCount int

	isFileHeaderDamaged, hasHiddenHeaders bool
}

func (s *headerScan) readHeaders(file io.ReaderAt, rounds roundset.Range) error {
	if err := s.readFileHeader(file); err != nil || s.salt == (salt{}) {
		return err
	}
	// A window has every header whole that starts in one block.
	buffer := make([]byte, datadir.BlockSize+headerSize-1)
	for position := s.scanPosition; position < s.fileSize; {
		blockEnd := alignToBlock(position + 1)
		count, err := file.ReadAt(buffer[:blockEnd-position+headerSize-1], int64(position))
		if found, isFound := findHeader(buffer[:count], position, s.salt); isFound {
			if position = found.position + found.size; rounds.First <= found.round && found.round <= rounds.Last {
				s.chunks, s.foundCount = append(s.chunks, found), s.foundCount+1
			}
			continue
		}
		if err := s.handleReadError(position, err); err != nil {
			return err
		}
		position = blockEnd
	}
	return nil
}

func (s *headerScan) readFileHeader(file io.ReaderAt) error {
	data := make([]byte, headerSize)
	_, err := file.ReadAt(data, 0)
	_, isValid := parseHeader(data, 0, salt(data))
	s.isFileHeaderDamaged = !isValid && !datadir.IsUnreadable(err)
	switch {
	case isValid && s.scanPosition == 0:
		// Any chunks of the index were written with a salt of their own, while this header was unreadable.
		s.salt = salt(data)
	case isValid && s.salt != salt(data):
		// The index is that of a deleted pack, or the pack that of another gateway.
		s.index = index{salt: salt(data)}
	case s.scanPosition == 0 || !datadir.IsUnreadable(err):
		return s.handleReadError(0, err)
	}
	return nil
}

// handleReadError returns nil if the scan can continue.
func (s *headerScan) handleReadError(position uint64, err error) error {
	switch {
	case errors.Is(err, io.EOF):
	case !datadir.IsUnreadable(err):
		return err
	case !s.hasHiddenHeaders:
		s.hasHiddenHeaders, s.scanPosition = true, position
	}
	return nil
}

// findHeader returns the first chunk whose header is in data, which starts at position.
func findHeader(data []byte, position uint64, packSalt salt) (found chunk, isFound bool) {
	for start := 0; !isFound; start++ {
		distance := bytes.Index(data[start:], packSalt[:])
		if distance < 0 {
			return chunk{}, false
		}
		start += distance
		found, isFound = parseHeader(data[start:], position+uint64(start), packSalt)
	}
	return found, true
}
