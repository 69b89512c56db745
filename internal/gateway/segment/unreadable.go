package segment

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"path"
	"slices"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tuvalo-exchange/tuvalo/internal/protocol/roundset"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/datadir"
)

// A read error may pass, so a block that cannot be read is overwritten only with the records that it had. Before any other
// write to it, the segment's file becomes an original in unreadableDirectory, and a copy of its readable blocks replaces it.
// Repairs and salvages read the originals too. They are deleted once the segment is whole without a substitute, or has expired.

const (
	unreadableDirectory = rootName + "/unreadable"
	// originalNameFormat has the segment's kind and round, and a random number.
	originalNameFormat = "%d-%d-%x"
)

// ErrUnreadable marks data whose reads fail, and which may therefore be intact.
var ErrUnreadable = errors.New("the disk fails a read")

// loadOriginals makes each segment with an original missing, because a crash may have preceded the Sync of that.
func (s *Store) loadOriginals() error {
	names, err := s.directory.ListFiles(unreadableDirectory)
	s.originals = map[ID][]string{}
	for _, name := range names {
		var id ID
		if _, err := fmt.Sscanf(name, originalNameFormat, &id.Kind, &id.Round, new(uint64)); err != nil || id.Round == 0 {
			continue
		}
		s.originals[id] = append(s.originals[id], path.Join(unreadableDirectory, name))
		s.addMissing(id)
	}
	return err
}

// addMissing requires the store's mutex.
func (s *Store) addMissing(id ID) {
	for _, missing := range []*roundset.Set{s.held.Missing.getSet(id.Kind), s.synced.Missing.getSet(id.Kind)} {
		*missing = missing.Union(roundset.Set{id.GetRounds()})
	}
}

func (s *Store) listOriginals(id ID) []string {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.originals[id]
}

// keepOriginal replaces the file of id with one that has zeros for its unreadable blocks.
func (s *Store) keepOriginal(id ID) error {
	s.fileMutex.Lock()
	defer s.fileMutex.Unlock()
	directory, name := s.directory, path.Join(unreadableDirectory, fmt.Sprintf(originalNameFormat, id.Kind, id.Round, rand.Uint64()))
	if err := errors.Join(s.unsynced.syncFile(id), directory.MakeDirectory(unreadableDirectory)); err != nil {
		return err
	}
	if err := directory.FS.Rename(directory.Join(id.String()), directory.Join(name)); errors.Is(err, datadir.ErrNotFound) {
		return nil // It has expired.
	} else if err != nil {
		return err
	}
	_ = s.markDamaged(id, fmt.Errorf("write %s: a block is unreadable", id)) // It may have expired.
	s.mutex.Lock()
	s.originals[id] = append(slices.Clip(s.originals[id]), name)
	s.generation++ // A repair may have verified the original.
	s.addMissing(id)
	s.mutex.Unlock()
	if err := directory.SyncDirectory(unreadableDirectory); err != nil {
		return err
	}
	file, err := directory.FS.OpenReadWrite(directory.Join(id.String()), datadir.CategoryBulk)
	if err != nil {
		return err
	}
	s.hasNewWrites.Store(true)
	return errors.Join(s.copyReadableBlocks(name, file), file.SyncData(), file.Close())
}

func (s *Store) copyReadableBlocks(name string, target vfs.File) error {
	info, err := s.directory.FS.Stat(s.directory.Join(name))
	for offset := int64(0); err == nil && offset < info.Size(); offset += readSize {
		data := s.readOriginal(name, uint64(offset), readSize)
		// Only a write of whole blocks needs no read.
		if data = append(data, make([]byte, -len(data)&(datadir.BlockSize-1))...); len(data) > 0 {
			_, err = target.WriteAt(data, offset)
		}
	}
	return err
}

// readOriginal is ReadRaw for the original name. It returns nothing if that cannot be opened.
func (s *Store) readOriginal(name string, offset uint64, maxBytes int) []byte {
	file, err := s.directory.FS.Open(s.directory.Join(name))
	if err != nil {
		return nil
	}
	defer file.Close()
	data := make([]byte, maxBytes)
	for start := 0; start < len(data); {
		position := offset + uint64(start)
		block := data[start:min(len(data), start+measureBlockRest(position))]
		if count, err := file.ReadAt(block, int64(position)); errors.Is(err, io.EOF) {
			return data[:start+count]
		}
		start += len(block)
	}
	return data
}

