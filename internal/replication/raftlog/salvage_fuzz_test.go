package raftlog

import (
	"fmt"
	"math"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tuvalo-exchange/tuvalo/internal/testing/faultfs"
)

// Whatever the damage, Salvage returns only entries that were appended.
func FuzzSalvage(f *testing.F) {
	f.Add(uint16(9), []byte{1}, uint16(math.MaxUint16))
	f.Add(uint16(400), make([]byte, 150), uint16(900))
	f.Fuzz(func(t *testing.T, offset uint16, patch []byte, fileSize uint16) {
		disk, metadata := vfs.NewMem(), Metadata{RaftID: 7, Term: 1}
		require.NoError(t, Create(disk, "/log", metadata))
		log, err := Open(disk, "/log", testSegmentSize)
		require.NoError(t, err)
		for index := uint64(1); index <= 10; index++ {
			entry := &raftpb.Entry{Term: &metadata.Term, Index: new(index), Data: fmt.Append(nil, index)}
			require.NoError(t, log.Append(metadata, []*raftpb.Entry{entry}))
		}
		require.NoError(t, log.Close())
		require.NoError(t, faultfs.RewriteFile(disk, log.getSegmentPath(1), func(data []byte) []byte {
			copy(data[int(offset)%len(data):], patch)
			return data[:min(len(data), int(fileSize))]
		}))

		runs, err := Salvage(disk, "/log")
		require.NoError(t, err)
		for _, run := range runs {
			require.Equal(t, metadata, run.GetMetadata())
			base, last := run.GetBounds()
			entries, err := run.Entries(base.Index+1, last.Index+1, math.MaxUint64)
			require.NoError(t, err)
			for position, entry := range entries {
				require.Equal(t, fmt.Sprint(base.Index+1+uint64(position)), string(entry.GetData()))
			}
		}
	})
}
