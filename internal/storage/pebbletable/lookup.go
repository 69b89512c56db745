// Package pebbletable gets data out of the tables of a damaged Pebble database that Pebble itself refuses to read.
//
// It returns only what matches its checksum, and changes no file of that database.
package pebbletable

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// readTable closes file. It fails without calling read if the file is no table or its metadata is damaged.
func readTable(file sstable.ReadableFile, read func(*sstable.Reader) error) error {
	readable, err := sstable.NewSimpleReadable(file)
	if err != nil {
		return errors.Join(err, file.Close())
	}
	reader, err := sstable.NewReader(context.Background(), readable, sstable.ReaderOptions{})
	if err != nil {
		return errors.Join(err, readable.Close())
	}
	return errors.Join(read(reader), reader.Close())
}

// FindValues returns a value for each of keys that has one in an intact block of any table in directoryPath.
// A damaged table may hold a later value or a deletion, so only a key that is written once gets a reliable result.
func FindValues(fileSystem vfs.FS, directoryPath string, keys [][]byte) (map[string][]byte, error) {
	names, err := fileSystem.List(directoryPath)
	values := map[string][]byte{}
	for _, name := range names {
		// An unreadable file only contributes no values.
		if file, err := fileSystem.Open(fileSystem.PathJoin(directoryPath, name)); err == nil {
			_ = readTable(file, func(table *sstable.Reader) error { return addValues(values, table, keys) })
		}
	}
	return values, err
}

func addValues(values map[string][]byte, table *sstable.Reader, keys [][]byte) error {
	iterator, err := table.NewIter(sstable.NoTransforms, nil, nil, sstable.AssertNoBlobHandles)
	if err != nil {
		return err
	}
	for _, key := range keys {
		entry := iterator.SeekGE(key, 0) // It is nil if the block is damaged.
		if entry == nil || !bytes.Equal(entry.K.UserKey, key) {
			continue
		}
		isSet := entry.Kind() == sstable.InternalKeyKindSet || entry.Kind() == sstable.InternalKeyKindSetWithDelete
		if value, _, err := entry.Value(nil); err == nil && isSet {
			values[string(key)] = slices.Clone(value)
		}
	}
	return iterator.Close()
}
