package pebbletable

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/record"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// This test fails if a new Pebble renames its manifests, markers or tables, or frames a manifest differently.
func TestCloneOpensAtEachFlushedVersion(t *testing.T) {
	disk := vfs.NewMem()
	db, err := pebble.Open("/state", &pebble.Options{FS: disk, DisableWAL: true, DisableAutomaticCompactions: true})
	require.NoError(t, err)
	defer func() { require.NoError(t, db.Close()) }()
	for _, key := range []string{"a", "b"} {
		require.NoError(t, db.Set([]byte(key), getValue(key), pebble.NoSync))
		require.NoError(t, db.Flush())
	}

	clone, err := CloneDatabase(disk, "/state", "/clone")
	require.NoError(t, err)
	require.GreaterOrEqual(t, len(clone.Manifests), 3)
	for index, expectedTableCount := range []int{2, 1, 0} {
		require.NoError(t, clone.SetVersion(clone.Manifests[index]))
		version, err := pebble.Open("/clone", &pebble.Options{FS: disk, ReadOnly: true})
		require.NoError(t, err)
		names, err := ListTables(version)
		require.NoError(t, err)
		require.NoError(t, version.Close())
		require.Len(t, names, expectedTableCount)
		for _, name := range names {
			require.True(t, IsIntact(disk, disk.PathJoin("/clone", name)), name)
		}
	}
}

func FuzzAddVersions(f *testing.F) {
	var seed bytes.Buffer
	records := record.NewWriter(&seed)
	// The second record ends in the padding of a 32 KiB block, and the last spans two blocks.
	for _, size := range []int{10, 32<<10 - 27, 40 << 10} {
		_, err := records.WriteRecord(make([]byte, size))
		require.NoError(f, errors.Join(err, records.Flush()))
		f.Add(slices.Clone(seed.Bytes()))
	}
	f.Fuzz(func(t *testing.T, manifest []byte) {
		clone := &Clone{fileSystem: vfs.NewMem(), manifestPath: "/MANIFEST-000001"}
		require.NoError(t, clone.SetVersion(manifest))
		require.NoError(t, clone.addVersions(clone.manifestPath))
		previousSize := 0
		for _, version := range clone.Manifests {
			require.True(t, bytes.HasPrefix(manifest, version))
			require.Greater(t, len(version), previousSize)
			previousSize = len(version)
		}
	})
}
