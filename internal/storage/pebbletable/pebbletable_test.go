package pebbletable

import (
	"bytes"
	"fmt"
	"io"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/testing/faultfs"
)

// footerSize is that of Pebble's table format 6. The footer is no block.
const footerSize = 57

func getValue(key string) []byte { return bytes.Repeat([]byte(key), 100) }

// writeDatabase has Pebble write one table, with a block for each of the keys a, b and c.
func writeDatabase(t testing.TB) (disk vfs.FS, tablePath string, table []byte) {
	options := &pebble.Options{FS: vfs.NewMem(), FormatMajorVersion: pebble.FormatTableFormatV6}
	options.Levels[0].BlockSize, options.Levels[0].FilterPolicy = 1, bloom.FilterPolicy(10)
	options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	db, err := pebble.Open("/state", options)
	require.NoError(t, err)
	for _, key := range []string{"a", "b", "c"} {
		require.NoError(t, db.Set([]byte(key), getValue(key), nil))
	}
	require.NoError(t, db.Flush())
	levels, err := db.SSTables()
	require.NoError(t, err)
	require.NoError(t, db.Close())
	tablePath = fmt.Sprintf("/state/%s.sst", levels[0][0].FileNum)
	file, err := options.FS.Open(tablePath)
	require.NoError(t, err)
	defer file.Close()
	table, err = io.ReadAll(file)
	require.NoError(t, err)
	return options.FS, tablePath, table
}

func TestIntactBlocksOfADamagedTableAreFound(t *testing.T) {
	disk, path, table := writeDatabase(t)
	table[bytes.Index(table, getValue("b"))+50] = 0
	require.True(t, IsIntact(disk, path))
	require.NoError(t, faultfs.RewriteFile(disk, path, func([]byte) []byte { return table }))
	require.False(t, IsIntact(disk, path))
	values, err := FindValues(disk, "/state", bytes.Fields([]byte("a b c d")))
	require.NoError(t, err)
	require.Equal(t, map[string][]byte{"a": getValue("a"), "c": getValue("c")}, values)
}

func FuzzDamagedTable(f *testing.F) {
	disk, path, table := writeDatabase(f)
	f.Add(uint16(20), []byte{1, 2, 3})
	f.Add(uint16(len(table)-footerSize), []byte{0xff, 0xff})
	f.Fuzz(func(t *testing.T, offset uint16, replacement []byte) {
		damaged := slices.Clone(table)
		copy(damaged[int(offset)%len(table):], replacement)
		require.NoError(t, faultfs.RewriteFile(disk, path, func([]byte) []byte { return damaged }))
		values, err := FindValues(disk, "/state", bytes.Fields([]byte("a b c")))
		require.NoError(t, err)
		require.True(t, len(values) == 3 || !IsIntact(disk, path))
		for key, value := range values {
			require.Equal(t, getValue(key), value)
		}
	})
}
