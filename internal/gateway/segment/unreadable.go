package segment

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"path"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tuvalo-exchange/tuvalo/internal/storage/datadir"
)

// A read error may pass, so a block that cannot be read is overwritten only with the records that it had. Before any other
// write to it, the segment's file becomes an original in unreadableDirectory, and a copy of its readable blocks replaces it.
// Repairs and salvages read the originals too. They are deleted once the segment is whole without a substitute, or has expired.

const (
	unreadableDirectory = "unreadable"
	// originalNameFormat has the segment's kind and round, and a random number.
	originalNameFormat = "%d-%d-%x"
)

// ErrUnreadable marks data whose reads fail, and which may therefore be intact.
var ErrUnreadable = errors.New("the disk fails a read")

// originalFiles holds the names of the files in unreadableDirectory.
type originalFiles struct {
	mutex sync.Mutex
	names map[ID][]string
}

func (o *originalFiles) add(id ID, name string) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.names == nil {
		o.names = map[ID][]string{}
	}
	o.names[id] = append(slices.Clip(o.names[id]), name)
}

func (o *originalFiles) list(id ID) []string {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return o.names[id]
}

// take removes and returns the names of the selected segments.
func (o *originalFiles) take(isSelected func(ID) bool) (taken []string) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	for id, names := range o.names {
		if isSelected(id) {
			taken = append(taken, names...)
			delete(o.names, id)
		}
	}
	return taken
}

// loadOriginals returns the segments that have an original.
func (f *fileSet) loadOriginals() (ids []ID, _ error) {
	names, err := f.listSetAside(unreadableDirectory)
	for _, name := range names {
		var id ID
		if _, err := fmt.Sscanf(path.Base(name), originalNameFormat, &id.Kind, &id.Round, new(uint64)); err == nil && id.Round > 0 {
			f.originals.add(id, name)
			ids = append(ids, id)
		}
	}
	return ids, err
}

// keepOriginal replaces the file of id with one that has zeros for its unreadable blocks.
func (f *fileSet) keepOriginal(id ID) error {
	f.replacementMutex.Lock()
	defer f.replacementMutex.Unlock()
	directory, subdirectory := f.directory, f.getName(unreadableDirectory)
	name := path.Join(subdirectory, fmt.Sprintf(originalNameFormat, id.Kind, id.Round, rand.Uint64()))
	if err := errors.Join(f.unsynced.syncFile(id), directory.MakeDirectory(subdirectory)); err != nil {
		return err
	}
	name, err := f.renameOwnFile(id, name)
	if errors.Is(err, datadir.ErrNotFound) {
		return nil // It has expired.
	} else if err != nil {
		return err
	}
	// This comes first, because the original of a segment that is not missing is deleted.
	f.reportReplaced(id)
	f.originals.add(id, name)
	if err := directory.SyncDirectory(subdirectory); err != nil {
		return err
	}
	file, err := directory.FS.OpenReadWrite(directory.Join(f.getFileName(id)), datadir.CategoryBulk)
	if err != nil {
		return err
	}
	f.hasNewWrites.Store(true)
	return errors.Join(f.copyReadableBlocks(name, file), file.SyncData(), file.Close())
}

func (f *fileSet) copyReadableBlocks(name string, target vfs.File) error {
	info, err := f.directory.FS.Stat(f.directory.Join(name))
	for offset := int64(0); err == nil && offset < info.Size(); offset += readSize {
		data := f.readOriginal(name, uint64(offset), readSize)
		// Only a write of whole blocks needs no read.
		if data = append(data, make([]byte, -len(data)&(datadir.BlockSize-1))...); len(data) > 0 {
			_, err = target.WriteAt(data, offset)
		}
	}
	return err
}

// readOriginal is ReadRaw for the original name. It returns nothing if that cannot be opened.
func (f *fileSet) readOriginal(name string, offset uint64, maxBytes int) []byte {
	file, err := f.directory.FS.Open(f.directory.Join(name))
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

// addOriginals returns a Fetch that reads the originals of id after fetch has failed.
func (f *fileSet) addOriginals(id ID, fetch Fetch) Fetch {
	return func(ctx context.Context, offset uint64, maxBytes int) ([]byte, error) {
		chunk, err := fetch(ctx, offset, maxBytes)
		if err == nil {
			return chunk, nil
		}
		for _, name := range f.originals.list(id) {
			data := f.readOriginal(name, offset, min(maxBytes, readSize))
			if size := MeasureIntactPrefix(id, offset, data); size > 0 {
				return data[:size], nil
			}
		}
		return nil, err
	}
}
