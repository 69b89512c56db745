package appendlog

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/storage/datadir"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// BenchmarkAppendAndSync stores records of the size of a gateway's position on the real disk.
func BenchmarkAppendAndSync(b *testing.B) {
	directory, err := datadir.Open(vfs.Default, b.TempDir(), network.Hash{1}, network.RoleKeyper, network.Identity{2})
	require.NoError(b, err)
	defer directory.Close()
	log, _, err := Open(directory, subdirectory, nil)
	require.NoError(b, err)
	defer log.Close()
	payloads := [][]byte{make([]byte, 196)}
	for b.Loop() {
		require.NoError(b, log.Append(payloads, func() [][]byte { return payloads }))
		require.NoError(b, log.Sync())
	}
}