// listOriginalCopies returns the originals of id as sources of a salvage, unless they may be of a superseded history.
func (s *Store) listOriginalCopies(id ID, inventory Inventory) (copies []Copy) {
	if s.divergence.get().segments.Contains(id) {
		return nil
	}
	for _, name := range s.listOriginals(id) {
		read := func(_ context.Context, requested ID, offset uint64, maxBytes int) ([]byte, error) {
			if requested != id {
				return nil, nil
			}
			return s.readOriginal(name, offset, maxBytes), nil
		}
		copies = append(copies, Copy{Inventory: inventory, Read: read, ReadStrictly: read})
	}
	return copies
}

// addOriginals returns a Fetch that reads the originals of id after fetch has failed.
func (s *Store) addOriginals(id ID, fetch Fetch) Fetch {
	return func(ctx context.Context, offset uint64, maxBytes int) ([]byte, error) {
		chunk, err := fetch(ctx, offset, maxBytes)
		if err == nil {
			return chunk, nil
		}
		for _, name := range s.listOriginals(id) {
			data := s.readOriginal(name, offset, min(maxBytes, readSize))
			if size := measureIntactPrefix(id, offset, data); size > 0 {
				return data[:size], nil
			}
		}
		return nil, err
	}
}

// ReadRawStrictly is ReadRaw, but fails with ErrUnreadable instead of returning zeros for data that may be intact.
func (s *Store) ReadRawStrictly(ctx context.Context, id ID, offset uint64, maxBytes int) ([]byte, error) {
	if len(s.listOriginals(id)) > 0 && s.GetMissing().Contains(id) {
		return nil, fmt.Errorf("read %s: %w: a file in %s may have the data", id, ErrUnreadable, unreadableDirectory)
	}
	read := func(_ context.Context, id ID, offset uint64, maxBytes int) ([]byte, error) {
		return s.readRaw(id, offset, maxBytes, true)
	}
	return s.readCurrentBytes(ctx, read, id, offset, maxBytes)
}

// isUnreadable reports whether a read of the size bytes at offset fails.
func (s *Store) isUnreadable(id ID, offset uint64, size int) bool {
	for start := 0; start < size; start += readSize {
		if _, err := s.readRaw(id, offset+uint64(start), min(size-start, readSize), true); errors.Is(err, ErrUnreadable) {
			return true
		}
	}
	return false
}

func hasSubstitute(id ID, offset uint64, records []byte) bool {
	for _, payload := range iterateIntactRecords(id, offset, records) {
		if id.Kind == KindArchive && !isOriginal(payload) {
			return true
		}
	}
	return false
}

// writeFile writes data to the file of id, which stays open until the next Sync.
// With isStrict it fails with ErrUnreadable if the kernel cannot read a block that data covers only partly.
func (s *Store) writeFile(id ID, offset uint64, data []byte, isStrict bool) (isWritebackDue bool, err error) {
	s.fileMutex.RLock()
	defer s.fileMutex.RUnlock()
	file, err := s.directory.FS.OpenReadWrite(s.directory.Join(id.String()), datadir.CategoryBulk)
	if err != nil {
		return false, err
	}
	if !isStrict {
		_, err = datadir.WriteOverDamage(file, data, int64(offset))
	} else if _, err = file.WriteAt(data, int64(offset)); errors.Is(err, syscall.EIO) {
		err = fmt.Errorf("%w: %w", ErrUnreadable, err)
	}
	if err != nil {
		return false, errors.Join(err, file.Close())
	}
	return s.unsynced.addFile(id, file, len(data))
}

// removeObsoleteOriginals deletes the originals that can no longer supply a record.
func (s *Store) removeObsoleteOriginals() (err error) {
	var names []string
	s.mutex.Lock()
	for id, originals := range s.originals {
		_, isSalvaged := s.salvaged.Load(id)
		if s.view.checkRetained(id) != nil || !isSalvaged && !s.held.Missing.Contains(id) && !s.synced.Missing.Contains(id) {
			names = append(names, originals...)
			delete(s.originals, id)
		}
	}
	s.mutex.Unlock()
	for _, name := range names {
		err = errors.Join(err, s.directory.RemoveFile(name))
	}
	return err
}
